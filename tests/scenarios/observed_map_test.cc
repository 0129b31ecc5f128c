// The simulator's own copy of the map, on which its checks rely.
#include "scenarios/scenario.h"
#include "shared/placement/membership.h"

namespace seamfs::simulation {
namespace {

// The servers' placement equals the new manager's, so its snapshots omit the targets.
TEST(ObservedMapTest, ForgetsChangeThatNoServerReceivedAndNewManagerUndid) {
  SimulatedCluster cluster({.server_count = 4, .client_count = 0, .manager = {.group_count = 1}});
  ASSERT_OK(cluster.connect_clients());
  cluster.run_for(5s);
  constexpr TargetId kIdleTarget = 2;
  ASSERT_FALSE(is_holder(cluster.get_map().groups.at(0), kIdleTarget));
  const auto is_up = [&] { return cluster.get_map().targets.at(kIdleTarget).is_up(); };

  cluster.get_fabric().hold_messages([](const MessageView& message) {
    const wire::MapUpdate& update = message.header.manager_response().map_update();
    return !std::ranges::all_of(update.targets(), &wire::Target::is_up) && !update.is_snapshot();
  });
  cluster.get_server_node(kIdleTarget).pause();
  ASSERT_TRUE(cluster.run_until([&] { return !is_up(); }));
  for (size_t index = 0; index < kManagerCount; ++index) {
    cluster.stop_manager(index, StopMode::kPowerLoss);
  }
  cluster.get_server_node(kIdleTarget).resume();
  cluster.run_for(10s);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  EXPECT_TRUE(cluster.run_until(is_up));
}

}  // namespace
}  // namespace seamfs::simulation
