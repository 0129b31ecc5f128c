#include "server/replication/commit/group_recovery.h"

#include "server/replication/commit/group_history.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {

GroupRecovery::GroupRecovery(PrimaryState& state, BackupTable& backups,
                             InSyncUpdater& in_sync_updater,
                             std::vector<OutstandingLease> old_leases,
                             std::function<void()> handle_lease_expiry)
    : state_(state),
      backups_(backups),
      in_sync_updater_(in_sync_updater),
      old_leases_(std::move(old_leases)),
      handle_lease_expiry_(std::move(handle_lease_expiry)),
      old_lease_timer_(state.context.runtime) {}

Status GroupRecovery::roll_forward(const wire::LogEntry& header, MessagePayload payload) {
  auto entry = decode_entry(state_.group.id(), header, std::move(payload));
  SEAMFS_RETURN_IF_ERROR(entry);
  GroupLog& log = state_.log;
  if (state_.is_recovered() || !log.is_exact() || entry->previous_version != log.get_version()) {
    return {};
  }
  SEAMFS_COVER("replication.roll_forward");
  log.append_entry(std::move(*entry), [] {});
  return {};
}

void GroupRecovery::recover_group(Task on_marker_durable) {
  if (!are_members_sealed()) return;
  GroupLog& log = state_.log;
  const Version marker = state_.tracker.get_marker_version();
  if (SEAMFS_RULE("R4")) {
    const std::optional<Authority> authority = choose_authority();
    if (!authority) return;
    if (authority->member != state_.context.self) {
      SEAMFS_COVER("replication.handover_to_newest");
      return in_sync_updater_.request_handover(state_.tracker.get_in_sync(), authority->member);
    }
    if (authority->relies_on_restarted_members) {
      SEAMFS_COVER("replication.recovery_after_restart");
      state_.gap = make_history_gap(log.get_state(), marker.epoch, state_.group);
    }
  }
  state_.tracker.record_append(marker);
  if (log.is_exact()) {
    recovered_version_ = log.get_version();
    const Mutation mutation{
        .kind = Mutation::Kind::kSetGroupMetadata, .group = state_.group.id(), .version = marker};
    log.append_entry({log.get_version(), mutation}, std::move(on_marker_durable));
  } else {
    SEAMFS_COVER("replication.inexact_authority");
    wire::GroupHistory history = log.get_history();
    record_epoch_end(history, log.get_version());
    log.mark_exact(marker, log.get_state().data_version, std::move(history),
                   std::move(on_marker_durable));
  }
}

bool GroupRecovery::are_members_sealed() const {
  return std::ranges::all_of(state_.tracker.get_in_sync(), [this](MemberId member) {
    const BackupState* backup = backups_.find_backup(member.target);
    return member.target == state_.context.self.target || !state_.is_reachable(member.target) ||
           state_.is_late_for_recovery(member.target) ||
           (backup != nullptr && backup->state != BackupState::State::kAttaching);
  });
}

std::optional<GroupRecovery::Authority> GroupRecovery::choose_authority() const {
  const MemberId self = state_.context.self;
  CopyTable copies{{self.target, state_.log.get_state()}};
  std::set<TargetId> running_targets;
  if (state_.is_self_in_sync()) running_targets.insert(self.target);
  if (intersects_every_quorum(state_.group, running_targets)) return Authority{self};
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (backup.state == BackupState::State::kAttaching) continue;
    if (state_.tracker.get_in_sync().contains(backup.member)) running_targets.insert(target);
    copies[target] = backup.copy;
  }
  const auto find_newest = [&](const std::set<TargetId>& targets) {
    return state_.get_current_member(std::ranges::max(targets, {}, [&](TargetId target) {
      return std::pair(copies.at(target).version, target == self.target);
    }));
  };
  if (intersects_every_quorum(state_.group, running_targets)) {
    return Authority{find_newest(running_targets)};
  }
  const std::set<TargetId> witnesses = list_witnesses(state_.context.map, state_.group, copies);
  if (!has_enough_evidence(state_.context.map, state_.group, copies, witnesses)) {
    SEAMFS_COVER("replication.too_few_witnesses");
    return std::nullopt;
  }
  return Authority{find_newest(witnesses), /*relies_on_restarted_members=*/true};
}

void GroupRecovery::add_old_leases(const wire::AttachReply& reply) {
  if (state_.is_recovered() || state_.group.max_lagging_count() == 0 ||
      !SEAMFS_RULE("R3.grantors")) {
    return;
  }
  for (const wire::AttachReply::OldLease& lease : reply.old_leases()) {
    const MemberId holder = decode_member(lease.holder());
    if (holder == state_.context.self) continue;
    const Duration remaining = std::min(Duration(lease.remaining_ns()), kBackupLeaseDuration);
    old_leases_.push_back(
        {state_.context.runtime.get_time() + remaining, holder, lease.revocation()});
  }
}

// An earlier primary served only under the lease of one of the sealed members (R3).
void GroupRecovery::check_old_leases() {
  std::erase_if(old_leases_, [this](const OutstandingLease& lease) {
    return state_.context.monitor.has_ended(lease) || !SEAMFS_RULE("R3");
  });
  if (old_leases_.empty() || old_lease_timer_.is_pending()) return;
  const TimePoint expiry = std::ranges::max(old_leases_, {}, &OutstandingLease::expiry).expiry;
  old_lease_timer_.start(expiry - state_.context.runtime.get_time(), handle_lease_expiry_);
}

// A backup that has got the marker counts as equal, and would keep the older version.
bool GroupRecovery::can_adopt_version(Version version) const {
  return recovered_version_ && version.epoch == recovered_version_->epoch &&
         version > *recovered_version_ && !state_.tracker.has_had_stream();
}

}  // namespace seamfs::replication
