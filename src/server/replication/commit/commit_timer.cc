#include "server/replication/commit/commit_timer.h"

namespace seamfs::replication {

void CommitTimer::update_sample(TimePoint now) {
  const auto is_detached = [this](MemberId member) {
    return member != self_ && !tracker_.is_streaming(member);
  };
  const auto is_durable = [this](MemberId member) {
    return tracker_.get_durable_version(member) >= version_;
  };
  if (std::ranges::any_of(awaited_members_, is_detached)) awaited_members_.clear();
  if (std::ranges::any_of(awaited_members_, is_durable)) {
    const std::optional<Blocker> blocker = find_blocker(now);
    if (blocker && blocker->delay > longest_blocker_.delay) longest_blocker_ = *blocker;
    last_acknowledgement_time_ = now;
    std::erase_if(awaited_members_, is_durable);
    if (!awaited_members_.empty()) return;
    for (const MemberId member : members_) {
      const bool is_blocker = member.target == longest_blocker_.target;
      delays_.add_commit_delay(member.target, is_blocker ? longest_blocker_.delay : Duration());
    }
  }
  if (awaited_members_.empty() && tracker_.has_committed() &&
      tracker_.get_appended_version() > tracker_.get_committed_version() &&
      std::ranges::none_of(tracker_.get_required(), is_detached)) {
    start_sample(now);
  }
}

void CommitTimer::start_sample(TimePoint now) {
  version_ = tracker_.get_appended_version();
  members_.assign(tracker_.get_required().begin(), tracker_.get_required().end());
  for (const MemberId member : members_) {
    if (tracker_.get_durable_version(member) < version_) awaited_members_.push_back(member);
  }
  start_time_ = last_acknowledgement_time_ = now;
  longest_blocker_ = {};
}

void CommitTimer::add_pending_delay(TimePoint now) const {
  if (const auto blocker = find_blocker(now)) {
    delays_.add_pending_commit_delay(blocker->target, blocker->delay);
  }
}

std::optional<TargetId> CommitTimer::find_stalling_member(TimePoint now, Duration min_delay) const {
  const auto blocker = find_blocker(now);
  if (!blocker || blocker->delay < min_delay) return std::nullopt;
  return blocker->target;
}

std::optional<CommitTimer::Blocker> CommitTimer::find_blocker(TimePoint now) const {
  const Duration delay = now - last_acknowledgement_time_;
  if (awaited_members_.size() == 1) {
    // The primary's link carries the copies one after the other, so the last one is always later.
    if (delay < 2 * (last_acknowledgement_time_ - start_time_)) return std::nullopt;
    return Blocker{awaited_members_.front().target, delay};
  }
  const bool awaits_all_backups = !awaited_members_.empty() &&
                                  awaited_members_.size() + 1 == members_.size() &&
                                  std::ranges::count(awaited_members_, self_) == 0;
  if (awaits_all_backups) return Blocker{self_.target, delay};
  return std::nullopt;
}

}  // namespace seamfs::replication
