#pragma once

#include "server/replication/commit/group_log.h"

namespace seamfs::replication {

// Decides which of a backup's bytes stay although the primary's copy of their chunk lacks them
// (D2). Only a recorded truncate, an abandoned version or an accepted loss explains their absence.
class CopyReconciler {
 public:
  // `log` is the backup's at the start of the resync, and `history` the primary's.
  CopyReconciler(const GroupLog& log, const wire::Group& view, wire::GroupHistory history);

  [[nodiscard]] const wire::GroupHistory& get_history() const { return history_; }

  // Returns the local bytes that `copy` lacks without an explanation, ascending, with the versions
  // that they keep. `file` is the primary's. Requires Store::prefetch_chunk().
  [[nodiscard]] std::vector<ExtentVersion> list_unexplained_bytes(Store& store, ChunkId chunk,
                                                                  const wire::FileAttributes& file,
                                                                  const MessagePayload& copy) const;

 private:
  // True if the copy had applied this mutation of the primary's history before the resync.
  [[nodiscard]] bool has_applied(Version version) const;

  const wire::GroupHistory history_;
  const uint64_t lease_epoch_;
  const CopyState state_;
  const Version known_commit_;
  const bool precedes_accepted_loss_;
};

// Returns `copy` with the parts of `local` that `kept_bytes` names.
MessagePayload add_kept_bytes(const MessagePayload& copy, const ChunkData& local,
                              const std::vector<ExtentVersion>& kept_bytes);

}  // namespace seamfs::replication
