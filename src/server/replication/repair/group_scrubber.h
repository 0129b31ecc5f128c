#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "server/replication/commit/backup_table.h"

namespace seamfs::replication {

// The primary's part of a scrub (D4): it compares the replicas of a group page by page, and checks
// that the stripe of each reference exists. It changes no file and delays no commit. Every member
// stores the position and the findings.
class GroupScrubber {
 public:
  GroupScrubber(PrimaryState& state, BackupTable& backups, std::function<bool()> is_serving)
      : state_(state),
        backups_(backups),
        is_serving_(std::move(is_serving)),
        timer_(context_.runtime) {}

  // Starts a scrub, or makes the one in progress start over.
  void start_scrub();
  // Called periodically while the group serves.
  void resume_scrub();
  void record_truncate(Version version) { truncate_version_ = version; }
  Status handle_digests(TargetId target, const wire::DigestPage& page);

  [[nodiscard]] bool is_scrubbing() const { return state_.log.get_scrub_state().has_cursor(); }

 private:
  // The work on one page. Its callbacks do nothing once it is destroyed.
  struct Step {
    ListingKey begin;
    ListingKey end = kListingEnd;
    std::set<TargetId> awaited_targets;
    std::map<TargetId, wire::DigestPage> pages;
    wire::DigestPage local_page;
    std::map<ListingKey, ChunkData> references;
    size_t unfinished_check_count = 1;
    std::map<ListingKey, std::string> findings;
  };

  [[nodiscard]] bool is_scrub_due() const;
  void send_state(const BackupState& backup);
  void schedule_step(Duration delay);
  void start_step();
  void load_local_page();
  void compare_pages();
  void check_references(ListingKey key, const ChunkData& data, std::set<StripeId>& checked_stripes);
  void confirm_missing_stripe(ListingKey key, StripeId stripe);
  void finish_check();

  PrimaryState& state_;
  BackupTable& backups_;
  const std::function<bool()> is_serving_;
  ReplicationContext& context_ = state_.context;
  Timer timer_;
  std::shared_ptr<Step> step_;
  std::map<TargetId, Route> informed_routes_;
  int informed_finding_count_ = 0;
  uint64_t request_id_ = 0;
  Version truncate_version_;
};

}  // namespace seamfs::replication
