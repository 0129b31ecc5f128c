#include "manager/etcd/supervisor.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "manager/etcd/member_process.h"
#include "manager/etcd/membership.h"
#include "manager/etcd/position_server.h"
#include "shared/common/interruptible_sleep.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Kind = MemberState::Kind;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kVoterCheckInterval = 2s;
constexpr Duration kWaitLogInterval = 10s;
// The restart delay doubles while the member exits within kStableRunTime.
constexpr Duration kMaxRestartDelay = 2s;
constexpr Duration kStableRunTime = 10s;

std::string describe_state(const MemberState& state) {
  if (state.kind == Kind::kUnreachable) return "unreachable";
  if (state.kind != Kind::kStopped) return "running";
  if (state.position.empty()) return "stopped without data";
  return fmt::format("stopped at term={} index={}", state.position.term, state.position.index);
}

// Keeps the replaced directory, which may be the newest copy if the other members lost data.
Status move_data_aside(const std::filesystem::path& data_directory, bool has_data) try {
  if (has_data) {
    std::filesystem::remove_all(data_directory / "member.previous");
    std::filesystem::rename(data_directory / "member", data_directory / "member.previous");
  }
  std::filesystem::remove_all(data_directory / "member");
  return {};
} catch (const std::filesystem::filesystem_error& error) {
  return make_error(error.code().value(), "{}", error.what());
}

class ThreadedSupervisor : public EtcdSupervisor {
 public:
  explicit ThreadedSupervisor(EtcdOptions options) : options_(std::move(options)) {}

  // Reports a wrong address or certificate before the thread starts.
  Status start_thread() {
    if (!process_.is_running()) {
      // A killed member holds its address for a moment after its command line has disappeared.
      const auto server = PositionServer::start(options_, read_own_position());
      if (!server && server.error().code != EADDRINUSE) return std::unexpected(server.error());
    }
    thread_ = std::jthread([this](std::stop_token stop) {
      stop_ = std::move(stop);
      supervise_member();
    });
    return {};
  }

 private:
  struct StartPlan {
    StartDecision decision = StartDecision::kWait;
    const EtcdMember* voter = nullptr;  // Has a quorum. Overrides `decision`.
  };

  void supervise_member() {
    Duration restart_delay = kPollInterval;
    while (!stop_.stop_requested()) {
      const Status status = process_.is_running() ? Status() : start_member();
      const Clock::time_point start_time = Clock::now();
      if (status) {
        watch_member();
      } else {
        spdlog::warn("cannot start {}: {}", get_name(), status.error().message);
      }
      restart_delay = Clock::now() - start_time > kStableRunTime
                          ? kPollInterval
                          : std::min(2 * restart_delay, kMaxRestartDelay);
      sleep_unless_stopped(stop_, restart_delay);
    }
    process_.stop();
  }

  void watch_member() {
    Clock::time_point next_check_time;
    while (sleep_unless_stopped(stop_, kPollInterval)) {
      if (!process_.is_running()) {
        return spdlog::warn("{} has exited; see {}", get_name(), options_.log_file.string());
      }
      if (Clock::now() >= next_check_time && membership_.promote_local_member()) {
        next_check_time = Clock::now() + kVoterCheckInterval;
      }
    }
  }

  Status start_member() {
    const LogPosition position = read_own_position();
    // Holding the address also proves that no etcd process uses the data directory.
    auto server = PositionServer::start(options_, position);
    SEAMFS_RETURN_IF_ERROR(server);
    const StartPlan plan = wait_for_plan(position);
    if (stop_.stop_requested()) return {};

    std::vector<EtcdMember> members = options_.members;
    if (plan.voter != nullptr) {
      spdlog::info("{} rejoins as a learner through {}", get_name(), plan.voter->name);
      const auto current_members = membership_.replace_with_learner(*plan.voter);
      SEAMFS_RETURN_IF_ERROR(current_members);
      members = *current_members;
    } else if (read_own_position() != position) {
      return make_error(EAGAIN, "{} has changed", options_.data_directory.string());
    } else {
      spdlog::info("{} starts: term={} index={}", get_name(), position.term, position.index);
    }
    if (plan.decision != StartDecision::kStartWithData) {
      SEAMFS_RETURN_IF_ERROR(
          move_data_aside(options_.data_directory, !read_own_position().empty()));
    }
    server->reset();
    return process_.start(members, plan.decision == StartDecision::kBootstrap);
  }

  StartPlan wait_for_plan(LogPosition position) {
    std::vector<MemberState> states(options_.members.size());
    states[options_.member_index] = {Kind::kStopped, position};
    Clock::time_point possible_time = Clock::now();
    Clock::time_point log_time = possible_time;
    std::vector<Clock::time_point> contact_times(states.size(), possible_time);
    bool was_possible = false;
    do {
      for (size_t index = 0; index < states.size(); ++index) {
        if (index == options_.member_index) continue;
        const EtcdMember& member = options_.members[index];
        states[index] = membership_.probe_member(member);
        const Kind kind = states[index].kind;
        if (kind == Kind::kVoter && membership_.has_quorum(member)) return {.voter = &member};
        if (kind != Kind::kUnreachable) contact_times[index] = Clock::now();
        states[index].unreachable_duration = Clock::now() - contact_times[index];
      }
      const Clock::time_point now = Clock::now();
      if (!std::exchange(was_possible, is_quorum_possible(states))) possible_time = now;
      const StartDecision decision =
          decide_start(states, options_.member_index, now - possible_time);
      if (decision != StartDecision::kWait) return {.decision = decision};
      if (now - log_time >= kWaitLogInterval) {
        log_wait(states);
        log_time = now;
      }
    } while (sleep_unless_stopped(stop_, kPollInterval));
    return {};
  }

  void log_wait(const std::vector<MemberState>& states) const {
    std::string description;
    for (size_t index = 0; index < states.size(); ++index) {
      description +=
          fmt::format("; {} is {}", options_.members[index].name, describe_state(states[index]));
    }
    spdlog::warn("{} waits for a majority of members with data, or all without{}", get_name(),
                 description);
  }

  [[nodiscard]] LogPosition read_own_position() const {
    return read_log_position(options_.data_directory, options_.members.size());
  }

  [[nodiscard]] const std::string& get_name() const { return options_.get_local_member().name; }

  const EtcdOptions options_;
  MemberProcess process_{options_};
  Membership membership_{options_};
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
