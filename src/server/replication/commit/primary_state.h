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
  const TimePoint start_time = context.runtime.get_time();
  // The member for which a commit has last waited long, and until when that counts.
  TargetId stalling_target = 0;
  TimePoint stall_end_time = TimePoint::min();

  // True once the marker has been appended.
  [[nodiscard]] bool is_recovered() const { return tracker.get_appended_version() != Version{}; }
  // True if this process, not an earlier one of its target, is in the in-sync set.
  [[nodiscard]] bool is_self_in_sync() const {
    return tracker.get_in_sync().contains(context.self);
  }
  [[nodiscard]] bool is_responsive(TargetId target) const {
    return context.map.targets.at(target).is_up() && !context.monitor.is_suspected(target);
  }
  [[nodiscard]] bool is_reachable(TargetId target) const {
    return is_responsive(target) && !is_bypassed(target);
  }
  // True if the recovery has waited long enough for a demoted member, and can do without it.
  [[nodiscard]] bool is_late_for_recovery(TargetId target) const;
  // True if a slow member is treated as unreachable, and so leaves the in-sync set.
  [[nodiscard]] bool is_bypassed(TargetId target) const;
  [[nodiscard]] MemberId get_current_member(TargetId target) const {
    return {target, context.map.targets.at(target).incarnation()};
  }
};

}  // namespace seamfs::replication
