#include "server/service/files/truncation_service.h"

#include "server/replication/truncate_record.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

bool is_same_phase(const wire::Truncation& left, const wire::Truncation& right) {
  return left.id() == right.id() && left.phase() == right.phase();
}

// In APPLYING, resized_groups has an entry for each group, so a copy per group would be quadratic.
wire::Truncation copy_progress_fields(const wire::Truncation& truncation) {
  wire::Truncation copy;
  copy.set_id(truncation.id());
  copy.set_inode(truncation.inode());
  copy.set_phase(truncation.phase());
  if (truncation.phase() == wire::Truncation::FREEZING) {
    *copy.mutable_resized_groups() = truncation.resized_groups();
  }
  return copy;
}

}  // namespace

TruncationService::TruncationService(GroupContext& group, LeaseService& leases,
                                     ProgressHandler handle_progress)
    : group_(group), leases_(leases), handle_progress_(std::move(handle_progress)) {}

void TruncationService::process_waiters() {
  for (const auto& [inode, truncation] : group_.server.map.truncations) {
    const FileLayout layout = decode_layout(truncation.layout());
    if (!layout.contains_group(group_.id) || started_phases_.contains(inode)) continue;
    if (!group_.can_serve()) return;
    if (truncation.phase() == wire::Truncation::APPLYING) {
      // Growth skips FREEZING. It changes only the first group, which every tail lease includes.
      if (layout.get_group(0) != group_.id || !SEAMFS_RULE("C8.growth") ||
          (!truncation.is_grow_only() && truncation.size() < kMaxFileBytes) ||
          ((!group_.is_in_grace_period(inode) || !SEAMFS_RULE("C8.grace")) &&
           leases_.revoke_tail_leases(inode))) {
        apply(truncation);
      }
    } else if ((!group_.is_in_grace_period(inode) && leases_.revoke_frozen_range(inode)) ||
               !SEAMFS_RULE("T1")) {
      // Every flush of the frozen bytes is ordered by now, so the truncation will follow it.
      report_freeze(truncation);
    }
  }
}

void TruncationService::repeat_progress() {
  for (const auto& [inode, phase] : started_phases_) {
    if (phase.is_complete) handle_progress_(phase.truncation, group_.id);
  }
}

void TruncationService::reset_finished_phases() {
  const auto& truncations = group_.server.map.truncations;
  std::erase_if(started_phases_, [&](const auto& entry) {
    const auto current = truncations.find(entry.first);
    return current == truncations.end() || !is_same_phase(current->second, entry.second.truncation);
  });
}

Task TruncationService::make_resume_task(InodeId inode) {
  return group_.scope.bind([this, inode] {
    loading_inodes_.erase(inode);
    process_waiters();
  });
}

void TruncationService::report_freeze(wire::Truncation truncation) {
  if (truncation.is_grow_only()) return start_phase(truncation)({});
  const InodeId inode = truncation.inode();
  Store& store = group_.server.store;
  const auto query_rows = [&store, group = group_.id, inode] {
    std::ignore = store.get_file_state(group, inode);
  };
  if (loading_inodes_.contains(inode) ||
      !store.query_or_load(query_rows, make_resume_task(inode))) {
    loading_inodes_.insert(inode);
    return;
  }
  const uint64_t size = store.get_file_state(group_.id, inode).get_size();
  const bool records_size = decode_layout(truncation.layout()).get_group(0) == group_.id;
  if (records_size ? size == truncation.size() : size <= truncation.size()) {
    return start_phase(truncation)({});
  }
  truncation.add_resized_groups(group_.id);
  // A failover must not undo the reported state.
  group_.server.replicator.wait_for_commit(group_.id, start_phase(truncation));
}

void TruncationService::apply(const wire::Truncation& truncation) {
  const ServerContext& server = group_.server;
  // If a recovery has resumed a finished truncation, later writes may be in its range.
  if (!truncation.is_grow_only() && !truncation.may_have_finished()) {
    group_.overwrites.record_range(server.map.groups.at(group_.id),
                                   decode_layout(truncation.layout()),
                                   {truncation.size(), kMaxFileBytes});
  }
  const InodeId inode = truncation.inode();
  const bool records_size = decode_layout(truncation.layout()).get_group(0) == group_.id;
  const ChunkId boundary{group_.id, inode, get_chunk_index(truncation.size())};
  const auto query_rows = [&store = server.store, boundary] {
    const uint64_t old_size = store.get_file_state(boundary.group, boundary.inode).get_size();
    for (const uint64_t index : {boundary.index, get_chunk_index(old_size)}) {
      std::ignore = store.get_chunk_version({boundary.group, boundary.inode, index});
    }
  };
  if (MetadataReplica& metadata_replica = server.manager.get_metadata_replica();
      !metadata_replica.has_saved_map(truncation.apply_revision())) {
    if (loading_inodes_.insert(inode).second) {
      metadata_replica.save_map_now(truncation.apply_revision(), make_resume_task(inode));
    }
    return;
  }
  if (loading_inodes_.contains(inode) ||
      !server.store.query_or_load(query_rows, make_resume_task(inode))) {
    loading_inodes_.insert(inode);
    return;
  }
  const FileState state = server.store.get_file_state(group_.id, inode);
  const uint64_t size =
      truncation.is_grow_only() ? std::max(truncation.size(), state.get_size()) : truncation.size();
  // A backup may have bytes beyond the local size, if this copy has lost them (D2).
  const bool may_drop_bytes =
      !truncation.is_grow_only() &&
      (state.get_size() > 0 || state.modification_time_ns != 0 ||
       server.replicator.get_findings(group_.id).has_differing_replicas(inode) ||
       lost_inodes_.erase(inode) > 0);
  const bool is_applied = truncation.may_have_finished() && SEAMFS_RULE("M5.truncate") &&
                          (std::ranges::count(truncation.resized_groups(), group_.id) == 0 ||
                           replication::TruncateRecord(state.metadata).get_last_revision() >=
                               truncation.start_revision());
  const bool needs_probe = !truncation.is_grow_only() && SEAMFS_RULE("D7");
  if (server.map.is_deleted(inode) || is_applied ||
      (!records_size && !may_drop_bytes && !needs_probe)) {
    server.replicator.wait_for_commit(group_.id, start_phase(truncation));
    return;
  }
  if (!records_size && !may_drop_bytes) return probe_backups(inode, start_phase(truncation));
  server.replicator.submit(
      {.kind = Mutation::Kind::kTruncate,
       .group = group_.id,
       .inode = inode,
       .truncate_size =
           truncation.is_grow_only() && SEAMFS_RULE("D2.growth") ? kMaxFileBytes : size,
       .size_floor = size,
       .modification_time_ns =
           std::max(server.runtime.get_wall_time_ns(), state.modification_time_ns + 1),
       .stored_layout = pack_layout(decode_layout(truncation.layout())),
       .truncate_revision = truncation.start_revision()},
      start_phase(truncation));
}

void TruncationService::probe_backups(InodeId inode, Callback<void> callback) {
  auto finish = [this, inode,
                 callback = std::move(callback)](const Result<bool>& has_file) mutable {
    if (!has_file) return callback(std::unexpected(has_file.error()));
    if (!*has_file) return group_.server.replicator.wait_for_commit(group_.id, std::move(callback));
    lost_inodes_.insert(inode);
    callback(make_error(EAGAIN, "a backup may have inode={}", inode));
    group_.schedule_advance();
  };
  group_.server.replicator.probe_backups(group_.id, inode, group_.scope.bind(std::move(finish)));
}

Callback<void> TruncationService::start_phase(const wire::Truncation& truncation) {
  started_phases_[truncation.inode()] = {.truncation = copy_progress_fields(truncation)};
  return group_.scope.bind([this,
                            truncation = copy_progress_fields(truncation)](const Status& status) {
    const auto phase = started_phases_.find(truncation.inode());
    if (phase == started_phases_.end() || !is_same_phase(phase->second.truncation, truncation)) {
      return;
    }
    if (status) {
      phase->second.is_complete = true;
      handle_progress_(truncation, group_.id);
    } else {
      // The group's periodic process_waiters() starts the phase again.
      started_phases_.erase(phase);
    }
  });
}

}  // namespace seamfs::server
