#include "server/replication/commit/primary_state.h"

#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

// Returns the primary and the responsive in-sync members for which `is_excluded` is false.
MemberSet list_running_members(const PrimaryState& state,
                               bool (*is_excluded)(const wire::Target&)) {
  MemberSet members{state.context.self};
  for (const MemberId member : state.tracker.get_in_sync()) {
    if (!is_excluded(state.context.map.targets.at(member.target)) &&
        state.is_responsive(member.target) && state.get_current_member(member.target) == member) {
      members.insert(member);
    }
  }
  return members;
}

bool is_demoted(const wire::Target& target) { return target.is_slow(); }

// Returns the only member that may be bypassed for its delay, so that three copies remain.
std::optional<TargetId> find_delaying_member(const PrimaryState& state) {
  if (state.context.runtime.get_time() < state.stall_end_time) return state.stalling_target;
  if (state.context.retained_bytes < state.context.tail_limits.max_bytes) return std::nullopt;
  const CommitTracker& tracker = state.tracker;
  const auto get_rank = [&](MemberId member) {
    return std::pair(member == state.context.self, tracker.is_streaming(member)
                                                       ? tracker.get_durable_version(member)
                                                       : Version{});
  };
  return std::ranges::min(tracker.get_in_sync(), {}, get_rank).target;
}

}  // namespace

// It gets some time, because it needs a resync if it alone has the last entries.
bool PrimaryState::is_late_for_recovery(TargetId target) const {
  return is_demoted(context.map.targets.at(target)) && is_self_in_sync() &&
         !tracker.has_committed() && context.runtime.get_time() >= start_time + kStallDelay &&
         !tracker.is_streaming(get_current_member(target)) && SEAMFS_RULE("P10.recovery") &&
         can_commit_on(context.map, list_running_members(*this, is_demoted));
}

bool PrimaryState::is_bypassed(TargetId target) const {
  const wire::Target& entry = context.map.targets.at(target);
  if (!is_demoted(entry) || target == context.self.target || !is_self_in_sync()) return false;
  const bool is_stalling = target == stalling_target && context.runtime.get_time() < stall_end_time;
  const bool is_replaced = counts_as_failed(entry) && !is_assigned(group, target);
  MemberSet others = list_running_members(*this, counts_as_failed);
  others.erase(get_current_member(target));
  if (count_failure_domains(context.map, others) >= kReplicaCount) {
    // Once it has left, it waits for the end of its demotion, because commits would wait for it.
    const bool is_delaying =
        SEAMFS_RULE("P10.one_member")
            ? find_delaying_member(*this) == target
            : is_stalling || context.retained_bytes >= context.tail_limits.max_bytes;
    return is_replaced || (group.targets_size() > static_cast<int>(kReplicaCount) &&
                           (is_delaying || !is_in_sync(group, target)));
  }
  // It stays one of three replicas until its replacement is complete, unless it stalls the group.
  if (!is_replaced) return is_in_sync(group, target) && is_late_for_recovery(target);
  return (is_stalling || !tracker.has_committed()) && can_commit_on(context.map, others);
}

}  // namespace seamfs::replication
