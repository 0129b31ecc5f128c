#include "shared/cluster/cluster_map.h"

#include <set>

#include "shared/cluster/failure_domains.h"
#include "shared/common/test_hooks.h"

namespace seamfs {

void ClusterMap::apply_update(const wire::MapUpdate& update) {
  if (update.is_snapshot()) *this = {.files = std::move(files)};
  revision = update.revision();
  thaw_revision = std::max(thaw_revision, update.thaw_revision());
  scrub_generation = std::max(scrub_generation, update.scrub_generation());
  revoked_certificates.insert(update.revoked_certificates().begin(),
                              update.revoked_certificates().end());
  for (const auto& entry : update.authorizations())
    authorizations[entry.certificate_name()] = entry;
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
  files.apply_update(update);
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
  for (const auto& [name, entry] : authorizations) *snapshot.add_authorizations() = entry;
  for (const auto& [id, session] : sessions) *snapshot.add_sessions() = session;
  for (const auto& [inode, truncation] : truncations) *snapshot.add_truncations() = truncation;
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
  snapshot.set_file_digest(files.get_digest());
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

const wire::Authorization* ClusterMap::find_authorization(
    const std::string& certificate_name) const {
  const auto entry = authorizations.find(certificate_name);
  return entry != authorizations.end() && !entry->second.is_removed() ? &entry->second : nullptr;
}

bool ClusterMap::may_use_session(const std::string& certificate_name, SessionId id) const {
  if (authorizations.empty()) return true;
  const auto session = sessions.find(id);
  if (session == sessions.end()) return true;
  const std::string& owner_name = session->second.restricted_certificate_name();
  return owner_name.empty() ? find_authorization(certificate_name) == nullptr
                            : owner_name == certificate_name;
}

bool ClusterMap::is_layout_uncertain(InodeId inode) const {
  const wire::LossLimit* limit = files.find_loss_limit(inode);
  return limit != nullptr && limit->uncertain_layout_revision() != 0;
}

Status ClusterMap::check_layout_certain(InodeId inode) const {
  if (!is_layout_uncertain(inode)) return {};
  return make_error(EPERM, "inode={} is read-only: it was recovered while disks were missing",
                    inode);
}

bool ClusterMap::is_size_hidden(GroupId group, InodeId inode) const {
  const wire::LossLimit* limit = files.find_loss_limit(inode);
  return get_unsalvaged_loss(group, inode).hides_sizes() ||
         (limit != nullptr && limit->uncertain_layout_revision() > limit->salvage_revision());
}

uint64_t ClusterMap::get_lost_end(GroupId group, InodeId inode) const {
  if (is_layout_uncertain(inode)) return kMaxFileBytes;
  const wire::AcceptedLoss& loss = groups.at(group).loss();
  if (inode > loss.last_inode() || loss.revision() == 0 || !SEAMFS_RULE("R8")) return 0;
  const wire::LossLimit* limit = files.find_loss_limit(inode);
  const bool is_limited = limit != nullptr && limit->revision() > loss.revision();
  return is_limited ? limit->end() : kMaxFileBytes;
}

const wire::AcceptedLoss& ClusterMap::get_unsalvaged_loss(GroupId group, InodeId inode) const {
  const wire::AcceptedLoss& loss = groups.at(group).loss();
  const wire::LossLimit* limit = files.find_loss_limit(inode);
  const bool is_salvaged = limit != nullptr && limit->salvage_revision() > loss.revision();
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
  return group.lease_epoch() != 0 &&
         count_failure_domains(*this, running_targets) >= kReplicaCount + group.max_lagging_count();
}

}  // namespace seamfs
