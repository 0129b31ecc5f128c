// Fills the disks of a planned cluster with the stripes that one selector places (S7).
#include "shared/stripe/member_selector.h"

#include <gtest/gtest.h>

#include "shared/common/test_hooks.h"
#include "shared/placement/planned_sets.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::stripe {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFragmentBytes = 256 * kMiB;

class SelectorScenario {
 public:
  explicit SelectorScenario(uint32_t server_count) : cluster(server_count) {}

  // Returns the holders. The members in `late_targets` take ten times the median.
  std::vector<TargetId> place_stripe(uint32_t max_data_count = kMaxDataCount) {
    Placement placement = selector_.select_placement().value();
    placement.targets.resize(std::min(max_data_count, placement.max_data_count) +
                             placement.parity_count);
    for (const TargetId target : placement.targets) {
      cluster.space.at(target).stored_bytes += kFragmentBytes;
      cluster.space.at(target).available_bytes -= kFragmentBytes;
      selector_.record_latency(target, late_targets.contains(target) ? 100ms : 10ms, 10ms);
    }
    simulation_.run_for(100ms);
    if (needs_new_plan(planned_space_, cluster.space)) {
      planned_space_ = cluster.space;
      cluster.apply_plans();
    }
    return placement.targets;
  }

  // Writes until one disk is 90% full. Returns the largest difference between two disks' fills.
  double measure_spread() {
    double max_spread = 0;
    for (double max_fill = 0; max_fill < 0.9;) {
      place_stripe();
      double min_fill = 1;
      for (const auto& [id, disk] : cluster.space) {
        const double fill =
            static_cast<double>(disk.stored_bytes) / static_cast<double>(disk.capacity_bytes);
        min_fill = std::min(min_fill, fill);
        max_fill = std::max(max_fill, fill);
      }
      max_spread = std::max(max_spread, max_fill - min_fill);
    }
    fmt::print("max_spread={:.3f}\n", max_spread);
    return max_spread;
  }

  MemberSelector& get_selector() { return selector_; }

  PlannedSets cluster;
  std::set<TargetId> late_targets;

 private:
  simulation::Simulation simulation_{1, {}};
  SpaceTable planned_space_;
  MemberSelector selector_{simulation_.add_node("writer", Role::kClient).get_runtime(),
                           cluster.map};
};

template <typename Function>
auto run_without_fill_rule(Function function) {
  test_hooks::disabled_rule = "S7.fill";
  const auto result = function();
  test_hooks::disabled_rule.clear();
  return result;
}

TEST(MemberSelectorTest, LateMembersStayNearTheMedianFill) {
  const auto measure_spread = [] {
    SelectorScenario scenario(20);
    scenario.late_targets = {2, 7, 12, 17};
    return scenario.measure_spread();
  };
  EXPECT_LT(measure_spread(), 0.12);
  EXPECT_GT(run_without_fill_rule(measure_spread), 0.5);
}

TEST(MemberSelectorTest, DisksOfDifferentSizesFillTogether) {
  const auto measure_spread = [] {
    SelectorScenario scenario(16);
    for (int index = 0; index < 4; ++index) scenario.cluster.add_server(kDiskBytes / 4);
    scenario.cluster.apply_plans();
    return scenario.measure_spread();
  };
  EXPECT_LT(measure_spread(), 0.05);
  EXPECT_GT(run_without_fill_rule(measure_spread), 0.05);
}

TEST(MemberSelectorTest, EmptyServerInAFullClusterGetsAtMostTwiceItsShare) {
  const auto measure_share = [] {
    constexpr int kStripeCount = 1000;
    SelectorScenario scenario(29);
    scenario.cluster.fill_disks(80);
    scenario.cluster.add_server();
    scenario.cluster.apply_plans();
    double fragment_count = 0;
    for (int index = 0; index < kStripeCount; ++index) {
      fragment_count += static_cast<double>(std::ranges::count(scenario.place_stripe(2), 29));
    }
    const double share = fragment_count / (kStripeCount * 5.0 / 30);
    fmt::print("share={:.2f}\n", share);
    return share;
  };
  const double share = measure_share();
  EXPECT_GT(share, 1.4);
  EXPECT_LT(share, 2.1);
  EXPECT_GT(run_without_fill_rule(measure_share), 4);
}

TEST(MemberSelectorTest, FillDeficitDoesNotOverrideAFailure) {
  SelectorScenario scenario(20);
  scenario.cluster.fill_disks(50);
  scenario.cluster.fill_disk(3, 10);
  scenario.cluster.apply_plans();
  for (int index = 0; index < 3; ++index) scenario.get_selector().record_failure(3, 10ms);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(std::ranges::count(scenario.place_stripe(), 3), 0);
  }
}

}  // namespace
}  // namespace seamfs::stripe
