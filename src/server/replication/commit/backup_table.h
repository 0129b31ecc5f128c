#pragma once

#include <map>
#include <memory>

#include "server/replication/commit/primary_state.h"
#include "server/replication/commit/tail_retention.h"
#include "server/replication/resync/resync.h"

namespace seamfs::replication {

// Another holder of the group, as its primary sees it.
struct BackupState {
  enum class State {
    kAttaching,
    kAttached,    // Sealed. Waits for the end of the recovery, or for the operator (R7).
    kResyncing,   // Gets the mutations that it can apply. Commits do not wait for it.
    kCatchingUp,  // Has returned, and gets the tail in steps. Commits do not wait for it.
    kStreaming,   // Gets every entry, and counts for commits.
  };
  MemberId member;
  Route route;
  State state = State::kAttaching;
  CopyState copy;  // When it was attached.
  bool is_exact = false;
  uint64_t view_epoch = 0;
  bool refuses_moves = false;
  std::shared_ptr<Resync> resync;
  Version sent_version;  // While it catches up.
  // The findings that it had stored when it was attached, or else those of its resync.
  FindingList findings;
  // The smallest size of each file's truncates during the resync. They end its findings above it.
  std::map<InodeId, uint64_t> truncated_sizes;
};

// Attaches the reachable holders of a group, and brings each to the primary's version.
class BackupTable {
 public:
  explicit BackupTable(PrimaryState& state) : state_(state) {}

  // Drops the backups that have failed or left the group, and attaches new ones.
  void update_backups();
  void detach_backup(TargetId target);
  // Starts a stream or a resync to each attached backup. Requires a recovered group.
  void synchronize_backups();

  void add_findings(BackupState& backup, const WireFindings& findings);
  // Sends a returning backup the next part of the tail, if it has stored the previous one.
  void advance_catch_up(BackupState& backup, Version durable_version);

  void send_view();
  void send_entry_to_all(const LogEntry& entry);
  // Raises the commit point as far as the backups allow, trims the tail, and returns the former.
  Version advance_commit();
  // Lets the backups trim their tails when no entry has followed the last commit.
  void announce_commit();

  [[nodiscard]] BackupState* find_backup(TargetId target);
  [[nodiscard]] const std::map<TargetId, BackupState>& get_backups() const { return backups_; }
  [[nodiscard]] bool has_stream_with(bool BackupState::* flag) const;

 private:
  void attach_backup(TargetId target);
  void synchronize_backup(BackupState& backup);
  void send_stream_start(BackupState& backup, Version version);
  void send_commit(const BackupState& backup);
  void start_stream(BackupState& backup, Version version);

  PrimaryState& state_;
  ReplicationContext& context_ = state_.context;
  std::map<TargetId, BackupState> backups_;
  TailRetention retention_{state_};
  Version announced_version_;
  Version announced_trim_version_;
};

}  // namespace seamfs::replication
