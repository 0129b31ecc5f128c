#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "server/replication/commit/backup_table.h"
#include "server/replication/repair/chunk_merger.h"
#include "server/replication/resync/chunk_digests.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// The primary's part of a scrub (D4): it compares the replicas of a group page by page, and checks
// that the stripe of each reference exists. It merges the chunks that differ, and delays no commit.
// Every member stores the position and the findings.
class GroupScrubber {
 public:
  GroupScrubber(PrimaryState& state, BackupTable& backups, std::function<bool()> is_serving,
                ChunkMerger::Submitter submit)
      : state_(state),
        backups_(backups),
        is_serving_(std::move(is_serving)),
        submit_(std::move(submit)),
        timer_(context_.runtime) {}

  // Starts a scrub, or makes the one in progress start over.
  void start_scrub();
  // Called periodically while the group serves.
  void resume_scrub();
  void record_mutation(const Mutation& mutation);
  Status handle_digests(TargetId target, const wire::DigestPage& page);
  Status handle_copy(TargetId target, uint64_t request_id, MessagePayload copy);

  [[nodiscard]] bool is_scrubbing() const { return state_.log.get_scrub_cursor().has_value(); }

 private:
  // The work on one page. Its callbacks do nothing once it is destroyed.
  struct Step {
    ListingKey begin;
    ListingKey end = kListingEnd;
    std::set<TargetId> awaited_targets;
    std::map<TargetId, wire::DigestPage> pages;
    wire::DigestPage local_page;
    std::map<ListingKey, IndexedBytes> local_chunks;
    absl::flat_hash_set<StripeId> unlocated_stripes;  // Missing or undecided.
    // The chunks that are still to be merged, and how each differs, if it does.
    std::map<ListingKey, std::string> unmerged_chunks;
    std::optional<ChunkMerger> merger;
    FindingList findings;
    CallbackScope scope;
  };

  [[nodiscard]] bool is_scrub_due() const;
  // True if a holder that is not out is not attached. Three other copies may be present.
  [[nodiscard]] bool has_absent_holder() const;
  // Returns the disks of the primary and of the streaming backups.
  [[nodiscard]] std::set<DiskId> list_streaming_disks() const;
  void record_absent_sources();
  void move_cursor(ListingKey cursor);
  void send_state(const BackupState& backup);
  void schedule_step(Duration delay);
  void start_step();
  void load_local_page();
  void compare_pages();
  void merge_next_chunk();
  void check_references();
  void confirm_missing_stripe(ListingKey key, StripeId stripe, Callback<void> callback);
  void add_finding(FindingList::Kind kind, InodeId inode, ByteRange range,
                   const std::string& description, const std::set<DiskId>& source_disks = {});
  void keep_unchecked_stripe_findings();
  void erase_checked_findings(const Step& step, InodeId inode, bool has_absent_source);
  void finish_step();

  PrimaryState& state_;
  BackupTable& backups_;
  const std::function<bool()> is_serving_;
  const ChunkMerger::Submitter submit_;
  ReplicationContext& context_ = state_.context;
  Timer timer_;
  std::unique_ptr<Step> step_;
  // In this scrub. The records of a strided writer's stripe lie in up to 32 pages.
  absl::flat_hash_set<StripeId> located_stripes_;
  std::map<TargetId, Route> informed_routes_;
  FindingList informed_findings_;
  std::map<TargetId, Route> known_streams_;
  uint64_t request_id_ = 0;
  Version truncate_version_;
};

}  // namespace seamfs::replication
