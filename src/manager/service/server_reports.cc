// The part of ServerRegistry that describes the servers to clients and operators.
#include "manager/service/server_registry.h"
#include "shared/cluster/statistics.h"

namespace seamfs {
namespace {

constexpr Duration kConflictReportPeriod = std::chrono::seconds(10);
constexpr Duration kCrashLoopReportPeriod = std::chrono::seconds(60);

}  // namespace

SpaceTable ServerRegistry::make_space_table() const {
  SpaceTable table;
  for (const auto& [id, server] : servers_) {
    for (const auto& [target_id, target] : server.targets) {
      if (target.statistics.capacity_bytes() > 0)
        table[target_id] = decode_space(target.statistics);
    }
  }
  return table;
}

void ServerRegistry::fill_capacity(wire::NamespaceReply& reply) const {
  const FileCapacity capacity = compute_file_capacity(state_.map, make_space_table());
  reply.set_total_bytes(capacity.total_bytes);
  reply.set_free_bytes(capacity.free_bytes);
}

void ServerRegistry::fill_status(wire::ClusterStatus& status) const {
  const TimePoint now = state_.get_active_time();
  if (state_.map.groups.empty()) {
    status.add_problems(fmt::format(
        "no groups yet, {} servers have registered: start at least {}, on {} or more hosts",
        servers_.size(), state_.context.options.initial_server_count, kReplicaCount));
  }
  if (const auto shortfall = find_rebuild_shortfall(state_.map, make_space_table())) {
    status.add_warnings(fmt::format(
        "if failure domain {:?} is lost, the others lack the space to rebuild its data: add a "
        "server, or delete {:.2f} GB of files",
        shortfall->host, static_cast<double>(shortfall->file_bytes) / 1e9));
  }
  for (const auto& [id, server] : servers_) {
    if (server.is_up() && (server.connection == 0 || is_unresponsive(server))) {
      status.add_problems(
          fmt::format("server {} sends no heartbeats: check its process and its network", id));
    }
    if (is_crash_looping(server) && now - server.last_start_time < kCrashLoopReportPeriod) {
      status.add_warnings(fmt::format(
          "server {} has started {} times in a row, so its data is rebuilt elsewhere: read its log",
          id, server.start_count));
    }
    for (const auto& [target_id, target] : server.targets) {
      (*status.mutable_target_directories())[target_id] = target.record.directory();
    }
    if (server.connection != 0) fill_disk_status(server, status);
    if (server.conflict_time && now - *server.conflict_time < kConflictReportPeriod) {
      status.add_problems(fmt::format(
          "the processes at {} and {} both use server ID {}: stop the second, or change its ID",
          server.get_process_record().target().address(), server.conflict_address, id));
    }
  }
}

void ServerRegistry::fill_disk_status(const Server& server, wire::ClusterStatus& status) const {
  for (const auto& [id, target] : server.targets) {
    (*status.mutable_target_statistics())[id] = target.statistics;
    if (target.record.target().is_up() || is_unresponsive(server)) continue;
    if (!target.failure.empty()) {
      (*status.mutable_target_failures())[id] = target.failure;
    } else if (target.is_running) {
      status.add_problems(fmt::format(
          "server {} reaches the manager but its disk {:?} was reported as failed: check "
          "that disk, and the "
          "network to the other servers",
          get_server_id(id), target.record.directory()));
    }
  }
  if (is_unresponsive(server)) return;
  for (const wire::TargetReport& report : server.unknown_failed_disks) {
    status.add_warnings(fmt::format(
        "server {} cannot use data directory {:?} ({:?}): correct that and restart the server",
        server.get_process_record().target().server(), report.directory(), report.failure()));
  }
}

}  // namespace seamfs
