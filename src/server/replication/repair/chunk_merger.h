#pragma once

#include <functional>
#include <map>
#include <set>

#include "server/replication/commit/backup_table.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// Repairs one chunk that differs between the primary and its streaming backups (D6). These copies
// have applied the same mutations, so an extent that any of them has is current, unless it is
// unverified or from before format 4. An ordered write gives all such extents to every copy.
// Destroying the merger cancels what it has not submitted.
class ChunkMerger {
 public:
  struct Outcome {
    bool has_written = false;
    bool is_unchanged = false;      // No mutation has changed the chunk meanwhile.
    RangeSet differing_ranges;      // These still differ, or are unverified.
    std::set<DiskId> source_disks;  // Together they have all bytes of `differing_ranges`.
  };
  // As PrimaryReplica::submit(), but fails unless the group serves.
  using Submitter = std::function<void(Mutation, Callback<void>)>;

  // `on_finished` may destroy the merger. It does not run if a backup never replies.
  ChunkMerger(PrimaryState& state, const BackupTable& backups, ChunkId chunk, uint64_t request_id,
              Submitter submit, std::function<void(const Outcome&)> on_finished);

  // Must see every mutation that the primary orders.
  void record_mutation(const Mutation& mutation);
  Status handle_copy(TargetId target, uint64_t request_id, MessagePayload copy);

 private:
  void add_copy(TargetId target, MessagePayload copy);
  [[nodiscard]] RangeSet find_differing_ranges() const;
  [[nodiscard]] std::set<DiskId> find_source_disks(RangeSet ranges) const;
  [[nodiscard]] MessagePayload select_current_extents() const;
  void submit_write();

  PrimaryState& state_;
  const ChunkId chunk_;
  const uint64_t request_id_;
  const Submitter submit_;
  std::function<void(const Outcome&)> on_finished_;
  std::set<TargetId> awaited_targets_;
  std::map<TargetId, MessagePayload> copies_;
  RangeSet changed_ranges_;  // By mutations since the copies were requested.
  CallbackScope scope_;
};

}  // namespace seamfs::replication
