// Lookups of many ranges, and the gets of their bytes.
#include "scenarios/lookup_scenario.h"
#include "server/fragments/service/fragment_chunks.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

constexpr StridedRange kSlots{0, 1000, 1000, 32};

std::vector<PendingCall<std::string>> start_waiting_reads(LookupScenario& scenario) {
  std::vector<PendingCall<std::string>> reads;
  SimulatedCluster& cluster = scenario.cluster;
  cluster.get_client_node(LookupScenario::kReader).get_runtime().run_exclusive([&] {
    for (uint64_t index = 0; index < kSlots.count; ++index) {
      const ByteRange slot = kSlots.get_slot(index);
      cluster.get_client(LookupScenario::kReader)
          .read_when_saved(scenario.reader.get_handle(), slot, 60s,
                           [slot, callback = reads.emplace_back(cluster).make_callback()](
                               const Result<ReadResult>& result) mutable {
                             callback(result ? flatten_read_result(slot.begin, *result) : "");
                           });
    }
  });
  return reads;
}

TEST(LookupTest, BatchNeedsOneLookupAndOneGetPerFragment) {
  LookupScenario scenario;
  const auto reads = start_waiting_reads(scenario);
  ASSERT_OK(save_range(scenario.writer, kSlots.get_bounds()));
  for (uint64_t index = 0; index < kSlots.count; ++index) {
    EXPECT_EQ(reads[index].wait_for_result(), make_bytes(kSlots.get_slot(index)));
  }
  EXPECT_EQ(scenario.lookup_count, 1);
  EXPECT_LE(scenario.get_count, 2);
}

TEST(LookupTest, RangesCompleteIndependentlyAndSurviveAFailover) {
  LookupScenario scenario;
  const auto reads = start_waiting_reads(scenario);
  ASSERT_OK(save_range(scenario.writer, {5000, 7500}));
  EXPECT_EQ(reads[6].wait_for_result(), make_bytes(kSlots.get_slot(6)));
  scenario.cluster.run_for(100ms);
  EXPECT_EQ(std::ranges::count_if(reads, &PendingCall<std::string>::is_finished), 2);

  scenario.cluster.stop_server(scenario.get_primary());
  ASSERT_OK(save_range(scenario.writer, kSlots.get_bounds()));
  for (uint64_t index = 0; index < kSlots.count; ++index) {
    EXPECT_EQ(reads[index].wait_for_result(), make_bytes(kSlots.get_slot(index)));
  }
}

bool is_uncommitted_reference_returned() {
  LookupScenario scenario;
  const auto reads = start_waiting_reads(scenario);
  EXPECT_TRUE(write_range(scenario.writer, kSlots.get_bounds()));
  const HoldId hold = scenario.fabric.hold_messages(
      [](const MessageView& message) { return message.header.peer_message().has_batch(); });
  scenario.writer.start_sync();
  scenario.cluster.run_for(100ms);
  const bool is_returned = reads[0].is_finished();
  scenario.fabric.release_messages(hold);
  EXPECT_EQ(reads[0].wait_for_result(), make_bytes(kSlots.get_slot(0)));
  return is_returned;
}

TEST(LookupTest, ReferenceIsReturnedOnlyAfterItsCommit) {
  EXPECT_FALSE(is_uncommitted_reference_returned());
  const DisabledRule rule("R1.lookup");
  EXPECT_TRUE(is_uncommitted_reference_returned());
}

TEST(LookupTest, FirstHoleCostsThreeRoundTripsAndLaterOnesOneMessage) {
  LookupScenario scenario(8, 8);
  ASSERT_OK(scenario.writer.save(kGiB, "end"));
  ASSERT_OK(scenario.reader.get_size());
  const std::string zeros(100, '\0');
  EXPECT_EQ(
      scenario.reader.start_read({0, 100}).wait_for_result(3 * LookupScenario::kRoundTrip + 1ms),
      zeros);
  scenario.size_request_count = 0;
  EXPECT_EQ(scenario.reader.start_read({kMiB, kMiB + 100})
                .wait_for_result(LookupScenario::kRoundTrip + 1ms),
            zeros);
  EXPECT_EQ(scenario.size_request_count, 0);

  ASSERT_OK(scenario.writer.save(2 * kGiB, "end"));
  EXPECT_EQ(scenario.reader.read({kGiB, kGiB + 103}), "end" + zeros);
}

bool is_truncated_hole_returned() {
  LookupScenario scenario;
  EXPECT_TRUE(scenario.writer.save(kGiB, "end") && scenario.reader.read({0, 100}) &&
              scenario.writer.truncate(50));
  return scenario.reader.read({1000, 1100}) != "";
}

TEST(LookupTest, SizeOfAnEarlierReadIsNotUsedAfterATruncation) {
  EXPECT_FALSE(is_truncated_hole_returned());
  const DisabledRule rule("C4.thaw");
  EXPECT_TRUE(is_truncated_hole_returned());
}

TEST(LookupTest, ReadsDoNotStallWhenTwoHoldersLosePower) {
  constexpr StridedRange kRecords{0, 1000, 1000, 4000};
  LookupScenario scenario;
  for (uint64_t offset = 0; offset < kRecords.get_bounds().end; offset += 4 * kRecords.length) {
    ASSERT_OK(save_range(scenario.writer, {offset, offset + 4 * kRecords.length}));
  }
  ASSERT_OK(scenario.writer.close());
  const auto members = scenario.reader.get_group(0).targets();
  for (TargetId target = 0, count = 0; count < 2; ++target) {
    if (std::ranges::count(members, target) > 0) continue;
    scenario.cluster.stop_server(target, StopMode::kPowerLoss);
    ++count;
  }
  const Duration start_time = scenario.cluster.get_time();
  Duration max_latency{};
  for (uint64_t index = 0; index < kRecords.count; ++index) {
    const Duration read_time = scenario.cluster.get_time();
    ASSERT_OK(verify_range(scenario.reader, kRecords.get_slot(index)));
    max_latency = std::max(max_latency, scenario.cluster.get_time() - read_time);
  }
  const Duration total_time = scenario.cluster.get_time() - start_time;
  fmt::print("max_read_ms={} total_ms={}\n", max_latency / 1ms, total_time / 1ms);
  EXPECT_LT(max_latency, 400ms);
  EXPECT_LT(total_time, 700ms);
}

// Replaces the bytes of a data fragment and of one parity fragment by zeros with valid checksums.
Status read_with_wrong_fragments(uint32_t parity_index) {
  LookupScenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  SEAMFS_RETURN_IF_ERROR(save_range(scenario.writer, kSlots.get_bounds()));
  const auto stripe = *read_stored_stripes(cluster).begin();
  for (const StoredFragment& fragment : stripe.second) {
    const auto& shape = fragment.shape;
    if (shape.index != 0 && shape.index != shape.data_count + parity_index) continue;
    ExtentList extents = fragment.data->extents;
    for (Extent& extent : std::span(extents).first(extents.size() - 1)) {
      extent = copy_to_extents(extent.offset, std::vector<std::byte>(extent.get_length())).front();
    }
    cluster.get_target(fragment.holder).node.get_runtime().run_exclusive([&] {
      cluster.get_store(fragment.holder)
          .append(fragments::make_fragment_mutation(stripe.first, fragment.data->version.epoch,
                                                    shape, extents),
                  [] {});
    });
  }
  return verify_range(scenario.reader, kSlots.get_bounds());
}

TEST(LookupTest, BytesDecodedFromWrongParityAreNotReturned) {
  EXPECT_TRUE(read_with_wrong_fragments(0) && read_with_wrong_fragments(1));
  const DisabledRule rule("S3.decoded");
  EXPECT_FALSE(read_with_wrong_fragments(0) && read_with_wrong_fragments(1));
}

}  // namespace
}  // namespace seamfs::simulation
