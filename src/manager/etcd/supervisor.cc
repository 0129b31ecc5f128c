#include "manager/etcd/supervisor.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <set>
#include <thread>

#include "manager/etcd/cluster_client.h"
#include "manager/etcd/data_directory.h"
#include "manager/etcd/member_process.h"
#include "manager/etcd/summary_server.h"
#include "shared/common/interruptible_sleep.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Kind = MemberProbe::Kind;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kServiceCheckInterval = 500ms;
constexpr Duration kWaitLogInterval = 10s;
// After kWaitLogInterval. Each summary needs a TLS handshake, which is slow on a starved machine.
constexpr int kLateSummaryTimeoutFactor = 4;
// A member reads its whole database before it votes, and a peer may take longer for that.
constexpr Duration kLoadTimePerMiB = 200ms;
// Far more than the probes and elections of a member without a quorum transfer in its timeout.
constexpr uint64_t kMinProgressBytes = 4 * kMiB;
// etcd's leader keeps at least 5,000 entries for a follower before it sends a snapshot instead.
constexpr uint64_t kMaxUnverifiedCommits = 2000;
constexpr Duration kForceDuration = 5s;
// The restart delay doubles while the member exits within kStableRunTime.
constexpr Duration kMaxRestartDelay = 2s;
constexpr Duration kStableRunTime = 10s;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

bool is_unreachable(const PeerState& peer) { return peer.probe.kind == Kind::kUnreachable; }
bool is_serving(const PeerState& peer) { return peer.probe.kind == Kind::kServing; }

// True if the manager has refused `head`, or has long been unable to compare it with the servers'
// revisions (M3). `verified_sequence` tracks the last head that it served from, or else the first.
bool may_be_outdated(const metadata::Head& head, std::optional<uint64_t>& verified_sequence) {
  if (head.is_serving() || !verified_sequence) verified_sequence = head.sequence();
  return !head.is_serving() &&
         (head.is_refused() || head.sequence() > *verified_sequence + kMaxUnverifiedCommits);
}

std::string describe_probe(const MemberProbe& probe) {
  if (probe.kind == Kind::kUnreachable) return "unreachable";
  if (probe.kind == Kind::kServing) return fmt::format("at revision={}", probe.head.revision());
  if (probe.kind == Kind::kRunning || !probe.data) return "running without a quorum";
  const LogSummary& log = probe.data->log;
  if (log.position.empty()) return "stopped without data";
  return fmt::format("stopped at term={} index={} revision={}{}", log.position.term,
                     log.position.index, log.last_revision,
                     probe.data->is_restored ? " in a directory restored from a copy" : "");
}

class ThreadedSupervisor : public EtcdSupervisor {
 public:
  explicit ThreadedSupervisor(EtcdOptions options) : options_(std::move(options)) {}

  // Reports a wrong address or certificate before the thread starts.
  Status start_thread() {
    if (!process_.is_running()) {
      // A killed member holds its address for a moment after its command line has disappeared.
      const auto server = start_summary_server(directory_.read_summary());
      if (!server && server.error().code != EADDRINUSE && server.error().code != EXDEV) {
        return std::unexpected(server.error());
      }
    }
    thread_ = std::jthread([this](std::stop_token stop) {
      stop_ = std::move(stop);
      supervise_member();
    });
    return {};
  }

  void force_quorum() override { force_end_time_ = get_time() + kForceDuration; }

 private:
  struct Progress {
    Duration allowance;  // For the peers, from the end of the local member's load.
    bool is_loaded = false;
    MemberProcess::Activity activity;  // At the last progress.
  };

  void supervise_member() {
    Duration restart_delay = kPollInterval;
    while (!stop_.stop_requested()) {
      const Status status = process_.is_running() ? Status() : start_member();
      const TimePoint start_time = get_time();
      if (status) {
        watch_member();
      } else {
        spdlog::warn("cannot start {}: {}", get_name(), status.error().message);
      }
      restart_delay = get_time() - start_time > kStableRunTime
                          ? kPollInterval
                          : std::min(2 * restart_delay, kMaxRestartDelay);
      sleep_unless_stopped(stop_, restart_delay);
    }
    process_.stop();
  }

  // Returns when the member has stopped.
  void watch_member() {
    Progress progress{.allowance = start_allowance_ +
                                   kLoadTimePerMiB * (directory_.get_database_bytes() / kMiB)};
    RunningMember own{.is_catching_up = directory_.is_catching_up(),
                      .service_time = get_time() + progress.allowance};
    std::vector<PeerState> peers = create_peer_states();
    const Duration allowance =
        std::exchange(start_allowance_, compute_next_allowance(start_allowance_, peers));
    std::set<size_t> missing_peers;  // Unreachable at every probe since the start.
    for (size_t index = 0; index < peers.size(); ++index) missing_peers.insert(index);
    std::optional<uint64_t> verified_sequence;
    bool is_address_current = false;
    while (sleep_unless_stopped(stop_, kPollInterval)) {
      if (!process_.is_running()) {
        return spdlog::warn("{} has exited; see {}", get_name(), options_.log_file.string());
      }
      if (own.revision && get_time() - own.service_time < kServiceCheckInterval) continue;
      probe_peers(peers, nullptr);
      if (is_ahead_of_quorum(own, peers)) return stop_member("the others serve older data", peers);
      const bool was_serving = own.revision.has_value();
      const auto head = client_.read_head(options_.get_local_member());
      if (has_damaged_head(head, peers)) return discard_database();
      if (head && !is_address_current) {
        is_address_current = client_.update_local_address(options_.get_local_member()).has_value();
      }
      record_service(head, own);
      record_applied_revision(head, peers, own);
      record_progress(was_serving, progress, own);
      std::erase_if(missing_peers,
                    [&peers](size_t index) { return !is_unreachable(peers[index]); });
      if (!missing_peers.empty() && head && may_be_outdated(*head, verified_sequence) &&
          remove_missing_peer(peers, *missing_peers.begin())) {
        missing_peers.erase(missing_peers.begin());
      }
      // One failed read may be due to a pause of this process.
      if ((own.revision || !was_serving) && should_stop(own, peers, get_time())) {
        if (!own.has_served && !own.is_catching_up) {
          start_allowance_ = compute_next_allowance(allowance, peers);
          log_outdated_addresses();
        }
        return stop_member(own.revision ? "another member has newer data" : "it has no quorum",
                           peers);
      }
    }
  }

  // Restarts the timeout of a member that loads, sends or receives its database.
  void record_progress(bool was_serving, Progress& progress, RunningMember& own) {
    if (own.revision) return;
    const MemberProcess::Activity activity = process_.read_activity();
    progress.is_loaded =
        progress.is_loaded || own.has_served || client_.is_loaded(options_.get_local_member());
    if (!progress.is_loaded && activity.cpu_ticks > progress.activity.cpu_ticks) {
      own.service_time = get_time() + progress.allowance;
    } else if (!was_serving) {
      if (activity.io_bytes < progress.activity.io_bytes + kMinProgressBytes) return;
      own.service_time = std::max(own.service_time, get_time());
    }
    progress.activity = activity;
  }

  void log_outdated_addresses() {
    const std::vector<std::string> addresses = client_.list_outdated_addresses();
    if (addresses.empty()) return;
    spdlog::error(
        "etcd's data has {}, and only a quorum can change that. Restore the previous addresses, or "
        "move every manager's etcd directory aside and run `seamfs recover ADMIN_FILE`.",
        fmt::join(addresses, ", "));
  }

  void stop_member(std::string_view reason, const std::vector<PeerState>& peers) {
    spdlog::warn("{} stops, because {}{}", get_name(), reason, describe_peers(peers));
    process_.stop();
  }

  // A member whose history differs from the leader's may fail every linearizable read.
  void record_applied_revision(Result<metadata::Head> head, const std::vector<PeerState>& peers,
                               RunningMember& own) {
    if (!head && !own.is_catching_up && std::ranges::any_of(peers, is_serving)) {
      head = client_.read_head(options_.get_local_member(), /*is_serializable=*/true);
    }
    if (head) own.applied_revision = head->revision();
  }

  // If this history is outdated, a member that is missing since the start may
  // have the only current one. If that member is paused, a Raft snapshot would overwrite it when it
  // resumes.
  bool remove_missing_peer(const std::vector<PeerState>& peers, size_t peer_index) {
    if (std::ranges::none_of(peers, is_serving)) return false;
    const EtcdMember& member = options_.members[get_member_index(peer_index)];
    if (!client_.remove_member(member)) return false;
    spdlog::warn("{} may have newer data, and is no member until it has compared its log",
                 member.name);
    return true;
  }

  // Every guard fails in a member with a damaged head, so no transaction can repair it.
  void discard_database() {
    spdlog::error("{} has a damaged head record, and will copy another member's data", get_name());
    process_.stop();
    if (const Status status = directory_.move_data_aside(); !status) {
      spdlog::warn("cannot update the directory of {}: {}", get_name(), status.error().message);
    }
  }

  void record_service(const Result<metadata::Head>& head, RunningMember& own) {
    own.revision = head ? std::optional(head->revision()) : std::nullopt;
    if (!head) return;
    own.revision_key = head->revision_key();
    if (!std::exchange(own.has_served, true)) {
      spdlog::info("{} has caught up: revision={}", get_name(), head->revision());
      is_bootstrapping_ = false;
      start_allowance_ = {};
      if (const Status status = directory_.finish_catch_up(*head); !status) {
        spdlog::warn("cannot update the directory of {}: {}", get_name(), status.error().message);
      }
    }
    own.service_time = get_time();
  }

  // To the other members, a directory of another cluster or member is a missing member.
  Result<std::unique_ptr<SummaryServer>> start_summary_server(const DataSummary& data) const {
    if (!data.log.cluster_id.empty() && data.log.cluster_id != options_.cluster_id) {
      return make_error(EXDEV, "{} belongs to cluster_id={}, expected {}. {}",
                        options_.data_directory.string(), data.log.cluster_id, options_.cluster_id,
                        kForeignDirectoryAdvice);
    }
    SEAMFS_RETURN_IF_ERROR(directory_.check_member_index());
    return SummaryServer::start(options_, data);
  }

  Status start_member() {
    while (true) {
      const DataSummary data = directory_.read_summary();
      // Holding the address also proves that no etcd process uses the data directory.
      auto server = start_summary_server(data);
      SEAMFS_RETURN_IF_ERROR(server);
      const StartDecision decision = wait_for_decision(data, **server);
      if (stop_.stop_requested()) return {};
      if (directory_.read_summary() != data) continue;  // A disk was mounted meanwhile.
      if (decision == StartDecision::kMoveAside) {
        spdlog::warn("{} lacks data that another member has, and will copy it", get_name());
        SEAMFS_RETURN_IF_ERROR(directory_.move_data_aside());
      } else if (decision != StartDecision::kWait) {
        const auto members = prepare_start(decision, data.log);
        SEAMFS_RETURN_IF_ERROR(members);
        server->reset();
        return process_.start(*members, decision == StartDecision::kBootstrap);
      }
    }
  }

  // Returns the initial members.
  Result<std::vector<EtcdMember>> prepare_start(StartDecision decision, const LogSummary& log) {
    if (decision == StartDecision::kBootstrap) {
      spdlog::info("{} starts a new cluster", get_name());
      if (!is_bootstrapping_) SEAMFS_RETURN_IF_ERROR(directory_.prepare_bootstrap());
      is_bootstrapping_ = true;
      return options_.members;
    }
    if (decision == StartDecision::kRejoin) {
      spdlog::info("{} rejoins and copies the data of the others", get_name());
      SEAMFS_RETURN_IF_ERROR(client_.prepare_rejoin());
      SEAMFS_RETURN_IF_ERROR(directory_.move_data_aside());
      SEAMFS_RETURN_IF_ERROR(directory_.record_identity());
      return client_.list_current_members();
    }
    spdlog::info("{} starts: term={} index={} revision={}", get_name(), log.position.term,
                 log.position.index, log.last_revision);
    if (log.position.empty()) {
      // etcd's own discovery fails if the first peer that answers is empty too, and waits for 10 or
      // 20 s for each peer that is paused or also in its discovery.
      const auto identity = client_.read_local_identity();
      SEAMFS_RETURN_IF_ERROR(identity);
      SEAMFS_RETURN_IF_ERROR(directory_.prepare_empty_start(*identity));
    }
    return options_.members;
  }

  // Returns kWait if the supervisor stops, or if the directory no longer holds `data`.
  StartDecision wait_for_decision(const DataSummary& data, SummaryServer& server) {
    std::vector<PeerState> peers = create_peer_states();
    TimePoint log_time = get_time();
    bool is_conflict_logged = false;
    int timeout_factor = 1;
    do {
      probe_peers(peers, &server, timeout_factor);
      const TimePoint now = get_time();
      const StartDecision decision = decide_start(data, peers, now, now < force_end_time_.load());
      if (decision != StartDecision::kWait) return decision;
      if (!is_conflict_logged) is_conflict_logged = log_installation_conflict(data, peers);
      if (now - log_time < kWaitLogInterval) continue;
      if (directory_.read_summary() != data) break;
      spdlog::warn("{} is {}{}. Start every manager, with its etcd directory mounted.", get_name(),
                   describe_probe({.kind = Kind::kStopped, .data = data}), describe_peers(peers));
      log_time = now;
      timeout_factor = kLateSummaryTimeoutFactor;
    } while (sleep_unless_stopped(stop_, kPollInterval));
    return StartDecision::kWait;
  }

  // Returns false if no peer is known to belong to another installation than `data`.
  [[nodiscard]] bool log_installation_conflict(const DataSummary& data,
                                               const std::vector<PeerState>& peers) const {
    std::vector<std::string_view> names;
    for (size_t index = 0; index < peers.size(); ++index) {
      if (are_keys_in_conflict(data.log.revision_key, peers[index].probe.get_revision_key())) {
        names.emplace_back(options_.members[get_member_index(index)].name);
      }
    }
    if (names.empty()) return false;
    spdlog::error("{} belongs to another installation than the data of {}. {}",
                  options_.data_directory.string(), fmt::join(names, " and "),
                  names.size() == peers.size() ? kForeignDirectoryAdvice : "Check which is right.");
    return true;
  }

  [[nodiscard]] std::vector<PeerState> create_peer_states() const {
    return {options_.members.size() - 1, PeerState{.contact_time = get_time()}};
  }

  [[nodiscard]] size_t get_member_index(size_t peer_index) const {
    return peer_index + (peer_index >= options_.member_index);
  }

  // `server` is null while the local member runs.
  void probe_peers(std::vector<PeerState>& peers, SummaryServer* server, int timeout_factor = 1) {
    for (size_t peer_index = 0; peer_index < peers.size(); ++peer_index) {
      const size_t index = get_member_index(peer_index);
      PeerState& peer = peers[peer_index];
      const bool was_stopped = peer.probe.data && peer.probe.kind != Kind::kRunning;
      MemberProbe probe = server != nullptr ? client_.probe_peer(options_.members[index],
                                                                 was_stopped, timeout_factor)
                                            : client_.probe_member(options_.members[index]);
      peer.record_probe(std::move(probe), server != nullptr && server->take_read_flag(index),
                        get_time());
      peer.has_lower_index = index < options_.member_index;
    }
  }

  [[nodiscard]] std::string describe_peers(const std::vector<PeerState>& peers) const {
    std::string description;
    for (size_t index = 0; index < peers.size(); ++index) {
      description += fmt::format("; {} is {}", options_.members[get_member_index(index)].name,
                                 describe_probe(peers[index].probe));
    }
    return description;
  }

  [[nodiscard]] const std::string& get_name() const { return options_.get_local_member().name; }

  const EtcdOptions options_;
  MemberProcess process_{options_};
  EtcdDirectory directory_{options_};
  EtcdClusterClient client_{options_};
  bool is_bootstrapping_ = false;  // member/ is from this supervisor's attempt to create a cluster.
  Duration start_allowance_{};
  std::atomic<TimePoint> force_end_time_ = TimePoint::min();
  std::stop_token stop_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<EtcdSupervisor>> EtcdSupervisor::start(const EtcdOptions& options) {
  SEAMFS_RETURN_IF_ERROR(validate_options(options));
  SEAMFS_RETURN_IF_ERROR(MemberProcess::check_executable(options));
  auto supervisor = std::make_unique<ThreadedSupervisor>(options);
  SEAMFS_RETURN_IF_ERROR(supervisor->start_thread());
  return supervisor;
}

}  // namespace seamfs
