#include "manager/service/format_1_groups.h"

#include "shared/placement/membership.h"

namespace seamfs {
namespace {

// make_disk_id() never returns it, so a member with this ID is no evidence for a recovery (R6).
constexpr DiskId kAbsentDiskId = 1;

std::map<GroupId, TargetId> find_group_targets(const wire::ServerHeartbeat& heartbeat) {
  std::map<GroupId, TargetId> targets;
  for (const wire::TargetReport& report : heartbeat.targets()) {
    if (report.state() != wire::TargetReport::RUNNING || !matches_disk(0, report.disk_id()))
      continue;
    for (const GroupId group : report.stored_groups()) {
      targets.emplace(group, make_target_id(heartbeat.server(), report.disk_index()));
    }
  }
  return targets;
}

void move_member(wire::Member& member, TargetId target, wire::Group& group) {
  if (!is_assigned(group, target)) {
    std::ranges::replace(*group.mutable_targets(), member.target(), target);
  }
  if (group.primary() == member.target()) {
    group.set_primary(target);
    group.set_lease_epoch(0);
  }
  member.set_target(target);
  member.set_disk_id(0);
}

}  // namespace

std::vector<wire::Group> locate_format_1_members(const ClusterMap& map,
                                                 const wire::ServerHeartbeat& heartbeat,
                                                 uint64_t max_incarnation, Revision revision) {
  const TargetId first_target = heartbeat.server();
  const auto is_format_1 = [&](const wire::Member& member) {
    return member.target() == first_target && member.incarnation() <= max_incarnation &&
           (member.disk_id() == 0 || member.disk_id() == kAbsentDiskId);
  };
  const std::map<GroupId, TargetId> targets = find_group_targets(heartbeat);
  std::vector<wire::Group> changes;
  for (const auto& [id, current] : map.groups) {
    if (std::ranges::none_of(current.in_sync(), is_format_1)) continue;
    wire::Group group = current;
    wire::Member& member = *std::ranges::find_if(*group.mutable_in_sync(), is_format_1);
    if (const auto target = targets.find(id); target == targets.end()) {
      // Its disk is not mounted or has failed. The first disk must not answer that it is empty.
      member.set_disk_id(kAbsentDiskId);
    } else if (target->second == first_target || !is_in_sync(group, target->second)) {
      move_member(member, target->second, group);
    }
    if (group.SerializeAsString() == current.SerializeAsString()) continue;
    group.set_epoch(revision);
    changes.push_back(std::move(group));
  }
  return changes;
}

bool may_refer_to_disk(const ClusterMap& map, ServerId server, DiskId disk_id) {
  const auto may_refer = [&](TargetId target, DiskId recorded) {
    return get_server_id(target) == server &&
           matches_disk(recorded == kAbsentDiskId ? 0 : recorded, disk_id);
  };
  for (const auto& [id, target] : map.targets) {
    if (may_refer(id, target.disk_id())) return true;
  }
  for (const auto& [id, group] : map.groups) {
    for (const wire::Member& member : group.in_sync()) {
      if (may_refer(member.target(), member.disk_id())) return true;
    }
  }
  return false;
}

}  // namespace seamfs
