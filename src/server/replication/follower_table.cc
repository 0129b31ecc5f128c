#include "server/replication/follower_table.h"

#include <spdlog/spdlog.h>

#include "server/replication/resync_scheduler.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

// With this many uncommitted entries, those without bytes wait for each other. A packet for each
// would cost the primary more than the commit itself does.
constexpr uint64_t kMinBacklogForLazyEntries = 8;

}  // namespace

void FollowerTable::update_followers() {
  for (auto next = followers_.begin(); next != followers_.end();) {
    const MemberId member = (next++)->second.member;
    if (!is_holder(state_.group, member.target) || !state_.is_reachable(member.target) ||
        state_.get_current_member(member.target) != member) {
      detach_follower(member.target);
    }
  }
  for (const TargetId target : list_holders(state_.group)) {
    if (target != context_.self.target && !followers_.contains(target) &&
        state_.is_reachable(target)) {
      attach_follower(target);
    }
  }
}

void FollowerTable::attach_follower(TargetId target) {
  const auto route = context_.channels.open_route(target, state_.group.id());
  if (!route) return;
  followers_[target] = {.member = state_.get_current_member(target), .route = *route};
  wire::Attach& attach = *context_.channels.add_message(*route).mutable_attach();
  *attach.mutable_group() = state_.group;
  if (!state_.is_recovered() && state_.log.is_exact()) {
    encode_version(state_.log.get_version(), attach.mutable_version());
  }
}

void FollowerTable::detach_follower(TargetId target) {
  const auto entry = followers_.find(target);
  if (entry == followers_.end()) return;
  state_.tracker.remove_stream(entry->second.member);
  followers_.erase(entry);
  context_.resync_scheduler.schedule_steps();
}

void FollowerTable::synchronize_followers() {
  for (auto& [target, follower] : followers_) {
    if (follower.state == Follower::State::kAttached) synchronize_follower(follower);
  }
  // Only now is it known whether the group can serve without a resync.
  for (auto& [target, follower] : followers_) {
    if (follower.resync) {
      follower.resync->set_conditions(!state_.tracker.has_streams(), follower.refuses_moves);
    }
  }
}

void FollowerTable::synchronize_follower(Follower& follower) {
  if (follower.is_exact && state_.log.has_tail_from(follower.copy.version)) {
    start_stream(follower, follower.copy.version);
    return;
  }
  if (has_lost_history(state_.group, follower.copy) ||
      (state_.gap && has_lost_history(*state_.gap, follower.copy))) {
    SEAMFS_COVER("replication.resync_refused");
    return;
  }
  SEAMFS_COVER("replication.resync");
  spdlog::info("resync of group={} to target={} begins", state_.group.id(), follower.member.target);
  follower.state = Follower::State::kResyncing;
  follower.inconsistent_inodes.clear();  // The resync finds the differences that remain.
  follower.resync =
      std::make_shared<Resync>(context_, state_.log, follower.route, [this, &follower] {
        const std::set<InodeId>& inodes = follower.resync->get_inconsistent_inodes();
        follower.inconsistent_inodes.insert(inodes.begin(), inodes.end());
        follower.resync.reset();
        start_stream(follower, state_.log.get_version());
      });
  context_.resync_scheduler.add_resync(follower.resync);
}

void FollowerTable::start_stream(Follower& follower, Version version) {
  const bool ends_resync = follower.state == Follower::State::kResyncing;
  follower.state = Follower::State::kStreaming;
  state_.tracker.add_stream(follower.member);
  state_.log.add_findings(follower.inconsistent_inodes);
  wire::StartStream& start = *context_.channels.add_message(follower.route).mutable_start_stream();
  encode_version(version, start.mutable_version());
  encode_version(state_.log.get_state().data_version, start.mutable_data_version());
  if (ends_resync) {
    *start.mutable_truncate_history() = state_.log.get_truncate_history();
    // The backup's next resync needs a commit point, even if the group stays idle until then (D2).
    send_commit(follower);
  }
  state_.log.send_tail(version, follower.route);
}

void FollowerTable::send_view() {
  for (const auto& [target, follower] : followers_) {
    if (state_.tracker.get_in_sync().contains(follower.member)) continue;
    *context_.channels.add_message(follower.route).mutable_view() = state_.group;
  }
}

void FollowerTable::send_entry_to_all(const LogEntry& entry) {
  announced_version_ = state_.tracker.get_committed_version();
  const bool is_lazy =
      entry.mutation.version.sequence > announced_version_.sequence + kMinBacklogForLazyEntries &&
      count_inline_bytes(entry.mutation.extents) == 0 && SEAMFS_RULE("R1.batch");
  for (auto& [target, follower] : followers_) {
    if (follower.state == Follower::State::kResyncing) follower.resync->forward_entry(entry);
    if (follower.state != Follower::State::kStreaming) continue;
    wire::LogEntry& header = send_entry(context_.channels, follower.route, entry);
    encode_version(announced_version_, header.mutable_committed_version());
    if (is_lazy) context_.channels.mark_as_lazy(follower.route);
  }
}

void FollowerTable::announce_commit() {
  if (announced_version_ == state_.tracker.get_committed_version()) return;
  announced_version_ = state_.tracker.get_committed_version();
  for (const auto& [target, follower] : followers_) {
    if (follower.state == Follower::State::kStreaming) send_commit(follower);
  }
}

void FollowerTable::send_commit(const Follower& follower) {
  encode_version(announced_version_,
                 context_.channels.add_message(follower.route).mutable_committed());
}

Follower* FollowerTable::find_follower(TargetId target) {
  const auto found = followers_.find(target);
  return found == followers_.end() ? nullptr : &found->second;
}

bool FollowerTable::has_stream_with(bool Follower::* flag) const {
  return std::ranges::any_of(followers_, [flag](const auto& entry) {
    return entry.second.state == Follower::State::kStreaming && entry.second.*flag;
  });
}

}  // namespace seamfs::replication
