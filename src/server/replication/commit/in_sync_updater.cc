#include "server/replication/commit/in_sync_updater.h"

#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(200);

}  // namespace

MemberSet InSyncUpdater::choose_in_sync_set() const {
  const MemberId self = state_.context.self;
  MemberSet members{self};
  for (const MemberId member : state_.tracker.get_in_sync()) {
    const BackupState* backup = backups_.find_backup(member.target);
    const bool is_resyncing = backup != nullptr && backup->resync;
    if (state_.is_reachable(member.target) && !is_resyncing &&
        state_.get_current_member(member.target) == member) {
      members.insert(member);
    }
  }
  // A backup that has seen this epoch will not delete its copy because of an older one.
  for (const auto& [target, backup] : backups_.get_backups()) {
    // A member of a requested set may lag already.
    const bool is_requested = state_.tracker.get_required().contains(backup.member) &&
                              state_.tracker.is_streaming(backup.member);
    if ((is_requested || state_.tracker.is_complete(backup.member)) &&
        backup.view_epoch >= state_.group.epoch()) {
      members.insert(backup.member);
    }
  }
  const auto is_on_target = [this](MemberId member) {
    return is_assigned(state_.group, member.target);
  };
  if (std::ranges::count_if(members, is_on_target) < state_.group.targets_size()) return members;
  MemberSet remaining = members;
  std::erase_if(remaining,
                [&](MemberId member) { return member != self && !is_on_target(member); });
  // The assigned targets may share a failure domain, if their labels have changed.
  const ClusterMap& map = state_.context.map;
  const size_t domain_count =
      std::min<size_t>(count_failure_domains(map, members), state_.group.targets_size());
  return count_failure_domains(map, remaining) >= domain_count ? remaining : members;
}

// True if at most `max_lagging_count` of `members` can lack any mutation that is committed by now,
// also by an earlier primary (R5).
bool InSyncUpdater::has_earlier_commits(const MemberSet& members, size_t max_lagging_count) const {
  size_t old_member_count = 0;
  size_t new_member_count = 0;
  for (const MemberId member : members) {
    if (state_.tracker.is_complete(member)) continue;
    const bool is_old =
        member == state_.context.self || state_.tracker.get_in_sync().contains(member);
    ++(is_old ? old_member_count : new_member_count);
  }
  return new_member_count + std::min<size_t>(old_member_count, state_.group.max_lagging_count()) <=
             max_lagging_count ||
         !SEAMFS_RULE("R5.lagging");
}

void InSyncUpdater::request_in_sync_set(bool has_old_leases) {
  awaits_lagging_member_ = false;
  CommitTracker& tracker = state_.tracker;
  const wire::Group& group = state_.group;
  const MemberSet members = choose_in_sync_set();
  if (!can_commit_on(state_.context.map, members)) return;
  const size_t max_lagging_count = compute_max_lagging_count(state_.context.map, group, members);
  if (members == tracker.get_in_sync() && max_lagging_count == group.max_lagging_count() &&
      !tracker.has_requested_sets() && !(group.is_primary_pinned() && tracker.has_committed())) {
    return;
  }
  // A new or lagging member may have granted no lease to earlier primaries.
  if (has_old_leases &&
      (!std::ranges::includes(tracker.get_in_sync(), members) ||
       (max_lagging_count < group.max_lagging_count() && SEAMFS_RULE("R3.shrink")))) {
    return;
  }
  // Commits wait for the set from now on, so its members catch up.
  tracker.add_requested_set(members, max_lagging_count);
  awaits_lagging_member_ = !has_earlier_commits(members, max_lagging_count);
  if (awaits_lagging_member_) {
    SEAMFS_COVER("replication.request_awaits_lagging_member");
    return;
  }
  send_request(members, std::nullopt);
}

void InSyncUpdater::send_request(const MemberSet& members, std::optional<MemberId> successor) {
  const TimePoint now = state_.context.runtime.get_time();
  if (members == last_requested_ && now < next_request_time_) return;
  last_requested_ = members;
  next_request_time_ = now + kRequestInterval;

  wire::ManagerRequest request;
  wire::InSyncRequest& in_sync = *request.mutable_in_sync();
  in_sync.set_group(state_.group.id());
  in_sync.set_epoch(state_.group.epoch());
  for (const MemberId member : members) encode_member(member, in_sync.add_members());
  encode_version(state_.tracker.get_committed_version(), in_sync.mutable_committed_version());
  if (successor) {
    encode_member(*successor, in_sync.mutable_successor());
  } else {
    in_sync.set_max_lagging_count(
        compute_max_lagging_count(state_.context.map, state_.group, members));
    if (state_.gap) *in_sync.mutable_gap() = *state_.gap;
  }
  state_.context.send_to_manager(std::move(request));
}

}  // namespace seamfs::replication
