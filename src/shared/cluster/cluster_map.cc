#include "shared/cluster/cluster_map.h"

#include <set>

#include "shared/cluster/failure_domains.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {

void ClusterMap::apply_update(const wire::MapUpdate& update) {
  if (update.is_snapshot()) *this = {};
  revision = update.revision();
  thaw_revision = std::max(thaw_revision, update.thaw_revision());
  scrub_generation = std::max(scrub_generation, update.scrub_generation());
  revoked_certificates.insert(update.revoked_certificates().begin(),
                              update.revoked_certificates().end());
  for (const auto& target : update.targets()) targets[target.id()] = target;
  for (const auto& group : update.groups()) groups[group.id()] = group;
  for (const auto& set : update.stripe_sets()) stripe_sets[set.id()] = set;
  for (const auto& session : update.sessions()) {
    if (session.state() == wire::Session::ENDED) {
      sessions.erase(session.id());
    } else {
      sessions[session.id()] = session;
    }
  }
  for (const auto& truncation : update.truncations()) {
    if (truncation.phase() == wire::Truncation::DONE) {
      truncations.erase(truncation.inode());
    } else {
      truncations[truncation.inode()] = truncation;
    }
  }
  for (const auto& limit : update.loss_limits()) loss_limits[limit.inode()] = limit;
  for (const auto& seal : update.seals()) {
    if (seal.revision() == 0) {
      seals.erase(seal.inode());
    } else {
      seals[seal.inode()] = seal;
    }
  }
  for (const auto& file : update.reserved_files()) {
    if (file.is_released()) {
      reserved_inodes.erase(file.inode());
      unwritten_bytes.erase(file.inode());
    } else {
      reserved_inodes.insert(file.inode());
      unwritten_bytes[file.inode()] = file.unwritten_bytes();
    }
  }
  for (const auto& space : update.reserved_space()) {
    if (space.byte_count() == 0) {
      reserved_bytes.erase(space.target());
    } else {
      reserved_bytes[space.target()] = space.byte_count();
    }
  }
  for (const auto& mark : update.inode_marks()) apply_mark(mark);
  for (const auto& inodes : update.deleted_inodes()) {
    deleted_inodes.insert(decode_range(inodes));
    trashed_inodes.erase(decode_range(inodes));
    protected_inodes.erase(decode_range(inodes));
    recovered_inodes.erase(decode_range(inodes));
  }
}

void ClusterMap::apply_mark(const wire::InodeMark& mark) {
  RangeSet& inodes = mark.kind() == wire::InodeMark::TRASHED     ? trashed_inodes
                     : mark.kind() == wire::InodeMark::RECOVERED ? recovered_inodes
                                                                 : protected_inodes;
  if (mark.is_cleared()) return inodes.erase(decode_range(mark.inodes()));
  inodes.insert(decode_range(mark.inodes()));
}

google::protobuf::RepeatedPtrField<wire::InodeMark> ClusterMap::list_marks(ByteRange inodes) const {
  google::protobuf::RepeatedPtrField<wire::InodeMark> marks;
  for (const auto& [kind, set] : {std::pair(wire::InodeMark::TRASHED, &trashed_inodes),
                                  std::pair(wire::InodeMark::RECOVERED, &recovered_inodes),
                                  std::pair(wire::InodeMark::PROTECTED, &protected_inodes)}) {
    for (const ByteRange range : set->list_ranges(inodes)) {
      wire::InodeMark& mark = *marks.Add();
      mark.set_kind(kind);
      encode_range(range, mark.mutable_inodes());
    }
  }
  return marks;
}

wire::MapUpdate ClusterMap::make_client_snapshot() const {
  wire::MapUpdate snapshot;
  snapshot.set_revision(revision);
  snapshot.set_is_snapshot(true);
  snapshot.set_scrub_generation(scrub_generation);
  for (const auto& [id, target] : targets) *snapshot.add_targets() = target;
  for (const auto& [id, group] : groups) *snapshot.add_groups() = group;
  for (const auto& [id, set] : stripe_sets) *snapshot.add_stripe_sets() = set;
  return snapshot;
}

wire::MapUpdate ClusterMap::make_snapshot() const {
  wire::MapUpdate snapshot = make_client_snapshot();
  snapshot.set_thaw_revision(thaw_revision);
  snapshot.mutable_revoked_certificates()->Assign(revoked_certificates.begin(),
                                                  revoked_certificates.end());
  for (const auto& [id, session] : sessions) *snapshot.add_sessions() = session;
  for (const auto& [inode, truncation] : truncations) *snapshot.add_truncations() = truncation;
  for (const auto& [inode, limit] : loss_limits) *snapshot.add_loss_limits() = limit;
  for (const auto& [inode, seal] : seals) *snapshot.add_seals() = seal;
  for (const auto& [inode, byte_count] : unwritten_bytes) {
    wire::ReservedFile& file = *snapshot.add_reserved_files();
    file.set_inode(inode);
    file.set_unwritten_bytes(byte_count);
  }
  for (const auto& [target, byte_count] : reserved_bytes) {
    wire::ReservedSpace& space = *snapshot.add_reserved_space();
    space.set_target(target);
    space.set_byte_count(byte_count);
  }
  for (const ByteRange inodes : deleted_inodes.list_ranges()) {
    encode_range(inodes, snapshot.add_deleted_inodes());
  }
  *snapshot.mutable_inode_marks() = list_marks({0, UINT64_MAX});
  return snapshot;
}

uint64_t ClusterMap::hash_placement() const {
  wire::MapUpdate placement = make_client_snapshot();
  placement.clear_revision();
  for (wire::Group& group : *placement.mutable_groups()) group.clear_committed_version();
  for (wire::StripeSet& set : *placement.mutable_stripe_sets()) {
    for (wire::StripeSet::Member& member : *set.mutable_members()) member.clear_watermark();
  }
  return std::hash<std::string>()(placement.SerializeAsString());
}

bool ClusterMap::is_layout_uncertain(InodeId inode) const {
  const auto limit = loss_limits.find(inode);
  return limit != loss_limits.end() && limit->second.uncertain_layout_revision() != 0;
}

Status ClusterMap::check_layout_certain(InodeId inode) const {
  if (!is_layout_uncertain(inode)) return {};
  return make_error(EPERM, "inode={} is read-only: it was recovered while disks were missing",
                    inode);
}

bool ClusterMap::is_size_hidden(GroupId group, InodeId inode) const {
  const auto limit = loss_limits.find(inode);
  return get_unsalvaged_loss(group, inode).hides_sizes() ||
         (limit != loss_limits.end() &&
          limit->second.uncertain_layout_revision() > limit->second.salvage_revision());
}

uint64_t ClusterMap::get_lost_end(GroupId group, InodeId inode) const {
  if (is_layout_uncertain(inode)) return kMaxFileBytes;
  const wire::AcceptedLoss& loss = groups.at(group).loss();
  if (inode > loss.last_inode() || loss.revision() == 0 || !SEAMFS_RULE("R8")) return 0;
  const auto limit = loss_limits.find(inode);
  const bool is_limited = limit != loss_limits.end() && limit->second.revision() > loss.revision();
  return is_limited ? limit->second.end() : kMaxFileBytes;
}

const wire::AcceptedLoss& ClusterMap::get_unsalvaged_loss(GroupId group, InodeId inode) const {
  const wire::AcceptedLoss& loss = groups.at(group).loss();
  const auto limit = loss_limits.find(inode);
  const bool is_salvaged =
      limit != loss_limits.end() && limit->second.salvage_revision() > loss.revision();
  const bool applies = inode <= loss.last_inode() && !is_salvaged && SEAMFS_RULE("R8.salvage");
  return applies ? loss : wire::AcceptedLoss::default_instance();
}

bool ClusterMap::is_running(const wire::Member& member) const {
  const auto target = targets.find(member.target());
  return target != targets.end() && target->second.is_up() &&
         target->second.incarnation() == member.incarnation();
}

bool ClusterMap::is_fully_replicated(const wire::Group& group) const {
  std::vector<TargetId> running_targets;
  for (const wire::Member& member : group.in_sync()) {
    if (is_running(member)) running_targets.push_back(member.target());
  }
  return group.lease_epoch() != 0 && count_failure_domains(*this, running_targets) >= kReplicaCount;
}

}  // namespace seamfs
