#include "manager/service/servers/server_registry.h"

#include <spdlog/spdlog.h>

#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/group_planner.h"
#include "shared/placement/membership.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Silence after which one report marks a server down, and a new process may replace it.
constexpr Duration kUnresponsiveTimeout = 1200ms;
// Silence after which a server is marked down without a report.
constexpr Duration kDisconnectedTimeout = 2500ms;
constexpr Duration kSilenceTimeout = 5s;
// The time that servers get to find a leader that is new or was cut off.
constexpr Duration kReconnectTimeout = 10s;
constexpr Duration kIsolationTimeout = 3s;
// Just above the heartbeat interval. After a partition, all servers beyond it exceed this silence
// before the first of them is reported.
constexpr Duration kRecentContactTimeout = 700ms;
// A target that fails within kFlapWindow of a recovery is held down twice as long as before.
constexpr Duration kFlapWindow = 30s;
constexpr Duration kInitialHoldDown = 500ms;
constexpr int kMaxFlapCount = 5;
constexpr size_t kHostsPerFlappingHost = 10;
// The time that clients get to reconnect to a target that has returned.
constexpr Duration kClientReconnectTimeout = 5s;
// The time that a new primary gets to report the inconsistent inodes of its predecessor.
constexpr Duration kPinDuration = 10s;

std::string describe_target(const wire::Target& target) {
  return fmt::format("disk {} of server {}", get_disk_index(target.id()), target.server());
}

int64_t get_wall_time_s(const ControlState& state) {
  return state.context.runtime.get_wall_time_ns() / std::nano::den;
}

}  // namespace

bool ServerRegistry::Server::is_up() const {
  return std::ranges::any_of(
      targets, [](const auto& entry) { return entry.second.record.target().is_up(); });
}

bool ServerRegistry::Server::is_out() const {
  return std::ranges::all_of(
      targets, [](const auto& entry) { return entry.second.record.target().is_out(); });
}

void ServerRegistry::load_server(const metadata::TargetRecord& record) {
  const TargetId id = record.target().id();
  metadata::TargetRecord& loaded = servers_[get_server_id(id)].targets[id].record = record;
  loaded.mutable_target()->set_server(get_server_id(id));
  const bool is_format_1 =
      record.target().disk_id() == 0 && record.last_whole_server_incarnation() == 0;
  if (is_format_1) loaded.set_last_whole_server_incarnation(record.target().incarnation());
  state_.map.targets[id] = loaded.target();
}

void ServerRegistry::handle_failure_report(TargetId sender, const wire::FailureReport& report) {
  const TargetId id = report.suspect().target();
  Target* suspect = find_target(id);
  if (suspect == nullptr) return;
  if (suspect->record.target().incarnation() != report.suspect().incarnation()) return;
  if (sender != id && !state_.map.targets.at(sender).is_up()) return;
  if (!suspect->record.target().is_up()) {
    suspect->report_times[sender] = state_.get_active_time();
    return;
  }
  if (Server& server = get_server(*suspect);
      report.is_connection_refused() && server.connection == 0 && can_judge_peers()) {
    return mark_down(server, "it refuses connections");
  }
  detector_.add_report(sender, id, state_.get_active_time());
}

void ServerRegistry::handle_in_sync_request(TargetId sender, const wire::InSyncRequest& request) {
  const auto group = apply_in_sync_request(state_.map, sender, request, state_.get_next_revision());
  if (!group) return;
  save_group(*group);
  needs_plan_ = true;
}

Status ServerRegistry::set_draining(const wire::SetDraining& request) {
  const auto server = find_server(request.server());
  SEAMFS_RETURN_IF_ERROR(server);
  for (auto& [id, target] : (*server)->targets) {
    if (request.has_disk_index() && request.disk_index() != get_disk_index(id)) continue;
    target.record.mutable_target()->set_is_draining(request.is_draining());
    save_target(target);
  }
  return {};
}

Status ServerRegistry::set_maintenance(const wire::SetMaintenance& request) {
  for (const ServerId id : request.servers()) {
    const auto server = find_server(id);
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
    for (auto& [target_id, target] : servers_.at(id).targets) {
      target.record.mutable_target()->set_maintenance_end_s(end_s);
      save_target(target);
    }
  }
  return {};
}

Status ServerRegistry::remove_server(ServerId id) {
  const auto server = find_server(id);
  SEAMFS_RETURN_IF_ERROR(server);
  if ((*server)->is_up() && ((*server)->connection == 0 || is_disconnected(**server)) &&
      state_.get_active_time() <= TimePoint(kUnresponsiveTimeout)) {
    return make_error(EAGAIN, "the new leading manager has yet to hear from server={}", id);
  }
  // The manager leaves a silent majority up (L11), so the operator decides.
  if (is_unresponsive(**server) && !is_in_contact_with_most_servers())
    mark_down(**server, "an operator removed it");
  bool has_changed = false;
  for (auto& [target_id, target] : (*server)->targets) {
    wire::Target& entry = *target.record.mutable_target();
    if (entry.is_up() || entry.is_removed()) continue;
    entry.set_is_removed(true);
    entry.set_is_out(true);
    save_target(target);
    has_changed = true;
  }
  if (has_changed || !(*server)->is_up()) return {};
  return make_error(EBUSY, "server={} is up: drain it and stop it first", id);
}

void ServerRegistry::set_unreachable_servers(std::map<ServerId, std::string> client_names) {
  unreachable_servers_ = std::move(client_names);
  // The clients have yet to report to a new leader.
  const bool may_clear = state_.get_active_time().time_since_epoch() > kReconnectTimeout;
  for (auto& [id, server] : servers_) {
    const bool is_unreachable = unreachable_servers_.contains(id) && SEAMFS_RULE("L14.move");
    for (auto& [target_id, target] : server.targets) {
      wire::Target& entry = *target.record.mutable_target();
      if (entry.is_unreachable() == is_unreachable || (!is_unreachable && !may_clear)) continue;
      SEAMFS_COVER("manager.reachability_changed");
      spdlog::warn("{} is {}", describe_target(entry),
                   is_unreachable ? "unreachable for " + unreachable_servers_.at(id)
                                  : "reachable for all clients");
      entry.set_is_unreachable(is_unreachable);
      save_target(target);
    }
  }
}

void ServerRegistry::update_drained_states() {
  bool is_any_draining = false;
  for (auto& [id, server] : servers_) {
    server.is_drained = std::ranges::all_of(server.targets, [](const auto& entry) {
      return entry.second.record.target().is_draining();
    });
    is_any_draining |= server.is_drained;
  }
  if (!is_any_draining) return;
  const auto clear_drained_states = [this](const auto& members) {
    for (const auto& member : members) {
      const auto server = servers_.find(get_server_id(member.target()));
      if (server != servers_.end()) server->second.is_drained = false;
    }
  };
  for (const auto& [id, group] : state_.map.groups) clear_drained_states(group.in_sync());
  for (const auto& [id, set] : state_.map.stripe_sets) clear_drained_states(set.members());
}

// A move copies the primary's replica and deletes another, which may be the only intact one (P9).
// Pins the targets that report inconsistent inodes, or have sent no report in this term.
void ServerRegistry::update_pinned_targets() {
  const TimePoint now = state_.get_active_time();
  const auto is_deleted = [this](InodeId inode) { return state_.map.is_deleted(inode); };
  std::set<TargetId> pinned_targets;
  for (auto& [id, server] : servers_) {
    for (auto& [target_id, target] : server.targets) {
      if (!std::ranges::all_of(target.inconsistent_inodes, is_deleted)) {
        target.pin_end_time = now + kPinDuration;
      }
      if (now < target.pin_end_time || (server.connection == 0 && server.is_up())) {
        pinned_targets.insert(target_id);
      }
    }
  }
  needs_plan_ |= !std::ranges::includes(pinned_targets, pinned_targets_);
  pinned_targets_ = std::move(pinned_targets);
}

void ServerRegistry::check_timeouts() {
  update_drained_states();
  update_pinned_targets();
  needs_plan_ |= needs_new_plan(planned_space_, make_space_table());
  const TimePoint now = state_.get_active_time();
  if (state_.context.options.failure_timeouts.demotes_slow_servers) demotions_.update_targets(now);
  if (timeouts_resume_time_ == TimePoint()) {
    // The first check of a term is late if the leader had to wait for the servers' revisions.
    const bool was_waiting = now.time_since_epoch() > kUnresponsiveTimeout;
    timeouts_resume_time_ = was_waiting ? now + kReconnectTimeout : now;
  }
  if (!is_in_contact_with_most_servers()) timeouts_resume_time_ = now + kReconnectTimeout;
  if (now < timeouts_resume_time_) return;
  for (auto& [id, server] : servers_) {
    Duration timeout =
        is_disconnected(server) ? kDisconnectedTimeout : extend_timeout(kSilenceTimeout);
    if (server.connection == 0) timeout = kReconnectTimeout;
    if (get_silence(server) > timeout) mark_down(server, "it sends no heartbeats");
    for (auto& [target_id, target] : server.targets) update_out_state(target);
  }
}

bool ServerRegistry::is_down_but_running(TargetId id) const {
  const Server& server = servers_.at(get_server_id(id));
  const Target& target = server.targets.at(id);
  return !target.record.target().is_up() && target.is_running && !is_unresponsive(server) &&
         !target.report_times.contains(id);
}

bool ServerRegistry::has_recent_outage(TargetId id) const {
  const Target& target = servers_.at(get_server_id(id)).targets.at(id);
  return (!target.record.target().is_up() ||
          state_.get_active_time() < target.up_time + kClientReconnectTimeout) &&
         SEAMFS_RULE("L14.outage");
}

bool ServerRegistry::is_flapping(const Target& target) const {
  return is_down_but_running(target.record.target().id()) ||
         (target.recovery_time && state_.get_active_time() - *target.recovery_time < kFlapWindow);
}

// If many hosts flap, the cause is overload or the network, and a rebuild would only add load.
bool ServerRegistry::is_replacement_due(const Target& target) const {
  const TimePoint deadline = state_.get_active_time() - state_.context.options.replacement_timeout;
  if (target.outage_start > deadline) return false;
  if (target.flap_count == 0 || target.hold_down_end <= deadline) return true;
  std::set<std::string_view> hosts;
  std::set<std::string_view> flapping_hosts{target.record.target().host()};
  for (const auto& [id, server] : servers_) {
    for (const auto& [target_id, other] : server.targets) {
      hosts.insert(other.record.target().host());
      if (is_flapping(other)) flapping_hosts.insert(other.record.target().host());
    }
  }
  return flapping_hosts.size() <= 1 + hosts.size() / kHostsPerFlappingHost ||
         !SEAMFS_RULE("L11.flapping");
}

void ServerRegistry::update_out_state(Target& target) {
  const TimePoint now = state_.get_active_time();
  wire::Target& entry = *target.record.mutable_target();
  // A target that flaps stays out until it has been up for a while.
  bool is_out = entry.is_up() ? entry.is_out() &&
                                    now - target.recovery_time.value_or(now - 1h) < kFlapWindow / 2
                              : entry.is_out() || is_replacement_due(target);
  if (is_crash_looping(get_server(target))) {
    SEAMFS_COVER("manager.crash_loop");
    is_out = true;
  }
  if (entry.maintenance_end_s() > get_wall_time_s(state_)) {
    is_out &= entry.is_out();
  } else if (entry.maintenance_end_s() != 0) {
    entry.clear_maintenance_end_s();
    save_target(target);
  }
  if (is_out == entry.is_out()) return;
  spdlog::info("{} is {}", describe_target(entry),
               is_out ? "out and will be replaced" : "no longer out");
  entry.set_is_out(is_out);
  save_target(target);
}

void ServerRegistry::update_groups() {
  const auto has_no_contact = [this](ServerId id) { return is_unresponsive(servers_.at(id)); };
  while (true) {
    const auto failed_targets =
        detector_.find_failed_targets(state_.get_active_time(), has_no_contact, can_judge_peers());
    if (failed_targets.empty()) break;
    Server& server = servers_.at(get_server_id(*failed_targets.begin()));
    if (is_unresponsive(server)) mark_down(server, "of failure reports");
    for (const TargetId id : failed_targets) mark_down(server.targets.at(id), "of failure reports");
  }
  if (!needs_plan_) return;
  update_pinned_targets();
  needs_plan_ = false;
  planned_space_ = make_space_table();
  const ManagerOptions& options = state_.context.options;
  if (state_.map.groups.empty() && servers_.size() < options.initial_server_count) return;
  // A process of format 1 has ended. Its successor would seem to have lost a new group.
  const bool has_format_1_process = std::ranges::any_of(servers_, [](const auto& entry) {
    const metadata::TargetRecord& record = entry.second.get_process_record();
    return record.target().is_up() &&
           record.target().incarnation() == record.last_whole_server_incarnation();
  });
  const auto group_count =
      std::max<uint32_t>(has_format_1_process ? 0 : options.group_count, state_.map.groups.size());
  for (const auto& group : plan_group_changes(state_.map, group_count, state_.get_next_revision(),
                                              planned_space_, pinned_targets_)) {
    save_group(group);
  }
  stripe_sets_.update_sets(planned_space_);
}

bool ServerRegistry::is_held_down(Target& target) const {
  const TimePoint now = state_.get_active_time();
  std::erase_if(target.report_times,
                [now](const auto& entry) { return now - entry.second > kFailureReportLifetime; });
  std::set<ServerId> reporters;
  for (const auto& [reporter, time] : target.report_times)
    reporters.insert(get_server_id(reporter));
  return now < target.hold_down_end || reporters.size() >= 2 ||
         target.report_times.contains(target.record.target().id());
}

void ServerRegistry::mark_up(Target& target) {
  wire::Target& entry = *target.record.mutable_target();
  spdlog::info("{} is up: address={} incarnation={}", describe_target(entry), entry.address(),
               entry.incarnation());
  entry.set_is_up(true);
  entry.set_is_removed(false);
  target.up_time = state_.get_active_time();
  target.report_times.clear();
  if (target.flap_count == 0 && !is_crash_looping(get_server(target))) entry.set_is_out(false);
  detector_.remove_reports(entry.id());
  save_target(target);
}

void ServerRegistry::mark_down(Server& server, std::string_view reason) {
  for (auto& [id, target] : server.targets) mark_down(target, reason);
}

void ServerRegistry::mark_down(Target& target, std::string_view reason) {
  wire::Target& entry = *target.record.mutable_target();
  if (!entry.is_up()) return;
  const Server& server = get_server(target);
  spdlog::warn("{} is down because {}: silence_ms={} is_disconnected={}", describe_target(entry),
               reason, get_silence(server) / 1ms, is_disconnected(server));
  const TimePoint now = state_.get_active_time();
  if (target.recovery_time && now - *target.recovery_time < kFlapWindow) {
    SEAMFS_COVER("manager.flapping_server");
    target.flap_count = std::min(target.flap_count + 1, kMaxFlapCount);
  } else {
    target.flap_count = 0;
    target.outage_start = now;
  }
  // A server that the manager lost contact with proves its recovery by its next heartbeat.
  target.hold_down_end =
      is_unresponsive(server) ? now : now + kInitialHoldDown * (1 << target.flap_count);
  entry.set_is_up(false);
  detector_.remove_reports(entry.id());
  save_target(target);
  wire::ManagerStatistics& statistics = state_.context.statistics;
  statistics.set_server_failures_total(statistics.server_failures_total() + 1);
}

void ServerRegistry::save_target(const Target& target) {
  state_.put_record(keys::make_key(keys::kServer, target.record.target().id()), target.record);
  wire::MapUpdate change;
  *change.add_targets() = target.record.target();
  state_.change_map(std::move(change));
  needs_plan_ = true;
}

void ServerRegistry::save_entry(const wire::Target& entry) {
  Target& target = *find_target(entry.id());
  *target.record.mutable_target() = entry;
  save_target(target);
}

void ServerRegistry::save_group(const wire::Group& group) {
  state_.put_record(keys::make_key(keys::kGroup, group.id()), group);
  wire::MapUpdate change;
  *change.add_groups() = group;
  state_.change_map(std::move(change));
}

Result<ServerRegistry::Server*> ServerRegistry::find_server(ServerId id) {
  const auto server = servers_.find(id);
  if (server == servers_.end()) return make_error(ENOENT, "server={} is not registered", id);
  return &server->second;
}

ServerRegistry::Target* ServerRegistry::find_target(TargetId id) {
  if (!state_.map.targets.contains(id)) return nullptr;
  return &servers_.at(get_server_id(id)).targets.at(id);
}

std::optional<TargetId> ServerRegistry::find_sender(const Request& request) const {
  const auto entry = server_by_connection_.find(request.connection);
  if (entry == server_by_connection_.end()) return std::nullopt;
  const TargetId id = make_target_id(entry->second, request.message.disk_index());
  if (!state_.map.targets.contains(id)) return std::nullopt;
  return id;
}

size_t ServerRegistry::count_up_servers() const {
  return std::ranges::count_if(servers_, [](const auto& entry) { return entry.second.is_up(); });
}

bool ServerRegistry::is_domain_lost(const std::function<bool(const Server&)>& is_heard) const {
  std::multiset<std::string_view> heard_domains;
  std::multiset<std::string_view> silent_domains;
  for (const auto& [id, server] : servers_) {
    if (server.is_drained || server.is_out()) continue;
    (is_heard(server) ? heard_domains : silent_domains)
        .insert(server.get_process_record().target().host());
  }
  if (silent_domains.empty()) return false;
  const std::string_view lost_domain = std::ranges::max(
      silent_domains, {}, [&](std::string_view domain) { return silent_domains.count(domain); });
  // One silent server in each of several domains is no evidence of a lost rack.
  if (silent_domains.erase(lost_domain) == 1 && !silent_domains.empty()) return false;
  heard_domains.erase(lost_domain);
  return heard_domains.size() > silent_domains.size() &&
         std::set(heard_domains.begin(), heard_domains.end()).size() >= kMinInSyncCount;
}

bool ServerRegistry::has_minority_contact(
    const std::function<bool(const Server&)>& is_heard) const {
  size_t expected_count = 0;
  size_t heard_count = 0;
  for (const auto& [id, server] : servers_) {
    if (server.is_drained) continue;
    if (is_heard(server)) ++heard_count;
    if (is_heard(server) || !server.is_out()) ++expected_count;
  }
  return 2 * heard_count < expected_count && !is_domain_lost(is_heard) && SEAMFS_RULE("L11") &&
         SEAMFS_RULE("L11.minority");
}

bool ServerRegistry::can_judge_peers() const {
  return !has_minority_contact([this](const Server& server) {
    return server.connection != 0 && !is_disconnected(server) &&
           get_silence(server) <= kRecentContactTimeout;
  });
}

bool ServerRegistry::is_in_contact_with_most_servers() const {
  const auto is_heard = [this](const Server& server) { return !is_unresponsive(server); };
  if (has_minority_contact(is_heard)) return false;
  size_t up_count = 0;
  size_t responsive_count = 0;
  for (const auto& [id, server] : servers_) {
    if (!server.is_up() || server.is_drained) continue;
    ++up_count;
    if (!is_unresponsive(server)) ++responsive_count;
  }
  return 2 * responsive_count > up_count || is_domain_lost(is_heard) || !SEAMFS_RULE("L11");
}

bool ServerRegistry::is_majority_silent() const {
  size_t expected_count = 0;
  size_t silent_count = 0;
  for (const auto& [id, server] : servers_) {
    const Duration silence = get_silence(server);
    const bool had_recent_contact = server.connection != 0 && silence < kSilenceTimeout;
    if ((!server.is_up() && !had_recent_contact) || server.is_drained) continue;
    ++expected_count;
    if (silence > kIsolationTimeout && is_unresponsive(server)) ++silent_count;
  }
  if (expected_count == 0) {
    return !servers_.empty() && state_.get_active_time().time_since_epoch() > kIsolationTimeout;
  }
  return 2 * silent_count > expected_count &&
         !is_domain_lost([this](const Server& server) { return !is_unresponsive(server); });
}

Duration ServerRegistry::get_silence(const Server& server) const {
  return state_.get_active_time() - server.heartbeat_time;
}

bool ServerRegistry::is_disconnected(const Server& server) const {
  return server.connection != 0 && !state_.context.connections.is_open(server.connection);
}

bool ServerRegistry::is_unresponsive(const Server& server) const {
  const Duration timeout =
      server.connection == 0 ? kUnresponsiveTimeout : extend_timeout(kUnresponsiveTimeout);
  return is_disconnected(server) || get_silence(server) > timeout;
}

Duration ServerRegistry::extend_timeout(Duration timeout) const {
  return state_.context.options.failure_timeouts.extend(timeout);
}

}  // namespace seamfs
