// The lookup lease (L15). Each race returns whether the reader got the expected bytes, and runs
// with and without its rule.
#include "scenarios/lookup_scenario.h"
#include "shared/protocol/lookup.h"

namespace seamfs::simulation {
namespace {

constexpr StridedRange kSlots{0, 2000, 20'000, 8};
const ByteRange kTarget = kSlots.get_slot(4);
const std::string kReaderName = get_client_name(LookupScenario::kReader);

struct LeaseScenario : LookupScenario {
  LeaseScenario() {
    EXPECT_TRUE(save_range(writer, kSlots.get_bounds()));
    cluster.run_for(1s);
    EXPECT_TRUE(verify_range(reader, kSlots.get_slot(0)) &&
                verify_range(reader, kSlots.get_slot(1)));
  }

  // The third read starts the read-ahead of `kTarget`.
  void prefetch_target() {
    reader.start_read(kSlots.get_slot(2));
    cluster.run_for(20ms);
  }
  void block_replies() { fabric.block_direction(get_server_name(get_primary()), kReaderName); }
  // The partition ends after the read has looked at the cache.
  bool reads_version(uint64_t version) {
    const auto read = reader.start_read(kTarget);
    cluster.run_for(1ms);
    fabric.heal_partitions();
    return read.wait_for_result() == make_bytes(kTarget, version);
  }
  bool reads_overwrite() { return save_range(writer, kTarget, 2) && reads_version(2); }
  void replace_primary() {
    const TargetId primary = get_primary();
    cluster.stop_server(primary);
    EXPECT_TRUE(cluster.run_until([&] { return get_primary() != primary; }));
  }
};

bool overwrite_after_prefetch(LeaseScenario& scenario) {
  scenario.prefetch_target();
  return scenario.reads_overwrite();
}

bool truncate_after_prefetch(LeaseScenario& scenario) {
  scenario.prefetch_target();
  return scenario.writer.truncate(kTarget.begin) && scenario.reader.read(kTarget) == "";
}

bool overwrite_under_earlier_lease(LeaseScenario& scenario) {
  scenario.hint_writes(scenario.writer, 0, StridedRange::from_range(kTarget));
  return overwrite_after_prefetch(scenario);
}

bool overwrite_under_speculative_lease(LeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.hint_writes(scenario.writer, 0, StridedRange::from_range(kTarget));
  return scenario.reads_overwrite();
}

bool overwrite_while_reader_is_cut_off(LeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.block_replies();
  return scenario.reads_overwrite();
}

bool overwrite_after_expiry(LeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.cluster.run_for(kLookupLeaseDuration);
  EXPECT_TRUE(save_range(scenario.writer, kTarget, 2) && scenario.writer.close());
  scenario.cluster.run_for(10ms);
  return scenario.reads_version(2);
}

bool overwrite_after_late_reply(LeaseScenario& scenario) {
  scenario.block_replies();
  scenario.prefetch_target();
  scenario.cluster.run_for(kLookupLeaseDuration);
  scenario.fabric.heal_partitions();
  return scenario.reads_overwrite();
}

bool overwrite_after_failover(LeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.replace_primary();
  return scenario.reads_overwrite();
}

bool overwrite_under_unreported_lease(LeaseScenario& scenario) {
  scenario.hint_writes(scenario.writer, 0, StridedRange::from_range(kTarget));
  scenario.fabric.block_direction(get_client_name(0), "");
  scenario.replace_primary();
  scenario.cluster.run_for(2s);
  scenario.prefetch_target();
  return write_range(scenario.writer, kTarget, 2) && scenario.reads_version(2);
}

bool write_own_bytes_after_prefetch(LeaseScenario& scenario) {
  scenario.prefetch_target();
  return save_range(scenario.reader, kTarget, 2) && scenario.reads_version(2);
}

bool write_own_bytes_before_prefetch(LeaseScenario& scenario) {
  EXPECT_TRUE(write_range(scenario.reader, kTarget, 2));
  scenario.prefetch_target();
  return scenario.reader.sync() && scenario.reads_version(2);
}

struct Race {
  std::string rule;
  bool (*run)(LeaseScenario&);
};

class LookupLeaseRaceTest : public testing::TestWithParam<Race> {};

TEST_P(LookupLeaseRaceTest, ReadIsCurrentOnlyWithTheRule) {
  LeaseScenario scenario;
  EXPECT_TRUE(GetParam().run(scenario)) << GetParam().rule;
  const DisabledRule rule(GetParam().rule);
  LeaseScenario unsafe_scenario;
  EXPECT_FALSE(GetParam().run(unsafe_scenario)) << GetParam().rule;
}

INSTANTIATE_TEST_SUITE_P(Rules, LookupLeaseRaceTest,
                         testing::Values(Race{"L15.wait", overwrite_after_prefetch},
                                         Race{"L15.wait", truncate_after_prefetch},
                                         Race{"L15.drop", overwrite_after_prefetch},
                                         Race{"L15.unheld", overwrite_under_earlier_lease},
                                         Race{"L15.crop", overwrite_under_speculative_lease},
                                         Race{"L15.expiry", overwrite_while_reader_is_cut_off},
                                         Race{"L15.references", overwrite_after_expiry},
                                         Race{"L15.send_time", overwrite_after_late_reply},
                                         Race{"L15.route", overwrite_after_failover},
                                         Race{"L15.grace", overwrite_under_unreported_lease},
                                         Race{"L15.drop_written", write_own_bytes_after_prefetch},
                                         Race{"L15.unsaved", write_own_bytes_before_prefetch}));

TEST(LookupLeaseTest, StoppedReaderDelaysAWriteByOneLeaseAndKeepsItsSession) {
  LeaseScenario scenario;
  scenario.prefetch_target();
  SimulatedNode& node = scenario.cluster.get_client_node(LookupScenario::kReader);
  node.pause();
  const auto write = scenario.writer.start_write(kTarget.begin, make_bytes(kTarget, 2));
  ASSERT_OK(write.wait_for_result(kLookupLeaseDuration));
  node.resume();
  EXPECT_TRUE(scenario.reads_version(2));
}

TEST(LookupLeaseTest, RunningReaderDelaysAWriteByOneRoundTrip) {
  LeaseScenario scenario;
  scenario.prefetch_target();
  const auto write = scenario.writer.start_write(kTarget.begin, make_bytes(kTarget, 2));
  ASSERT_OK(write.wait_for_result(2 * LookupScenario::kRoundTrip + 1ms));
}

TEST(LookupLeaseTest, WaitingReadSeesASavedOverwrite) {
  LeaseScenario scenario;
  scenario.prefetch_target();
  ASSERT_OK(save_range(scenario.writer, kTarget, 2));
  EXPECT_EQ(scenario.reader.start_read_when_saved(kTarget, 1s).wait_for_result(),
            make_bytes(kTarget, 2));
}

TEST(LookupLeaseTest, UnchangedBytesAreNotFetchedAgainAfterExpiry) {
  LeaseScenario scenario;
  scenario.prefetch_target();
  scenario.cluster.run_for(2 * kLookupLeaseDuration);
  const uint64_t received_bytes = scenario.received_bytes;
  EXPECT_TRUE(scenario.reads_version(1));
  EXPECT_EQ(scenario.received_bytes, received_bytes);
}

}  // namespace
}  // namespace seamfs::simulation
