#include "client/data/routing/keepalive_targets.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace seamfs::client {
namespace {

TEST(KeepaliveTargetsTest, EveryRoundReachesFourDistinctServersOrAll) {
  simulation::Simulation simulation;
  Runtime& runtime = simulation.add_node("client", Role::kClient).get_runtime();
  ClusterMap map;
  for (TargetId target = 0; target < 7; ++target) {
    map.targets[target].set_id(target);
    KeepaliveTargets keepalives;
    for (int round = 0; round < 50; ++round) {
      ASSERT_EQ(keepalives.select_targets(runtime, map).size(),
                std::min<size_t>(map.targets.size(), 4));
    }
  }
}

}  // namespace
}  // namespace seamfs::client
