#pragma once

#include <algorithm>
#include <ranges>
#include <set>

#include "shared/cluster/failure_domains.h"
#include "shared/common/test_hooks.h"
#include "shared/common/types.h"
#include "shared/protocol/map.pb.h"

namespace seamfs {

inline constexpr size_t kMinInSyncCount = 2;  // See can_commit_on() and R4.

// A group of this size still has two members, one of them with every commit, when two fail.
inline constexpr size_t kLargeGroupSize = kReplicaCount + 1;
// Below this, too few servers remain after two failures for the managers to act (L11) and for
// stripes, so a fourth copy of the inline bytes would buy little.
inline constexpr size_t kMinServerCountForLargeGroups = 6;

// Returns the number of targets that each group is assigned. The arguments count what can hold
// replicas.
inline size_t get_group_size(size_t domain_count, size_t server_count) {
  return domain_count >= kLargeGroupSize && server_count >= kMinServerCountForLargeGroups &&
                 SEAMFS_RULE("R1.fourth_member")
             ? kLargeGroupSize
             : kReplicaCount;
}

// A target during one process of its server.
struct MemberId {
  TargetId target = 0;
  uint64_t incarnation = 0;
  auto operator<=>(const MemberId&) const = default;
};

using MemberSet = std::set<MemberId>;

inline MemberId decode_member(const wire::Member& member) {
  return {member.target(), member.incarnation()};
}

inline void encode_member(MemberId member, wire::Member* output) {
  output->set_target(member.target);
  output->set_incarnation(member.incarnation);
}

// While a group moves between two disks of a server, both are members, and they fail together.
inline size_t count_servers(const std::ranges::range auto& targets) {
  std::set<ServerId> servers;
  for (const TargetId target : targets) servers.insert(get_server_id(target));
  return servers.size();
}

inline size_t count_failure_domains(const ClusterMap& map, const MemberSet& members) {
  return count_failure_domains(map, std::views::transform(members, &MemberId::target));
}

// True if a mutation that is durable on `targets` outlives the loss of any failure domain (R1).
inline bool can_commit_on(const ClusterMap& map, const std::set<TargetId>& targets) {
  return (SEAMFS_RULE("R1.domains") ? count_failure_domains(map, targets)
                                    : count_servers(targets)) >= kMinInSyncCount;
}

inline bool can_commit_on(const ClusterMap& map, const MemberSet& members) {
  std::set<TargetId> targets;
  for (const MemberId member : members) targets.insert(member.target);
  return can_commit_on(map, targets);
}

// Returns how many of `members` a commit need not wait for. The others still span kReplicaCount
// failure domains (R1).
inline size_t compute_max_lagging_count(const ClusterMap& map, const wire::Group& group,
                                        const MemberSet& members) {
  const size_t copy_count =
      std::min<size_t>(count_failure_domains(map, members), group.targets_size());
  return copy_count - std::min<size_t>(copy_count, kReplicaCount);
}

inline MemberSet list_in_sync_members(const wire::Group& group) {
  MemberSet members;
  for (const wire::Member& member : group.in_sync()) members.insert(decode_member(member));
  return members;
}

inline MemberId get_primary(const wire::Group& group) {
  return {group.primary(), group.primary_incarnation()};
}

inline bool is_assigned(const wire::Group& group, TargetId target) {
  return std::ranges::find(group.targets(), target) != group.targets().end();
}

// True if any incarnation of `target` is in the in-sync set.
inline bool is_in_sync(const wire::Group& group, TargetId target) {
  return std::ranges::find(group.in_sync(), target, &wire::Member::target) != group.in_sync().end();
}

// True if `target` keeps its former copy, because the group is damaged (D8).
inline bool is_retained(const wire::Group& group, TargetId target) {
  return std::ranges::count(group.retained_targets(), target) > 0;
}

// True if `target` holds the group or should.
inline bool is_holder(const wire::Group& group, TargetId target) {
  return is_assigned(group, target) || is_in_sync(group, target) || is_retained(group, target);
}

inline std::set<TargetId> list_holders(const wire::Group& group) {
  std::set<TargetId> targets(group.targets().begin(), group.targets().end());
  for (const wire::Member& member : group.in_sync()) targets.insert(member.target());
  targets.insert(group.retained_targets().begin(), group.retained_targets().end());
  return targets;
}

}  // namespace seamfs
