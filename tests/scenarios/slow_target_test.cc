// A survey on disks and links with limited rates, of which one becomes slow (P10).
#include <gmock/gmock.h>

#include "scenarios/scenario.h"
#include "shared/placement/membership.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Slowness;

constexpr size_t kServerCount = 8;
constexpr size_t kWriterCount = 12;
constexpr TargetId kVictim = 1;
constexpr uint64_t kDiskRate = 4'000'000;
constexpr uint64_t kLinkRate = 6'000'000;
constexpr uint64_t kInlineBatchBytes = kRecordBytes;
constexpr uint64_t kStripeBatchBytes = 3 * kRecordBytes;

// Each writer saves batches to its own file on a fixed schedule, and another client reads them.
class SlowTargetTest : public testing::Test {
 protected:
  void start_cluster(size_t server_count = kServerCount, uint32_t disk_count = 1) {
    ClusterOptions options{.server_count = server_count,
                           .client_count = kWriterCount,
                           .disk_counts = {disk_count},
                           .manager = {.group_count = 24},
                           .disk = {.write_bytes_per_second = kDiskRate}};
    options.manager.stripes.is_enabled = true;
    options.manager.stripes.min_fragment_bytes = 16 * kKiB;
    options.disk.store.segment_bytes = 2 * kMiB;
    options.disk.store.checkpoint_bytes = 64 * kMiB;
    options.disk.store.checkpoint_change_count = 10'000;
    options.disk.store.scrub_interval = 1h;
    cluster = std::make_unique<SimulatedCluster>(options);
    SEAMFS_CHECK(cluster->connect_clients().has_value());
    for (size_t index = 0; index < server_count; ++index)
      set_link_rates(index, kLinkRate, kLinkRate);
    for (size_t index = 0; index < kWriterCount; ++index) {
      const std::string name = fmt::format("survey-{}", index);
      writers.push_back({{*cluster, index, name}, {*cluster, (index + 1) % kWriterCount, name}});
    }
    cluster->add_message_observer([this](const MessageView& /*message*/) {
      for (const auto& [id, target] : cluster->get_map().targets) {
        if (!target.is_slow()) {
          slow_targets.erase(id);
        } else if (slow_targets.insert(id).second) {
          demotions.push_back(id);
          demotion_time = cluster->get_time();
        }
      }
    });
  }

  void set_link_rates(size_t server, uint64_t send_rate, uint64_t receive_rate) {
    cluster->get_fabric().set_link_rates(get_server_name(server), send_rate, receive_rate);
  }

  // `utilization` is the share of one disk per server that the survey needs.
  void start_survey(uint64_t batch_size, double utilization) {
    batch_bytes = batch_size;
    const double amplification = batch_bytes == kInlineBatchBytes ? 3 : 1.5;
    survey_rate = utilization * kDiskRate * cluster->get_server_count() / amplification;
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers[index].due_time = cluster->get_time() + get_batch_interval() * index / kWriterCount;
    }
  }

  [[nodiscard]] Duration get_batch_interval() const {
    return Duration(static_cast<int64_t>(1e9 * kWriterCount * batch_bytes / survey_rate));
  }
  [[nodiscard]] ByteRange get_batch_range(uint64_t index) const {
    return {index * kChunkBytes, index * kChunkBytes + batch_bytes};
  }
  [[nodiscard]] std::string make_batch(uint64_t index) const {
    return std::string(batch_bytes, static_cast<char>(1 + index % 127));
  }

  struct Measurement {
    double rate = 0;
    Duration p99_latency{};
    Duration max_latency{};
  };

  Measurement run_survey(Duration duration) {
    std::vector<Duration> latencies{0s};
    for (const Duration end = cluster->get_time() + duration; cluster->get_time() < end;) {
      for (Writer& writer : writers) advance_writer(writer, latencies);
      cluster->run_for(1ms);
    }
    std::ranges::sort(latencies);
    return {static_cast<double>((latencies.size() - 1) * batch_bytes / (duration / 1.0s)),
            latencies[latencies.size() * 99 / 100], latencies.back()};
  }

  void verify_survey() {
    for (Writer& writer : writers) {
      for (uint64_t index = 0; index < writer.saved_count; ++index) {
        ASSERT_OK(verify_bytes(writer.file, get_batch_range(index).begin, make_batch(index)));
      }
    }
  }

  [[nodiscard]] const wire::Target& get_victim() const {
    return cluster->get_map().targets.at(kVictim);
  }
  [[nodiscard]] int64_t count_victim_groups() const {
    return std::ranges::count_if(cluster->get_map().groups, [](const auto& entry) {
      return is_holder(entry.second, kVictim);
    });
  }
  [[nodiscard]] int64_t count_victim_primaries() const {
    return std::ranges::count_if(cluster->get_map().groups, [](const auto& entry) {
      return entry.second.primary() == kVictim;
    });
  }

  // Lets the victim's server run for `running_time` in each `period`.
  void throttle_cpu(Duration running_time, Duration period) {
    cluster->get_server_node(kVictim).pause();
    cluster->schedule(period - running_time,
                      [this] { cluster->get_server_node(kVictim).resume(); });
    cluster->schedule(period, [=, this] { throttle_cpu(running_time, period); });
  }

  struct Writer {
    ScriptedFile file;
    ScriptedFile reader;  // On another client.
    uint64_t saved_count = 0;
    Duration due_time{};
    Duration start_time{};
    std::optional<PendingCall<void>> call;
    bool is_syncing = false;
  };

  void advance_writer(Writer& writer, std::vector<Duration>& latencies) {
    const Duration now = cluster->get_time();
    if (writer.call && writer.call->is_finished()) {
      ASSERT_OK(writer.call->wait_for_result());
      writer.call.reset();
      writer.is_syncing = !writer.is_syncing;
      if (writer.is_syncing) {
        writer.call = writer.file.start_sync();
      } else {
        std::ignore = writer.reader.start_read(get_batch_range(writer.saved_count++));
        latencies.push_back(now - writer.start_time);
      }
    }
    if (writer.call || now < writer.due_time) return;
    writer.start_time = now;
    writer.due_time = now + get_batch_interval() - (now - writer.due_time) % get_batch_interval();
    writer.call = writer.file.start_write(get_batch_range(writer.saved_count).begin,
                                          make_batch(writer.saved_count));
  }

  std::unique_ptr<SimulatedCluster> cluster;
  std::vector<Writer> writers;
  uint64_t batch_bytes = 0;
  double survey_rate = 0;
  std::set<TargetId> slow_targets;
  std::vector<TargetId> demotions;
  Duration demotion_time{};  // Of the last one.
};

enum class Fault { kDisk, kSend, kReceive, kCpu };

class SlowResourceTest : public SlowTargetTest,
                         public testing::WithParamInterface<std::tuple<Fault, int, uint64_t>> {
 protected:
  Slowness::Resource inject_fault(Fault fault, int factor) {
    if (fault == Fault::kDisk) {
      cluster->get_disk(kVictim).set_write_rate(kDiskRate / factor);
      return Slowness::DISK;
    }
    if (fault == Fault::kCpu) {
      throttle_cpu(Duration(300ms) / factor, 300ms);
      return Slowness::CPU;
    }
    set_link_rates(kVictim, kLinkRate / (fault == Fault::kSend ? factor : 1),
                   kLinkRate / (fault == Fault::kReceive ? factor : 1));
    return Slowness::LINK;
  }
};

TEST_P(SlowResourceTest, SurveyKeepsItsRate) {
  const auto [fault, factor, batch_size] = GetParam();
  start_cluster();
  start_survey(batch_size, 0.6);
  run_survey(2s);
  const Measurement healthy = run_survey(4s);
  const Slowness::Resource resource = inject_fault(fault, factor);
  const Duration fault_time = cluster->get_time();
  const Measurement transition = run_survey(5s);
  const Measurement after = run_survey(4s);
  fmt::print(
      "demotion_ms={} max_fsync_ms={} rate_ratio={:.2f} healthy_p99_ms={} later_p99_ms={} "
      "healthy_share={:.2f}\n",
      demotions.empty() ? -1 : (demotion_time - fault_time) / 1ms, transition.max_latency / 1ms,
      after.rate / healthy.rate, healthy.p99_latency / 1ms, after.p99_latency / 1ms,
      healthy.rate / survey_rate);
  EXPECT_GT(healthy.rate, 0.95 * survey_rate);
  EXPECT_LT(std::max(transition.max_latency, after.max_latency) / 1ms, 2000);
  EXPECT_GT(after.rate, 0.95 * healthy.rate);
  if (fault == Fault::kSend && factor == 3 && batch_size == kStripeBatchBytes) {
    // This link still carries its load, so it is not demoted (docs/slow-servers.md, Limits).
    EXPECT_THAT(demotions, IsEmpty());
    EXPECT_LE(after.p99_latency / 1ms, 3 * healthy.p99_latency / 1ms);
    return;
  }
  EXPECT_LE(after.p99_latency / 1ms, 2 * healthy.p99_latency / 1ms);
  EXPECT_THAT(demotions, ElementsAre(kVictim));
  EXPECT_EQ(get_victim().slowness().resource(), resource);
  EXPECT_EQ(count_victim_groups(), 0);
}

std::string name_parameters(const testing::TestParamInfo<SlowResourceTest::ParamType>& info) {
  const auto [fault, factor, batch_bytes] = info.param;
  constexpr std::array kFaultNames{"Disk", "Send", "Receive", "Cpu"};
  return fmt::format("{}{}{}", kFaultNames.at(static_cast<size_t>(fault)), factor,
                     batch_bytes == kInlineBatchBytes ? "Inline" : "Stripes");
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowResourceTest,
                         testing::Combine(testing::Values(Fault::kDisk, Fault::kSend,
                                                          Fault::kReceive, Fault::kCpu),
                                          testing::Values(3, 10, 100),
                                          testing::Values(kInlineBatchBytes, kStripeBatchBytes)),
                         name_parameters);

TEST_F(SlowTargetTest, UnloadedDiskReturnsOnlyWhenItIsHealthy) {
  start_cluster();
  start_survey(kInlineBatchBytes, 0.6);
  run_survey(5s);
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 4);
  run_survey(5s);
  cluster->run_for(120s);
  EXPECT_TRUE(get_victim().is_slow());
  EXPECT_TRUE(cluster->is_fully_replicated());

  cluster->get_disk(kVictim).set_write_rate(kDiskRate);
  cluster->run_for(15s);
  EXPECT_FALSE(get_victim().is_slow());
  ASSERT_TRUE(cluster->wait_for_full_replication());
  cluster->run_for(1s);
  EXPECT_GT(count_victim_primaries(), 0);
  verify_survey();
  EXPECT_THAT(demotions, ElementsAre(kVictim));
}

TEST_F(SlowTargetTest, SlowLinkDemotesAllDisksOfItsServerUntilItIsHealthy) {
  start_cluster(4, 2);
  start_survey(kInlineBatchBytes, 0.6);
  run_survey(5s);
  set_link_rates(kVictim, kLinkRate, kLinkRate / 10);
  run_survey(5s);
  cluster->run_for(60s);
  EXPECT_THAT(slow_targets, ElementsAre(kVictim, make_target_id(kVictim, 1)));
  set_link_rates(kVictim, kLinkRate, kLinkRate);
  cluster->run_for(20s);
  EXPECT_THAT(slow_targets, IsEmpty());
  EXPECT_EQ(demotions.size(), 2);
}

TEST_F(SlowTargetTest, DiskThatRelapsesStaysDemotedLonger) {
  start_cluster(5);
  std::vector<Duration> durations;
  for (int round = 0; round < 3; ++round) {
    start_survey(kInlineBatchBytes, 0.5);
    run_survey(3s);
    cluster->get_disk(kVictim).set_write_rate(kDiskRate / 100);
    run_survey(3s);
    cluster->get_disk(kVictim).set_write_rate(kDiskRate);
    ASSERT_TRUE(get_victim().is_slow());
    ASSERT_TRUE(cluster->run_until([this] { return !get_victim().is_slow(); }, 600s));
    durations.push_back(cluster->get_time() - demotion_time);
    ASSERT_TRUE(cluster->wait_for_full_replication());
  }
  EXPECT_LT(durations[0], 30s);  // Includes the writes that were queued at the low rate.
  EXPECT_GT(durations[1], 39s);
  EXPECT_GT(durations[2], 159s);
}

TEST_F(SlowTargetTest, ClusterOfThreeKeepsThreeReplicas) {
  start_cluster(3);
  start_survey(kInlineBatchBytes, 0.6);
  run_survey(5s);
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 10);
  run_survey(5s);
  EXPECT_THAT(demotions, ElementsAre(kVictim));
  EXPECT_EQ(count_victim_primaries(), 0);
  EXPECT_TRUE(cluster->is_fully_replicated());
  verify_survey();
}

TEST_F(SlowTargetTest, SlowServerHoldsReplicasAgainWhenAnotherIsLost) {
  start_cluster(4);
  start_survey(kInlineBatchBytes, 0.6);
  run_survey(3s);
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 10);
  run_survey(3s);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  ASSERT_EQ(count_victim_groups(), 0);
  cluster->stop_server(0);
  cluster->run_for(10s);
  EXPECT_TRUE(cluster->wait_for_full_replication(300s));
  EXPECT_TRUE(get_victim().is_slow());
  verify_survey();
}

TEST_F(SlowTargetTest, SecondSlowHostWaitsForFullReplication) {
  start_cluster();
  start_survey(kInlineBatchBytes, 0.4);
  run_survey(3s);
  bool was_replicated = false;
  cluster->add_message_observer([&](const MessageView& /*message*/) {
    was_replicated |= demotions.size() == 1 && cluster->is_fully_replicated();
  });
  for (const TargetId id : {1, 2, 3}) cluster->get_disk(id).set_write_rate(kDiskRate / 10);
  run_survey(4s);
  EXPECT_EQ(demotions.size(), 1);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  run_survey(5s);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  run_survey(5s);
  EXPECT_TRUE(was_replicated);
  EXPECT_EQ(demotions.size(), 2);  // A quarter of the hosts.
}

TEST_F(SlowTargetTest, DiskThatIsSlowFromTheStartIsDemoted) {
  start_cluster();
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 10);
  start_survey(kInlineBatchBytes, 0.6);
  run_survey(5s);
  EXPECT_THAT(demotions, ElementsAre(kVictim));
}

TEST_F(SlowTargetTest, ShortPausesAndStallsDemoteNobody) {
  start_cluster(5);
  start_survey(kInlineBatchBytes, 0.5);
  for (int round = 0; round < 2; ++round) {
    run_survey(4s);
    cluster->get_server_node(kVictim).pause();
    run_survey(round == 0 ? 700ms : 3s);
    cluster->get_server_node(kVictim).resume();
    run_survey(4s);
    cluster->get_disk(kVictim).set_hung(true);
    run_survey(800ms);
    cluster->get_disk(kVictim).set_hung(false);
  }
  run_survey(2s);
  EXPECT_THAT(demotions, IsEmpty());
}

class OverloadTest : public SlowTargetTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(OverloadTest, UnequalServersAtFullLoadAreNotDemoted) {
  start_cluster();
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 2);
  set_link_rates(2, kLinkRate / 2, kLinkRate / 2);
  for (const double utilization : {10.0, 0.3, 10.0}) {
    start_survey(GetParam(), utilization);
    run_survey(7s);
  }
  EXPECT_THAT(demotions, IsEmpty());
}

TEST_P(OverloadTest, ClusterThatSlowsUniformlyDemotesNobody) {
  start_cluster();
  start_survey(GetParam(), 0.6);
  run_survey(4s);
  for (TargetId id = 0; id < kServerCount; ++id)
    cluster->get_disk(id).set_write_rate(kDiskRate / 10);
  EXPECT_LT(run_survey(60s).rate, survey_rate / 2);
  EXPECT_THAT(demotions, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(BatchSizes, OverloadTest,
                         testing::Values(kInlineBatchBytes, kStripeBatchBytes));

}  // namespace
}  // namespace seamfs::simulation
