#include "server/replication/commit/commit_tracker.h"

#include <absl/container/inlined_vector.h>

#include "shared/common/result.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {

void CommitTracker::set_in_sync(MemberSet members, bool can_commit, size_t max_lagging_count) {
  SEAMFS_CHECK(!can_commit || members.size() >= kMinInSyncCount + max_lagging_count,
               "member_count={} max_lagging_count={}", members.size(), max_lagging_count);
  can_commit_ = can_commit && members.contains(self_);
  required_ = members;
  quorums_ = {{std::move(members), max_lagging_count}};
}

void CommitTracker::add_requested_set(const MemberSet& members, size_t max_lagging_count) {
  SEAMFS_CHECK(members.size() >= kMinInSyncCount + max_lagging_count && members.contains(self_),
               "member_count={} max_lagging_count={}", members.size(), max_lagging_count);
  for (const MemberId member : members) {
    SEAMFS_CHECK(member == self_ || required_.contains(member) || is_complete(member), "target={}",
                 member.target);
    required_.insert(member);
  }
  Quorum quorum{members, max_lagging_count};
  if (std::ranges::count(quorums_, quorum) == 0) quorums_.push_back(std::move(quorum));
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

Version CommitTracker::get_known_durable_version(MemberId member) const {
  if (member == self_) return local_durable_version_;
  const auto found = durable_versions_.find(member);
  if (found == durable_versions_.end()) return {};
  return SEAMFS_RULE("R1") ? found->second : local_durable_version_;
}

Version CommitTracker::find_quorum_version(const Quorum& quorum) const {
  absl::InlinedVector<Version, 2 * kLargeGroupSize> versions;
  for (const MemberId member : quorum.members) {
    versions.push_back(get_known_durable_version(member));
  }
  std::ranges::sort(versions);
  return versions[quorum.max_lagging_count];
}

Version CommitTracker::advance_commit(bool allows_lag) {
  if (!can_commit_) return committed_version_;
  Version version = local_durable_version_;
  for (const Quorum& quorum : quorums_) version = std::min(version, find_quorum_version(quorum));
  // A stream that could lag would never be complete.
  for (const auto& [member, durable] : durable_versions_) {
    if (!required_.contains(member)) version = std::min(version, get_known_durable_version(member));
  }
  Version slowest_version = version;
  for (const MemberId member : required_) {
    slowest_version = std::min(slowest_version, get_known_durable_version(member));
  }
  if (!allows_lag) version = slowest_version;
  if (version >= marker_version_) committed_version_ = std::max(committed_version_, version);
  replicated_version_ =
      std::max(replicated_version_, std::min(slowest_version, committed_version_));
  SEAMFS_CHECK(committed_version_ <= local_durable_version_, "sequence={}",
               committed_version_.sequence);
  return committed_version_;
}

bool CommitTracker::is_complete(MemberId member) const {
  return (member == self_ || is_streaming(member)) &&
         get_durable_version(member) >= std::max(committed_version_, marker_version_);
}

}  // namespace seamfs::replication
