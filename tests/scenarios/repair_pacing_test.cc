// Stripe repair on disks or links that a survey saturates.

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "scenarios/scenario.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kDiskBytesPerSecond = 1'000'000;
constexpr uint64_t kDataCount = 3;  // On six servers.

class RepairPacingTest : public testing::Test {
 protected:
  explicit RepairPacingTest(const ClusterOptions& options = make_options()) : cluster(options) {}

  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = 6,
                           .client_count = 48,
                           .manager = {.group_count = 12},
                           .disk = {.write_bytes_per_second = kDiskBytesPerSecond}};
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
    options.disk.store.segment_bytes = 2 * kMiB;
    options.disk.store.checkpoint_bytes = 64 * kMiB;
    options.disk.store.checkpoint_change_count = 10'000;
    options.disk.store.scrub_interval = 1h;
    options.disk.store.row_cache_bytes = 16 * kMiB;
    options.disk.store.step_chunk_count = 128;
    options.disk.store.packing = {};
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
            (cluster.get_time() < writer.next_batch_time ||
             static_cast<double>(batch_count) >
                 max_rate *
                     std::chrono::duration<double>(cluster.get_time() - start_time).count())) {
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
        writer.next_batch_time += batch_interval;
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
    for (size_t index = 0; index < cluster.get_options().client_count; ++index) {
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
    Duration next_batch_time{};
  };
  SimulatedCluster cluster;
  uint64_t batch_bytes = 16 * kKiB;
  std::vector<Duration> sync_latencies;
  std::vector<Writer> writers;
  double max_rate = 1e9;      // In batches per second.
  Duration batch_interval{};  // Of each writer, which catches up after a delay.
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

// A fragment occupies a link for 1.6 ms, as one of 128 KiB does at 80 MB/s.
class RepairLinkTest : public RepairPacingTest {
 protected:
  static constexpr double kLinkBytesPerSecond = 3'200'000;
  static constexpr uint64_t kFragmentBytes = 5 * kKiB;

  explicit RepairLinkTest(size_t server_count = 14, uint32_t data_count = 8,
                          const NetworkOptions& network = {.min_latency = 900us,
                                                           .max_latency = 1100us})
      : RepairPacingTest(make_link_options(server_count, data_count, network)),
        data_count(data_count) {
    batch_bytes = data_count * kFragmentBytes;
    for (size_t index = 0; index < server_count; ++index) {
      cluster.get_fabric().set_link_rates(get_server_name(index), kLinkBytesPerSecond,
                                          kLinkBytesPerSecond);
    }
  }

  static ClusterOptions make_link_options(size_t server_count, uint32_t data_count,
                                          const NetworkOptions& network) {
    ClusterOptions options = make_options();
    options.server_count = server_count;
    options.client_count = 2 * server_count;
    options.manager.group_count = server_count;
    options.manager.stripes.max_data_count = data_count;
    options.manager.replacement_timeout = 2s;
    options.network = network;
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
    // The rebuilt bytes over the capacity of the links that the survey leaves.
    double leftover_share = 0;
    double survey_rate = 0;
    Duration p99_latency{};
  };

  // Measures from the moment at which the servers are out, for at most `max_duration`.
  Repair repair_lost_servers(const std::vector<TargetId>& targets, Duration max_duration = 60s) {
    const auto rebuilt_count = std::make_shared<size_t>();
    cluster.add_message_observer([rebuilt_count](const MessageView& message) {
      for (const auto& request : message.header.fragment_requests().requests()) {
        *rebuilt_count += request.has_rebuild() ? 1 : 0;
      }
    });
    size_t lost_count = 0;
    for (const TargetId target : targets) {
      lost_count += count_fragments(target);
      cluster.stop_server(target);
    }
    run_survey_until([&] { return cluster.get_map().targets.at(targets.back()).is_out(); });
    const Duration start_time = cluster.get_time();
    sync_latencies.clear();
    *rebuilt_count = 0;
    Repair repair;
    repair.survey_rate = run_survey_until([&] {
      return cluster.is_fully_replicated() || cluster.get_time() > start_time + max_duration;
    });
    const double seconds = (cluster.get_time() - start_time) / 1.0s;
    const auto is_up = [](const auto& entry) { return entry.second.is_up(); };
    const double capacity =
        static_cast<double>(std::ranges::count_if(cluster.get_map().targets, is_up)) *
        kLinkBytesPerSecond;
    const double rate =
        static_cast<double>(std::min(lost_count, *rebuilt_count) * kFragmentBytes) / seconds;
    repair.link_share = rate * data_count / capacity;
    repair.leftover_share =
        rate / (capacity - repair.survey_rate * (data_count + 3) * kFragmentBytes);
    repair.p99_latency = take_p99_latency();
    fmt::print(
        "lost_count={} seconds={:.2f} bytes_per_second={:.0f} link_share={:.2f} "
        "leftover_share=1/{:.1f} survey_rate={:.0f} p99={}\n",
        lost_count, seconds, rate, repair.link_share, 1 / repair.leftover_share, repair.survey_rate,
        format_time(repair.p99_latency));
    return repair;
  }

  // `min_efficiency` is a share of the limit of a decoding that transfers data_count + 1 fragments.
  void verify_repair_under_survey(Duration fill_duration, double min_efficiency = 0.5) {
    const double peak_rate = fill_cluster(fill_duration);
    max_rate = 0.6 * peak_rate;
    run_survey_for(1s);
    sync_latencies.clear();
    run_survey_for(1s);
    const Duration healthy_p99_latency = take_p99_latency();
    fmt::print("peak_rate={:.0f} healthy_p99={}\n", peak_rate, format_time(healthy_p99_latency));
    const Repair repair = repair_lost_servers({6});
    EXPECT_TRUE(cluster.is_fully_replicated());
    EXPECT_GE(repair.leftover_share, min_efficiency / (data_count + 1));
    EXPECT_GE(repair.survey_rate, 0.97 * max_rate);
    EXPECT_LE(repair.p99_latency, 2 * healthy_p99_latency);
    max_rate = -1;
    run_survey_for(2s);
    expect_no_demotion();
  }

  void expect_no_demotion() {
    for (const auto& [id, target] : cluster.get_map().targets) EXPECT_FALSE(target.is_slow()) << id;
  }

  const uint32_t data_count;
};

// The bounds leave room for other schedules. See journal/decisions/repair-in-partial-sums.md.
TEST_F(RepairLinkTest, RepairUsesWhatTheSurveyLeavesOfTheLinks) {
  verify_repair_under_survey(500ms);
}

TEST_F(RepairLinkTest, IdleRepairFillsTheLinksAndDemotesNoServer) {
  fill_cluster(3s);  // A shorter repair would mostly measure its start.
  max_rate = -1;
  EXPECT_GE(repair_lost_servers({5}).link_share, 0.55);
  expect_no_demotion();
}

TEST_F(RepairLinkTest, StripesThatLackTwoFragmentsTakeMoreFromASaturatingSurvey) {
  fill_cluster(1s);
  EXPECT_GE(repair_lost_servers({5, 6}, 3s).link_share, 0.31);
}

TEST_F(RepairLinkTest, SlowHolderIsLeftOutOfTheChains) {
  fill_cluster(1s);
  max_rate = -1;
  cluster.get_fabric().set_link_rates(get_server_name(9), kLinkBytesPerSecond / 4,
                                      kLinkBytesPerSecond / 4);
  EXPECT_GE(repair_lost_servers({5}).link_share, 0.35);
}

// As on busy virtual machines, whose delays are long and uneven although their links have room.
class NoisyRepairTest : public RepairLinkTest {
 protected:
  NoisyRepairTest()
      : RepairLinkTest(14, 8,
                       {.min_latency = 1ms, .max_latency = 15ms, .stall_probability = 0.01}) {}
};

// It reaches 0.46, and 0.15 if every long transfer lowers the task count.
TEST_F(NoisyRepairTest, LongTransfersDoNotHoldRepairAtItsMinimum) {
  verify_repair_under_survey(4s, /*min_efficiency=*/0.33);
}

// Each writer keeps its own schedule. The delays are long and uneven, and grow by a quarter when a
// server fails, as they do over time on busy virtual machines.
class PacedSurvey : public RepairLinkTest {
 public:
  explicit PacedSurvey(size_t server_count)
      : RepairLinkTest(server_count, kPacedDataCount,
                       {.min_latency = 4ms, .max_latency = 40ms, .stall_probability = 0.01}) {
    for (size_t index = 0; index < server_count; ++index) {
      cluster.get_fabric().set_link_rates(get_server_name(index), kPacedLinkRate, kPacedLinkRate);
    }
  }

  // Returns the most fragments that the servers have rebuilt within a second.
  int measure_repair_rate(Duration interval, Duration fill_duration) {
    fill_cluster(fill_duration);
    batch_interval = interval;
    for (size_t index = 0; index < writers.size(); ++index) {
      writers[index].next_batch_time = cluster.get_time() + interval * index / writers.size();
    }
    run_survey_for(1s);
    cluster.add_message_observer([this](const MessageView& message) {
      for (const auto& request : message.header.fragment_requests().requests()) {
        if (request.has_rebuild()) ++rebuild_counts_[cluster.get_time() / 1s];
      }
    });
    cluster.get_fabric().get_options().max_latency = 50ms;
    const Repair repair = repair_lost_servers({6});
    EXPECT_TRUE(cluster.is_fully_replicated());
    EXPECT_GE(repair.survey_rate, 0.97 * static_cast<double>(writers.size()) / (interval / 1.0s));
    const auto counts = std::views::values(rebuild_counts_);
    fmt::print("rebuild_counts={}\n", fmt::join(counts, ","));
    return counts.empty() ? 0 : std::ranges::max(counts);
  }

 private:
  static constexpr uint32_t kPacedDataCount = 8;
  static constexpr uint64_t kPacedLinkRate = 1'000'000;

  void TestBody() override {}

  std::map<int64_t, int> rebuild_counts_;  // By second.
};

TEST(PacedSurveyTest, RepairUsesTheIdleTimeOfWritersAndGrowsWithTheCluster) {
  const int small_rate = PacedSurvey(14).measure_repair_rate(400ms, 5s);
  ASSERT_GE(small_rate, 110);  // It is about 190, and 47 if every slowdown lowers the task count.
  EXPECT_GE(PacedSurvey(42).measure_repair_rate(400ms, 10s), 2 * small_rate);
}

class RepairScaleTest : public RepairLinkTest, public testing::WithParamInterface<size_t> {
 protected:
  RepairScaleTest() : RepairLinkTest(GetParam(), /*data_count=*/12) {}
};

INSTANTIATE_TEST_SUITE_P(OverlappingSets, RepairScaleTest, testing::Values(40));
// These take minutes. Run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_ServerCount, RepairScaleTest, testing::Values(20, 80, 120));

// More servers get more bytes each, or their short repair would mostly measure its start.
TEST_P(RepairScaleTest, RateGrowsWithTheServerCount) {
  verify_repair_under_survey(std::max<Duration>(2s, 50ms * GetParam()));
}

}  // namespace
}  // namespace seamfs::simulation
