#pragma once

#include <deque>
#include <map>

#include "manager/service/inode_table.h"
#include "manager/service/result_table.h"
#include "manager/service/session_table.h"

namespace seamfs {

// Drives truncations through their phases, one at a time per file. Only the running ones are
// persistent: clients resend the queued ones to a new leader.
class TruncationTable {
 public:
  TruncationTable(ControlState& state, InodeTable& inodes, ResultTable& results,
                  const SessionTable& sessions)
      : state_(state), inodes_(inodes), results_(results), sessions_(sessions) {}

  void load_truncation(const metadata::TruncationRecord& record);

  // Responds when the truncation is done, unless it fails.
  Status enqueue_truncation(const Request& request);
  void handle_progress(TargetId sender, const wire::TruncationProgress& progress);
  // Starts queued truncations and moves running ones to their next phase.
  void advance_truncations();

 private:
  using CallId = std::pair<SessionId, uint64_t>;  // With the request ID.

  struct QueuedCall {
    CallId id;
    uint64_t size = 0;
    bool is_grow_only = false;
  };
  struct File {
    std::optional<metadata::TruncationRecord> running;
    // The lease epoch of the primary that completed the current phase. A later one repeats it.
    std::map<GroupId, Revision> completed_groups;
    std::deque<QueuedCall> queue;
  };

  void start_truncation(InodeId inode, File& file);
  void finish_truncation(File& file, const Result<wire::NamespaceReply>& reply);
  void set_phase(File& file, wire::Truncation::Phase phase);
  [[nodiscard]] bool is_phase_complete(const File& file) const;
  void complete_call(CallId id, const Result<wire::NamespaceReply>& reply);

  ControlState& state_;
  InodeTable& inodes_;
  ResultTable& results_;
  const SessionTable& sessions_;
  std::map<InodeId, File> files_;
  std::map<CallId, ConnectionId> connection_by_call_;  // Of queued and running calls.
};

}  // namespace seamfs
