// When a stalled or killed server counts as failed, with the default and with longer timeouts.
#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

// The parameter is FailureTimeouts::min_timeout.
class FailureTimeoutsTest : public testing::TestWithParam<Duration> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = 4, .client_count = 1};
    options.manager.failure_timeouts = options.server.failure_timeouts = {
        .min_timeout = GetParam(), .demotes_slow_servers = false};
    return options;
  }

  void SetUp() override { ASSERT_OK(cluster.connect_clients()); }

  Duration measure_detection_time() {
    const Duration start_time = cluster.get_time();
    EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_map().targets.at(0).is_up(); }));
    return cluster.get_time() - start_time;
  }

  SimulatedCluster cluster{make_options()};
};

TEST_P(FailureTimeoutsTest, PausedServerIsDownAfterTheTimeout) {
  const Duration timeout = std::max<Duration>(GetParam(), 900ms);
  cluster.get_server_node(0).pause();
  const Duration detection_time = measure_detection_time();
  EXPECT_GT(detection_time, timeout - 500ms);  // The last heartbeat precedes the pause.
  EXPECT_LT(detection_time, timeout + 500ms);
}

TEST_P(FailureTimeoutsTest, KilledServerIsDownAtOnce) {
  cluster.stop_server(0);
  EXPECT_LT(measure_detection_time(), 500ms);
}

INSTANTIATE_TEST_SUITE_P(Timeouts, FailureTimeoutsTest, testing::Values(0s, 20s));

}  // namespace
}  // namespace seamfs::simulation
