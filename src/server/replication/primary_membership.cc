// The part of Primary that recovers the group and maintains its followers and in-sync set.

#include <spdlog/spdlog.h>

#include "server/replication/primary.h"
#include "server/replication/resync_scheduler.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(200);

}  // namespace

void Primary::set_group(const wire::Group& group) {
  group_ = group;
  in_sync_.clear();
  for (const wire::Member& member : group.in_sync()) in_sync_.insert(decode_member(member));
  required_ = in_sync_;
  next_request_time_ = TimePoint::min();
  for (const auto& [target, follower] : followers_) {
    if (in_sync_.contains(follower.member)) continue;
    *context_.channels.add_message(follower.route).mutable_view() = group;
  }
}

void Primary::reconcile() {
  update_followers();
  check_old_leases();
  if (!is_recovered_) recover_group();
  if (!is_recovered_) return;

  const bool is_urgent = std::ranges::none_of(followers_, [](const auto& entry) {
    return entry.second.state == Follower::State::kStreaming;
  });
  for (auto& [target, follower] : followers_) {
    if (follower.state == Follower::State::kAttached) synchronize_follower(follower);
    if (follower.resync) follower.resync->set_conditions(is_urgent, follower.is_full);
  }
  if (is_urgent) in_sync_.contains(context_.self) ? hand_over_if_damaged() : resign_if_damaged();
  request_in_sync_set();
  advance_commit();
}

void Primary::detach_backup(TargetId target) {
  if (followers_.erase(target) != 0) context_.resync_scheduler.schedule_steps();
}

bool Primary::is_reachable(TargetId target) const {
  return context_.map.targets.at(target).is_up() && !context_.monitor.is_suspected(target);
}

void Primary::update_followers() {
  std::erase_if(followers_, [this](const auto& entry) {
    const MemberId member = entry.second.member;
    return !is_holder(group_, member.target) || !is_reachable(member.target) ||
           context_.map.targets.at(member.target).incarnation() != member.incarnation;
  });
  for (const TargetId target : list_holders(group_)) {
    if (target != context_.self.target && !followers_.contains(target) && is_reachable(target)) {
      attach_follower(target);
    }
  }
}

void Primary::attach_follower(TargetId target) {
  const auto route = context_.channels.open_route(target, group_.id());
  if (!route) return;
  followers_[target] = {.member = {target, context_.map.targets.at(target).incarnation()},
                        .route = *route};
  wire::Attach& attach = *context_.channels.add_message(*route).mutable_attach();
  *attach.mutable_group() = group_;
  if (!is_recovered_ && log_.is_exact())
    encode_version(log_.get_version(), attach.mutable_version());
}

// Takes over the entries that the old primary sent only to other members, which is cheaper than
// undoing them there.
Status Primary::roll_forward(const wire::LogEntry& header, MessagePayload payload) {
  auto entry = decode_entry(group_.id(), header, std::move(payload));
  SEAMFS_RETURN_IF_ERROR(entry);
  if (is_recovered_ || !log_.is_exact() || entry->previous_version != log_.get_version()) return {};
  SEAMFS_COVER("replication.roll_forward");
  log_.append_entry(std::move(*entry), [] {});
  return {};
}

// Establishes that the local copy has every committed mutation (R4), and begins the lease epoch.
void Primary::recover_group() {
  size_t attached_count = 1;
  const Follower* newest = nullptr;
  for (const MemberId member : in_sync_) {
    if (member.target == context_.self.target || !is_reachable(member.target)) continue;
    const auto found = followers_.find(member.target);
    if (found == followers_.end() || found->second.state == Follower::State::kAttaching) return;
    ++attached_count;
    if (found->second.attach_version > (newest ? newest->attach_version : log_.get_version())) {
      newest = &found->second;
    }
  }
  if (!in_sync_.contains(context_.self) && SEAMFS_RULE("R4")) {
    if (attached_count < kMinInSyncCount) return;
    if (newest != nullptr) {
      SEAMFS_COVER("replication.handover_to_newest");
      return send_in_sync_request(in_sync_, newest->member);
    }
    SEAMFS_COVER("replication.recovery_after_restart");
  }
  is_recovered_ = true;
  if (log_.is_exact()) {
    recovered_version_ = log_.get_version();
    append_entry({.kind = Mutation::Kind::kSetGroupMetadata,
                  .group = group_.id(),
                  .version = marker_version_});
  } else {
    SEAMFS_COVER("replication.inexact_authority");
    log_.mark_exact(marker_version_, make_durability_recorder(marker_version_));
  }
}

bool Primary::can_adopt_version(Version version) const {
  return recovered_version_ && version.epoch == recovered_version_->epoch &&
         version > *recovered_version_ && commit_queue_.get_committed_version() < marker_version_;
}

void Primary::synchronize_follower(Follower& follower) {
  if (follower.is_exact && log_.has_tail_from(follower.attach_version)) {
    start_stream(follower, follower.attach_version);
    return;
  }
  SEAMFS_COVER("replication.resync");
  spdlog::info("resync of group={} to target={} begins", group_.id(), follower.member.target);
  follower.state = Follower::State::kResyncing;
  follower.resync = std::make_shared<Resync>(context_, follower.route, [this, &follower] {
    follower.resync.reset();
    start_stream(follower, log_.get_version());
  });
  context_.resync_scheduler.add_resync(follower.resync);
}

void Primary::start_stream(Follower& follower, Version version) {
  follower.state = Follower::State::kStreaming;
  encode_version(version, context_.channels.add_message(follower.route).mutable_start_stream());
  log_.send_tail(version, follower.route);
}

// The newest copy after a restart may have the only instance of a corrupt chunk's version. Nothing
// is committed in this lease epoch yet, so the other in-sync targets can recover without it.
void Primary::resign_if_damaged() {
  MemberSet others;
  std::optional<MemberId> successor;
  for (const MemberId member : in_sync_) {
    if (member.target == context_.self.target) continue;
    const auto found = followers_.find(member.target);
    if (found == followers_.end() || !found->second.resync ||
        !found->second.resync->has_failed_repair())
      return;
    others.insert(member);
    successor = found->second.member;
  }
  if (others.size() < kMinInSyncCount) return;
  SEAMFS_COVER("replication.damaged_primary_resigns");
  send_in_sync_request(others, successor);
}

// A chunk may be corrupt here while the other in-sync member has it in a different version, which
// cannot repair it. Nothing commits while that member is in a resync, so it has every committed
// mutation, and as the primary it overwrites the corrupt chunk.
void Primary::hand_over_if_damaged() {
  for (const auto& [target, follower] : followers_) {
    if (in_sync_.contains(follower.member) && follower.resync &&
        follower.resync->has_failed_repair()) {
      SEAMFS_COVER("replication.damaged_primary_hands_over");
      return send_in_sync_request(in_sync_, follower.member);
    }
  }
}

// An earlier primary served only under this target's lease, because this target is in sync (R3).
void Primary::check_old_leases() {
  std::erase_if(old_leases_, [this](const OutstandingLease& lease) {
    return context_.monitor.has_ended(lease) || !SEAMFS_RULE("R3");
  });
  if (old_leases_.empty() || old_lease_timer_.is_pending()) return;
  const TimePoint expiry = std::ranges::max(old_leases_, {}, &OutstandingLease::expiry).expiry;
  old_lease_timer_.start(expiry - context_.runtime.get_time(), [this] { reconcile(); });
}

MemberSet Primary::choose_in_sync_set() const {
  MemberSet members{context_.self};
  for (const MemberId member : in_sync_) {
    const auto follower = followers_.find(member.target);
    const bool is_resyncing = follower != followers_.end() && follower->second.resync;
    if (is_reachable(member.target) && !is_resyncing &&
        context_.map.targets.at(member.target).incarnation() == member.incarnation) {
      members.insert(member);
    }
  }
  // A follower that has seen this epoch will not delete its copy because of an older one.
  const Version required_version = std::max(commit_queue_.get_committed_version(), marker_version_);
  for (const auto& [target, follower] : followers_) {
    if (follower.durable_version >= required_version && follower.view_epoch >= group_.epoch()) {
      members.insert(follower.member);
    }
  }
  const auto is_on_target = [this](MemberId member) { return is_assigned(group_, member.target); };
  if (std::ranges::count_if(members, is_on_target) == group_.targets_size()) {
    std::erase_if(
        members, [&](MemberId member) { return member != context_.self && !is_on_target(member); });
  }
  return members;
}

void Primary::request_in_sync_set() {
  const MemberSet members = choose_in_sync_set();
  if (members.size() < kMinInSyncCount || (members == in_sync_ && members == required_)) return;
  // A new member granted no lease to earlier primaries, so as a primary it would not wait for them.
  if (!old_leases_.empty() && !std::ranges::includes(in_sync_, members)) return;
  required_.insert(members.begin(), members.end());
  send_in_sync_request(members, std::nullopt);
}

void Primary::send_in_sync_request(const MemberSet& members, std::optional<MemberId> successor) {
  const TimePoint now = context_.runtime.get_time();
  if (members == last_requested_ && now < next_request_time_) return;
  last_requested_ = members;
  next_request_time_ = now + kRequestInterval;

  wire::ManagerRequest request;
  wire::InSyncRequest& in_sync = *request.mutable_in_sync();
  in_sync.set_group(group_.id());
  in_sync.set_epoch(group_.epoch());
  for (const MemberId member : members) encode_member(member, in_sync.add_members());
  if (successor) encode_member(*successor, in_sync.mutable_successor());
  context_.send_to_manager(std::move(request));
}

}  // namespace seamfs::replication
