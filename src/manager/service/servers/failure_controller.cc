#include "manager/service/servers/failure_controller.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Silence after which a server with a closed connection is marked down without a report.
constexpr Duration kDisconnectedTimeout = 2500ms;
constexpr size_t kHostsPerFlappingHost = 10;

int64_t get_wall_time_s(const ControlState& state) {
  return state.context.runtime.get_wall_time_ns() / std::nano::den;
}

}  // namespace

void FailureController::handle_failure_report(TargetId sender, const wire::FailureReport& report) {
  const TargetId id = report.suspect().target();
  RegisteredTarget* suspect = registry_.find_target(id);
  if (suspect == nullptr) return;
  if (suspect->record.target().incarnation() != report.suspect().incarnation()) return;
  if (sender != id && !state_.map.targets.at(sender).is_up()) return;
  if (!suspect->record.target().is_up()) {
    suspect->health.add_report(sender, state_.get_active_time());
    return;
  }
  if (RegisteredServer& server = registry_.get_server(*suspect);
      report.is_connection_refused() && server.connection == 0 && isolation_.can_judge_peers()) {
    return mark_down(server, "it refuses connections");
  }
  detector_.add_report(sender, id, state_.get_active_time());
}

void FailureController::apply_reports() {
  const auto has_no_contact = [this](ServerId id) {
    return registry_.is_unresponsive(registry_.get_servers().at(id));
  };
  while (detector_.has_reports()) {
    const auto failed_targets = detector_.find_failed_targets(
        state_.get_active_time(), has_no_contact, isolation_.can_judge_peers());
    if (failed_targets.empty()) break;
    RegisteredServer& server = registry_.get_servers().at(get_server_id(*failed_targets.begin()));
    if (registry_.is_unresponsive(server)) mark_down(server, "of failure reports");
    for (const TargetId id : failed_targets) mark_down(server.targets.at(id), "of failure reports");
  }
}

void FailureController::check_timeouts() {
  const TimePoint now = state_.get_active_time();
  if (timeouts_resume_time_ == TimePoint()) {
    // The first check of a term is late if the leader had to wait for the servers' revisions.
    const bool was_waiting = now.time_since_epoch() > kUnresponsiveTimeout;
    timeouts_resume_time_ = was_waiting ? now + kReconnectTimeout : now;
  }
  if (!isolation_.is_in_contact_with_most_servers())
    timeouts_resume_time_ = now + kReconnectTimeout;
  if (now < timeouts_resume_time_) return;
  for (auto& [id, server] : registry_.get_servers()) {
    Duration timeout = registry_.is_disconnected(server)
                           ? kDisconnectedTimeout
                           : state_.context.options.failure_timeouts.extend(kServerSilenceTimeout);
    if (server.connection == 0) timeout = kReconnectTimeout;
    if (registry_.get_silence(server) > timeout) mark_down(server, "it sends no heartbeats");
    for (auto& [target_id, target] : server.targets) update_out_state(target);
  }
}

Status FailureController::set_maintenance(const wire::SetMaintenance& request) {
  for (const ServerId id : request.servers()) {
    const auto server = registry_.find_server(id);
    SEAMFS_RETURN_IF_ERROR(server);
    for (const auto& [other_id, other] : state_.map.targets) {
      if (request.duration_s() > 0 && other.maintenance_end_s() != 0 &&
          other.host() != (*server)->get_process_record().target().host()) {
        return make_error(EBUSY, "not safe to stop: server-{} is in maintenance", other.server());
      }
    }
  }
  const int64_t end_s =
      request.duration_s() > 0 ? get_wall_time_s(state_) + request.duration_s() : 0;
  for (const ServerId id : request.servers()) {
    for (auto& [target_id, target] : registry_.get_servers().at(id).targets) {
      target.record.mutable_target()->set_maintenance_end_s(end_s);
      registry_.save_target(target);
    }
  }
  return {};
}

Status FailureController::remove_server(ServerId id) {
  const auto server = registry_.find_server(id);
  SEAMFS_RETURN_IF_ERROR(server);
  if ((*server)->is_up() && ((*server)->connection == 0 || registry_.is_disconnected(**server)) &&
      state_.get_active_time() <= TimePoint(kUnresponsiveTimeout)) {
    return make_error(EAGAIN, "the new leading manager has yet to hear from server={}", id);
  }
  // The manager leaves a silent majority up (L11), so the operator decides.
  if (registry_.is_unresponsive(**server) && !isolation_.is_in_contact_with_most_servers())
    mark_down(**server, "an operator removed it");
  bool has_changed = false;
  for (auto& [target_id, target] : (*server)->targets) {
    wire::Target& entry = *target.record.mutable_target();
    if (entry.is_up() || entry.is_removed()) continue;
    entry.set_is_removed(true);
    entry.set_is_out(true);
    registry_.save_target(target);
    has_changed = true;
  }
  if (has_changed || !(*server)->is_up()) return {};
  return make_error(EBUSY, "server={} is up: drain it and stop it first", id);
}

void FailureController::record_restart(RegisteredTarget& target) {
  wire::Target& entry = *target.record.mutable_target();
  target.health.record_restart(entry.is_up(), state_.get_active_time());
  entry.set_is_up(false);
  detector_.remove_reports(entry.id());
}

void FailureController::mark_up(RegisteredTarget& target, bool is_recovery) {
  wire::Target& entry = *target.record.mutable_target();
  spdlog::info("{} is up: address={} incarnation={}", describe_target(entry), entry.address(),
               entry.incarnation());
  entry.set_is_up(true);
  entry.set_is_removed(false);
  target.health.record_up(is_recovery, state_.get_active_time());
  if (!target.health.has_flapped() && !registry_.is_crash_looping(registry_.get_server(target)))
    entry.set_is_out(false);
  detector_.remove_reports(entry.id());
  registry_.save_target(target);
}

void FailureController::mark_down(RegisteredServer& server, std::string_view reason) {
  for (auto& [id, target] : server.targets) mark_down(target, reason);
}

void FailureController::mark_down(RegisteredTarget& target, std::string_view reason) {
  wire::Target& entry = *target.record.mutable_target();
  if (!entry.is_up()) return;
  const RegisteredServer& server = registry_.get_server(target);
  spdlog::warn("{} is down because {}: silence_ms={} is_disconnected={}", describe_target(entry),
               reason, registry_.get_silence(server) / 1ms, registry_.is_disconnected(server));
  target.health.record_down(!registry_.is_unresponsive(server), state_.get_active_time());
  entry.set_is_up(false);
  detector_.remove_reports(entry.id());
  registry_.save_target(target);
  wire::ManagerStatistics& statistics = state_.context.statistics;
  statistics.set_server_failures_total(statistics.server_failures_total() + 1);
}

bool FailureController::is_flapping(const RegisteredTarget& target) const {
  return registry_.is_down_but_running(target.record.target().id()) ||
         target.health.has_recovered_within(TargetHealth::kFlapWindow, state_.get_active_time());
}

// If many hosts flap, the cause is overload or the network, and a rebuild would only add load.
bool FailureController::is_replacement_due(const RegisteredTarget& target) const {
  const TimePoint deadline = state_.get_active_time() - state_.context.options.replacement_timeout;
  if (target.health.get_outage_start() > deadline) return false;
  if (!target.health.has_flapped() || target.health.get_hold_down_end() <= deadline) return true;
  std::set<std::string_view> hosts;
  std::set<std::string_view> flapping_hosts{target.record.target().host()};
  for (const auto& [id, server] : registry_.get_servers()) {
    for (const auto& [target_id, other] : server.targets) {
      hosts.insert(other.record.target().host());
      if (is_flapping(other)) flapping_hosts.insert(other.record.target().host());
    }
  }
  return flapping_hosts.size() <= 1 + hosts.size() / kHostsPerFlappingHost ||
         !SEAMFS_RULE("L11.flapping");
}

void FailureController::update_out_state(RegisteredTarget& target) {
  const TimePoint now = state_.get_active_time();
  wire::Target& entry = *target.record.mutable_target();
  // A target that flaps stays out until it has been up for a while.
  bool is_out = entry.is_up() ? entry.is_out() && target.health.has_recovered_within(
                                                      TargetHealth::kFlapWindow / 2, now)
                              : entry.is_out() || is_replacement_due(target);
  if (registry_.is_crash_looping(registry_.get_server(target))) {
    SEAMFS_COVER("manager.crash_loop");
    is_out = true;
  }
  if (entry.maintenance_end_s() > get_wall_time_s(state_)) {
    is_out &= entry.is_out();
  } else if (entry.maintenance_end_s() != 0) {
    entry.clear_maintenance_end_s();
    registry_.save_target(target);
  }
  if (is_out == entry.is_out()) return;
  spdlog::info("{} is {}", describe_target(entry),
               is_out ? "out and will be replaced" : "no longer out");
  entry.set_is_out(is_out);
  registry_.save_target(target);
}

}  // namespace seamfs
