#pragma once

#include "server/fragments/fragment_context.h"
#include "server/fragments/set_repairer.h"

namespace seamfs::fragments {

// Repairs the sets that a target coordinates, and reports their progress to the manager.
class RepairCoordinator {
 public:
  RepairCoordinator(const FragmentContext& context, RepairContext repair_context)
      : context_(context), repair_context_(repair_context) {}

  void handle_map_change();
  void handle_corruption_report(StripeSetId set);
  void start_scrub();
  // To be called once per heartbeat interval.
  void run_periodic_work();
  void collect_statistics(wire::TargetStatistics& statistics) const;

 private:
  void send_report();

  const FragmentContext& context_;
  const RepairContext repair_context_;
  std::map<StripeSetId, SetRepairer> repairers_;
  uint64_t client_write_count_ = 0;
  TimePoint last_client_write_time_;
  TimePoint next_report_time_;
};

}  // namespace seamfs::fragments
