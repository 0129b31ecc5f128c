#pragma once

#include <map>
#include <set>

#include "manager/service/servers/background_planner.h"
#include "manager/service/servers/demotion_policy.h"
#include "manager/service/servers/server_registry.h"
#include "manager/service/servers/stripe_set_table.h"

namespace seamfs {

// Applies the decisions of shared/placement to the groups and stripe sets, and keeps their inputs:
// which targets are draining, demoted or pinned.
class PlacementController {
 public:
  PlacementController(ControlState& state, ServerRegistry& registry,
                      const FailureDetector& failure_detector)
      : state_(state),
        registry_(registry),
        demotions_(state.map, failure_detector, state.context.statistics,
                   [this](const wire::Target& entry) { save_entry(entry); }) {}

  void load_group(const wire::Group& group) { state_.map.groups[group.id()] = group; }
  void load_stripe_set(const wire::StripeSet& set) { stripe_sets_.load_set(set); }
  void save_group(const wire::Group& group);

  void handle_in_sync_request(TargetId sender, const wire::InSyncRequest& request);
  void handle_performance_report(TargetId sender, const wire::PerformanceReport& report) {
    demotions_.handle_report(sender, report, state_.get_active_time());
  }
  Status set_draining(const wire::SetDraining& request);
  void request_plan() { needs_update_ = true; }

  // Called periodically.
  void check_timeouts();
  // Changes the primaries and stripe sets at once if a target or an in-sync set has changed.
  // Applies a finished plan of the groups' targets, and starts the next.
  void update_groups();

  [[nodiscard]] const DemotionPolicy& get_demotions() const { return demotions_; }

 private:
  [[nodiscard]] bool plans_inline() const;
  [[nodiscard]] uint32_t choose_group_count() const;
  TargetPlan take_plan();
  void update_pinned_targets();
  void save_entry(const wire::Target& entry);

  ControlState& state_;
  ServerRegistry& registry_;
  DemotionPolicy demotions_;
  StripeSetTable stripe_sets_{state_};
  std::map<TargetId, TimePoint> pin_end_times_;  // Active times.
  std::set<TargetId> pinned_targets_;
  BackgroundPlanner planner_{state_.context.runtime, state_.context.options.run_in_background};
  bool needs_update_ = true;  // Of all primaries and stripe sets.
  bool needs_plan_ = true;
  RangeSet unchecked_groups_;  // They may need another primary.
  SpaceTable planned_space_;   // The input of the last update.
};

}  // namespace seamfs
