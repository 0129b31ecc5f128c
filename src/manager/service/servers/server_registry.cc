#include "manager/service/servers/server_registry.h"

#include "manager/service/storage/keys.h"
#include "shared/cluster/statistics.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// A process that has run for this long ends a crash loop.
constexpr Duration kStableUptime = 30s;
constexpr int kMinCrashLoopStartCount = 4;

}  // namespace

bool RegisteredServer::is_up() const {
  return std::ranges::any_of(
      targets, [](const auto& entry) { return entry.second.record.target().is_up(); });
}

bool RegisteredServer::is_out() const {
  return std::ranges::all_of(
      targets, [](const auto& entry) { return entry.second.record.target().is_out(); });
}

bool RegisteredServer::has_stable_process() const {
  return heartbeat_time - last_start_time >= kStableUptime;
}

std::string describe_target(const wire::Target& target) {
  return fmt::format("disk {} of server {}", get_disk_index(target.id()), target.server());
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

void ServerRegistry::save_target(const RegisteredTarget& target) {
  state_.put_record(keys::make_key(keys::kServer, target.record.target().id()), target.record);
  wire::MapUpdate change;
  *change.add_targets() = target.record.target();
  state_.change_map(std::move(change));
  changed_targets_.insert(target.record.target().id());
}

void ServerRegistry::set_connection(ServerId id, const Request& request) {
  RegisteredServer& server = servers_.at(id);
  state_.context.connections.close(server.connection);
  server_by_connection_.erase(server.connection);
  server_by_connection_[request.connection] = id;
  server.connection = request.connection;
  server.connection_sequence = request.connection_sequence;
}

Result<RegisteredServer*> ServerRegistry::find_server(ServerId id) {
  const auto server = servers_.find(id);
  if (server == servers_.end()) return make_error(ENOENT, "server={} is not registered", id);
  return &server->second;
}

RegisteredTarget* ServerRegistry::find_target(TargetId id) {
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

SpaceTable ServerRegistry::make_space_table() const {
  SpaceTable table;
  for (const auto& [id, server] : servers_) {
    for (const auto& [target_id, target] : server.targets) {
      if (target.statistics.capacity_bytes() > 0)
        table.emplace(target_id, decode_space(target.statistics));
    }
  }
  return table;
}

Duration ServerRegistry::get_silence(const RegisteredServer& server) const {
  return state_.get_active_time() - server.heartbeat_time;
}

bool ServerRegistry::is_disconnected(const RegisteredServer& server) const {
  return server.connection != 0 && !state_.context.connections.is_open(server.connection);
}

bool ServerRegistry::is_unresponsive(const RegisteredServer& server) const {
  const Duration timeout =
      server.connection == 0 ? kUnresponsiveTimeout
                             : state_.context.options.failure_timeouts.extend(kUnresponsiveTimeout);
  return is_disconnected(server) || get_silence(server) > timeout;
}

bool ServerRegistry::is_crash_looping(const RegisteredServer& server) const {
  return server.start_count >= kMinCrashLoopStartCount && !server.has_stable_process() &&
         server.last_start_time - server.first_start_time >=
             state_.context.options.replacement_timeout;
}

bool ServerRegistry::is_down_but_running(TargetId id) const {
  const RegisteredServer& server = servers_.at(get_server_id(id));
  const RegisteredTarget& target = server.targets.at(id);
  return !target.record.target().is_up() && target.is_running && !is_unresponsive(server) &&
         !target.health.has_report_by(id);
}

}  // namespace seamfs
