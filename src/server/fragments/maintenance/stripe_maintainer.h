#pragma once

#include <array>
#include <set>

#include "server/fragments/fragment_context.h"
#include "server/fragments/maintenance/collection_scan.h"
#include "server/fragments/maintenance/completion_scan.h"
#include "server/fragments/maintenance/full_scan.h"
#include "server/fragments/maintenance/maintenance_pacer.h"
#include "server/fragments/maintenance/repair_scan.h"
#include "shared/common/callback_scope.h"

namespace seamfs::fragments {

// Completes, repairs, collects, scrubs and balances one set, while this target is its coordinator.
// It lists what its scans ask for, and hands each selected stripe to a member as a task.
class StripeMaintainer {
 public:
  StripeMaintainer(const FragmentContext& context, stripe::FragmentClient& client, StripeSetId set);

  // To be called before any other method, too.
  void handle_map_change();
  void handle_corruption_report();
  void handle_crop_report(const wire::FragmentRequest& request);
  Result<wire::RecentReceipt> handle_recent_report(const wire::FragmentRequest& request);
  void collect_statistics(wire::TargetStatistics& statistics) const;

 private:
  struct ScanState {
    StripeScan* scan = nullptr;
    bool is_listing = false;
    TimePoint next_listing_time;
    size_t running_count = 0;
  };

  void handle_tick();
  void poll_members();
  [[nodiscard]] bool has_polled_all_members() const;
  void update_scrub();
  void update_balancing();
  [[nodiscard]] double count_paced_members() const;
  MaintenancePacer& get_pacer(const ScanState& state);
  // `prior_count` is the number of tasks that the scans of higher priority run.
  size_t get_task_limit(const ScanState& state, size_t prior_count);
  void advance_scans();
  void start_listing(ScanState& state);
  void start_task(ScanState& state, StripeState task);
  [[nodiscard]] TargetId select_worker(const StripeState& task) const;
  [[nodiscard]] uint64_t count_incomplete_stripes() const;
  void report_progress();

  const FragmentContext& context_;
  stripe::FragmentClient& client_;
  const uint64_t random_id_ = context_.runtime.generate_random();
  MemberTable members_;
  CompletionScan completion_;
  RepairScan repair_;
  CollectionScan collection_;
  FullScan scrub_{wire::MaintenanceTask::SCRUB};
  FullScan balancing_{wire::MaintenanceTask::BALANCE};
  std::array<ScanState, 5> scans_{
      {{&completion_}, {&repair_}, {&collection_}, {&scrub_}, {&balancing_}}};  // By priority.
  MaintenancePacer repair_pacer_;
  MaintenancePacer background_pacer_;  // For the other scans.
  std::set<StripeKey> running_stripes_;
  std::multiset<TargetId> busy_workers_;          // One entry for each running task.
  std::map<TargetId, wire::Version> watermarks_;  // Of the members that have answered a poll.
  size_t unanswered_poll_count_ = 0;
  size_t unpolled_task_count_ = 0;  // Moves and repairs since the last poll.
  size_t checks_since_rewrite_ = 0;
  TimePoint next_poll_time_;
  TimePoint next_balancing_time_;
  bool is_balancing_ = false;
  uint64_t scrub_generation_ = 0;  // Of the latest pass of `scrub_`.
  wire::RepairProgress last_report_;
  TimePoint last_report_time_;
  Timer timer_;
  CallbackScope member_scope_;  // Replaced with `members_`.
  CallbackScope scope_;
};

}  // namespace seamfs::fragments
