#include "tools/admin/health.h"

#include <fmt/format.h>

#include "shared/cluster/cluster_map.h"

namespace seamfs {
namespace {

std::string get_server_state(const ServerHealth& health) {
  const wire::Target& server = health.server;
  if (!server.is_up()) return server.is_out() ? "out" : "down";
  if (server.is_draining()) return health.group_count == 0 ? "drained" : "draining";
  return "up";
}

void assess_server(const ServerHealth& server, Health& health) {
  const std::string name =
      fmt::format("server-{} ({})", server.server.id(), server.server.address());
  const wire::TargetStatistics& statistics = server.statistics;
  if (!server.server.is_up()) {
    if (server.state == "down" && !server.server.is_draining()) {
      health.problems.push_back(fmt::format(
          "{} is down. Read its log and restart it. Otherwise its data is rebuilt elsewhere after "
          "the replacement timeout, or at once with `seamfs remove-server ADMIN_FILE {}`.",
          name, server.server.id()));
    }
    return;
  }
  if (statistics.free_bytes() < statistics.stored_bytes() / 9) {
    health.warnings.push_back(fmt::format(
        "{} has {:.1f} GB free; writes fail with ENOSPC when it is full. Delete files or add a "
        "server.",
        name, static_cast<double>(statistics.free_bytes()) / 1e9));
  }
  if (statistics.damaged_segments() > 0) {
    health.problems.push_back(fmt::format(
        "{} has {} segment files with missing or corrupt data, and is repairing them from the "
        "replicas. Do not stop another server, and do not empty a data directory.",
        name, statistics.damaged_segments()));
  }
  if (statistics.corrupt_chunks_total() > 0) {
    health.warnings.push_back(fmt::format(
        "{} found {} corrupt chunks and repaired {}. Check its disk, and run `seamfs scrub`.", name,
        statistics.corrupt_chunks_total(), statistics.repaired_chunks_total()));
  }
}

}  // namespace

Health assess_health(const wire::ClusterStatus& status) {
  ClusterMap map;
  map.apply_update(status.map());
  Health health{.group_count = map.groups.size()};
  health.problems.assign(status.problems().begin(), status.problems().end());
  health.warnings.assign(status.warnings().begin(), status.warnings().end());

  uint64_t serving_count = 0;
  uint64_t pending_chunk_count = 0;
  uint64_t damaged_segment_count = 0;
  for (const auto& [id, server] : map.targets) {
    ServerHealth& entry = health.servers[id] = {.server = server};
    const auto statistics = status.target_statistics().find(id);
    if (!server.is_up() || statistics == status.target_statistics().end()) continue;
    entry.statistics = statistics->second;
    serving_count += entry.statistics.serving_groups();
    pending_chunk_count += entry.statistics.resync_pending_chunks();
    damaged_segment_count += entry.statistics.damaged_segments();
  }
  for (const auto& [id, group] : map.groups) {
    for (const auto& member : group.in_sync()) ++health.servers[member.target()].group_count;
    if (group.lease_epoch() != 0) ++health.servers[group.primary()].primary_count;
    const auto is_in_sync = [&group](ServerId target) {
      return std::ranges::count(group.in_sync(), target, &wire::Member::target) > 0;
    };
    if (!map.is_fully_replicated(group)) {
      ++health.degraded_group_count;
    } else if (!std::ranges::all_of(group.targets(), is_in_sync)) {
      ++health.moving_group_count;
    }
  }
  for (auto& [id, server] : health.servers) {
    server.state = get_server_state(server);
    assess_server(server, health);
  }

  // A group whose primary has just moved may be counted twice.
  const uint64_t inactive_count = map.groups.size() - std::min(serving_count, map.groups.size());
  health.is_serving = !map.groups.empty() && inactive_count == 0;
  health.is_fully_replicated =
      !map.groups.empty() && health.degraded_group_count == 0 && damaged_segment_count == 0;
  if (inactive_count > 0) {
    health.problems.push_back(fmt::format(
        "{} groups do not serve, so reads and writes wait. They recover once two of their "
        "servers run: start the servers that are down.",
        inactive_count));
  }
  if (health.degraded_group_count > 0) {
    health.problems.push_back(fmt::format(
        "{} of {} groups have fewer than {} replicas; {} chunks are queued for copying. Do not "
        "stop another server. A rebuild needs {} running hosts.",
        health.degraded_group_count, health.group_count, kReplicaCount, pending_chunk_count,
        kReplicaCount));
  }
  return health;
}

}  // namespace seamfs
