#include "server/replication/commit/primary_replica.h"

#include "server/replication/resync/resync_scheduler.h"
#include "server/replication/truncate_record.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::replication {
namespace {

constexpr int kMaxRepairsPerRead = 3;
// A demoted member may lag this far. The manager finds it far behind before that.
constexpr Duration kMaxMemberLag = std::chrono::milliseconds(1500);
constexpr Duration kMaxCreditDelay = std::chrono::milliseconds(100);
constexpr Duration kStallMemoryTime = std::chrono::seconds(2);
constexpr Duration kIgnoredInterruption = std::chrono::seconds(2);

Error make_step_down_error(GroupId group) {
  return {ECANCELED, fmt::format("this target is no longer the primary of group={}", group)};
}

}  // namespace

PrimaryReplica::PrimaryReplica(ReplicationContext& context, GroupLog& log, const wire::Group& group,
                               std::vector<OutstandingLease> old_leases)
    : context_(context),
      state_{context, log, group, CommitTracker(context.self, {group.lease_epoch(), 0})},
      recovery_(state_, backups_, in_sync_updater_, std::move(old_leases), [this] { reconcile(); }),
      commit_queue_(context) {
  set_group(group);
}

void PrimaryReplica::set_group(const wire::Group& group) {
  update_shared_version();
  state_.group = group;
  MemberSet in_sync = list_in_sync_members(group);
  // A label changes only with an incarnation, so it is fixed for the members that can acknowledge.
  const bool can_commit = can_commit_on(context_.map, in_sync);
  const size_t max_lagging_count = std::min<size_t>(
      group.max_lagging_count(), compute_max_lagging_count(context_.map, group, in_sync));
  state_.tracker.set_in_sync(std::move(in_sync), can_commit, max_lagging_count);
  in_sync_updater_.handle_new_epoch();
  backups_.send_view();
}

void PrimaryReplica::reconcile() {
  const TimePoint now = context_.runtime.get_time();
  const Duration max_delay = state_.group.max_lagging_count() > 0 ? kMaxMemberLag : kStallDelay;
  std::optional<TargetId> target = commit_timer_.find_stalling_member(now, max_delay);
  if (!target && state_.group.max_lagging_count() > 0) {
    target = space_credits_.find_awaited_target(now - kMaxCreditDelay);
  }
  if (target) {
    state_.stalling_target = *target;
    state_.stall_end_time = now + kStallMemoryTime;
  }
  backups_.update_backups();
  recovery_.check_old_leases();
  if (!state_.is_recovered()) {
    recovery_.recover_group(make_durability_recorder(state_.tracker.get_marker_version()));
  }
  if (!state_.is_recovered()) return;
  backups_.synchronize_backups();
  space_credits_.update_streams();
  damage_handler_.resolve_damage();
  file_probe_.update_streams();
  in_sync_updater_.request_in_sync_set(recovery_.has_old_leases());
  advance_commit();
}

void PrimaryReplica::step_down() {
  commit_queue_.cancel_waiters(make_step_down_error(state_.group.id()));
  space_credits_.cancel_requests(make_step_down_error(state_.group.id()));
  context_.resync_scheduler.schedule_steps();
}

bool PrimaryReplica::is_serving() {
  const TimePoint now = context_.runtime.get_time();
  const bool has_leases = state_.tracker.has_quorums([&](MemberId member) {
    return member == context_.self ||
           (state_.tracker.is_streaming(member) &&
            (context_.monitor.holds_lease_from(member, now) || !SEAMFS_RULE("R2")));
  });
  if (has_leases && !recovery_.has_old_leases() && state_.tracker.has_committed()) {
    last_serving_time_ = now;
    return true;
  }
  is_serving_notified_ = false;
  return false;
}

TimePoint PrimaryReplica::get_service_deadline() {
  std::ignore = is_serving();
  return last_serving_time_ + kIgnoredInterruption;
}

bool PrimaryReplica::is_starting() const {
  return context_.runtime.get_time() < state_.start_time + kIgnoredInterruption;
}

void PrimaryReplica::notify_if_serving() {
  if (is_serving_notified_ || !is_serving()) return;
  is_serving_notified_ = true;
  context_.runtime.defer(scope_.bind([this] {
    if (is_serving()) context_.handle_group_serving(state_.group.id());
  }));
}

void PrimaryReplica::add_scrub_report(wire::TargetReport& report) const {
  if (scrubber_.is_scrubbing()) report.mutable_statistics()->set_scrubs_running(1);
  for (const InodeId inode : get_findings().list_inodes()) report.add_inconsistent_inodes(inode);
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (!backup.resync) continue;
    for (const InodeId inode : backup.resync->get_inconsistent_inodes()) {
      report.add_inconsistent_inodes(inode);
    }
  }
}

void PrimaryReplica::fill_verification(wire::GroupReport::Commit& report) const {
  // Only its resync turns the unique bytes of a retained copy into a finding. A full disk may never
  // finish that.
  const auto awaits_resync = [this](TargetId target) {
    if (target == context_.target || !state_.is_reachable(target)) return false;
    const auto backup = backups_.get_backups().find(target);
    return backup == backups_.get_backups().end() ||
           (backup->second.state != BackupState::State::kStreaming &&
            !backup->second.refuses_moves);
  };
  if (std::ranges::none_of(state_.group.retained_targets(), awaits_resync) ||
      !SEAMFS_RULE("D8.resync")) {
    report.set_verified_revision(verifier_.get_verified_revision());
  }
  report.set_is_damaged(
      verifier_.has_unrepaired_chunk() ||
      (get_findings().has_differing_file(context_.map) && SEAMFS_RULE("D8.findings")));
}

bool PrimaryReplica::accepts_moves() const {
  return context_.store.get_space().is_above(TargetSpace::Limit::kMoves) &&
         !backups_.has_stream_with(&BackupState::refuses_moves);
}

void PrimaryReplica::submit(Mutation mutation, Callback<void> callback) {
  SEAMFS_CHECK(state_.is_recovered(), "group={}", state_.group.id());
  if (space_credits_.is_member_full(mutation)) {
    SEAMFS_COVER("replication.no_space");
    context_.runtime.defer([callback = std::move(callback), group = state_.group.id()]() mutable {
      callback(make_error(ENOSPC, "a target of group={} has no space left", group));
    });
    return;
  }
  mutation.version = {state_.group.lease_epoch(), state_.log.get_version().sequence + 1};
  mutation.sets_group_version = true;
  // Unlike `state_.group`, the map also has the changes of gaps within an epoch.
  mutation.keeps_data_version = mutation.keeps_data_version &&
                                can_undo_rewrites(context_.map.groups.at(mutation.group),
                                                  state_.log.get_state().data_version) &&
                                SEAMFS_RULE("S6.data_version") && SEAMFS_RULE("S6.accepted_loss");
  if (mutation.kind == Mutation::Kind::kTruncate) record_truncate(mutation);
  scrubber_.record_mutation(mutation);
  commit_queue_.add_waiter(mutation.version, count_inline_bytes(mutation.extents),
                           std::move(callback));
  context_.resync_scheduler.record_client_write(count_inline_bytes(mutation.extents),
                                                context_.uncommitted_bytes);
  const Version version = mutation.version;
  LogEntry entry{state_.log.get_version(), std::move(mutation)};
  const ChunkId first = get_affected_chunk(entry.mutation);
  entry.previous_chunk_version = context_.store.get_chunk_version(first);
  if (has_several_chunks(entry.mutation.extents)) {
    const std::vector<uint64_t> indexes = list_chunk_indexes(entry.mutation.extents);
    entry.later_chunk_versions =
        context_.store.get_chunk_versions(first.group, first.inode, std::span(indexes).subspan(1));
  }
  state_.tracker.record_append(version);
  commit_timer_.update_sample(context_.runtime.get_time());
  backups_.send_entry_to_all(entry);
  space_credits_.debit_write(entry.mutation);
  state_.log.append_entry(std::move(entry), make_durability_recorder(version));
}

void PrimaryReplica::update_shared_version() {
  if (std::ssize(list_holders(state_.group)) == state_.group.in_sync_size()) {
    shared_version_ =
        std::min(state_.log.get_state().committed_version, state_.tracker.get_replicated_version());
  }
}

void PrimaryReplica::record_truncate(Mutation& truncate) {
  truncate_version_ = truncate.version;
  if (truncate.truncate_size == kMaxFileBytes) return;
  const FileState file = context_.store.get_file_state(truncate.group, truncate.inode);
  TruncateRecord record(file.metadata);
  update_shared_version();
  record.add_truncate(truncate, file.data_end, shared_version_);
  truncate.file_metadata = record.serialize();
}

void PrimaryReplica::submit_repair(Mutation mutation, Callback<void> callback) {
  if (!is_serving()) {
    return context_.runtime.defer(
        [callback = std::move(callback), group = mutation.group]() mutable {
          callback(make_error(EAGAIN, "group={} does not serve", group));
        });
  }
  const ChunkId chunk = get_affected_chunk(mutation);
  submit(std::move(mutation), std::move(callback));
  context_.handle_restored_chunk(chunk);
}

Task PrimaryReplica::make_durability_recorder(Version version) {
  return scope_.bind([this, version] {
    state_.tracker.record_durable(context_.self, version);
    in_sync_updater_.awaits_lagging_member() ? reconcile() : advance_commit();
  });
}

void PrimaryReplica::wait_for_commit(Callback<void> callback) {
  commit_queue_.add_waiter(state_.log.get_version(), 0, std::move(callback));
}

Status PrimaryReplica::handle_reply(TargetId target, const Route& route,
                                    const wire::GroupMessage& reply, MessagePayload payload) {
  BackupState* const found = backups_.find_backup(target);
  if (found == nullptr || found->route != route) return {};
  BackupState& backup = *found;
  // Keeps the resync alive while it finishes.
  const std::shared_ptr<Resync> resync = backup.resync;
  if (!reply.findings().empty()) backups_.add_findings(backup, reply.findings());
  if (reply.has_acknowledgement()) {
    return handle_acknowledgement(backup, reply.acknowledgement());
  }
  if (reply.has_space_reply()) return space_credits_.handle_reply(target, reply.space_reply());
  if (reply.has_digests()) return scrubber_.handle_digests(target, reply.digests());
  if (reply.has_merge_reply()) {
    return scrubber_.handle_copy(target, reply.merge_reply(), std::move(payload));
  }
  if (reply.has_is_detached()) {
    detach_backup(target);
  } else if (reply.has_entry() && backup.state == BackupState::State::kAttaching) {
    return recovery_.roll_forward(reply.entry(), std::move(payload));
  } else if (reply.has_attach_reply() && backup.state == BackupState::State::kAttaching) {
    backup.state = BackupState::State::kAttached;
    backup.copy = decode_copy_state(reply.attach_reply().copy());
    backup.is_exact = reply.attach_reply().is_exact();
    backup.refuses_moves = reply.attach_reply().refuses_moves();
    recovery_.add_old_leases(reply.attach_reply());
    reconcile();
  } else if (reply.has_difference() && resync) {
    return resync->handle_difference(reply.difference());
  } else if (reply.has_difference() && backup.state == BackupState::State::kStreaming) {
    file_probe_.handle_reply(target, reply.difference());
  } else if (reply.has_is_copy_durable() && resync) {
    return resync->finish_copy();
  } else if (reply.has_refused_copy() && resync) {
    return resync->handle_refused_copy(reply.refused_copy());
  } else {
    return make_error(EPROTO, "unexpected reply: type={} state={}",
                      static_cast<int>(reply.body_case()), static_cast<int>(backup.state));
  }
  return {};
}

Status PrimaryReplica::handle_acknowledgement(BackupState& backup,
                                              const wire::Acknowledgement& acknowledgement) {
  CommitTracker& tracker = state_.tracker;
  const Version version = decode_version(acknowledgement.durable_version());
  if (version > tracker.get_appended_version()) {
    return make_error(EPROTO, "acknowledgement of an unsent entry: epoch={} sequence={}",
                      version.epoch, version.sequence);
  }
  backups_.advance_catch_up(backup, version);
  if (tracker.is_streaming(backup.member)) tracker.record_durable(backup.member, version);
  backup.view_epoch = acknowledgement.view_epoch();
  space_credits_.handle_acknowledgement(backup, acknowledgement);
  backup.refuses_moves = acknowledgement.refuses_moves();
  if (tracker.get_in_sync().contains(backup.member) && !in_sync_updater_.awaits_lagging_member()) {
    advance_commit();
  } else {
    reconcile();
  }
  return {};
}

void PrimaryReplica::advance_commit() {
  const Version version = backups_.advance_commit();
  commit_timer_.update_sample(context_.runtime.get_time());
  commit_queue_.advance_commit(version);
  notify_if_serving();
}

void PrimaryReplica::read(ChunkId chunk, ByteRange range, int repair_count,
                          Callback<ChunkData> callback) {
  context_.store.read(chunk, range,
                      [this, token = scope_.get_token(), chunk, range, repair_count,
                       truncate_version = truncate_version_,
                       callback = std::move(callback)](Result<ChunkData> data) mutable {
                        if (token.expired())
                          return callback(std::unexpected(make_step_down_error(chunk.group)));
                        finish_read(chunk, range, repair_count, truncate_version, std::move(data),
                                    std::move(callback));
                      });
}

void PrimaryReplica::finish_read(ChunkId chunk, ByteRange range, int repair_count,
                                 Version truncate_version, Result<ChunkData> data,
                                 Callback<ChunkData> callback) {
  if (data) {
    // Only mutations of this chunk matter, and truncates, which may have removed it.
    const Version version = std::max(data->version, truncate_version);
    if (version <= commit_queue_.get_committed_version()) return callback(std::move(data));
    commit_queue_.add_waiter(
        version, 0,
        [data = std::move(data), callback = std::move(callback)](Status status) mutable {
          callback(status ? std::move(data) : std::unexpected(status.error()));
        });
    return;
  }
  if (data.error().code != EBADMSG || repair_count == kMaxRepairsPerRead) {
    return callback(std::unexpected(Error{EIO, data.error().message}));
  }
  context_.repairer.repair_for_read(
      chunk, [this, token = scope_.get_token(), chunk, range, repair_count,
              callback = std::move(callback)](Status status) mutable {
        if (token.expired()) return callback(std::unexpected(make_step_down_error(chunk.group)));
        if (context_.map.is_deleted(chunk.inode)) {
          return callback(make_error(ESTALE, "inode={} is deleted", chunk.inode));
        }
        if (!status) return callback(std::unexpected(status.error()));
        read(chunk, range, repair_count + 1, std::move(callback));
      });
}

}  // namespace seamfs::replication
