// A writer reads holes, the end of the file and its recent bytes without requests (C8).

#include "scenarios/lookup_scenario.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kSize = 4 * kRecordBytes;
const std::string kZeros(10, '\0');

// `reader` is the node whose requests are counted. Here it writes too.
struct HoleScenario : LookupScenario {
  HoleScenario() : LookupScenario(8, 8) {}

  // Reads the block around the record's start before it writes, as stdio does.
  void write_record(uint64_t index, bool is_presized) {
    const ByteRange record = get_record_range(index);
    const ByteRange previous{record.begin - std::min<uint64_t>(record.begin, 1000), record.begin};
    EXPECT_EQ(reader.read({previous.begin, record.begin + kZeros.size()}),
              make_bytes(previous) + (is_presized ? kZeros : ""));
    EXPECT_TRUE(write_range(reader, record));
  }

  void take_tail_lease() {
    for (uint64_t index = 0; index < kSize / kRecordBytes; ++index) {
      write_record(index, false);
      cluster.run_for(50ms);
    }
    EXPECT_TRUE(reader.sync());
    EXPECT_EQ(reader.start_read({kSize, kSize + 10}).wait_for_result(kRoundTrip / 4), "");
  }

  PendingCall<void> start_extension(uint64_t size) {
    return start_client_call<void>(cluster, 0, [&](Client& client, Callback<void> callback) {
      client.extend_file(writer.get_handle(), size, std::move(callback));
    });
  }

  Result<std::string> read_at(uint64_t offset) { return reader.read({offset, offset + 10}); }
};

// `is_correct` returns true with all rules and false without `rule_name`.
void check_rule(const std::string& rule_name, bool (*is_correct)(HoleScenario&)) {
  {
    HoleScenario scenario;
    EXPECT_TRUE(is_correct(scenario));
  }
  const DisabledRule rule(rule_name);
  HoleScenario scenario;
  EXPECT_FALSE(is_correct(scenario));
}

TEST(HoleCacheTest, OnlyWriterReadsTheEndAndItsSavedBytesWithoutRequests) {
  HoleScenario scenario;
  scenario.take_tail_lease();
  scenario.lookup_count = scenario.size_request_count = 0;
  for (uint64_t index = kSize / kRecordBytes; index < 100; ++index) {
    scenario.write_record(index, false);
    if (index % 3 == 0) ASSERT_OK(scenario.reader.sync());
  }
  ASSERT_OK(scenario.reader.save(100 * kRecordBytes + 9, "a"));
  EXPECT_EQ(scenario.read_at(100 * kRecordBytes), kZeros.substr(1) + "a");
  EXPECT_EQ(scenario.lookup_count + scenario.size_request_count, 0);
}

TEST(HoleCacheTest, InterleavedWriterReadsItsUnwrittenSlotsWithoutRequests) {
  HoleScenario scenario;
  ASSERT_OK(scenario.writer.truncate(200 * kRecordBytes));
  ASSERT_OK(scenario.writer.save(100 * kRecordBytes, "old record"));
  scenario.hint_writes(scenario.writer, 0, {kRecordBytes, kRecordBytes, 2 * kRecordBytes, 100});
  scenario.hint_writes(scenario.reader, HoleScenario::kReader,
                       {0, kRecordBytes, 2 * kRecordBytes, 100});
  int remote_read_count = 0;
  for (uint64_t index = 0; index < 200; index += 2) {
    const ByteRange record = get_record_range(index);
    const auto start_time = scenario.cluster.get_time();
    ASSERT_EQ(scenario.read_at(record.begin), index == 100 ? "old record" : kZeros);
    if (scenario.cluster.get_time() >= start_time + HoleScenario::kRoundTrip) ++remote_read_count;
    ASSERT_OK(write_range(scenario.reader, record));
    ASSERT_OK(write_range(scenario.writer, get_record_range(index + 1)));
    scenario.cluster.run_for(index == 2 ? 300ms : 10ms);
  }
  // Two before the snapshot, the old record, and a renewal by each of eight primaries.
  EXPECT_LE(remote_read_count, 11);
}

TEST(HoleCacheTest, RevokeEndsTheTailLease) {
  check_rule("C8", [](HoleScenario& scenario) {
    scenario.take_tail_lease();
    return scenario.writer.write(kSize, "b") && scenario.read_at(kSize) == "b";
  });
  check_rule("C8", [](HoleScenario& scenario) {
    scenario.take_tail_lease();
    return scenario.writer.save(kGiB, "b") && scenario.read_at(kSize) == kZeros;
  });
  check_rule("C8", [](HoleScenario& scenario) {
    scenario.take_tail_lease();
    return scenario.writer.truncate(kGiB) && scenario.read_at(kSize) == kZeros;
  });
}

TEST(HoleCacheTest, RetainedBytesEndWithTheTailLease) {
  HoleScenario scenario;
  scenario.take_tail_lease();
  scenario.cluster.run_for(3s);
  scenario.fabric.isolate_node(get_client_name(HoleScenario::kReader));
  ASSERT_OK(scenario.writer.start_write(kSize - 10, "new record").wait_for_result(100ms));
  scenario.fabric.heal_partitions();
  EXPECT_EQ(scenario.read_at(kSize - 10), "new record");
}

TEST(HoleCacheTest, ExtensionRevokesTheTailLease) {
  check_rule("C8.growth", [](HoleScenario& scenario) {
    scenario.take_tail_lease();
    return scenario.start_extension(kGiB).wait_for_result(100ms) &&
           scenario.read_at(kSize) == kZeros;
  });
}

TEST(HoleCacheTest, ExtensionAfterAFailoverWaitsForTheReportOfTheTailLease) {
  check_rule("C8.grace", [](HoleScenario& scenario) {
    scenario.take_tail_lease();
    scenario.hint_writes(scenario.reader, HoleScenario::kReader, StridedRange::from_range({0, 10}));
    scenario.fabric.isolate_node(get_client_name(HoleScenario::kReader));
    EXPECT_TRUE(scenario.reader.write(0, "a"));
    scenario.cluster.stop_server(scenario.get_primary());
    const auto extension = scenario.start_extension(kGiB);
    while (!extension.is_finished()) {
      scenario.reader.start_read({kSize, kSize + 10});
      scenario.cluster.run_for(100ms);
    }
    return scenario.reader.start_read({kSize, kSize + 10}).wait_for_result(100ms) != "";
  });
}

TEST(HoleCacheTest, CachedEndNeedsARenewal) {
  check_rule("C8.renewal", [](HoleScenario& scenario) {
    scenario.take_tail_lease();
    scenario.hint_writes(scenario.reader, HoleScenario::kReader, StridedRange::from_range({0, 10}));
    scenario.fabric.isolate_node(get_client_name(HoleScenario::kReader));
    EXPECT_TRUE(scenario.reader.write(0, "a"));
    uint64_t offset = kSize;  // At a primary that has never renewed the reader.
    while (scenario.writer.get_group(offset).primary() == scenario.get_primary()) offset += kMiB;
    const auto write = scenario.writer.start_write(offset, "b");
    while (!write.is_finished()) {
      scenario.reader.start_read({kSize, kSize + 10});
      scenario.cluster.run_for(100ms);
    }
    return scenario.reader.start_read({kSize, kSize + 10}).wait_for_result(100ms) != "";
  });
}

TEST(HoleCacheTest, CroppedTailLeaseIsNotUsed) {
  check_rule("C8.crop", [](HoleScenario& scenario) {
    scenario.hint_writes(scenario.writer, 0, StridedRange::from_range({100, 200}));
    EXPECT_TRUE(scenario.reader.write(0, "a") && scenario.read_at(1) == "");
    scenario.cluster.run_for(50ms);
    return scenario.writer.write(100, "b") && scenario.read_at(100) == "b";
  });
}

TEST(HoleCacheTest, HoleIsForgottenWhenItIsWrittenOrWasNotAlwaysLeased) {
  static constexpr auto take_snapshot = [](HoleScenario& scenario) {
    EXPECT_TRUE(scenario.writer.truncate(kSize));
    scenario.hint_writes(scenario.reader, HoleScenario::kReader,
                         StridedRange::from_range({0, 100}));
    EXPECT_TRUE(scenario.reader.write(0, "a") && scenario.read_at(10) == kZeros);
    scenario.cluster.run_for(50ms);
  };
  check_rule("C8.lease", [](HoleScenario& scenario) {
    take_snapshot(scenario);
    EXPECT_TRUE(scenario.writer.save(200, "new record") && scenario.writer.close());
    scenario.cluster.run_for(10ms);
    scenario.hint_writes(scenario.reader, HoleScenario::kReader,
                         StridedRange::from_range({200, 300}));
    return scenario.read_at(200) == "new record";
  });
  check_rule("C8.flush", [](HoleScenario& scenario) {
    scenario.take_tail_lease();
    for (uint64_t index = 0; index < 20; ++index) {
      EXPECT_TRUE(scenario.reader.save(kSize + 10 * index, "new record"));
    }
    return scenario.read_at(kSize) == "new record";
  });
}

}  // namespace
}  // namespace seamfs::simulation
