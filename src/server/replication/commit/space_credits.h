#pragma once

#include <deque>
#include <map>

#include "server/replication/commit/backup_table.h"

namespace seamfs::replication {

// Admits a group's inline bytes for all of its members (M10). Each backup holds space in its ledger
// for this primary, which spends that credit without a message and renews it before it runs out.
// BackupSpace is the other side.
class SpaceCredits {
 public:
  SpaceCredits(PrimaryState& state, const BackupTable& backups)
      : state_(state), backups_(backups) {}

  // See Replicator.
  [[nodiscard]] SpaceVerdict check_space(const SpaceDemand& demand) const;
  void request_space(const SpaceDemand& demand, Callback<void> callback);
  void update_grant(InodeId inode, const SpaceLedger::GrantRequest& request,
                    Callback<void> callback);

  // True if the mutation is not admitted and a member has no space at all. Only that stops the
  // servers' own repairs and rewrites.
  [[nodiscard]] bool is_member_full(const Mutation& mutation) const;
  // Call after the mutation was sent to the backups.
  void debit_write(const Mutation& mutation);
  // Adds and drops backups, and returns idle credits.
  void update_streams();
  void handle_acknowledgement(const BackupState& backup,
                              const wire::Acknowledgement& acknowledgement);
  Status handle_reply(TargetId target, const wire::SpaceReply& reply);
  void cancel_requests(const Error& error);
  // Returns a backup whose reply a write has awaited since `time` or earlier.
  [[nodiscard]] std::optional<TargetId> find_awaited_target(TimePoint time) const;

 private:
  struct Credit {
    uint64_t byte_count = 0;
    uint64_t renewal_bytes = 0;  // A debit below this level requests more.
    uint64_t spent_bytes = 0;    // Debited or returned. Only grows.
    size_t request_count = 0;    // Unanswered.
    TimePoint use_time;
  };
  struct PendingRequest {
    std::optional<SpaceAccount> account;  // Absent for a grant.
    uint64_t spent_bytes = 0;             // The credit's, when the request was sent.
    Callback<void> callback;              // May be null.
    TimePoint time;
  };
  struct Stream {
    Route route;
    std::map<SpaceAccount, Credit> credits;
    std::deque<PendingRequest> requests;  // A backup replies in order.
    bool is_full = false;
    bool is_space_short = false;
  };

  // Returns null unless the backup is streaming, and update_streams() has seen that.
  [[nodiscard]] const Stream* find_stream(const BackupState& backup) const;
  void add_and_drop_streams();
  void request_credit(Stream& stream, const SpaceDemand& demand, Callback<void> callback);
  void return_credit(const Stream& stream, SpaceAccount account, Credit& credit);
  // Calls `send(stream, callback)` for each stream, and `callback` later with the first error.
  template <typename Send>
  void ask_backups(Send send, Callback<void> callback);

  PrimaryState& state_;
  ReplicationContext& context_ = state_.context;
  const BackupTable& backups_;
  std::map<TargetId, Stream> streams_;
};

}  // namespace seamfs::replication
