// Stripe repair on disks or links that a survey saturates.

#include <algorithm>

#include "scenarios/scenario.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kWriterCount = 48;
constexpr uint64_t kDiskBytesPerSecond = 1'000'000;
constexpr uint64_t kDataCount = 3;  // On six servers.

class RepairPacingTest : public testing::Test {
 protected:
  explicit RepairPacingTest(const ClusterOptions& options = make_options()) : cluster(options) {}

  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = 6,
                           .client_count = kWriterCount,
                           .manager = {.group_count = 12},
                           .disk = {.write_bytes_per_second = kDiskBytesPerSecond}};
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
    options.disk.store.segment_bytes = 2 * kMiB;
    options.disk.store.checkpoint_bytes = 64 * kMiB;
    options.disk.store.checkpoint_change_count = 10'000;
    options.disk.store.scrub_interval = 1h;
    options.disk.store.packing.cache_bytes = 16 * kMiB;
    return options;
  }

  // Each writer saves one batch after another. Returns the batches per second.
  double run_survey_until(const std::function<bool()>& is_finished) {
    const Duration start_time = cluster.get_time();
    uint64_t batch_count = 0;
    for (; !is_finished(); cluster.run_for(2ms)) {
      for (Writer& writer : writers) {
        if (writer.call && !writer.call->is_finished()) continue;
        if (const auto start = std::exchange(writer.sync_start_time, std::nullopt)) {
          sync_latencies.push_back(cluster.get_time() - *start);
        }
        if (writer.is_syncing &&
            static_cast<double>(batch_count) >
                max_rate * std::chrono::duration<double>(cluster.get_time() - start_time).count()) {
          continue;
        }
        EXPECT_TRUE(!writer.call || writer.call->wait_for_result());
        writer.is_syncing = !writer.is_syncing;
        if (writer.is_syncing) {
          writer.call = writer.file.start_sync();
          writer.sync_start_time = cluster.get_time();
          continue;
        }
        writer.call = writer.file.start_write(writer.size, std::string(batch_bytes, 'x'));
        writer.size += batch_bytes;
        ++batch_count;
      }
    }
    return batch_count / std::chrono::duration<double>(cluster.get_time() - start_time).count();
  }

  double run_survey_for(Duration duration) {
    return run_survey_until(
        [&, end_time = cluster.get_time() + duration] { return cluster.get_time() >= end_time; });
  }

  // Returns the survey's rate.
  double fill_cluster(Duration duration = 8s) {
    EXPECT_TRUE(cluster.connect_clients());
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers.push_back({{cluster, index, fmt::format("survey-{}", index)}});
    }
    run_survey_for(duration / 4);
    return run_survey_for(duration);
  }

  size_t count_fragments(TargetId target) {
    size_t count = 0;
    cluster.get_target(target).node.get_runtime().run_exclusive(
        [&] { count = list_stored_fragments(cluster.get_store(target)).size(); });
    return count;
  }

  // Returns the rate of the repair in units of one disk's, and the survey's rate during it.
  std::pair<double, double> repair_blank_disk(TargetId target) {
    const uint64_t lost_bytes = count_fragments(target) * batch_bytes / kDataCount;
    cluster.stop_server(target);
    cluster.get_disk(target).restore_image({});
    cluster.start_server(target);
    const Duration start_time = cluster.get_time();
    run_survey_for(1500ms);  // The groups fail over.
    EXPECT_FALSE(cluster.is_fully_replicated());
    const double rate = run_survey_until(
        [&] { return cluster.is_fully_replicated() || cluster.get_time() > start_time + 120s; });
    const double repair_rate =
        static_cast<double>(lost_bytes) / kDiskBytesPerSecond /
        std::chrono::duration<double>(cluster.get_time() - start_time).count();
    fmt::print("repair_rate={:.2f} batches_per_second={:.0f}\n", repair_rate, rate);
    return {repair_rate, rate};
  }

  struct Writer {
    ScriptedFile file;
    std::optional<PendingCall<void>> call;
    bool is_syncing = true;
    uint64_t size = 0;
    std::optional<Duration> sync_start_time;
  };
  SimulatedCluster cluster;
  uint64_t batch_bytes = 16 * kKiB;
  std::vector<Duration> sync_latencies;
  std::vector<Writer> writers;
  double max_rate = 1e9;  // In batches per second.
};

TEST_F(RepairPacingTest, SurveyAt60PercentKeepsItsRateAndRepairUsesAllDisks) {
  const double peak_rate = fill_cluster();
  max_rate = -1;
  const double idle_rate = repair_blank_disk(1).first;
  max_rate = 0.6 * peak_rate;
  const auto [loaded_rate, rate] = repair_blank_disk(2);
  EXPECT_GE(rate, 0.97 * max_rate);
  EXPECT_GE(idle_rate, 2.5);
  EXPECT_GE(loaded_rate, 0.9);
}

TEST_F(RepairPacingTest, SaturatingSurveyAndRepairBothKeepAShare) {
  const double peak_rate = fill_cluster();
  const auto [loaded_rate, rate] = repair_blank_disk(2);
  EXPECT_GE(rate, 0.9 * peak_rate);
  EXPECT_GE(loaded_rate, 1.0 / 3);
}

// A stripe occupies a link for 13 ms, as one of 1.5 MB does at 120 MB/s.
class RepairLinkTest : public RepairPacingTest {
 protected:
  static constexpr size_t kServerCount = 14;
  static constexpr uint64_t kLinkBytesPerSecond = 3'200'000;

  RepairLinkTest() : RepairPacingTest(make_link_options()) {
    batch_bytes = 40 * kKiB;
    for (size_t index = 0; index < kServerCount; ++index) {
      cluster.get_fabric().set_link_rates(get_server_name(index), kLinkBytesPerSecond,
                                          kLinkBytesPerSecond);
    }
  }

  static ClusterOptions make_link_options() {
    ClusterOptions options = make_options();
    options.server_count = kServerCount;
    options.manager.group_count = kServerCount;
    options.manager.stripes.max_data_count = 8;
    options.manager.replacement_timeout = 2s;
    options.network.min_latency = 900us;
    options.network.max_latency = 1100us;
    options.disk.write_bytes_per_second = 0;
    return options;
  }

  Duration take_p99_latency() {
    std::vector<Duration> latencies = std::exchange(sync_latencies, {});
    std::ranges::sort(latencies);
    return latencies.empty() ? Duration() : latencies[latencies.size() * 99 / 100];
  }

  struct Repair {
    double link_share = 0;  // Of the bytes that decoding needs.
    double survey_rate = 0;
    Duration p99_latency{};
  };

  Repair repair_lost_server(TargetId target) {
    const size_t fragment_count = count_fragments(target);
    cluster.stop_server(target);
    run_survey_until([&] { return cluster.get_map().targets.at(target).is_out(); });
    const Duration start_time = cluster.get_time();
    sync_latencies.clear();
    const double survey_rate = run_survey_until(
        [&] { return cluster.is_fully_replicated() || cluster.get_time() > start_time + 60s; });
    const std::chrono::duration<double> duration = cluster.get_time() - start_time;
    const int member_count = cluster.get_map().stripe_sets.begin()->second.members_size();
    const Repair repair{static_cast<double>(fragment_count * batch_bytes) / duration.count() /
                            member_count / kLinkBytesPerSecond,
                        survey_rate, take_p99_latency()};
    fmt::print("fragment_count={} seconds={:.2f} link_share={:.2f} survey_rate={:.0f} p99={}\n",
               fragment_count, duration.count(), repair.link_share, survey_rate,
               format_time(repair.p99_latency));
    return repair;
  }
};

TEST_F(RepairLinkTest, RepairUsesWhatTheSurveyLeavesOfTheLinks) {
  const double peak_rate = fill_cluster(1s);
  max_rate = 0.6 * peak_rate;
  run_survey_for(1s);
  sync_latencies.clear();
  run_survey_for(1s);
  const Duration healthy_p99_latency = take_p99_latency();
  fmt::print("peak_rate={:.0f} healthy_p99={}\n", peak_rate, format_time(healthy_p99_latency));
  const Repair loaded = repair_lost_server(6);
  max_rate = -1;
  const Repair idle = repair_lost_server(5);
  // The bounds leave room for other schedules. journal/measurements/repair-rate.md has the values.
  EXPECT_GE(idle.link_share, 0.55);
  EXPECT_GE(loaded.link_share, 0.17);
  EXPECT_GE(loaded.survey_rate, 0.97 * max_rate);
  EXPECT_LE(loaded.p99_latency, 3 * healthy_p99_latency);
}

}  // namespace
}  // namespace seamfs::simulation
