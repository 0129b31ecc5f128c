// Readers with one thread and one call at a time, at a round trip of 2 ms.
#include "scenarios/lookup_scenario.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kSlotBytes = 300;
constexpr uint64_t kRowSlotCount = 100;
constexpr uint64_t kRowCount = 400;
constexpr ByteRange kFile{0, kRowCount* kRowSlotCount* kSlotBytes};

ByteRange get_slot(uint64_t row, uint64_t column) {
  const uint64_t offset = (row * kRowSlotCount + column) * kSlotBytes;
  return {offset, offset + kSlotBytes};
}

using RangeList = std::vector<ByteRange>;
using Columns = std::vector<uint64_t>;

const Columns kAdjacentColumns{20, 21, 22, 23, 24, 25, 26, 27, 28, 29};
const Columns kScatteredColumns{71, 3, 18, 19, 44, 90, 7, 58, 33, 86};

Columns list_columns(uint64_t count, uint64_t step) {
  Columns columns(count);
  for (uint64_t index = 0; index < count; ++index) columns[index] = index * step % kRowSlotCount;
  return columns;
}

RangeList list_in_turn(const Columns& columns, uint64_t turn_row_count = 1) {
  RangeList ranges;
  for (uint64_t first_row = 0; first_row < kRowCount; first_row += turn_row_count) {
    for (const uint64_t column : columns) {
      for (uint64_t row = first_row; row < first_row + turn_row_count; ++row) {
        ranges.push_back(get_slot(row, column));
      }
    }
  }
  return ranges;
}

RangeList list_in_random_order(const Columns& columns) {
  Random random(1);
  RangeList ranges;
  std::vector<uint64_t> rows(columns.size());
  for (size_t index = 0; rows[index] < kRowCount; index = random.draw_index(columns.size())) {
    ranges.push_back(get_slot(rows[index]++, columns[index]));
  }
  return ranges;
}

RangeList split_headers(const RangeList& records) {
  RangeList ranges;
  for (const auto [begin, end] : records) {
    ranges.insert(ranges.end(), {ByteRange{begin, begin + 40}, ByteRange{begin + 40, end}});
  }
  return ranges;
}

RangeList list_depth_slices() {
  RangeList ranges;
  for (const uint64_t depth : {0, 4, 8}) {
    for (uint64_t offset = depth; offset < kFile.end; offset += 10 * kSlotBytes) {
      ranges.push_back({offset, offset + 4});
    }
  }
  return ranges;
}

struct Pattern {
  std::string name;
  RangeList (*list_ranges)();
};

class ReadAheadTest : public testing::TestWithParam<std::tuple<Pattern, size_t>> {};

TEST_P(ReadAheadTest, PatternNeedsFewRoundTripsAndFewUnusedBytes) {
  const auto& [pattern, server_count] = GetParam();
  LookupScenario scenario(server_count, 2);
  for (uint64_t offset = 0; offset < kFile.end; offset += kMiB) {
    ASSERT_OK(save_range(scenario.writer, kFile.intersect({offset, offset + kMiB})));
  }
  ASSERT_OK(scenario.writer.close());
  const RangeList ranges = pattern.list_ranges();
  const Duration start_time = scenario.cluster.get_time();
  uint64_t read_bytes = 0;
  for (const ByteRange range : ranges) {
    ASSERT_OK(verify_range(scenario.reader, range));
    read_bytes += range.size();
  }
  const auto round_trip_count =
      (scenario.cluster.get_time() - start_time) / LookupScenario::kRoundTrip;
  fmt::print("reads={} round_trips={} lookups={} gets={} fetched_per_read_byte={:.2f}\n",
             ranges.size(), round_trip_count, scenario.lookup_count, scenario.get_count,
             1.0 * scenario.received_bytes / read_bytes);
  // 150 MB/s are 6.4 records of 47,008 bytes per round trip.
  EXPECT_LT(round_trip_count, ranges.size() / 10);
  EXPECT_LE(scenario.received_bytes,
            pattern.name == "DepthSlices" ? kFile.end : read_bytes * 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(
    Patterns, ReadAheadTest,
    testing::Combine(
        testing::Values(
            Pattern{"FileOrder", [] { return list_in_turn(list_columns(kRowSlotCount, 1)); }},
            Pattern{"EquallySpaced", [] { return list_in_turn(list_columns(2, 50)); }},
            Pattern{"PartOfARow", [] { return list_in_turn(list_columns(10, 3)); }},
            Pattern{"Adjacent", [] { return list_in_turn(kAdjacentColumns); }},
            Pattern{"HalfRows", [] { return list_in_turn(list_columns(50, 1)); }},
            Pattern{"Scattered", [] { return list_in_turn(kScatteredColumns); }},
            Pattern{"ManyScattered", [] { return list_in_turn(list_columns(60, 37)); }},
            Pattern{"Bursts", [] { return list_in_turn(kAdjacentColumns, 25); }},
            Pattern{"RandomOrder", [] { return list_in_random_order(kScatteredColumns); }},
            Pattern{"AdjacentInRandomOrder", [] { return list_in_random_order(kAdjacentColumns); }},
            Pattern{"SplitRecords", [] { return split_headers(list_in_turn(kScatteredColumns)); }},
            Pattern{"DepthSlices", list_depth_slices}),
        testing::Values(3, 8)),
    [](const auto& test) {
      return fmt::format("{}On{}Servers", std::get<0>(test.param).name, std::get<1>(test.param));
    });

TEST(DegradedReadTest, OneLateFragmentLeavesTheOtherGetsMerged) {
  constexpr uint64_t kStripeCount = 8;
  LookupScenario scenario;
  for (uint64_t offset = 0; offset <= kStripeCount * kMiB; offset += kMiB) {
    ASSERT_OK(save_range(scenario.writer, {offset, offset + kMiB}));
  }
  ASSERT_OK(scenario.writer.close());
  std::string holder;
  const HoldId hold = scenario.fabric.hold_messages([&](const MessageView& message) {
    if (!message.header.has_fragment_responses() ||
        message.destination != get_client_name(LookupScenario::kReader)) {
      return false;
    }
    if (holder.empty()) holder = message.source;
    return message.source == holder;
  });
  ASSERT_OK(verify_range(scenario.reader, {kStripeCount * kMiB, kStripeCount * kMiB + kKiB}));
  ASSERT_GT(scenario.fabric.get_held_count(hold), 0);
  scenario.fabric.release_messages(hold);
  scenario.cluster.run_for(10ms);

  scenario.get_count = 0;
  ASSERT_OK(verify_range(scenario.reader, {0, kStripeCount * kMiB}));
  // A stripe has 16 extents in two data fragments.
  EXPECT_LE(scenario.get_count, 4 * kStripeCount);
}

// One thread for each of ten equally spaced writers. Their reads also form many accidental strides.
class ThreadedReaderTest : public testing::Test, protected LookupScenario {
 protected:
  void read_slot(uint64_t row, uint64_t column) {
    const ByteRange range = get_slot(row, column);
    cluster.get_client(kReader).read(
        reader.get_handle(), range, [=, this](const Result<ReadResult>& result) {
          EXPECT_EQ(flatten_read_result(range.begin, result.value()), make_bytes(range));
          ++read_count;
          if (row + 1 < kRowCount) schedule_read(row + 1, column);
        });
  }
  void schedule_read(uint64_t row, uint64_t column) {
    cluster.get_client_node(kReader).get_runtime().schedule(
        cluster.get_random().draw_duration(0ms, 4ms), [=, this] { read_slot(row, column); });
  }

  uint64_t read_count = 0;
};

TEST_F(ThreadedReaderTest, AccidentalStridesDoNotEndTheStreams) {
  for (uint64_t offset = 0; offset < kFile.end; offset += kMiB) {
    ASSERT_OK(save_range(writer, kFile.intersect({offset, offset + kMiB})));
  }
  ASSERT_OK(writer.close());
  for (const uint64_t column : list_columns(10, 10)) schedule_read(0, column);
  ASSERT_TRUE(cluster.run_until([this] { return read_count == 10 * kRowCount; }));
  const uint64_t hit_count =
      cluster.get_client(kReader).get_statistics().cache_hit_bytes / kSlotBytes;
  fmt::print("hits={} fetched_slots={}\n", hit_count, received_bytes / kSlotBytes);
  EXPECT_GT(hit_count, read_count * 98 / 100);
  EXPECT_LT(received_bytes, read_count * kSlotBytes * 11 / 10);
}

class BatchReaderTest : public testing::Test, protected LookupScenario {
 protected:
  static constexpr uint64_t kBatchRowCount = 10;
  static constexpr uint64_t kBatchCount = kRowCount / kBatchRowCount;

  void save_rows(uint64_t first_row) {
    ASSERT_OK(save_range(
        writer, {get_slot(first_row, 0).begin, get_slot(first_row + kBatchRowCount, 0).begin}));
  }
  void read_batch(uint64_t first_row) {
    const auto call = start_client_call<void>(cluster, kReader, [&](Client& client, auto done) {
      for (uint64_t row = first_row; row < first_row + kBatchRowCount; ++row) {
        const ByteRange range = get_slot(row, 5);
        client.read_when_saved(reader.get_handle(), range, 1s, [=, this](const auto& result) {
          EXPECT_EQ(flatten_read_result(range.begin, result.value()), make_bytes(range));
          ++read_count;
        });
      }
      done({});
    });
    ASSERT_OK(call.wait_for_result());
    ASSERT_TRUE(cluster.run_until([&] { return read_count == first_row + kBatchRowCount; }));
  }

  uint64_t read_count = 0;
};

TEST_F(BatchReaderTest, ReaderThatIsBehindOverlapsItsBatches) {
  for (uint64_t row = 0; row < kRowCount; row += kBatchRowCount) save_rows(row);
  ASSERT_OK(writer.close());
  for (uint64_t row = 0; row < kRowCount; row += kBatchRowCount) read_batch(row);
  const uint64_t hit_count =
      cluster.get_client(kReader).get_statistics().cache_hit_bytes / kSlotBytes;
  fmt::print("hits={} ranges={}\n", hit_count, range_count);
  EXPECT_GE(hit_count, kRowCount * 3 / 4);
  EXPECT_LE(range_count, kRowCount + kBatchCount);
}

TEST_F(BatchReaderTest, ReaderThatKeepsUpRequestsOneMoreRangePerBatch) {
  for (uint64_t row = 0; row < kRowCount; row += kBatchRowCount) {
    save_rows(row);
    read_batch(row);
  }
  EXPECT_LE(range_count, kRowCount + kBatchCount);
}

// Two writers save 3,200 records a second, as ten of the customer's do.
class FollowingReaderTest : public testing::TestWithParam<bool>, protected LookupScenario {
 protected:
  static constexpr uint64_t kRecordCount = 16'000;
  static constexpr Duration kInterval = 312'500ns;

  static ByteRange get_record(uint64_t index) { return get_slot(index / 2, index % 2 * 7); }

  void write_record(uint64_t index) {
    ScriptedFile& file = index % 2 == 0 ? writer : second_writer;
    file.start_write(get_record(index).begin, make_bytes(get_record(index)));
    if (index / 2 % 160 == 159) file.start_sync();
    if (++index < kRecordCount) cluster.schedule(kInterval, [this, index] { write_record(index); });
  }
};

TEST_P(FollowingReaderTest, StaysWithinASecondOfTheWriters) {
  const bool is_polling = GetParam();
  const Duration start_time = cluster.get_time();
  write_record(0);
  Duration max_lag{};
  for (uint64_t index = 0; index < kRecordCount;) {
    const ByteRange range = get_record(index);
    const auto read =
        is_polling ? reader.start_read(range) : reader.start_read_when_saved(range, 1s);
    const auto bytes = read.wait_for_result();
    max_lag = std::max<Duration>(
        max_lag, cluster.get_time() - start_time - kInterval * static_cast<int64_t>(index));
    ASSERT_LT(max_lag, 1s);
    if (bytes == make_bytes(range)) {
      ++index;
    } else {
      ASSERT_TRUE(is_polling && (bytes == "" || bytes == std::string(range.size(), '\0')));
    }
  }
  fmt::print("max_lag_ms={} lookups={} ranges={} gets={}\n", max_lag / 1ms, lookup_count,
             range_count, get_count);
  EXPECT_LT(received_bytes, kRecordCount * kSlotBytes * 11 / 10);
}

INSTANTIATE_TEST_SUITE_P(IsPolling, FollowingReaderTest, testing::Bool());

}  // namespace
}  // namespace seamfs::simulation
