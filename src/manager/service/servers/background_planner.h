#pragma once

#include <functional>
#include <optional>
#include <set>

#include "shared/common/callback_scope.h"
#include "shared/common/runtime.h"
#include "shared/placement/target_planner.h"

namespace seamfs {

// Runs plan_targets() on a copy of the map outside the runtime lock, one plan at a time and for at
// most a quarter of the time.
class BackgroundPlanner {
 public:
  BackgroundPlanner(Runtime& runtime, std::function<void(Task)> run_in_background)
      : runtime_(runtime), run_in_background_(std::move(run_in_background)) {}

  [[nodiscard]] bool is_ready() const {
    return !planned_revision_ && runtime_.get_time() >= next_start_time_;
  }
  // Requires is_ready(). Any later change of a group has a revision above that of `map`.
  void start_plan(const ClusterMap& map, uint32_t group_count, SpaceTable space,
                  std::set<TargetId> pinned_targets);
  // Must be told of every target that changes.
  void record_changes(const std::set<TargetId>& targets);

  [[nodiscard]] bool has_result() const { return result_.has_value(); }
  [[nodiscard]] bool is_result_empty() const { return !result_ || result_->empty(); }
  // Requires has_result(). Returns the part of the plan that is still valid for `map`.
  TargetPlan take_result(const ClusterMap& map, const std::set<TargetId>& pinned_targets);

 private:
  Runtime& runtime_;
  std::function<void(Task)> run_in_background_;
  std::optional<Revision> planned_revision_;  // Until the result is taken.
  std::set<TargetId> changed_targets_;        // Since the start of the plan.
  std::optional<TargetPlan> result_;
  TimePoint next_start_time_ = TimePoint::min();
  CallbackScope scope_;
};

}  // namespace seamfs
