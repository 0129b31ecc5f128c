#include "manager/service/server_registry.h"

#include <spdlog/spdlog.h>

#include "manager/service/keys.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/group_planner.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Outlasts an etcd election followed by a manager takeover.
constexpr Duration kServerLease = 10s;
// Silence after which one report marks a server down, and a new process may replace it.
constexpr Duration kUnresponsiveTimeout = 1200ms;
// Silence after which a server is marked down without a report.
constexpr Duration kDisconnectedTimeout = 2500ms;
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kMajoritySilenceTimeout = 15s;
constexpr Duration kIsolationTimeout = 3s;
// A server that fails within kFlapWindow of a recovery is held down twice as long as before.
constexpr Duration kFlapWindow = 30s;
constexpr Duration kInitialHoldDown = 500ms;
constexpr int kMaxFlapCount = 5;

constexpr size_t kMaxServerCount = 4096;
constexpr size_t kMaxNameBytes = 300;
constexpr int kMaxReplacedNonces = 16;

Status validate_heartbeat(const wire::ServerHeartbeat& heartbeat) {
  for (const std::string* name : {&heartbeat.address(), &heartbeat.host()}) {
    if (name->empty() || name->size() > kMaxNameBytes) {
      return make_error(EINVAL, "server={}: address and host must have 1 to {} bytes",
                        heartbeat.server(), kMaxNameBytes);
    }
  }
  return {};
}

bool was_replaced(const metadata::TargetRecord& record, const wire::ServerHeartbeat& heartbeat) {
  return std::ranges::count(record.replaced_nonces(), heartbeat.process_nonce()) != 0;
}

}  // namespace

void ServerRegistry::load_server(const metadata::TargetRecord& record) {
  servers_[record.target().id()].record = record;
  state_.map.targets[record.target().id()] = record.target();
}

Status ServerRegistry::handle_heartbeat(const Request& request) {
  const wire::ServerHeartbeat& heartbeat = request.message.heartbeat();
  const ServerId id = heartbeat.server();
  SEAMFS_RETURN_IF_ERROR(validate_heartbeat(heartbeat));
  if (!servers_.contains(id) && servers_.size() >= kMaxServerCount) {
    return make_error(ENOSPC, "server={} exceeds the limit of {} servers", id, kMaxServerCount);
  }
  Server& server = servers_[id];
  const bool is_new_process =
      !server.record.has_target() || server.record.process_nonce() != heartbeat.process_nonce();
  // A replaced process must get EEXIST, also on a connection that is older than its successor's.
  if (request.connection_sequence < server.connection_sequence &&
      !was_replaced(server.record, heartbeat)) {
    return make_error(EAGAIN, "server={} has a newer connection to the manager", id);
  }
  if (is_new_process) SEAMFS_RETURN_IF_ERROR(start_incarnation(server, heartbeat));

  const wire::Target& entry = server.record.target();
  const bool is_new_connection = server.connection != request.connection;
  if (is_new_connection) {
    state_.context.connections.close(server.connection);
    server_by_connection_.erase(server.connection);
    server_by_connection_[request.connection] = id;
    server.connection = request.connection;
    server.connection_sequence = request.connection_sequence;
  }
  server.heartbeat_time = state_.get_active_time();
  server.applied_revision = heartbeat.applied_revision();
  for (const auto& report : heartbeat.targets()) server.statistics = report.statistics();
  if (!entry.is_up() && !is_held_down(server)) {
    server.recovery_time = server.heartbeat_time;
    mark_up(server);
  }

  wire::ManagerResponse response;
  response.mutable_server()->set_incarnation(entry.incarnation());
  response.mutable_server()->set_timeout_ms(kServerLease / 1ms);
  response.mutable_server()->set_scrub_generation(state_.head.scrub_generation());
  response.mutable_server()->set_revision_key(state_.head.revision_key());
  *response.mutable_server()->mutable_skipped_revisions() = state_.head.skipped_revisions();
  state_.respond_with_grant(request.get_caller(), std::move(response), is_new_connection);
  return {};
}

Status ServerRegistry::start_incarnation(Server& server, const wire::ServerHeartbeat& heartbeat) {
  metadata::TargetRecord& record = server.record;
  auto& replaced_nonces = *record.mutable_replaced_nonces();
  const bool is_replaced = was_replaced(record, heartbeat);
  if (is_replaced || (server.connection != 0 && !is_unresponsive(server))) {
    SEAMFS_COVER("manager.duplicate_server");
    server.conflict_time = state_.get_active_time();
    server.conflict_address = heartbeat.address();
    return make_error(is_replaced ? EEXIST : EAGAIN, "server={} is in use by the process at {}",
                      heartbeat.server(), record.target().address());
  }
  if (record.has_target()) replaced_nonces.Add(record.process_nonce());
  if (replaced_nonces.size() > kMaxReplacedNonces) replaced_nonces.erase(replaced_nonces.begin());
  record.set_process_nonce(heartbeat.process_nonce());

  wire::Target& entry = *record.mutable_target();
  entry.set_id(heartbeat.server());
  entry.set_server(heartbeat.server());
  entry.set_address(heartbeat.address());
  entry.set_host(heartbeat.host());
  entry.set_incarnation(entry.incarnation() + 1);
  server.flap_count = 0;
  server.recovery_time.reset();
  server.conflict_time.reset();
  mark_up(server);
  return {};
}

void ServerRegistry::handle_failure_report(ServerId sender, const wire::FailureReport& report) {
  const auto entry = servers_.find(report.suspect().target());
  if (entry == servers_.end()) return;
  Server& suspect = entry->second;
  if (suspect.record.target().incarnation() != report.suspect().incarnation()) return;
  if (sender != entry->first && !state_.map.targets.at(sender).is_up()) return;
  if (!suspect.record.target().is_up()) {
    suspect.report_times[sender] = state_.get_active_time();
    return;
  }
  if (report.is_connection_refused() && suspect.connection == 0) {
    return mark_down(suspect, "it refuses connections");
  }
  detector_.add_report(sender, report.suspect().target(), state_.get_active_time());
}

void ServerRegistry::handle_in_sync_request(ServerId sender, const wire::InSyncRequest& request) {
  const auto group = apply_in_sync_request(state_.map, sender, request, state_.get_next_revision());
  if (!group) return;
  save_group(*group);
  needs_plan_ = true;
}

Status ServerRegistry::set_draining(ServerId id, bool is_draining) {
  const auto server = find_server(id);
  SEAMFS_RETURN_IF_ERROR(server);
  (*server)->record.mutable_target()->set_is_draining(is_draining);
  save_server(**server);
  return {};
}

Status ServerRegistry::remove_server(ServerId id) {
  const auto server = find_server(id);
  SEAMFS_RETURN_IF_ERROR(server);
  wire::Target& entry = *(*server)->record.mutable_target();
  if (entry.is_up()) return make_error(EBUSY, "server={} is up: drain it and stop it first", id);
  entry.set_is_out(true);
  save_server(**server);
  return {};
}

void ServerRegistry::check_timeouts() {
  const TimePoint now = state_.get_active_time();
  const Duration silence_timeout = is_majority_silent() ? kMajoritySilenceTimeout : kSilenceTimeout;
  for (auto& [id, server] : servers_) {
    wire::Target& entry = *server.record.mutable_target();
    const Duration timeout = is_disconnected(server) ? kDisconnectedTimeout : silence_timeout;
    if (entry.is_up() && get_silence(server) > timeout) mark_down(server, "it sends no heartbeats");

    // A server that flaps stays out until it has been up for a while.
    const bool is_out =
        entry.is_up()
            ? entry.is_out() && now - server.recovery_time.value_or(now - 1h) < kFlapWindow / 2
            : entry.is_out() ||
                  now - server.outage_start >= state_.context.options.replacement_timeout;
    if (is_out == entry.is_out()) continue;
    spdlog::info("server {} is {}", id, is_out ? "out and will be replaced" : "no longer out");
    entry.set_is_out(is_out);
    save_server(server);
  }
}

void ServerRegistry::update_groups() {
  const auto has_no_contact = [this](ServerId id) { return is_unresponsive(servers_.at(id)); };
  while (const auto id = detector_.find_failed_server(state_.get_active_time(), has_no_contact)) {
    mark_down(servers_.at(*id), "of failure reports");
  }
  if (!std::exchange(needs_plan_, false)) return;
  const ManagerOptions& options = state_.context.options;
  if (state_.map.groups.empty() && servers_.size() < options.initial_server_count) return;
  const auto group_count = std::max<uint32_t>(options.group_count, state_.map.groups.size());
  for (const auto& group :
       plan_group_changes(state_.map, group_count, state_.get_next_revision())) {
    save_group(group);
  }
}

bool ServerRegistry::is_held_down(Server& server) const {
  const TimePoint now = state_.get_active_time();
  std::erase_if(server.report_times,
                [now](const auto& entry) { return now - entry.second > kFailureReportLifetime; });
  return now < server.hold_down_end || server.report_times.size() >= 2 ||
         server.report_times.contains(server.record.target().id());
}

void ServerRegistry::mark_up(Server& server) {
  wire::Target& entry = *server.record.mutable_target();
  spdlog::info("server {} is up: address={} incarnation={}", entry.id(), entry.address(),
               entry.incarnation());
  entry.set_is_up(true);
  server.report_times.clear();
  if (server.flap_count == 0) entry.set_is_out(false);
  detector_.remove_reports(entry.id());
  save_server(server);
}

void ServerRegistry::mark_down(Server& server, std::string_view reason) {
  wire::Target& entry = *server.record.mutable_target();
  spdlog::warn("server {} is down because {}: silence_ms={} is_disconnected={}", entry.id(), reason,
               get_silence(server) / 1ms, is_disconnected(server));
  const TimePoint now = state_.get_active_time();
  if (server.recovery_time && now - *server.recovery_time < kFlapWindow) {
    SEAMFS_COVER("manager.flapping_server");
    server.flap_count = std::min(server.flap_count + 1, kMaxFlapCount);
  } else {
    server.flap_count = 0;
    server.outage_start = now;
  }
  // A server that the manager lost contact with proves its recovery by its next heartbeat.
  server.hold_down_end =
      is_unresponsive(server) ? now : now + kInitialHoldDown * (1 << server.flap_count);
  entry.set_is_up(false);
  detector_.remove_reports(entry.id());
  save_server(server);
  wire::ManagerStatistics& statistics = state_.context.statistics;
  statistics.set_server_failures_total(statistics.server_failures_total() + 1);
}

void ServerRegistry::save_server(const Server& server) {
  state_.put_record(keys::make_key(keys::kServer, server.record.target().id()), server.record);
  wire::MapUpdate change;
  *change.add_targets() = server.record.target();
  state_.change_map(std::move(change));
  needs_plan_ = true;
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

std::optional<ServerId> ServerRegistry::find_sender(ConnectionId connection) const {
  const auto entry = server_by_connection_.find(connection);
  if (entry == server_by_connection_.end()) return std::nullopt;
  return entry->second;
}

bool ServerRegistry::is_revision_applied(Revision revision) const {
  return std::ranges::all_of(servers_, [&](const auto& entry) {
    const Server& server = entry.second;
    return !server.record.target().is_up() || server.applied_revision >= revision ||
           get_silence(server) > add_drift_margin(kServerLease);
  });
}

bool ServerRegistry::is_majority_silent() const {
  size_t expected_count = 0;
  size_t silent_count = 0;
  for (const auto& [id, server] : servers_) {
    const Duration silence = get_silence(server);
    const bool had_recent_contact = server.connection != 0 && silence < kSilenceTimeout;
    if (!server.record.target().is_up() && !had_recent_contact) continue;
    ++expected_count;
    if (silence > kIsolationTimeout) ++silent_count;
  }
  // A leader that stays cut off marks every server as down in the end.
  if (expected_count == 0) {
    return !servers_.empty() && state_.get_active_time().time_since_epoch() > kIsolationTimeout;
  }
  return 2 * silent_count > expected_count;
}

Duration ServerRegistry::get_silence(const Server& server) const {
  return state_.get_active_time() - server.heartbeat_time;
}

bool ServerRegistry::is_disconnected(const Server& server) const {
  return server.connection != 0 && !state_.context.connections.is_open(server.connection);
}

bool ServerRegistry::is_unresponsive(const Server& server) const {
  return is_disconnected(server) || get_silence(server) > kUnresponsiveTimeout;
}

}  // namespace seamfs
