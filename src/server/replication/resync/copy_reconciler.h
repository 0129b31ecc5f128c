#pragma once

#include <map>

#include "server/replication/commit/group_log.h"
#include "server/replication/resync/listing.h"

namespace seamfs::replication {

// Decides which of a backup's bytes stay although the primary's copy of their chunk lacks them
// (D2). Only a recorded truncate, an abandoned version or an accepted loss explains their absence.
// Formats 1 to 3 recorded less, so a copy that has missed their last mutations keeps only bytes
// that are provably committed and not truncated.
class CopyReconciler {
 public:
  // `log` is the backup's at the start of the resync, and `history` the primary's.
  CopyReconciler(const GroupLog& log, const wire::Group& view, wire::GroupHistory history);

  [[nodiscard]] const wire::GroupHistory& get_history() const { return history_; }

  // Must see each page of the primary and the local one, before any of their differences is
  // applied.
  void record_listing(const ListingPage& primary_page, const ListingPage& local_page);

  // Returns the local bytes that `copy` lacks without an explanation, ascending, with the versions
  // that they keep. `file` is the primary's. Requires Store::prefetch_chunk().
  [[nodiscard]] std::vector<ExtentVersion> list_unexplained_bytes(Store& store, ChunkId chunk,
                                                                  const wire::FileAttributes& file,
                                                                  const MessagePayload& copy) const;

  // Returns an offset of `absent_bytes`, which the primary lacks, that no recorded or evicted
  // truncate, failover or accepted loss can explain (D8). `file_metadata` is the primary's.
  [[nodiscard]] std::optional<uint64_t> find_lost_byte(
      InodeId inode, const std::string& file_metadata,
      const std::vector<ExtentVersion>& absent_bytes) const;

 private:
  // True if the copy had applied this mutation of the primary's history before the resync.
  [[nodiscard]] bool has_applied(Version version) const;
  // True if a failover or a truncate that formats 1 to 3 did not record may have removed the bytes
  // of `version` from `chunk`.
  [[nodiscard]] bool may_have_unrecorded_removal(ChunkId chunk, Version version,
                                                 const MessagePayload& copy) const;

  const wire::GroupHistory history_;
  const uint64_t lease_epoch_;
  const CopyState state_;
  const Version known_commit_;
  const bool precedes_accepted_loss_;
  const bool is_exact_;
  const Version last_unrecorded_truncate_;  // An upper bound.
  // No unrecorded truncate since `known_commit_` has reached the chunks below this index.
  std::map<InodeId, uint64_t> untruncated_end_indexes_;
};

// Returns `copy` with the parts of `local` that `kept_bytes` names, or placeholders for those
// that are corrupt.
MessagePayload add_kept_bytes(const MessagePayload& copy, const ChunkData& local,
                              const std::vector<ExtentVersion>& kept_bytes);

}  // namespace seamfs::replication
