#include "server/replication/repair/damage_handler.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

bool has_failed_repair(const BackupState& backup) {
  return backup.resync && !backup.resync->get_unrepaired_chunks().empty();
}

}  // namespace

bool DamageHandler::is_blocked() const {
  return !state_.tracker.has_streams() &&
         std::ranges::any_of(backups_.get_backups(),
                             [](const auto& entry) { return has_failed_repair(entry.second); });
}

void DamageHandler::resolve_damage() {
  if (!is_blocked()) return;
  if (state_.group.loss().revision() == state_.group.lease_epoch() &&
      state_.tracker.get_required().size() < kMinInSyncCount) {
    drop_corrupt_chunks();
  } else if (state_.is_self_in_sync() && state_.group.max_lagging_count() == 0) {
    hand_over();
  } else {
    resign();
  }
}

// The newest copy may have the only instance of a corrupt chunk's version. It leaves the in-sync
// set if the members whose resyncs it blocks can recover without it.
void DamageHandler::resign() {
  const ClusterMap& map = state_.context.map;
  MemberSet others;
  std::set<TargetId> running_targets;
  // Only the commit point of this copy counts.
  CopyTable copies{{state_.context.self.target, state_.log.get_state()}};
  copies.begin()->second.has_corrupt_chunk = true;
  for (const MemberId member : state_.tracker.get_in_sync()) {
    if (member.target == state_.context.self.target) continue;
    others.insert(member);
    const BackupState* backup = backups_.find_backup(member.target);
    if (backup == nullptr || !has_failed_repair(*backup)) continue;
    copies[member.target] = backup->copy;
    if (backup->member == member) running_targets.insert(member.target);
  }
  const std::set<TargetId> witnesses = list_witnesses(map, state_.group, copies);
  const bool can_recover = intersects_every_quorum(state_.group, running_targets) ||
                           has_enough_evidence(map, state_.group, copies, witnesses);
  if (!can_recover || count_servers(witnesses) < kMinInSyncCount) return;
  SEAMFS_COVER("replication.damaged_primary_resigns");
  in_sync_updater_.request_handover(others, state_.get_current_member(*witnesses.rbegin()));
}

// A chunk may be corrupt here while the other in-sync member has it in a different version, which
// cannot repair it. Nothing commits while that member is in a resync, so it has every committed
// mutation, and as the primary it overwrites the corrupt chunk.
void DamageHandler::hand_over() {
  const MemberSet& in_sync = state_.tracker.get_in_sync();
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (in_sync.contains(backup.member) && has_failed_repair(backup)) {
      SEAMFS_COVER("replication.damaged_primary_hands_over");
      return in_sync_updater_.request_handover(in_sync, backup.member);
    }
  }
}

// The operator has accepted this copy with a loss, so the resulting holes read as EIO.
void DamageHandler::drop_corrupt_chunks() {
  std::set<ChunkId> chunks;
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (!backup.resync) continue;
    const std::set<ChunkId>& unrepaired = backup.resync->get_unrepaired_chunks();
    chunks.insert(unrepaired.begin(), unrepaired.end());
  }
  for (const ChunkId chunk : chunks) {
    SEAMFS_COVER("replication.corrupt_chunk_dropped");
    spdlog::warn("inode={} chunk={} is corrupt and is part of the accepted loss", chunk.inode,
                 chunk.index);
    state_.log.apply_unordered(make_chunk_replacement(chunk, {}, {}), [] {});
  }
  restart_resyncs();
}

void DamageHandler::restart_resyncs() {
  state_.log.clear_tail();
  for (const TargetId target : list_holders(state_.group)) backups_.detach_backup(target);
}

}  // namespace seamfs::replication
