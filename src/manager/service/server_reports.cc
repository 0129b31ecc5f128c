// The part of ServerRegistry that describes the servers to clients and operators.
#include "manager/service/server_registry.h"

namespace seamfs {
namespace {

constexpr Duration kConflictReportPeriod = std::chrono::seconds(10);

}  // namespace

void ServerRegistry::fill_capacity(wire::NamespaceReply& reply) const {
  for (const auto& [id, server] : servers_) {
    if (server.record.target().is_out() || server.record.target().is_draining()) continue;
    reply.set_total_bytes(reply.total_bytes() + server.statistics.capacity_bytes() / kReplicaCount);
    reply.set_free_bytes(reply.free_bytes() + server.statistics.free_bytes() / kReplicaCount);
  }
}

void ServerRegistry::fill_status(wire::ClusterStatus& status) const {
  const TimePoint now = state_.get_active_time();
  if (state_.map.groups.empty()) {
    status.add_problems(fmt::format(
        "no groups yet, {} servers have registered: start at least {}, on {} or more hosts",
        servers_.size(), state_.context.options.initial_server_count, kReplicaCount));
  }
  for (const auto& [id, server] : servers_) {
    const wire::Target& entry = server.record.target();
    if (server.connection != 0) (*status.mutable_target_statistics())[id] = server.statistics;
    if (entry.is_up() && (server.connection == 0 || is_unresponsive(server))) {
      status.add_problems(
          fmt::format("server {} sends no heartbeats: check its process and its network", id));
    }
    if (!entry.is_up() && server.connection != 0 && !is_unresponsive(server)) {
      status.add_problems(fmt::format(
          "server {} reaches the manager but was reported as failed: check its disks and its "
          "network to the other servers",
          id));
    }
    if (server.conflict_time && now - *server.conflict_time < kConflictReportPeriod) {
      status.add_problems(fmt::format(
          "the processes at {} and {} both use server ID {}: stop the second, or change its ID",
          entry.address(), server.conflict_address, id));
    }
  }
}

}  // namespace seamfs
