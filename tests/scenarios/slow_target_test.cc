// A survey on disks and links with limited rates, of which one becomes slow (P10).
#include <gmock/gmock.h>
#include "scenarios/slow_target_fixture.h"
#include "shared/stripe/member_selector.h"
#include "tools/admin/health.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Values;
using wire::Slowness;

enum class Fault { kDisk, kSend, kReceive, kCpu };

// Groups have four members, except in the last two.
enum class Setup { kShortSpans, kDefaultLayout, kGroupsOfThree, kThreeRacks };

class SlowResourceTest
    : public SlowTargetTest,
      public testing::WithParamInterface<std::tuple<Fault, int, uint64_t, Setup>> {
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
  const auto [fault, factor, batch_size, setup] = GetParam();
  has_default_layout = setup == Setup::kDefaultLayout;
  if (setup == Setup::kThreeRacks) failure_domains = {"a", "b", "c"};
  const bool has_groups_of_three = setup >= Setup::kGroupsOfThree;
  std::optional<DisabledRule> rule;
  if (setup == Setup::kGroupsOfThree) rule.emplace("R1.fourth_member");
  start_cluster(setup == Setup::kThreeRacks ? 12 : kServerCount);
  // Long spans put the inline batches of several files on one disk, which 0.6 would saturate.
  const bool is_uneven = has_default_layout && batch_size == kInlineBatchBytes;
  // The rest of the victim's rack must be able to take its load.
  start_survey(batch_size, is_uneven ? 0.35 : setup == Setup::kThreeRacks ? 0.4 : 0.6);
  run_survey(2s);
  const Measurement healthy = run_survey(4s);
  const Slowness::Resource resource = inject_fault(fault, factor);
  const Duration fault_time = cluster->get_time();
  run_survey(5s);
  int note_count = 0;
  if (factor == 3) {
    // Writers can divert fragments, but inline bytes and the pauses of one of three members remain.
    const bool needs_full_period =
        batch_size == kInlineBatchBytes || (has_groups_of_three && fault == Fault::kCpu);
    double rate_sum = 0;
    int second = 0;
    for (; second < 15 && (needs_full_period || !get_victim().is_slow()); ++second) {
      rate_sum += run_survey(1s).rate;
      note_count += is_victim_in_status_notes();
    }
    EXPECT_GE(rate_sum, 0.9 * healthy.rate * second);
  }
  const Measurement after = run_survey(4s);
  fmt::print(
      "demotion_ms={} max_victim_ms={} max_other_ms={} rate_ratio={:.2f} healthy_p99_ms={} "
      "later_p99_ms={} resync_count={} failed={}\n",
      demotions.empty() ? -1 : (demotion_time - fault_time) / 1ms, max_victim_latency / 1ms,
      max_other_latency / 1ms, after.rate / healthy.rate, healthy.p99_latency / 1ms,
      after.p99_latency / 1ms, resync_count, has_counted_as_failed);
  EXPECT_GT(healthy.rate, 0.95 * survey_rate);
  EXPECT_LT(max_victim_latency / 1ms, 1500);
  // Commits wait for every member of a group of three.
  EXPECT_LT(max_other_latency / 1ms, has_groups_of_three ? 1500 : 500);
  EXPECT_GT(after.rate, 0.95 * healthy.rate);
  // Inline bytes load the links of the remaining primaries, as they would after a failure.
  const bool loads_links = batch_size == kInlineBatchBytes &&
                           (setup == Setup::kShortSpans || setup == Setup::kThreeRacks);
  EXPECT_LE(after.p99_latency / 1ms, loads_links ? 300 : 2 * healthy.p99_latency / 1ms);
  if (!has_groups_of_three) {
    EXPECT_FALSE(was_degraded);
  }
  if (factor == 3 && demotions.empty()) {
    // The victim carries its load with little delay.
    EXPECT_TRUE(note_count >= 10 || is_victim_in_status_notes());
    return;
  }
  EXPECT_THAT(demotions, ElementsAre(kVictim));
  EXPECT_EQ(get_victim().slowness().resource(), resource);
  EXPECT_EQ(count_victim_primaries(), 0);
}

std::string name_parameters(const testing::TestParamInfo<SlowResourceTest::ParamType>& info) {
  const auto [fault, factor, batch_bytes, setup] = info.param;
  constexpr std::array kFaultNames{"Disk", "Send", "Receive", "Cpu"};
  return fmt::format("{}{}{}", kFaultNames.at(static_cast<size_t>(fault)), factor,
                     batch_bytes == kInlineBatchBytes ? "Inline" : "Stripes");
}

auto combine_with_faults(auto factors, auto batch_sizes, Setup setup) {
  return testing::Combine(testing::Values(Fault::kDisk, Fault::kSend, Fault::kReceive, Fault::kCpu),
                          factors, batch_sizes, testing::Values(setup));
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowResourceTest,
                         combine_with_faults(Values(3, 10, 100),
                                             Values(kInlineBatchBytes, kStripeBatchBytes),
                                             Setup::kShortSpans),
                         name_parameters);
// Stripes need four failure domains.
INSTANTIATE_TEST_SUITE_P(ThreeRacks, SlowResourceTest,
                         combine_with_faults(Values(10, 100), Values(kInlineBatchBytes),
                                             Setup::kThreeRacks),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(GroupsOfThree, SlowResourceTest,
                         combine_with_faults(Values(3, 10, 100),
                                             Values(kInlineBatchBytes, kStripeBatchBytes),
                                             Setup::kGroupsOfThree),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(DefaultLayout, SlowResourceTest,
                         combine_with_faults(Values(3, 10, 100), Values(kStripeBatchBytes),
                                             Setup::kDefaultLayout),
                         name_parameters);
// The victim has so little of this load that a milder fault still carries it.
INSTANTIATE_TEST_SUITE_P(DefaultLayoutInline, SlowResourceTest,
                         combine_with_faults(Values(30, 100), Values(kInlineBatchBytes),
                                             Setup::kDefaultLayout),
                         name_parameters);

class GroupSizeTest : public SlowTargetTest, public testing::WithParamInterface<size_t> {};

TEST_P(GroupSizeTest, MildlySlowDiskMovesNoReplicaAndLeadsAgainWhenItIsHealthy) {
  start_cluster(GetParam());
  start_survey(kStripeBatchBytes, 0.5);
  run_survey(3s);
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 3);
  EXPECT_LT(run_survey(20s).max_latency / 1ms, 1500);
  EXPECT_TRUE(get_victim().is_slow());
  EXPECT_EQ(count_victim_primaries(), 0);

  cluster->get_disk(kVictim).set_write_rate(kDiskRate);
  ASSERT_TRUE(cluster->run_until([this] { return slow_targets.empty(); }, 60s));
  cluster->run_for(1s);
  EXPECT_GT(count_victim_primaries(), 0);
  verify_survey();
  EXPECT_THAT(demotions, ElementsAre(kVictim));
  EXPECT_EQ(resync_count, 0);
  EXPECT_FALSE(was_degraded);
}

TEST_P(GroupSizeTest, DiskThatCountsAsFailedIsReplacedAndReturns) {
  start_cluster(GetParam());
  start_survey(kInlineBatchBytes, 0.5);
  run_survey(3s);
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 20);
  run_survey(8s);
  // Groups of four go on without it, and replace it only if it stays far behind.
  const bool has_groups_of_four = GetParam() == kServerCount;
  EXPECT_EQ(resync_count == 0, has_groups_of_four);
  EXPECT_LT(run_survey(has_groups_of_four ? 17s : 1s).max_latency / 1ms, 1500);
  EXPECT_TRUE(counts_as_failed(get_victim()));
  EXPECT_EQ(count_victim_groups(), 0);
  EXPECT_TRUE(!has_groups_of_four || !was_degraded);

  cluster->get_disk(kVictim).set_write_rate(kDiskRate);
  ASSERT_TRUE(cluster->run_until([this] { return count_victim_primaries() > 0; }, 90s));
  ASSERT_TRUE(cluster->wait_for_full_replication());
  verify_survey();
  EXPECT_THAT(demotions, testing::Each(kVictim));
}

TEST_P(GroupSizeTest, ShortPausesAndStallsNameNobodyAndMoveNoReplica) {
  start_cluster(GetParam());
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
  EXPECT_FALSE(has_counted_as_failed);
}

// With groups of three and of four.
INSTANTIATE_TEST_SUITE_P(ServerCounts, GroupSizeTest, Values(5, kServerCount));

TEST_F(SlowTargetTest, PowerLossAfterAStallDoesNotCountAsASlowLink) {
  start_cluster();
  start_survey(kInlineBatchBytes, 0.3);
  run_survey(4s);
  cluster->get_server_node(kVictim).pause();
  run_survey(800ms);
  cluster->get_server_node(kVictim).resume();
  ASSERT_TRUE(get_victim().is_slow());
  run_survey(26s);
  ASSERT_FALSE(get_victim().is_slow());
  cluster->stop_server(kVictim, StopMode::kPowerLoss);
  run_survey(3s);
  ASSERT_THAT(demotions, ElementsAre(kVictim));
  cluster->start_server(kVictim);
  run_survey(10s);
  EXPECT_FALSE(get_victim().has_slowness());
  EXPECT_TRUE(cluster->wait_for_full_replication(5s));
}

TEST_F(SlowTargetTest, NoisyFleetNeedsNoResyncAndStaysAvailable) {
  constexpr size_t kFleetSize = 24;
  start_cluster(kFleetSize);
  for (size_t index = 0; index < kFleetSize; ++index) {
    add_noise(index, index % 5 == 1 ? 400ms : 10ms + 2ms * static_cast<int>(index));
  }
  start_survey(kStripeBatchBytes, 0.05);
  run_survey(2s);  // Until every server has reported.
  for (int sample = 0; sample < 100; ++sample) {
    run_survey(300ms);
    const Health health = assess_health(ClusterOperator(*cluster).get_status());
    EXPECT_TRUE(health.is_serving) << "sample=" << sample;
    EXPECT_LE(health.notes.size(), 3);
  }
  fmt::print("demotion_count={} resync_count={}\n", demotions.size(), resync_count);
  EXPECT_EQ(resync_count, 0);
  EXPECT_FALSE(has_counted_as_failed);
  EXPECT_FALSE(was_degraded);
}

// Machines on shared hosts, each of which lacks CPU time now and then.
class NoisyHostsTest : public SlowTargetTest {
 protected:
  static constexpr size_t kFleetSize = 32;

  void SetUp() override {
    start_cluster(kFleetSize);
    for (size_t index = 0; index < kFleetSize; ++index) {
      if (index != kVictim) schedule_pause(index, 0s);
    }
    cluster->add_message_observer([this](const MessageView& /*message*/) {
      const ClusterMap& map = cluster->get_map();
      if (std::exchange(counted_revision, map.revision) == map.revision) return;
      max_demoted_count = std::max(max_demoted_count, count_demoted_targets());
      for (const auto& [id, group] : map.groups) {
        TargetId& primary = primaries.try_emplace(id, group.primary()).first->second;
        handover_count += std::exchange(primary, group.primary()) != group.primary();
      }
    });
  }

  // A server pauses for up to 10 ms, and up to 150 ms in periods of 1 to 4 s.
  void schedule_pause(size_t server, Duration noise_end_time) {
    Random& random = cluster->get_random();
    const Duration now = cluster->get_time();
    if (now >= noise_end_time && random.draw_boolean(0.008)) {
      noise_end_time = now + random.draw_duration(1s, 4s);
    }
    const Duration pause = random.draw_duration(0s, now < noise_end_time ? 150ms : 10ms);
    cluster->get_server_node(server).pause();
    cluster->schedule(pause, [=, this] { cluster->get_server_node(server).resume(); });
    cluster->schedule(pause + random.draw_duration(1ms, now < noise_end_time ? 40ms : 200ms),
                      [=, this] { schedule_pause(server, noise_end_time); });
  }

  Revision counted_revision = 0;
  int64_t max_demoted_count = 0;
  int handover_count = 0;
  std::map<GroupId, TargetId> primaries;
};

TEST_F(NoisyHostsTest, FewServersAreDemotedAndASlowOneStillIs) {
  start_survey(kStripeBatchBytes, 0.02);
  const Measurement noisy = run_survey(25s);
  fmt::print("max_demoted_count={} handover_count={} p99_ms={} max_ms={}\n", max_demoted_count,
             handover_count, noisy.p99_latency / 1ms, noisy.max_latency / 1ms);
  EXPECT_LE(max_demoted_count, kFleetSize / 8);
  ASSERT_FALSE(get_victim().is_slow());

  throttle_cpu(3ms, 300ms);
  EXPECT_LT(run_survey(5s).max_latency / 1ms, 2000);
  EXPECT_EQ(count_victim_primaries(), 0);
}

TEST_F(NoisyHostsTest, IdleClusterDemotesNobody) {
  cluster->run_for(30s);
  EXPECT_EQ(max_demoted_count, 0);
}

TEST_F(SlowTargetTest, StallsOfManyServersDemoteTwoAndASlowServerIsDemotedToo) {
  start_cluster();
  start_survey(kStripeBatchBytes, 0.05);
  run_survey(3s);
  for (const size_t server : {2, 4, 6}) {
    cluster->get_server_node(server).pause();
    run_survey(700ms);
    cluster->get_server_node(server).resume();
    run_survey(1500ms);
  }
  EXPECT_EQ(count_demoted_targets(), 2);

  throttle_cpu(3ms, 300ms);
  EXPECT_LT(run_survey(4s).max_latency / 1ms, 2000);
  EXPECT_EQ(count_victim_primaries(), 0);
}

TEST_F(SlowTargetTest, SuccessorThatIsLateAfterItsTakeoverKeepsItsGroups) {
  start_cluster();
  start_survey(kStripeBatchBytes, 0.1);
  run_survey(3s);
  const auto& groups = cluster->get_map().groups;
  const GroupId group = std::ranges::find(groups, kVictim, [](const auto& entry) {
                          return entry.second.primary();
                        })->first;
  cluster->get_server_node(kVictim).pause();
  run_survey(700ms);
  cluster->get_server_node(kVictim).resume();
  const TargetId successor = cluster->get_map().groups.at(group).primary();
  ASSERT_NE(successor, kVictim);
  // As when it serves the handshakes and reports of thousands of clients.
  for (int round = 0; round < 33; ++round) {
    cluster->get_server_node(successor).pause();
    run_survey(130ms);
    cluster->get_server_node(successor).resume();
    run_survey(10ms);
  }
  run_survey(12s);
  EXPECT_EQ(count_demoted_targets(), 1);
}

TEST_F(SlowTargetTest, SlowLinkDemotesAllDisksOfItsServerUntilItIsHealthy) {
  start_cluster(5, 2);
  start_survey(kStripeBatchBytes, 0.6);
  run_survey(5s);
  set_link_rates(kVictim, kLinkRate, kLinkRate / 10);
  run_survey(20s);
  EXPECT_THAT(slow_targets, ElementsAre(kVictim, make_target_id(kVictim, 1)));
  set_link_rates(kVictim, kLinkRate, kLinkRate);
  EXPECT_TRUE(cluster->run_until([this] { return slow_targets.empty(); }, 60s));
  EXPECT_EQ(demotions.size(), 2);
}

TEST_F(SlowTargetTest, ServerThatPausesForThirdOfEachSecondIsDemoted) {
  start_cluster();
  start_survey(kStripeBatchBytes, 0.1);
  throttle_cpu(650ms, 1s);
  run_survey(10s);
  EXPECT_THAT(demotions, ElementsAre(kVictim));
  EXPECT_EQ(get_victim().slowness().resource(), Slowness::CPU);
  EXPECT_LT(run_survey(5s).max_latency / 1ms, 100);
  EXPECT_FALSE(was_degraded);
}

TEST_F(SlowTargetTest, ServerWithToleratedDelayIsNamedInNote) {
  start_cluster();
  start_survey(kStripeBatchBytes, 0.1);
  run_survey(5s);
  EXPECT_FALSE(is_victim_in_status_notes());
  throttle_cpu(15ms, 50ms);
  run_survey(5s);
  EXPECT_TRUE(is_victim_in_status_notes());
  EXPECT_THAT(demotions, IsEmpty());
}

TEST_F(SlowTargetTest, BriefDelaysOfHealthyServersAreRarelyNamedInNote) {
  start_cluster();
  start_survey(kInlineBatchBytes, 0.4);
  run_survey(4s);
  const auto has_note = [this] {
    return std::ranges::any_of(ClusterOperator(*cluster).get_status().notes(),
                               [](const std::string& note) { return note.contains("is slow"); });
  };
  int note_count = 0;
  int count_without_rule = 0;
  for (int second = 0; second < 40; ++second) {
    run_survey(1s);
    note_count += has_note();
    const DisabledRule rule("P10.note");
    count_without_rule += has_note();
  }
  EXPECT_LT(2 * note_count, count_without_rule);
}

TEST_F(SlowTargetTest, HotGroupDemotesNobody) {
  start_cluster();
  start_survey(kInlineBatchBytes, 0.3);
  run_survey(2s);
  // All writers save their own records of one chunk as fast as they can.
  std::vector<ScriptedFile> files;
  files.reserve(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) files.emplace_back(*cluster, index, "hot");
  for (const Duration end = cluster->get_time() + 10s; cluster->get_time() < end;) {
    std::vector<PendingCall<void>> calls;
    for (size_t index = 0; index < kWriterCount; ++index) {
      ASSERT_OK(write_range(files[index], get_record_range(index)));
      calls.push_back(files[index].start_sync());
    }
    for (const auto& call : calls) ASSERT_OK(call.wait_for_result());
  }
  EXPECT_THAT(demotions, IsEmpty());
}

TEST_F(SlowTargetTest, DisksWithLongQueuesAreNotMarkedDown) {
  start_cluster(3);
  for (TargetId id = 0; id < 3; ++id) cluster->get_disk(id).set_write_rate(kDiskRate / 50);
  const Duration start_time = cluster->get_time();
  for (Writer& writer : writers) ASSERT_OK(write_range(writer.file, {0, 120 * kKiB}));
  for (Writer& writer : writers) ASSERT_OK(writer.file.sync());
  EXPECT_GT(cluster->get_time() - start_time, 15s);
  EXPECT_FALSE(was_degraded);
}

TEST_F(SlowTargetTest, RepeatedDemotionLastsLonger) {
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
  EXPECT_LT(durations[0], 40s);  // Includes the writes that were queued at the low rate.
  EXPECT_GT(durations[1], 59s);
  EXPECT_GT(durations[2], 179s);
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

TEST_F(SlowTargetTest, DemotedDiskOfFourGetsNoFragments) {
  start_cluster(4);
  start_survey(kStripeBatchBytes, 0.2);
  run_survey(3s);
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 20);
  run_survey(15s);
  ASSERT_TRUE(get_victim().is_slow());
  const auto put_count = count_puts_to_demoted_victim();
  EXPECT_GT(run_survey(4s).rate, 0.9 * survey_rate);
  EXPECT_EQ(*put_count, 0);
  verify_survey();
}

TEST_F(SlowTargetTest, DemotedDiskOfFourGetsFragmentsIfReplicasWouldTakeNeededSpace) {
  start_cluster(4);
  cluster->run_for(2s);
  const auto selects_victim = [this](uint32_t free_mib, bool is_refused_inline) {
    ClusterMap map = cluster->get_map();
    map.targets.at(kVictim).set_is_slow(true);
    for (auto& member : *map.stripe_sets.at(0).mutable_members()) {
      member.set_weight(member.target() == kVictim ? 1000 : free_mib);
    }
    stripe::MemberSelector selector(cluster->get_client_node(0).get_runtime(), map);
    return (is_refused_inline
                ? selector.select_last_resort(/*is_reserved=*/false, /*uses_late_members=*/false)
                : selector.select_placement())
        .has_value();
  };
  EXPECT_FALSE(selects_victim(1000, false));
  EXPECT_FALSE(selects_victim(600, false));
  EXPECT_TRUE(selects_victim(1000, true));
  EXPECT_TRUE(selects_victim(400, false));
}

TEST_F(SlowTargetTest, DemotedDiskOfFourThrottlesNoSurveyIfMostSpaceIsReserved) {
  start_cluster(4);
  start_survey(kStripeBatchBytes, 0.2);
  run_survey(3s);
  wire::NamespaceRequest call;
  call.set_inode(writers.front().file.get_inode().id());
  call.mutable_reserve()->mutable_range()->set_end(1400 * kGiB);  // Of 1,800.
  ASSERT_OK(execute_call(*cluster, 0, call));
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 20);
  run_survey(15s);
  ASSERT_TRUE(get_victim().is_slow());
  const auto put_count = count_puts_to_demoted_victim();
  EXPECT_GT(run_survey(4s).rate, 0.9 * survey_rate);
  EXPECT_EQ(*put_count, 0);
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

TEST_F(SlowTargetTest, SecondHostLeavesItsGroupsOnlyAfterFullReplication) {
  const DisabledRule rule("R1.fourth_member");
  start_cluster();
  start_survey(kInlineBatchBytes, 0.4);
  run_survey(3s);
  int64_t severe_count = 0;
  int64_t max_severe_count = 0;
  cluster->add_message_observer([&](const MessageView& /*message*/) {
    const ClusterMap& map = cluster->get_map();
    const int64_t count = std::ranges::count_if(
        map.targets, [](const auto& entry) { return counts_as_failed(entry.second); });
    max_severe_count = std::max(max_severe_count, count);
    const int64_t previous_count = std::exchange(severe_count, count);
    if (count <= previous_count) return;
    EXPECT_EQ(count, previous_count + 1);
    for (const auto& [id, group] : map.groups) EXPECT_TRUE(map.is_fully_replicated(group));
  });
  for (const TargetId id : {1, 2, 3}) cluster->get_disk(id).set_write_rate(kDiskRate / 10);
  run_survey(15s);
  EXPECT_THAT(demotions, testing::Each(testing::AnyOf(1, 2, 3)));
  EXPECT_GE(demotions.size(), 2);
  EXPECT_THAT(max_severe_count, testing::AnyOf(1, 2));  // At most a quarter of the hosts.
}

TEST_F(SlowTargetTest, DiskThatIsSlowFromTheStartIsDemoted) {
  start_cluster();
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 10);
  start_survey(kInlineBatchBytes, 0.6);
  run_survey(5s);
  EXPECT_THAT(demotions, ElementsAre(kVictim));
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

TEST_P(OverloadTest, NoisyServersAtFullLoadKeepThreeReplicas) {
  start_cluster();
  for (size_t index = 0; index < kServerCount; ++index) add_noise(index, index < 3 ? 60ms : 30ms);
  cluster->get_disk(kVictim).set_write_rate(kDiskRate / 2);
  set_link_rates(2, kLinkRate / 2, kLinkRate / 2);
  start_survey(GetParam(), 10);
  run_survey(20s);
  EXPECT_THAT(demotions, IsEmpty());
  EXPECT_FALSE(was_degraded);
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
