// Stripe repair on disks that a survey saturates.

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kWriterCount = 48;
constexpr uint64_t kBatchBytes = 16 * kKiB;

class RepairPacingTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = 6,
                           .client_count = kWriterCount,
                           .manager = {.group_count = 12},
                           .disk = {.write_bytes_per_second = 1'000'000}};
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
    options.disk.store.segment_bytes = 2 * kMiB;
    options.disk.store.checkpoint_bytes = 64 * kMiB;
    options.disk.store.checkpoint_change_count = 10'000;
    options.disk.store.scrub_interval = 1h;
    return options;
  }

  // Each writer saves one batch after another. Returns the batches per second.
  double run_survey_until(const std::function<bool()>& is_finished) {
    const Duration start_time = cluster.get_time();
    uint64_t batch_count = 0;
    for (; !is_finished(); cluster.run_for(2ms)) {
      for (Writer& writer : writers) {
        if (writer.call && !writer.call->is_finished()) continue;
        EXPECT_TRUE(!writer.call || writer.call->wait_for_result());
        writer.is_syncing = !writer.is_syncing;
        if (writer.is_syncing) {
          writer.call = writer.file.start_sync();
          continue;
        }
        writer.call = writer.file.start_write(writer.size, std::string(kBatchBytes, 'x'));
        writer.size += kBatchBytes;
        ++batch_count;
      }
    }
    return batch_count / std::chrono::duration<double>(cluster.get_time() - start_time).count();
  }

  double run_survey_for(Duration duration) {
    return run_survey_until(
        [&, end_time = cluster.get_time() + duration] { return cluster.get_time() >= end_time; });
  }

  struct Writer {
    ScriptedFile file;
    std::optional<PendingCall<void>> call;
    bool is_syncing = true;
    uint64_t size = 0;
  };
  SimulatedCluster cluster{make_options()};
  std::vector<Writer> writers;
};

TEST_F(RepairPacingTest, SurveyKeepsItsRateWhileABlankDiskIsRefilled) {
  ASSERT_OK(cluster.connect_clients());
  for (size_t index = 0; index < kWriterCount; ++index) {
    writers.push_back({{cluster, index, fmt::format("survey-{}", index)}});
  }
  run_survey_for(1s);
  cluster.stop_server(1);
  cluster.get_disk(1).restore_image({});
  cluster.start_server(1);
  run_survey_for(2s);
  const Duration start_time = cluster.get_time();
  const double repair_rate = run_survey_until(
      [&] { return cluster.is_fully_replicated() || cluster.get_time() > start_time + 60s; });
  ASSERT_TRUE(cluster.is_fully_replicated());
  const Duration repair_time = cluster.get_time() - start_time;
  const double healthy_rate = run_survey_for(5s);
  fmt::print("batches per second: healthy={:.0f} during_repair={:.0f} repair_time={}\n",
             healthy_rate, repair_rate, format_time(repair_time));
  EXPECT_GE(repair_rate, 0.9 * healthy_rate);
}

}  // namespace
}  // namespace seamfs::simulation
