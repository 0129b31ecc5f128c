#include "server/replication/commit/backup_table.h"

#include <spdlog/spdlog.h>

#include "server/replication/resync/resync_scheduler.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

// With this many uncommitted entries, those without bytes wait for each other. A packet for each
// would cost the primary more than the commit itself does.
constexpr uint64_t kMinBacklogForLazyEntries = 8;
// A larger step would delay the commits of the other groups on the receiver's disk.
constexpr uint64_t kCatchUpStepBytes = 64 * kKiB;

void record_truncate(BackupState& backup, const Mutation& truncate) {
  if (!SEAMFS_RULE("D5.truncate")) return;
  backup.findings.erase_range(truncate.inode, {truncate.truncate_size, UINT64_MAX});
  uint64_t& size = backup.truncated_sizes.try_emplace(truncate.inode, UINT64_MAX).first->second;
  size = std::min(size, truncate.truncate_size);
}

}  // namespace

void BackupTable::update_backups() {
  for (auto next = backups_.begin(); next != backups_.end();) {
    const BackupState& backup = (next++)->second;
    const MemberId member = backup.member;
    // Unlike a resync, a stream cannot leave a full disk's last space to the clients' writes.
    const bool needs_resync =
        backup.state == BackupState::State::kCatchingUp &&
        (backup.refuses_moves || !state_.log.has_tail_from(backup.sent_version));
    if (needs_resync || !is_holder(state_.group, member.target) ||
        !state_.is_reachable(member.target) || state_.get_current_member(member.target) != member) {
      detach_backup(member.target);
    }
  }
  for (const TargetId target : list_holders(state_.group)) {
    if (target != context_.self.target && !backups_.contains(target) &&
        state_.is_reachable(target)) {
      attach_backup(target);
    }
  }
}

void BackupTable::attach_backup(TargetId target) {
  const auto route = context_.channels.open_route(target, state_.group.id());
  if (!route) return;
  backups_[target] = {.member = state_.get_current_member(target), .route = *route};
  wire::Attach& attach = *context_.channels.add_message(*route).mutable_attach();
  *attach.mutable_group() = state_.group;
  if (!state_.is_recovered() && state_.log.is_exact()) {
    encode_version(state_.log.get_version(), attach.mutable_version());
  }
}

void BackupTable::detach_backup(TargetId target) {
  const auto entry = backups_.find(target);
  if (entry == backups_.end()) return;
  state_.tracker.remove_stream(entry->second.member);
  backups_.erase(entry);
  context_.resync_scheduler.schedule_steps();
}

void BackupTable::synchronize_backups() {
  for (auto& [target, backup] : backups_) {
    if (backup.state == BackupState::State::kAttached) synchronize_backup(backup);
  }
  // Only now is it known whether the group can serve without a resync.
  for (auto& [target, backup] : backups_) {
    if (backup.resync) {
      backup.resync->set_conditions(!state_.tracker.has_streams(), backup.refuses_moves);
    }
  }
}

void BackupTable::synchronize_backup(BackupState& backup) {
  // Once it is current, an old image would pass for the missing disk (R7).
  const DiskId disk_id = context_.map.targets.at(backup.member.target).disk_id();
  if (has_unrecorded_old_image(context_.map.groups.at(state_.group.id()), disk_id, backup.copy)) {
    return;
  }
  if (state_.gap) record_old_member(*state_.gap, state_.group, disk_id, backup.copy);
  const bool is_returning = !state_.tracker.get_required().contains(backup.member) &&
                            backup.copy.version < state_.tracker.get_replicated_version();
  // A retained copy may lack bytes itself. Without a resync, it would keep that finding alive (D8).
  const bool is_retained_only = is_retained(state_.group, backup.member.target) &&
                                !is_in_sync(state_.group, backup.member.target);
  if (backup.is_exact && !is_retained_only && state_.log.has_tail_from(backup.copy.version)) {
    if (SEAMFS_RULE("D5.tail")) {
      state_.log.erase_truncated_findings(backup.copy.version, backup.findings);
    }
    if (!is_returning) return start_stream(backup, backup.copy.version);
    // A scrub may have cleared its findings meanwhile.
    if (!backup.refuses_moves && backup.findings == FindingList()) {
      SEAMFS_COVER("replication.catch_up");
      backup.state = BackupState::State::kCatchingUp;
      backup.sent_version = backup.copy.version;
      return send_stream_start(backup, backup.copy.version);
    }
  }
  if (has_lost_history(state_.group, backup.copy) ||
      (state_.gap && has_lost_history(*state_.gap, backup.copy))) {
    SEAMFS_COVER("replication.resync_refused");
    return;
  }
  SEAMFS_COVER("replication.resync");
  spdlog::info("resync of group={} to target={} begins", state_.group.id(), backup.member.target);
  backup.state = BackupState::State::kResyncing;
  backup.findings = {};  // The resync finds the differences that remain.
  backup.resync =
      std::make_shared<Resync>(context_, state_.log, backup.copy, backup.route, [this, &backup] {
        for (const InodeId inode : backup.resync->get_inconsistent_inodes()) {
          backup.findings.add_range(wire::Finding::OTHER_DIFFERENCE, inode, kWholeFile);
        }
        backup.resync.reset();
        start_stream(backup, state_.log.get_version());
      });
  context_.resync_scheduler.add_resync(backup.resync);
}

void BackupTable::start_stream(BackupState& backup, Version version) {
  const bool ends_resync = backup.state == BackupState::State::kResyncing;
  backup.state = BackupState::State::kStreaming;
  state_.tracker.add_stream(backup.member);
  send_stream_start(backup, version);
  // The backup's next resync needs a commit point, even if the group stays idle until then (D2).
  if (ends_resync) send_commit(backup);
  state_.log.send_tail(version, backup.route);
}

void BackupTable::add_findings(BackupState& backup, const WireFindings& findings) {
  FindingList current;
  current.add_findings(findings);
  // The backup may have sent them before it received a truncate.
  for (const InodeId inode : current.list_inodes()) {
    if (const auto size = backup.truncated_sizes.find(inode);
        size != backup.truncated_sizes.end()) {
      current.erase_range(inode, {size->second, UINT64_MAX});
    }
  }
  backup.findings.add_findings(current.encode());
  if (backup.resync) state_.log.get_findings().add_findings(current.encode());
}

void BackupTable::send_stream_start(BackupState& backup, Version version) {
  backup.truncated_sizes.clear();
  state_.log.get_findings().add_findings(backup.findings.encode());
  wire::StartStream& start = *context_.channels.add_message(backup.route).mutable_start_stream();
  encode_version(version, start.mutable_version());
  encode_version(state_.log.get_state().data_version, start.mutable_data_version());
}

void BackupTable::send_view() {
  for (const auto& [target, backup] : backups_) {
    if (state_.tracker.get_in_sync().contains(backup.member)) continue;
    *context_.channels.add_message(backup.route).mutable_view() = state_.group;
  }
}

void BackupTable::send_entry_to_all(const LogEntry& entry) {
  announced_version_ = state_.tracker.get_committed_version();
  announced_trim_version_ = retention_.get_trim_version();
  const bool is_lazy =
      entry.mutation.version.sequence > announced_version_.sequence + kMinBacklogForLazyEntries &&
      count_inline_bytes(entry.mutation.extents) == 0 && SEAMFS_RULE("R1.batch");
  for (auto& [target, backup] : backups_) {
    if (backup.resync && entry.mutation.kind == Mutation::Kind::kTruncate) {
      record_truncate(backup, entry.mutation);
    }
    if (backup.state == BackupState::State::kResyncing) backup.resync->forward_entry(entry);
    if (backup.state != BackupState::State::kStreaming) continue;
    wire::LogEntry& header = send_entry(context_.channels, backup.route, entry);
    encode_version(announced_version_, header.mutable_committed_version());
    if (announced_trim_version_ != announced_version_) {
      encode_version(announced_trim_version_, header.mutable_trim_version());
    }
    if (is_lazy) context_.channels.mark_as_lazy(backup.route);
  }
}

void BackupTable::advance_catch_up(BackupState& backup, Version durable_version) {
  if (backup.state != BackupState::State::kCatchingUp || durable_version != backup.sent_version ||
      !state_.log.has_tail_from(durable_version)) {
    return;
  }
  // Without another stream, nothing commits until this backup has caught up.
  backup.sent_version = state_.log.send_tail(
      durable_version, backup.route, state_.tracker.has_streams() ? kCatchUpStepBytes : UINT64_MAX);
  if (backup.sent_version != state_.log.get_version()) return;
  backup.state = BackupState::State::kStreaming;
  state_.tracker.add_stream(backup.member);
  send_commit(backup);
}

Version BackupTable::advance_commit() {
  const Version version = state_.tracker.advance_commit(retention_.allows_lag());
  retention_.trim_tail([this](TargetId target) {
    const BackupState* backup = find_backup(target);
    return target != context_.self.target &&
           (backup == nullptr || backup->state == BackupState::State::kAttaching ||
            backup->state == BackupState::State::kCatchingUp);
  });
  return version;
}

void BackupTable::announce_commit() {
  if (announced_version_ == state_.tracker.get_committed_version() &&
      announced_trim_version_ == retention_.get_trim_version()) {
    return;
  }
  announced_version_ = state_.tracker.get_committed_version();
  announced_trim_version_ = retention_.get_trim_version();
  for (const auto& [target, backup] : backups_) {
    if (backup.state == BackupState::State::kStreaming) send_commit(backup);
  }
}

void BackupTable::send_commit(const BackupState& backup) {
  wire::CommitPoint& point = *context_.channels.add_message(backup.route).mutable_committed();
  encode_version(announced_version_, point.mutable_committed_version());
  encode_version(announced_trim_version_, point.mutable_trim_version());
}

BackupState* BackupTable::find_backup(TargetId target) {
  const auto found = backups_.find(target);
  return found == backups_.end() ? nullptr : &found->second;
}

bool BackupTable::has_stream_with(bool BackupState::* flag) const {
  return std::ranges::any_of(backups_, [flag](const auto& entry) {
    return entry.second.state == BackupState::State::kStreaming && entry.second.*flag;
  });
}

}  // namespace seamfs::replication
