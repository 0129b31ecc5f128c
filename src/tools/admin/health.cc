#include "tools/admin/health.h"

#include <fmt/format.h>

#include "shared/cluster/cluster_map.h"
#include "shared/cluster/statistics.h"
#include "shared/common/escape.h"
#include "shared/placement/membership.h"
#include "tools/admin/loss_report.h"
#include "tools/admin/maintenance.h"
#include "tools/admin/stripe_report.h"

namespace seamfs {
namespace {

std::string get_state(bool is_up, bool is_out, bool is_draining, bool is_slow, bool is_needed) {
  if (!is_up) return is_out ? "out" : "down";
  if (is_draining) return is_needed ? "draining" : "drained";
  return is_slow ? "slow" : "up";
}

std::string describe_rebuild(ServerId server, bool is_awaited) {
  if (is_awaited) return "Groups wait for its data, which the running disks cannot replace.";
  return fmt::format(
      "Otherwise its data is rebuilt elsewhere after the replacement timeout, or at once with "
      "`seamfs remove-server ADMIN_FILE {}`.",
      server);
}

// True if the group lacks no server, whatever their failure domains.
bool has_all_replicas(const ClusterMap& map, const wire::Group& group) {
  std::set<TargetId> targets;
  for (const wire::Member& member : group.in_sync()) {
    if (map.is_running(member)) targets.insert(member.target());
  }
  return group.lease_epoch() != 0 &&
         count_servers(targets) >= kReplicaCount + group.max_lagging_count();
}

const char* describe_inactive_groups(const ClusterMap& map) {
  const bool lacks_members = std::ranges::any_of(map.groups, [&map](const auto& entry) {
    std::set<TargetId> targets;
    for (const wire::Member& member : entry.second.in_sync()) {
      if (map.targets.at(member.target()).is_up()) targets.insert(member.target());
    }
    return !can_commit_on(map, targets);
  });
  return lacks_members ? "They recover once two of their servers run with their disks in different "
                         "failure domains, or a second copy is complete: start the servers that "
                         "are down."
                       : "Their servers are up, and a change of the primary takes about a second. "
                         "If this lasts, check the network between the servers.";
}

void assess_failed_disk(const DiskHealth& disk, const std::string& name, Health& health) {
  if (disk.target.is_out() || disk.target.is_draining()) {
    health.warnings.push_back(
        fmt::format("{} has failed: {}. Replace it, or remove it from data_directories, and "
                    "restart the server. Keep the old disk until no group is degraded.",
                    name, quote_bytes(disk.failure)));
  } else {
    health.problems.push_back(fmt::format("{} has failed: {}. Repair it and restart the server. {}",
                                          name, quote_bytes(disk.failure),
                                          describe_rebuild(disk.target.server(), disk.is_awaited)));
  }
}

void assess_slowness(const wire::Slowness& slowness, const std::string& name, Health& health) {
  std::string_view resource = "disk";
  if (slowness.resource() == wire::Slowness::LINK) resource = "network link";
  if (slowness.resource() == wire::Slowness::CPU) resource = "CPU";
  const std::string problem = fmt::format(
      "{} is demoted because its {} is slow: its delay was {:.1f} ms, against {:.1f} ms on other "
      "servers. Check its {}. It returns by itself once it is fast again.",
      name, resource, static_cast<double>(slowness.delay_us()) / 1e3,
      static_cast<double>(slowness.peer_delay_us()) / 1e3, resource);
  if (std::ranges::count(health.problems, problem) == 0) health.problems.push_back(problem);
}

void assess_disk(const DiskHealth& disk, const std::string& name, Health& health) {
  if (!disk.failure.empty()) return assess_failed_disk(disk, name, health);
  const wire::TargetStatistics& statistics = disk.statistics;
  const TargetSpace space = decode_space(statistics);
  if (space.capacity_bytes > 0 && !space.is_above(TargetSpace::Limit::kWeightReturn)) {
    health.warnings.push_back(fmt::format(
        "{} is {}: {:.2f} GB are left for writes{}. Writes fail with ENOSPC when no other disk can "
        "take them. Delete files or add a server.",
        name, space.available_bytes == 0 ? "full" : "nearly full",
        static_cast<double>(space.available_bytes) / 1e9,
        space.is_above(TargetSpace::Limit::kMoves) ? ""
                                                   : ", and rebuilds and drains onto it wait"));
  }
  if (statistics.damaged_segments() > 0) {
    health.problems.push_back(fmt::format(
        "{} has {} segment files with missing or corrupt data, and is repairing them from the "
        "replicas. Do not stop another server, and do not empty a data directory.",
        name, statistics.damaged_segments()));
  }
  if (statistics.corrupt_fragments() > 0) {
    health.notes.push_back(fmt::format(
        "{} has {} corrupt fragments that await repair. Those of lost stripes, or of stripes that "
        "a missing disk may refer to, stay until that disk returns or their file is deleted.",
        name, statistics.corrupt_fragments()));
  }
  if (statistics.corrupt_chunks_total() > 0) {
    health.notes.push_back(fmt::format(
        "{} found {} corrupt chunks and repaired {}. Check its disk, and run `seamfs scrub`.", name,
        statistics.corrupt_chunks_total(), statistics.repaired_chunks_total()));
  }
}

void assess_server(ServerHealth& server, Health& health) {
  const wire::Target& entry = server.get_entry();
  const std::string name = fmt::format("server-{} ({})", entry.server(), entry.address());
  bool is_up = false;
  bool is_out = true;
  bool is_draining = true;
  bool is_slow = false;
  for (const DiskHealth& disk : server.disks) {
    is_up |= disk.target.is_up();
    is_out &= disk.target.is_out();
    is_draining &= disk.target.is_draining();
    server.group_count += disk.group_count;
    server.stripe_set_count += disk.stripe_set_count;
    server.primary_count += disk.primary_count;
    add_target_statistics(disk.statistics, disk.target.is_up(), server.statistics);
    const std::string disk_name =
        server.disks.size() == 1 ? name
                                 : fmt::format("{} disk {}", name, quote_bytes(disk.directory));
    assess_disk(disk, disk_name, health);
    if (!disk.target.has_slowness() || !disk.target.is_up() || disk.target.is_draining()) continue;
    is_slow = true;
    const wire::Slowness& slowness = disk.target.slowness();
    assess_slowness(slowness, slowness.resource() == wire::Slowness::DISK ? disk_name : name,
                    health);
  }
  server.state = get_state(
      is_up, is_out, is_draining, is_slow,
      server.group_count + server.stripe_set_count + server.statistics.stored_groups() != 0 ||
          health.lacks_backup_copies);
  if (server.state == "down" && !is_draining) {
    const bool is_awaited = std::ranges::any_of(server.disks, &DiskHealth::is_awaited);
    health.problems.push_back(fmt::format("{} is down. Read its log and restart it. {}", name,
                                          describe_rebuild(entry.server(), is_awaited)));
  }
}

}  // namespace

Health assess_health(const wire::ClusterStatus& status) {
  ClusterMap map;
  map.apply_update(status.map());
  Health health{.group_count = map.groups.size()};
  health.lacks_backup_copies = lacks_backup_copies(status);
  health.problems.assign(status.problems().begin(), status.problems().end());
  health.warnings.assign(status.warnings().begin(), status.warnings().end());
  health.notes.assign(status.notes().begin(), status.notes().end());

  uint64_t serving_count = 0;
  uint64_t inactive_count = 0;
  uint64_t pending_chunk_count = 0;
  uint64_t damage_count = 0;
  std::map<TargetId, DiskHealth> disks;
  for (const auto& [id, directory] : status.target_directories()) disks[id].directory = directory;
  for (const auto& [id, failure] : status.target_failures()) disks[id].failure = failure;
  for (const auto& [id, target] : map.targets) {
    DiskHealth& entry = disks[id];
    entry.target = target;
    const auto statistics = status.target_statistics().find(id);
    if (!target.is_up() || statistics == status.target_statistics().end()) continue;
    entry.statistics = statistics->second;
    serving_count += entry.statistics.serving_groups();
    inactive_count += entry.statistics.inactive_groups();
    pending_chunk_count += entry.statistics.resync_pending_chunks();
    damage_count += entry.statistics.damaged_segments() + entry.statistics.corrupt_fragments();
  }
  size_t shared_domain_group_count = 0;
  size_t incomplete_group_count = 0;
  for (const auto& [id, group] : map.groups) {
    for (const auto& member : group.in_sync()) ++disks[member.target()].group_count;
    for (const TargetId target : group.retained_targets()) {
      if (map.targets.at(target).is_up() && !is_in_sync(group, target)) ++disks[target].group_count;
    }
    ++(group.lease_epoch() != 0 ? disks[group.primary()].primary_count : inactive_count);
    if (!map.is_fully_replicated(group)) {
      ++health.degraded_group_count;
      if (has_all_replicas(map, group)) ++shared_domain_group_count;
    } else if (!std::ranges::all_of(group.targets(),
                                    std::bind_front(is_in_sync, std::cref(group)))) {
      ++health.moving_group_count;
      if (group.in_sync_size() < group.targets_size()) ++incomplete_group_count;
    }
  }
  for (const wire::WaitingGroup& group : status.waiting_groups()) {
    for (const auto& disk : group.disks()) {
      if (disks.contains(disk.target())) disks[disk.target()].is_awaited = true;
    }
  }
  for (const auto& [id, set] : map.stripe_sets) {
    for (const auto& member : set.members()) ++disks[member.target()].stripe_set_count;
  }
  for (auto& [id, disk] : disks) {
    const wire::Target& target = disk.target;
    disk.state =
        get_state(target.is_up(), target.is_out(), target.is_draining(), target.has_slowness(),
                  disk.group_count + disk.stripe_set_count + disk.statistics.stored_groups() != 0 ||
                      health.lacks_backup_copies);
    health.servers[get_server_id(id)].disks.push_back(std::move(disk));
  }
  for (auto& [id, server] : health.servers) assess_server(server, health);

  // After a handover both primaries may count a group as serving, so that sum can be too high.
  inactive_count = std::clamp(map.groups.size() - std::min(serving_count, map.groups.size()),
                              std::min(inactive_count, map.groups.size()), map.groups.size());
  health.is_serving = !map.groups.empty() && inactive_count == 0;
  health.is_fully_replicated =
      !map.groups.empty() && health.degraded_group_count == 0 && damage_count == 0;
  health.silent_servers = {status.silent_servers().begin(), status.silent_servers().end()};
  health.has_differing_replicas = !status.inconsistent_inodes().empty();
  assess_losses(status, health);
  assess_stripes(status, health);
  assess_maintenance(health);
  if (inactive_count > 0 && status.waiting_groups().empty()) {
    health.problems.push_back(fmt::format("{} groups do not serve, so reads and writes wait. {}",
                                          inactive_count, describe_inactive_groups(map)));
  }
  if (shared_domain_group_count > 0) {
    health.problems.push_back(fmt::format(
        "{} of {} groups have several replicas in one failure domain. Do not stop that domain. "
        "They move once servers run in {} failure domains.",
        shared_domain_group_count, health.group_count, kReplicaCount));
  }
  if (health.degraded_group_count > shared_domain_group_count) {
    health.problems.push_back(fmt::format(
        "{} of {} groups have fewer than {} replicas; {} chunks are queued for copying. Do not "
        "stop another server. A rebuild needs {} running hosts.",
        health.degraded_group_count - shared_domain_group_count, health.group_count, kReplicaCount,
        pending_chunk_count, kReplicaCount));
  }
  if (incomplete_group_count > 0) {
    health.warnings.push_back(fmt::format(
        "{} of {} groups have {} of their {} members, so two more failures could stall them. A "
        "missing member returns or is copied by itself.",
        incomplete_group_count, health.group_count, kReplicaCount, kLargeGroupSize));
  }
  // A manager that does not serve omits the servers' reports, so only its own advice is valid.
  if (status.target_directories().empty()) health.problems.resize(status.problems_size());
  return health;
}

}  // namespace seamfs
