#include "server/replication/commit/commit_tracker.h"

#include "shared/common/result.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {

void CommitTracker::set_in_sync(MemberSet members, bool can_commit) {
  SEAMFS_CHECK(!can_commit || members.size() >= kMinInSyncCount, "member_count={}", members.size());
  can_commit_ = can_commit;
  required_ = members;
  in_sync_ = std::move(members);
}

void CommitTracker::add_requested_set(const MemberSet& members) {
  SEAMFS_CHECK(members.size() >= kMinInSyncCount && members.contains(self_), "member_count={}",
               members.size());
  for (const MemberId member : members) {
    SEAMFS_CHECK(member == self_ || in_sync_.contains(member) || is_complete(member), "target={}",
                 member.target);
    required_.insert(member);
  }
}

void CommitTracker::record_append(Version version) {
  const Version expected = appended_version_ < marker_version_
                               ? marker_version_
                               : Version{marker_version_.epoch, appended_version_.sequence + 1};
  SEAMFS_CHECK(version == expected, "epoch={} sequence={}", version.epoch, version.sequence);
  appended_version_ = version;
}

void CommitTracker::add_stream(MemberId member) {
  SEAMFS_CHECK(member.target != self_.target && !is_streaming(member), "target={}", member.target);
  durable_versions_[member] = {};
  has_had_stream_ = true;
}

void CommitTracker::record_durable(MemberId member, Version version) {
  SEAMFS_CHECK(version <= appended_version_ && (member == self_ || is_streaming(member)),
               "target={} epoch={} sequence={}", member.target, version.epoch, version.sequence);
  Version& durable = member == self_ ? local_durable_version_ : durable_versions_[member];
  durable = std::max(durable, version);
}

Version CommitTracker::advance_commit() {
  const bool reaches_required = std::ranges::all_of(
      required_, [this](MemberId member) { return member == self_ || is_streaming(member); });
  if (!reaches_required || !can_commit_) return committed_version_;
  Version version = local_durable_version_;
  for (const auto& [member, durable] : durable_versions_) {
    if (SEAMFS_RULE("R1")) version = std::min(version, durable);
  }
  if (version >= marker_version_) committed_version_ = std::max(committed_version_, version);
  SEAMFS_CHECK(committed_version_ <= local_durable_version_, "sequence={}",
               committed_version_.sequence);
  return committed_version_;
}

bool CommitTracker::is_complete(MemberId member) const {
  const auto found = durable_versions_.find(member);
  return found != durable_versions_.end() &&
         found->second >= std::max(committed_version_, marker_version_);
}

}  // namespace seamfs::replication
