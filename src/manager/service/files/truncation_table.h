#pragma once

#include <deque>
#include <map>
#include <set>

#include "manager/service/disk_client.h"
#include "manager/service/files/inode_table.h"
#include "manager/service/files/reservation_table.h"
#include "manager/service/result_table.h"
#include "manager/service/sessions/suspension_table.h"

namespace seamfs {

// Drives truncations through their phases, one at a time per file. Only the running ones are
// persistent: clients resend the queued ones to a new leader. A change of a seal or of write-once
// is a truncation that ends after its first phase (M8, M14).
class TruncationTable {
 public:
  TruncationTable(ControlState& state, DiskClient& disks, InodeTable& inodes, ResultTable& results,
                  const SessionTable& sessions, SuspensionTable& suspensions,
                  ReservationTable& reservations)
      : state_(state),
        disks_(disks),
        inodes_(inodes),
        results_(results),
        sessions_(sessions),
        suspensions_(suspensions),
        reservations_(reservations) {}

  void load_truncation(const metadata::TruncationRecord& record);
  void load_seal(const wire::Seal& seal) { *state_.loaded_files.add_seals() = seal; }

  // Responds when the truncation is done, unless it fails.
  Status enqueue_truncation(const Request& request);
  void handle_progress(TargetId sender, const wire::TruncationProgress& progress);
  // Starts queued truncations and moves running ones to their next phase.
  void advance_truncations();
  [[nodiscard]] bool is_pending(InodeId inode) const { return files_.contains(inode); }
  [[nodiscard]] bool has_pending_protection_change(InodeId inode) const;
  [[nodiscard]] bool has_call(SessionId session, uint64_t request_id) const {
    return connection_by_call_.contains({session, request_id});
  }
  // True if a call of the session is queued or running.
  [[nodiscard]] bool has_pending_call(SessionId session) const;

 private:
  using CallId = std::pair<SessionId, uint64_t>;  // With the request ID.

  struct QueuedCall {
    CallId id;
    uint64_t size = 0;
    bool is_grow_only = false;
    std::optional<bool> is_sealed;  // As in TruncationRecord.
    wire::Actor actor;
    std::optional<uint64_t> max_sealed_size;
    bool confirms_size = false;
    std::optional<wire::NamespaceRequest> write_once_call;  // As in TruncationRecord.

    [[nodiscard]] bool changes_protection() const { return is_sealed || write_once_call; }
  };
  struct File {
    std::optional<metadata::TruncationRecord> running;
    // The lease epoch of the primary that completed the current phase. A later one repeats it.
    std::map<GroupId, Revision> completed_groups;
    std::set<GroupId> resized_groups;  // Reported with completed_groups.
    std::deque<QueuedCall> queue;
    // For the running change of a protection. It is empty until the primaries have answered.
    std::shared_ptr<std::optional<Result<wire::StoredFile>>> measurement;
  };

  void start_truncation(InodeId inode, File& file);
  // Audits the first call of a truncation, and sets the seal or the times.
  void record_start(const QueuedCall& call, const std::string& path, metadata::InodeRecord& record);
  // Returns the count of resized groups that it has written.
  size_t start_applying(File& file);
  void finish_seal(InodeId inode, File& file);
  void finish_write_once_change(InodeId inode, File& file);
  // Returns nothing until the primaries have answered. The caller then repeats the call.
  std::optional<wire::StoredFile> measure_file(InodeId inode, File& file);
  void set_seal(InodeId inode, bool is_sealed);
  void finish_truncation(File& file, const Result<wire::NamespaceReply>& reply);
  void set_phase(File& file, wire::Truncation::Phase phase);
  [[nodiscard]] bool is_phase_complete(const File& file) const;
  void complete_call(CallId id, const Result<wire::NamespaceReply>& reply);

  ControlState& state_;
  DiskClient& disks_;
  InodeTable& inodes_;
  ResultTable& results_;
  const SessionTable& sessions_;
  SuspensionTable& suspensions_;
  ReservationTable& reservations_;
  std::map<InodeId, File> files_;
  std::map<CallId, ConnectionId> connection_by_call_;  // Of queued and running calls.
};

}  // namespace seamfs
