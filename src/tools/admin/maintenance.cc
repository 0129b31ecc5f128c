#include "tools/admin/maintenance.h"

#include <fmt/chrono.h>

#include "shared/cluster/cluster_map.h"
#include "shared/common/test_hooks.h"

namespace seamfs {

bool lacks_backup_copies(const wire::ClusterStatus& status) {
  std::set<std::string_view> remaining_domains;
  std::set<std::string_view> backup_domains;
  for (const wire::Target& target : status.map().targets()) {
    if (!target.is_up() || target.is_draining()) continue;
    remaining_domains.insert(target.host());
    if (std::ranges::count(status.backup_targets(), target.id()) != 0) {
      backup_domains.insert(target.host());
    }
  }
  return backup_domains.size() < std::clamp<size_t>(remaining_domains.size(), 1, kReplicaCount);
}

Status check_drain(const Health& health, const std::set<TargetId>& new_targets) {
  std::set<std::string> remaining_domains;
  uint64_t available_bytes = 0;
  uint64_t moving_bytes = 0;
  size_t membership_count = 0;
  bool is_space_known = true;
  for (const auto& [id, server] : health.servers) {
    for (const DiskHealth& disk : server.disks) {
      if (disk.target.is_draining() || new_targets.contains(disk.target.id())) {
        // Such a disk has left its stripe sets without a copy of its fragments of lost stripes.
        if (health.has_accepted_stripe_loss && !disk.target.is_draining() && !disk.target.is_up() &&
            disk.target.is_out() && !disk.target.is_removed()) {
          return make_error(EBUSY,
                            "the drain cannot complete: a disk of server-{} is down and may have "
                            "fragments of lost stripes; start it, or remove it if it is lost",
                            id);
        }
        moving_bytes += disk.statistics.stored_bytes();
        membership_count += disk.group_count + disk.stripe_set_count;
      } else if (!disk.target.is_out()) {
        remaining_domains.insert(disk.target.host());
        available_bytes += disk.statistics.available_bytes();
        is_space_known &= disk.statistics.capacity_bytes() > 0;
      }
    }
  }
  if (membership_count == 0) return {};
  if (health.has_differing_replicas) {
    return make_error(EBUSY,
                      "the drain cannot complete: the replicas of some files differ, and a move "
                      "could delete the intact one; `seamfs status` lists the files");
  }
  if (remaining_domains.size() < kReplicaCount) {
    return make_error(
        EBUSY, "the drain cannot complete: {} failure domains remain, and each group needs {}",
        remaining_domains.size(), kReplicaCount);
  }
  if (is_space_known && moving_bytes > available_bytes) {
    return make_error(ENOSPC,
                      "the drain cannot complete: {:.2f} GB must move, and the other disks have "
                      "room for {:.2f} GB",
                      moving_bytes / 1e9, available_bytes / 1e9);
  }
  return {};
}

Result<bool> is_drain_complete(const Health& health, const std::set<TargetId>& targets) {
  size_t draining_count = 0;
  bool may_have_copies = false;
  size_t membership_count = 0;
  for (const auto& [id, server] : health.servers) {
    for (const DiskHealth& disk : server.disks) {
      if (!targets.contains(disk.target.id()) || !disk.target.is_draining()) continue;
      ++draining_count;
      // A surplus copy may have the only instance of saved bytes until it is deleted (D8).
      may_have_copies |= disk.statistics.stored_groups() != 0 || health.silent_servers.contains(id);
      membership_count += disk.group_count + disk.stripe_set_count;
    }
  }
  if (draining_count < targets.size()) {
    return make_error(ECANCELED,
                      "the manager no longer knows of this drain: do not stop the server, and run "
                      "`seamfs status`");
  }
  if (membership_count == 0) {
    return health.is_serving && !health.lacks_backup_copies &&
           (!may_have_copies || !SEAMFS_RULE("D8.drain"));
  }
  SEAMFS_RETURN_IF_ERROR(check_drain(health));
  return false;
}

Status check_safe_to_stop(const Health& health, const std::string& failure_domain) {
  for (const auto& [id, server] : health.servers) {
    if (server.get_entry().host() == failure_domain) continue;
    if (server.get_entry().maintenance_end_s() != 0) {
      return make_error(EBUSY, "not safe to stop: server-{} is in maintenance", id);
    }
    if (health.silent_servers.contains(id)) {
      return make_error(EBUSY, "not safe to stop: server-{} sends no heartbeats", id);
    }
    for (const DiskHealth& disk : server.disks) {
      if (disk.target.is_up() || disk.group_count + disk.stripe_set_count == 0) continue;
      return make_error(EBUSY, "not safe to stop: a disk of server-{} is down and holds data", id);
    }
  }
  if (health.has_differing_replicas) {
    return make_error(EBUSY,
                      "not safe to stop: the replicas of some files differ, and a resync could "
                      "overwrite the intact one; `seamfs status` lists the files");
  }
  if (health.is_serving && health.is_fully_replicated) return {};
  return make_error(
      EBUSY,
      "not safe to stop: some data may lack its full redundancy; `seamfs status` has the cause");
}

bool is_ready_for_maintenance(const ServerHealth& server) {
  return std::ranges::all_of(server.disks, [](const DiskHealth& disk) {
    return !disk.target.is_up() || disk.stripe_set_count == 0 ||
           disk.statistics.ready_for_maintenance() != 0;
  });
}

void assess_maintenance(Health& health) {
  for (const auto& [id, server] : health.servers) {
    const wire::Target& entry = server.get_entry();
    const bool is_retired = std::ranges::all_of(server.disks, [](const DiskHealth& disk) {
      return disk.target.is_draining() || disk.target.is_removed();
    });
    if (server.state == "out" && !is_retired) {
      health.warnings.push_back(
          fmt::format("server-{0} ({1}) has been down for longer than the replacement timeout. "
                      "Read its log and "
                      "restart it, or retire it with `seamfs remove-server ADMIN_FILE {0}`.",
                      id, entry.address()));
    }
    if (server.state == "draining" && server.group_count + server.stripe_set_count == 0) {
      health.notes.push_back(fmt::format(
          "server-{} is drained once its {} former groups are fully replicated and compared with "
          "its copies, and the other servers have {} copies of the metadata backup.",
          id, server.statistics.stored_groups(), kReplicaCount));
    }
    if (entry.maintenance_end_s() != 0) {
      health.notes.push_back(
          fmt::format("server-{} is in maintenance, and is not replaced before {:%F %T} UTC.", id,
                      fmt::gmtime(entry.maintenance_end_s())));
    }
  }
  if (const Status drain = check_drain(health); !drain) {
    health.problems.push_back(fmt::format(
        "A disk is draining, but {}. {}, or run `seamfs drain ADMIN_FILE ID --cancel`.",
        drain.error().message, health.has_differing_replicas ? "Repair them" : "Add a server"));
  }
}

}  // namespace seamfs
