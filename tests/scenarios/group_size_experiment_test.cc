// Compares group sizes, which SEAMFS_GROUP_SIZE selects, on uneven servers and when two fail.
#include "scenarios/scenario.h"
#include "shared/placement/membership.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 20;
constexpr size_t kWriterCount = 8;

class GroupSizeExperiment : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    cluster.add_message_observer([this](const MessageView& message) {
      if (message.header.peer_message().has_batch()) ++batch_count;
    });
    ASSERT_OK(cluster.connect_clients());
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers.emplace_back(cluster, index, "survey");
    }
    for (size_t index = 0; index < kWriterCount; ++index) save_record(index, 0);
  }

  void save_record(size_t index, uint64_t round) {
    const uint64_t offset = (round * kWriterCount + index) * 5 * kRecordBytes;
    last_offset = offset;
    writers[index].start_write(offset, std::string(64, 'x'));
    cluster.get_client_node(index).get_runtime().schedule(1ms, [=, this] {
      cluster.get_client(index).sync(
          writers[index].get_handle(), [=, this, start = cluster.get_time()](const Status& status) {
            SEAMFS_CHECK(status.has_value());
            latencies.push_back(cluster.get_time() - start);
            cluster.schedule(50ms, [=, this] { save_record(index, round + 1); });
          });
    });
  }

  void schedule_stall(size_t server, bool is_slow) {
    Random& random = cluster.get_random();
    const Duration gap =
        is_slow ? random.draw_duration(40ms, 100ms) : random.draw_duration(0s, 30s);
    const Duration stall =
        is_slow ? random.draw_duration(20ms, 220ms) : random.draw_duration(50ms, 250ms);
    cluster.schedule(gap, [=, this] { cluster.get_server_node(server).pause(); });
    cluster.schedule(gap + stall, [=, this] {
      cluster.get_server_node(server).resume();
      schedule_stall(server, is_slow);
    });
  }

  void measure_latencies(std::string_view name, Duration duration) {
    latencies.clear();
    batch_count = 0;
    test_hooks::path_counts.clear();
    cluster.run_for(duration);
    std::ranges::sort(latencies);
    const auto get_percentile = [&](size_t percent) {
      return latencies[(latencies.size() - 1) * percent / 100] / 1ms;
    };
    fmt::print(
        "RESULT {} fsyncs={} p50={} p90={} p99={} max={} batches_per_fsync={:.1f} resyncs={}\n",
        name, latencies.size(), get_percentile(50), get_percentile(90), get_percentile(99),
        get_percentile(100), 1.0 * batch_count / latencies.size(),
        test_hooks::path_counts["replication.resync"]);
  }

  SimulatedCluster cluster{{.seed = GetParam(),
                            .server_count = kServerCount,
                            .client_count = kWriterCount,
                            .manager = {.group_count = 20}}};
  std::vector<ScriptedFile> writers;
  std::vector<Duration> latencies;
  uint64_t batch_count = 0;
  uint64_t last_offset = 0;
};

TEST_P(GroupSizeExperiment, RareStalls) {
  for (size_t server = 0; server < kServerCount; ++server) schedule_stall(server, false);
  measure_latencies("rare", 60s);
}

TEST_P(GroupSizeExperiment, UnevenServers) {
  for (size_t server = 0; server < kServerCount; ++server) schedule_stall(server, server % 5 == 0);
  measure_latencies("uneven", 60s);
}

TEST_P(GroupSizeExperiment, TwoLostServers) {
  measure_latencies("quiet", 20s);
  const wire::Group group = writers[0].get_group(last_offset);
  cluster.stop_server(group.targets(0), StopMode::kPowerLoss);
  cluster.stop_server(group.targets(1), StopMode::kPowerLoss);
  measure_latencies("two_lost", 10s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupSizeExperiment, testing::Values(1, 2, 3));

}  // namespace
}  // namespace seamfs::simulation
