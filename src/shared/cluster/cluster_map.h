#pragma once

#include <map>
#include <set>

#include "shared/cluster/band_table.h"
#include "shared/cluster/file_state_table.h"
#include "shared/common/range_set.h"
#include "shared/common/result.h"
#include "shared/common/stripe_reference.h"
#include "shared/common/target_space.h"
#include "shared/common/types.h"
#include "shared/protocol/map.pb.h"

namespace seamfs {

// The state that the control-plane log describes.
struct ClusterMap {
  Revision revision = 0;
  Revision thaw_revision = 0;
  uint64_t scrub_generation = 0;
  std::map<TargetId, wire::Target> targets;
  std::map<GroupId, wire::Group> groups;  // IDs are 0 to size() - 1.
  std::map<StripeSetId, wire::StripeSet> stripe_sets;
  std::map<SessionId, wire::Session> sessions;
  std::map<InodeId, wire::Truncation> truncations;
  FileStateTable files;                     // Changes with the rest, but is not part of a snapshot.
  std::set<uint64_t> revoked_certificates;  // Serial numbers.
  std::map<std::string, wire::Authorization> authorizations;  // By certificate name.
  std::set<InodeId> reserved_inodes;
  std::map<InodeId, uint64_t> unwritten_bytes;  // Of `reserved_inodes`. Clients lack it.
  std::map<TargetId, uint64_t> reserved_bytes;  // Lacks the targets that have none.

  // Returns 0 for a map without groups, whose store has no file and may stand in for another (M3).
  [[nodiscard]] Revision get_witnessed_revision() const { return groups.empty() ? 0 : revision; }
  // A snapshot keeps `files`.
  void apply_update(const wire::MapUpdate& update);
  // Returns the targets, groups and stripe sets.
  [[nodiscard]] wire::MapUpdate make_client_snapshot() const;
  [[nodiscard]] wire::MapUpdate make_snapshot() const;
  // Hashes the targets, groups and stripe sets, except the commit points, which change unpublished.
  [[nodiscard]] uint64_t hash_placement() const;

  // Returns null if the certificate is not restricted to directories.
  [[nodiscard]] const wire::Authorization* find_authorization(
      const std::string& certificate_name) const;
  // False if the session exists, and an authorization separates it from the certificate (M16).
  [[nodiscard]] bool may_use_session(const std::string& certificate_name, SessionId id) const;
  [[nodiscard]] bool is_writable_session(SessionId id) const {
    const auto session = sessions.find(id);
    return session != sessions.end() && !session->second.is_read_only();
  }
  [[nodiscard]] bool is_deleted(InodeId inode) const {
    return files.is_deleted(get_file_inode(inode));
  }
  // Returns the offset below which the file's holes in `group` may be lost bytes (R8).
  [[nodiscard]] uint64_t get_lost_end(GroupId group, InodeId inode) const;
  // See wire::LossLimit.
  [[nodiscard]] bool is_layout_uncertain(InodeId inode) const;
  // Fails with EPERM if is_layout_uncertain().
  [[nodiscard]] Status check_layout_certain(InodeId inode) const;
  // True if the file's size may be too low after a loss, and no operator has salvaged the file.
  [[nodiscard]] bool is_size_hidden(GroupId group, InodeId inode) const;
  // Returns the loss in `group`, or an empty one if it does not cover the file or an operator has
  // salvaged the file since (R8).
  [[nodiscard]] const wire::AcceptedLoss& get_unsalvaged_loss(GroupId group, InodeId inode) const;
  // True if the member's target is up and has not restarted since.
  [[nodiscard]] bool is_running(const wire::Member& member) const;
  // True if the group has a primary and running in-sync members in kReplicaCount failure domains.
  [[nodiscard]] bool is_fully_replicated(const wire::Group& group) const;
};

inline constexpr int kReplicaCount = 3;

}  // namespace seamfs
