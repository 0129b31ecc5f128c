#pragma once

#include <map>

#include "shared/common/version.h"
#include "shared/placement/membership.h"

namespace seamfs::replication {

// Computes the commit point of one lease epoch (R1). It has no I/O and no clock.
class CommitTracker {
 public:
  // `marker_version` is that of the first entry of the lease epoch.
  CommitTracker(MemberId self, Version marker_version)
      : self_(self), marker_version_(marker_version) {}

  // A new epoch of the group, which cancels the requested sets. `can_commit` is the result of
  // can_commit_on(`members`).
  void set_in_sync(MemberSet members, bool can_commit);
  // The manager may put `members` into the map at any time until the next set_in_sync().
  void add_requested_set(const MemberSet& members);

  // The versions must be the marker and then its consecutive successors.
  void record_append(Version version);
  // Commits wait for `member` from now on.
  void add_stream(MemberId member);
  void remove_stream(MemberId member) { durable_versions_.erase(member); }
  // Requires an appended `version`, and the primary or a streaming `member`.
  void record_durable(MemberId member, Version version);
  // Raises the commit point as far as R1 allows, and returns it.
  Version advance_commit();

  // Zero until the marker is committed.
  [[nodiscard]] Version get_committed_version() const { return committed_version_; }
  [[nodiscard]] Version get_appended_version() const { return appended_version_; }
  [[nodiscard]] Version get_marker_version() const { return marker_version_; }
  [[nodiscard]] bool has_committed() const { return committed_version_ >= marker_version_; }
  [[nodiscard]] bool is_streaming(MemberId member) const {
    return durable_versions_.contains(member);
  }
  // Requires the primary or a streaming `member`.
  [[nodiscard]] Version get_durable_version(MemberId member) const {
    return member == self_ ? local_durable_version_ : durable_versions_.at(member);
  }
  [[nodiscard]] bool has_streams() const { return !durable_versions_.empty(); }
  [[nodiscard]] bool has_had_stream() const { return has_had_stream_; }
  // True if `member` has the marker and every committed mutation durably (R5).
  [[nodiscard]] bool is_complete(MemberId member) const;
  [[nodiscard]] const MemberSet& get_in_sync() const { return in_sync_; }
  // The in-sync set and all requested sets.
  [[nodiscard]] const MemberSet& get_required() const { return required_; }

 private:
  const MemberId self_;
  const Version marker_version_;
  MemberSet in_sync_;
  MemberSet required_;
  std::map<MemberId, Version> durable_versions_;  // Of the streaming backups.
  Version local_durable_version_;
  Version appended_version_;
  Version committed_version_;
  bool can_commit_ = false;
  bool has_had_stream_ = false;
};

}  // namespace seamfs::replication
