#pragma once

#include "server/replication/commit/commit_tracker.h"
#include "server/replication/commit/group_log.h"
#include "shared/cluster/performance.h"

namespace seamfs::replication {

// What the parts of a PrimaryReplica share.
struct PrimaryState {
  ReplicationContext& context;
  GroupLog& log;
  wire::Group group;
  CommitTracker tracker;
  // Set by a recovery from restarted members. In-sync requests put it into the map (R7).
  std::optional<wire::HistoryGap> gap;

  // True once the marker has been appended.
  [[nodiscard]] bool is_recovered() const { return tracker.get_appended_version() != Version{}; }
  // True if this process, not an earlier one of its target, is in the in-sync set.
  [[nodiscard]] bool is_self_in_sync() const {
    return tracker.get_in_sync().contains(context.self);
  }
  [[nodiscard]] bool is_reachable(TargetId target) const {
    return context.map.targets.at(target).is_up() && !context.monitor.is_suspected(target) &&
           !is_bypassed(target);
  }
  [[nodiscard]] bool is_severely_slow(TargetId target) const {
    return get_demotion_level(context.map.targets.at(target)) == DemotionLevel::kSevere;
  }
  // A severely slow member is treated as a failed one, and so leaves the in-sync set, once it has a
  // replacement and the group can commit without it.
  [[nodiscard]] bool is_bypassed(TargetId target) const {
    if (target == context.self.target || !is_severely_slow(target) || is_assigned(group, target) ||
        !is_self_in_sync()) {
      return false;
    }
    MemberSet members{context.self};
    for (const MemberId member : tracker.get_in_sync()) {
      if (!is_severely_slow(member.target) && is_reachable(member.target) &&
          get_current_member(member.target) == member) {
        members.insert(member);
      }
    }
    return can_commit_on(context.map, members);
  }
  [[nodiscard]] MemberId get_current_member(TargetId target) const {
    return {target, context.map.targets.at(target).incarnation()};
  }
};

}  // namespace seamfs::replication
