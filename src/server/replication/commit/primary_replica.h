#pragma once

#include <memory>

#include "server/replication/commit/commit_queue.h"
#include "server/replication/commit/commit_timer.h"
#include "server/replication/commit/group_recovery.h"
#include "server/replication/commit/space_credits.h"
#include "server/replication/repair/copy_verifier.h"
#include "server/replication/repair/damage_handler.h"
#include "server/replication/repair/file_probe.h"
#include "server/replication/repair/group_scrubber.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// The replication role of a group's primary for one lease epoch. It orders and commits the
// mutations (R1), and drives the recovery, the backups and the in-sync set.
class PrimaryReplica {
 public:
  // Serves only after `old_leases` have ended.
  PrimaryReplica(ReplicationContext& context, GroupLog& log, const wire::Group& group,
                 std::vector<OutstandingLease> old_leases);

  // Fails the waiting callbacks. No other method may be called afterwards.
  void step_down();
  // A newer epoch with the same lease epoch.
  void set_group(const wire::Group& group);
  // Acts on the current map, peers and leases, and repeats requests that may have been lost.
  void reconcile();
  void announce_commit() { backups_.announce_commit(); }
  void add_pending_delay() const { commit_timer_.add_pending_delay(context_.runtime.get_time()); }
  void start_scrub() { scrubber_.start_scrub(); }
  void resume_scrub() {
    if (!is_serving()) return;
    scrubber_.resume_scrub();
    verifier_.start_if_requested();
  }
  void fill_verification(wire::GroupReport::Commit& report) const;
  void add_scrub_report(wire::TargetReport& report) const;
  void detach_backup(TargetId target) { backups_.detach_backup(target); }
  Status handle_reply(TargetId target, const Route& route, const wire::GroupMessage& reply,
                      MessagePayload payload);

  // Returns until when `seamfs status` counts the group as serving if it stops serving now.
  [[nodiscard]] TimePoint get_service_deadline();
  // True while it is too early for `seamfs status` to count a new primary as inactive.
  [[nodiscard]] bool is_starting() const;
  [[nodiscard]] bool is_blocked_by_damage() const { return damage_handler_.is_blocked(); }
  [[nodiscard]] bool can_adopt_version(Version version) const {
    return recovery_.can_adopt_version(version);
  }
  void handle_adopted_version() { damage_handler_.restart_resyncs(); }

  // See Replicator.
  [[nodiscard]] bool is_serving();
  [[nodiscard]] Version get_committed_version() const {
    return commit_queue_.get_committed_version();
  }
  [[nodiscard]] bool accepts_moves() const;
  SpaceCredits& get_space_credits() { return space_credits_; }
  FileProbe& get_file_probe() { return file_probe_; }
  [[nodiscard]] const FindingList& get_findings() const { return state_.log.get_findings(); }
  [[nodiscard]] bool has_compared_all_replicas() const {
    return state_.log.get_scrub_state().has_compared_all_replicas();
  }
  void submit(Mutation mutation, Callback<void> callback);
  void wait_for_commit(Callback<void> callback);
  void read(ChunkId chunk, ByteRange range, int repair_count, Callback<ChunkData> callback);

 private:
  Task make_durability_recorder(Version version);
  Status handle_acknowledgement(BackupState& backup, const wire::Acknowledgement& acknowledgement);
  void update_shared_version();
  void record_truncate(Mutation& truncate);
  void submit_repair(Mutation mutation, Callback<void> callback);
  void advance_commit();
  void notify_if_serving();
  void finish_read(ChunkId chunk, ByteRange range, int repair_count, Version truncate_version,
                   Result<ChunkData> data, Callback<ChunkData> callback);

  ReplicationContext& context_;
  PrimaryState state_;
  BackupTable backups_{state_};
  SpaceCredits space_credits_{state_, backups_};
  InSyncUpdater in_sync_updater_{state_, backups_};
  DamageHandler damage_handler_{state_, backups_, in_sync_updater_};
  FileProbe file_probe_{state_, backups_};
  GroupRecovery recovery_;
  CommitQueue commit_queue_;
  CommitTimer commit_timer_{context_.self, state_.tracker, context_.monitor.get_delays()};
  GroupScrubber scrubber_{state_, backups_, [this] { return is_serving(); },
                          std::bind_front(&PrimaryReplica::submit_repair, this)};
  CopyVerifier verifier_{context_, state_.group.id()};
  TimePoint last_serving_time_ = TimePoint::min();
  Version truncate_version_;  // Of the last truncate.
  Version shared_version_;    // Every holder has applied the mutations up to it.
  bool is_serving_notified_ = false;
  CallbackScope scope_;
};

}  // namespace seamfs::replication
