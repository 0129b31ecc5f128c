// Runs the decisions of the supervisors against a model of Raft, of the manager and of the disks.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <bitset>
#include <random>
#include <span>

#include "manager/etcd/start_decision.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Kind = MemberProbe::Kind;

constexpr Duration kTick = 200ms;
constexpr int kFaultTickCount = 600;
constexpr int kRecoveryTickCount = 300;
constexpr uint32_t kSeedCount = 3000;
constexpr size_t kMaxHostCount = 5;

// A revision identifies a change, because each leader starts with a random skip (M3).
struct Log {
  LogSummary summary;
  std::vector<Revision> changes;
  std::vector<ByteRange> skipped_ranges;

  [[nodiscard]] bool contains(Revision change) const {
    return change == 0 || std::ranges::binary_search(changes, change);
  }
};

struct Disk {
  Log log;
  uint64_t term = 0;
  std::vector<Log> copies;  // member.previous and member.kept-N.
  bool is_catching_up = false;
  bool is_restored = false;

  [[nodiscard]] DataSummary get_summary() const {
    return {log.summary, is_catching_up, is_restored};
  }
};

struct Host {
  Disk disk;
  Disk snapshot;
  // Set from the mounting of a blank or old disk until that disk has the last saved change.
  std::optional<Disk> detached_disk;
  bool is_up = true;
  bool is_isolated = false;
  bool is_running = false;
  bool is_current = false;  // It has received the log of the current leader.
  RunningMember own;
  std::vector<PeerState> peers;
  std::bitset<kMaxHostCount> is_summary_read;
};

class ClusterModel {
 public:
  ClusterModel(uint32_t seed, bool is_beyond_fault_model, size_t host_count = 3)
      : random_(seed),
        is_beyond_fault_model_(is_beyond_fault_model),
        quorum_(compute_majority(host_count)),
        hosts_(host_count, {.peers = std::vector<PeerState>(host_count - 1)}) {}

  // Returns true if the cluster has recovered.
  bool run() {
    while (saved_change_ == 0 || !std::ranges::all_of(hosts_, &Host::is_current)) run_tick();
    for (int tick = 0; tick < kFaultTickCount && !testing::Test::HasFailure(); ++tick) {
      if (draw(8) == 0) inject_fault(hosts_.at(draw(hosts_.size())));
      run_tick();
    }
    for (Host& host : hosts_) {
      if (is_beyond_fault_model_) return_disk(host);
      if (!std::exchange(host.is_up, true)) restart_supervision(host, false);
      host.is_isolated = false;
      for (uint64_t tick = draw(30); tick > 0; --tick) run_tick();
    }
    const Revision previous_change = saved_change_;
    for (int tick = 0; tick < kRecoveryTickCount && !testing::Test::HasFailure(); ++tick) {
      run_tick();
      if (saved_change_ != previous_change && std::ranges::all_of(hosts_, &Host::is_current))
        return true;
    }
    EXPECT_TRUE(is_beyond_fault_model_ && has_abandoned_skip()) << "the cluster did not recover";
    return false;
  }

 private:
  uint64_t draw(uint64_t count) { return random_() % count; }

  // Old disks have committed an abandoned skip, so the highest revision is not the newest one.
  [[nodiscard]] bool has_abandoned_skip() const {
    return std::ranges::any_of(hosts_, [this](const Host& host) {
      const Log& log = host.disk.log;
      return !log.contains(saved_change_) && log.summary.committed_revision > saved_change_;
    });
  }

  void inject_fault(Host& host) {
    switch (draw(10)) {
      case 0:
        return crash_host(host);
      case 1:
        for (Host& other : hosts_) crash_host(other);
        return;
      case 2:
        if (host.is_running) restart_supervision(host, false);
        return;
      case 3:
        host.is_isolated = true;
        return;
      case 4:
        host.snapshot = host.disk;
        return;
      case 5:
        return replace_disk(host);
      case 6:
        return return_disk(host);
      default:
        for (Host& other : hosts_) {
          if (&other == &host && draw(2) == 0) continue;
          other.is_isolated = false;
          if (!std::exchange(other.is_up, true)) restart_supervision(other, false);
        }
    }
  }

  void crash_host(Host& host) {
    restart_supervision(host, false);
    host.is_up = false;
  }

  // Beyond the fault model, an old disk may be a snapshot of the device, which looks original.
  void replace_disk(Host& host) {
    const auto is_faulty = [](const Host& other) { return other.detached_disk.has_value(); };
    const size_t faulty_count = std::ranges::count_if(hosts_, is_faulty);
    if (is_faulty(host) || (!is_beyond_fault_model_ && faulty_count + 1 >= quorum_)) return;
    crash_host(host);
    host.detached_disk = std::exchange(host.disk, draw(3) == 0 ? Disk() : host.snapshot);
    host.disk.is_restored =
        !host.disk.get_summary().is_blank() && (!is_beyond_fault_model_ || draw(2) == 0);
  }

  void return_disk(Host& host) {
    if (!host.detached_disk || !is_beyond_fault_model_) return;
    host.disk = *host.detached_disk;
    host.detached_disk.reset();
    crash_host(host);
  }

  void restart_supervision(Host& host, bool is_running) {
    if (leader_ == &host) leader_ = nullptr;
    host.is_running = is_running;
    host.is_current = false;
    host.own = {.is_catching_up = host.disk.is_catching_up, .service_time = now_};
    host.peers.assign(hosts_.size() - 1, {.contact_time = now_});
    host.is_summary_read = {};
  }

  void run_tick() {
    now_ += kTick;
    run_raft();
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (hosts_.at(index).is_up && draw(8) != 0) run_supervisor(index);
    }
    EXPECT_TRUE(std::ranges::any_of(hosts_, [this](const Host& host) {
      const Disk& disk = host.detached_disk ? *host.detached_disk : host.disk;
      return disk.log.contains(saved_change_) ||
             std::ranges::any_of(disk.copies,
                                 [&](const Log& log) { return log.contains(saved_change_); });
    })) << "the last copy of a saved change was deleted";
  }

  void run_raft() {
    std::vector<Host*> voters;
    for (Host& host : hosts_) {
      if (host.is_running && !host.is_isolated) voters.push_back(&host);
    }
    if (voters.size() < quorum_ || std::ranges::count(voters, leader_) == 0) leader_ = nullptr;
    for (Host& host : hosts_) host.is_current &= leader_ != nullptr && !host.is_isolated;
    if (voters.size() < quorum_) return;
    std::ranges::shuffle(voters, random_);
    if (leader_ == nullptr) {
      if (draw(3) == 0) elect_leader(std::span(voters).first(quorum_));
      return;
    }
    // Each follower may lag, and the leader appends only after the last entry is committed.
    std::vector<Host*> holders{leader_};
    for (Host* follower : voters) {
      if (follower == leader_ || draw(3) == 0) continue;
      follower->disk.log = leader_->disk.log;
      follower->disk.term = leader_->disk.term = std::max(follower->disk.term, leader_->disk.term);
      holders.push_back(follower);
    }
    if (holders.size() < quorum_) return;
    for (Host* host : holders) {
      host->is_current = true;
      if (host->disk.log.contains(saved_change_)) host->detached_disk.reset();
    }
    run_manager();
  }

  void elect_leader(std::span<Host*> voters) {
    leader_ =
        std::ranges::max(voters, {}, [](Host* host) { return host->disk.log.summary.position; });
    uint64_t term = 0;
    for (const Host* host : voters) term = std::max(term, host->disk.term + 1);
    for (Host* host : voters) host->disk.term = term;
    LogPosition& position = leader_->disk.log.summary.position;
    position = {term, position.index + 1};
    has_skipped_ = false;
  }

  void run_manager() {
    Log& log = leader_->disk.log;
    ++log.summary.position.index;
    log.summary.committed_revision = log.summary.last_revision;
    if (!log.contains(saved_change_)) {  // M3 refuses to serve.
      EXPECT_TRUE(is_beyond_fault_model_) << "the leader lacks a saved change";
      return;
    }
    Revision& revision = log.summary.last_revision;
    saved_change_ = revision;
    if (!std::exchange(has_skipped_, true)) {
      log.skipped_ranges.push_back({revision + 1, revision + kGiB + draw(kGiB * kGiB / kMiB)});
      revision = log.skipped_ranges.back().end - 1;
    } else if (draw(4) != 0) {
      return;
    }
    log.changes.push_back(++revision);
  }

  MemberProbe probe_host(Host& host, size_t reader_index) {
    if (!host.is_up || host.is_isolated || hosts_.at(reader_index).is_isolated) return {};
    if (host.is_running) {
      MemberProbe probe{.kind = host.is_current ? Kind::kServing : Kind::kRunning};
      if (host.is_current) probe.head.set_revision(get_committed_revision());
      return probe;
    }
    if (!hosts_.at(reader_index).is_running) host.is_summary_read.set(reader_index);
    return {.kind = Kind::kStopped, .data = host.disk.get_summary()};
  }

  // Includes the entries of a leader that has stopped during this tick.
  [[nodiscard]] Revision get_committed_revision() const {
    Revision revision = 0;
    for (const Host& host : hosts_) {
      if (host.is_current) revision = std::max(revision, host.disk.log.summary.committed_revision);
    }
    return revision;
  }

  void run_supervisor(size_t own_index) {
    Host& host = hosts_.at(own_index);
    for (size_t peer_index = 0; peer_index < host.peers.size(); ++peer_index) {
      const size_t index = peer_index + (peer_index >= own_index);
      host.peers[peer_index].record_probe(probe_host(hosts_.at(index), own_index),
                                          host.is_summary_read.test(index), now_);
      host.is_summary_read.reset(index);
      host.peers[peer_index].has_lower_index = index < own_index;
    }
    if (!host.is_running)
      return apply_decision(host, decide_start(host.disk.get_summary(), host.peers, now_));
    host.own.revision.reset();
    if (host.is_current) {
      host.own.revision = get_committed_revision();
      host.own.service_time = now_;
      if (!std::exchange(host.own.has_served, true)) finish_catch_up(host.disk);
    }
    if (should_stop(host.own, host.peers, now_)) restart_supervision(host, false);
  }

  void apply_decision(Host& host, StartDecision decision) {
    if (decision == StartDecision::kWait) return;
    if (decision == StartDecision::kRejoin) {
      if (leader_ == nullptr) return;
      for (Host& other : hosts_) {
        if (other.is_running && !other.is_isolated) other.disk.log = leader_->disk.log;
      }
      host.disk.is_restored = false;
    }
    if (decision == StartDecision::kRejoin || decision == StartDecision::kMoveAside) {
      host.disk.copies.push_back(std::exchange(host.disk.log, {}));
      host.disk.term = 0;
      host.disk.is_catching_up = true;
    }
    restart_supervision(host, decision != StartDecision::kMoveAside);
  }

  void finish_catch_up(Disk& disk) const {
    metadata::Head head;
    head.set_revision(get_committed_revision());
    for (const ByteRange range : disk.log.skipped_ranges) {
      encode_range(range, head.add_skipped_revisions());
    }
    std::erase_if(disk.copies,
                  [&head](const Log& log) { return is_contained_in_history(log.summary, head); });
    disk.is_catching_up = disk.is_restored = false;
  }

  std::mt19937_64 random_;
  const bool is_beyond_fault_model_;
  const size_t quorum_;
  std::vector<Host> hosts_;
  Host* leader_ = nullptr;
  bool has_skipped_ = false;
  Revision saved_change_ = 0;  // The last one that a manager acknowledged.
  TimePoint now_;
};

void run_seeds(bool is_beyond_fault_model, size_t host_count = 3) {
  for (uint32_t seed = 1; seed <= kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ClusterModel(seed, is_beyond_fault_model, host_count).run();
  }
}

TEST(StartModelTest, EveryLeaderHasAllSavedChangesWithOneBlankOrOldDiskAtATime) {
  run_seeds(false);
}

TEST(StartModelTest, EveryLeaderOfFiveHasAllSavedChangesWithTwoBlankOrOldDisksAtATime) {
  run_seeds(false, kMaxHostCount);
}

TEST(StartModelTest, FiveKeepLastCopyAndRecoverWithAnyNumberOfBlankOldAndReturningDisks) {
  run_seeds(true, kMaxHostCount);
}

TEST(StartModelTest, ThreeOfFiveMembersDoNotAlternateWithoutAQuorum) {
  ClusterModel(1685, false, kMaxHostCount).run();
}

TEST(StartModelTest, EmptyMemberDoesNotStartWhileAnotherOneRunsCutOff) {
  for (const uint32_t seed : {34079, 35891, 37406, 181477}) ClusterModel(seed, false).run();
}

TEST(StartModelTest, KeepsLastCopyAndRecoversWithAnyNumberOfBlankOldAndReturningDisks) {
  run_seeds(true);
}

// A known issue, which is expected to fail. See journal/bugs/metadata/paused-etcd-member.md.
TEST(StartModelTest, RecoversAfterOldDisksCommitAnAbandonedSkip) {
  const bool has_recovered = ClusterModel(1406, true).run();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_recovered), "has_recovered");
}

}  // namespace
}  // namespace seamfs
