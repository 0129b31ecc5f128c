// The stall of an fsync whose primary is lost together with the leading manager.

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord{0, 1000};
constexpr uint64_t kSeedCount = 20;

Duration measure_sync_time(uint64_t seed, StopMode mode) {
  SimulatedCluster cluster({.seed = seed, .server_count = 6, .client_count = 1});
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  cluster.run_for(3s + seed * 37ms);  // Varies the phase of the commits and polls.
  EXPECT_TRUE(save_range(file, kRecord, 1));
  cluster.stop_server(get_server_id(file.get_group(0).primary()), mode);
  cluster.stop_manager(cluster.find_leader().value(), mode);
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(save_range(file, kRecord, 2));
  const Duration duration = cluster.get_time() - start_time;
  EXPECT_TRUE(verify_range(file, kRecord, 2));
  return duration;
}

TEST(TakeoverTest, SyncTakesUnderTwoSecondsWithoutThePrimaryAndTheLeadingManager) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    for (const StopMode mode : {StopMode::kCrash, StopMode::kPowerLoss}) {
      EXPECT_LT(measure_sync_time(seed, mode) / 1ms, 2000) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace seamfs::simulation
