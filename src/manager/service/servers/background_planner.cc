#include "manager/service/servers/background_planner.h"

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr int kPauseFactor = 3;
// A pause of the process also counts as planning time.
constexpr Duration kMaxPause = std::chrono::seconds(1);

}  // namespace

void BackgroundPlanner::start_plan(const ClusterMap& map, uint32_t group_count, SpaceTable space,
                                   std::set<TargetId> pinned_targets) {
  auto handle_result = scope_.bind([this, start_time = runtime_.get_time()](TargetPlan plan) {
    const TimePoint now = runtime_.get_time();
    next_start_time_ = now + std::min(kPauseFactor * (now - start_time), kMaxPause);
    result_ = std::move(plan);
  });
  planned_revision_ = map.revision;
  changed_targets_.clear();
  ClusterMap input;
  input.targets = map.targets;
  input.groups = map.groups;
  run_in_background_([&runtime = runtime_, input = std::move(input), group_count,
                      space = std::move(space), pinned_targets = std::move(pinned_targets),
                      handle_result = std::move(handle_result)]() mutable {
    runtime.post(
        [plan = plan_targets(input, group_count, space, pinned_targets),
         handle_result = std::move(handle_result)]() mutable { handle_result(std::move(plan)); });
  });
}

void BackgroundPlanner::record_changes(const std::set<TargetId>& targets) {
  if (planned_revision_) changed_targets_.insert(targets.begin(), targets.end());
}

TargetPlan BackgroundPlanner::take_result(const ClusterMap& map,
                                          const std::set<TargetId>& pinned_targets) {
  SEAMFS_CHECK(result_ && planned_revision_);
  TargetPlan plan = *std::exchange(result_, std::nullopt);
  const size_t planned_count = plan.size();
  remove_stale_changes(map, *std::exchange(planned_revision_, std::nullopt), changed_targets_,
                       pinned_targets, plan);
  if (plan.size() < planned_count) SEAMFS_COVER("manager.stale_plan");
  return plan;
}

}  // namespace seamfs
