#include <numeric>

#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kSlotBytes = 4700;
constexpr uint64_t kHeaderBytes = 240;
constexpr uint64_t kRowSlotCount = 400;

// The parts of a record, relative to its slot, in the order of their writes.
using RecordShape = std::vector<ByteRange>;

std::vector<RecordShape> list_record_shapes() {
  return {{{0, kSlotBytes}},
          {{0, kHeaderBytes}, {kHeaderBytes, kSlotBytes}},
          {{kHeaderBytes, kSlotBytes}, {0, kHeaderBytes}},
          {{0, kSlotBytes}, {8, 16}},
          {{0, kHeaderBytes}, {4000, kSlotBytes}, {kHeaderBytes, 4000}}};
}

class WritePatternTest : public ClientClusterTest {
 protected:
  void write_record(ScriptedFile& file, uint64_t slot) {
    for (const ByteRange part : shape) {
      ASSERT_TRUE(
          file.write(slot * kSlotBytes + part.begin, record.substr(part.begin, part.size())));
    }
  }

  void write_row(ScriptedFile& file, uint64_t row, std::span<const uint64_t> slots) {
    for (const uint64_t slot : slots) write_record(file, row * kRowSlotCount + slot);
    ASSERT_TRUE(file.sync());
  }

  std::vector<uint64_t> draw_slots(size_t count, size_t slot_count = kRowSlotCount) {
    std::vector<uint64_t> slots(slot_count);
    std::iota(slots.begin(), slots.end(), 0);
    for (size_t index = 0; index < count; ++index) {
      std::swap(slots[index], slots[random.draw_integer(index, slot_count - 1)]);
    }
    slots.resize(count);
    return slots;
  }

  // Counts the round trips of all clients since the previous call.
  uint64_t take_round_trip_count() {
    uint64_t total = 0;
    for (size_t index = 0; index < 3; ++index) total += get_statistics(index).lease_round_trips;
    return total - std::exchange(counted_round_trips, total);
  }

  const std::string record = generate_bytes(1, kSlotBytes);
  RecordShape shape = list_record_shapes().front();
  Random random{7};
  uint64_t counted_round_trips = 0;
};

class ChannelTest : public WritePatternTest, public testing::WithParamInterface<size_t> {
 protected:
  // Each of the three clients has a third of `slots`.
  void expect_slots_are_learned(std::span<const uint64_t> slots) {
    for (uint64_t row = 0; row < 16; ++row) {
      if (row == 8) {
        EXPECT_LE(take_round_trip_count(), 3 * (2 * GetParam() + 16));
      }
      for (size_t index = 0; index < 3; ++index) {
        write_row(files[index], row, slots.subspan(index * GetParam(), GetParam()));
      }
    }
    EXPECT_EQ(take_round_trip_count(), 0);
  }
};

TEST_P(ChannelTest, LearnsAscendingSlots) {
  std::vector<uint64_t> slots = draw_slots(3 * GetParam());
  for (size_t index = 0; index < 3; ++index) {
    std::ranges::sort(std::span(slots).subspan(index * GetParam(), GetParam()));
  }
  expect_slots_are_learned(slots);
}

TEST_P(ChannelTest, LearnsSlotsInAnyFixedOrder) {
  expect_slots_are_learned(draw_slots(3 * GetParam()));
}

TEST_P(ChannelTest, LearnsEquallySpacedSlots) {
  std::vector<uint64_t> slots(3 * GetParam());
  for (size_t index = 0; index < slots.size(); ++index) slots[index] = 2 * index;
  expect_slots_are_learned(slots);
}

TEST_P(ChannelTest, LearnsAdjacentSlots) {
  std::vector<uint64_t> slots(3 * GetParam());
  std::iota(slots.begin(), slots.end(), 0);
  expect_slots_are_learned(slots);
}

TEST_P(ChannelTest, NextFileCostsOneRoundTrip) {
  const std::vector<uint64_t> slots = draw_slots(GetParam());
  for (uint64_t row = 0; row < 8; ++row) write_row(files[0], row, slots);
  take_round_trip_count();
  for (const char* name : {"shot-1", "shot-2"}) {
    ScriptedFile file(cluster, 0, name);
    for (uint64_t row = 0; row < 3; ++row) write_row(file, row, slots);
    ASSERT_TRUE(file.close());
    EXPECT_EQ(take_round_trip_count(), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(ChannelCounts, ChannelTest, testing::Values(1, 2, 6, 16, 64));

TEST_F(WritePatternTest, NextSequentialFileCostsOneRoundTrip) {
  const std::string block(10'240, 'x');
  for (const std::string name : {"first", "second", "third"}) {
    ScriptedFile file(cluster, 0, name);
    for (uint64_t index = 0; index < 8; ++index)
      ASSERT_TRUE(file.write(index * block.size(), block));
    ASSERT_TRUE(file.close());
    EXPECT_EQ(take_round_trip_count() == 1, name != "first");
  }
}

TEST_F(WritePatternTest, PresizingByAnotherNodeCostsNoRoundTrip) {
  const std::vector<uint64_t> slots = draw_slots(1);
  for (uint64_t row = 0; row < 8; ++row) write_row(files[0], row, slots);
  ASSERT_TRUE(files[1].truncate(4 * files[0].get_size().value()));
  take_round_trip_count();
  for (uint64_t row = 8; row < 16; ++row) write_row(files[0], row, slots);
  EXPECT_EQ(take_round_trip_count(), 0);
  for (uint64_t row = 16; row < 64; ++row) write_row(files[0], row, slots);
  EXPECT_EQ(take_round_trip_count(), 1);
}

class RecordShapeTest : public WritePatternTest, public testing::WithParamInterface<size_t> {
 protected:
  RecordShapeTest() { shape = list_record_shapes()[GetParam()]; }
};

TEST_P(RecordShapeTest, LearnsSixChannels) {
  const std::vector<uint64_t> slots = draw_slots(6);
  for (uint64_t row = 0; row < 20; ++row) {
    if (row == 4) take_round_trip_count();
    write_row(files[0], row, slots);
  }
  EXPECT_EQ(take_round_trip_count(), 0);
}

TEST_P(RecordShapeTest, LearnsSixteenIndependentPrograms) {
  const std::vector<uint64_t> slots = draw_slots(16);
  std::vector<uint64_t> rows(slots.size());
  for (int count = 0; count < 1000; ++count) {
    if (count == 400) take_round_trip_count();
    const size_t program = random.draw_integer(0, slots.size() - 1);
    write_record(files[0], rows[program]++ * kRowSlotCount + slots[program]);
  }
  EXPECT_EQ(take_round_trip_count(), 0);
}

TEST_P(RecordShapeTest, RecordWithoutPatternCostsOneRoundTripAndNoRevoke) {
  const std::vector<uint64_t> slots = draw_slots(609, 100'000);
  for (size_t index = 0; index < slots.size(); ++index) {
    if (index == 9) take_round_trip_count();
    write_record(files[index % 3], slots[index]);
  }
  EXPECT_LE(take_round_trip_count(), 600);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(get_statistics(index).revokes, 0);
}

INSTANTIATE_TEST_SUITE_P(Shapes, RecordShapeTest,
                         testing::Range(size_t{0}, list_record_shapes().size()));

TEST_F(WritePatternTest, LearnsHeadersPatchedInASecondPass) {
  for (uint64_t slot = 0; slot < 300; ++slot) write_record(files[0], slot);
  ASSERT_TRUE(files[0].sync());
  take_round_trip_count();
  shape = {{0, kHeaderBytes}};
  for (uint64_t slot = 0; slot < 300; ++slot) write_record(files[0], slot);
  EXPECT_LE(take_round_trip_count(), 10);
}

TEST_F(WritePatternTest, LearnsHeadersPatchedTenRecordsLater) {
  constexpr uint64_t kStride = 3 * kSlotBytes;
  for (uint64_t row = 10; row < 100; ++row) {
    if (row == 40) take_round_trip_count();
    ASSERT_TRUE(files[0].save(row * kStride, record));
    ASSERT_TRUE(files[0].save((row - 10) * kStride, "header"));
  }
  EXPECT_EQ(take_round_trip_count(), 0);
}

TEST_F(WritePatternTest, DenseRandomSlotsStartNoSpeculation) {
  uint64_t early_revoke_count = 0;
  const auto count_revokes = [&] {
    return get_statistics(0).revokes + get_statistics(1).revokes + get_statistics(2).revokes;
  };
  for (uint64_t index = 0; index < 1200; ++index) {
    if (index == 200) {
      take_round_trip_count();
      early_revoke_count = count_revokes();
    }
    write_record(files[random.draw_index(3)], 2 * index);
  }
  EXPECT_EQ(take_round_trip_count(), 1000);
  EXPECT_EQ(count_revokes(), early_revoke_count);
}

TEST_F(WritePatternTest, BatchWithoutPatternCostsOneRoundTrip) {
  const std::vector<uint64_t> slots = draw_slots(100, 100'000);
  size_t written_count = 0;
  cluster.get_client_node(0).get_runtime().run_exclusive([&] {
    for (const uint64_t slot : slots) {
      cluster.get_client(0).write(
          files[0].get_handle(),
          copy_to_extents(slot * kSlotBytes, std::as_bytes(std::span(record))),
          [&](const Status& status) { written_count += status ? 1 : 0; });
    }
  });
  ASSERT_TRUE(cluster.run_until([&] { return written_count == slots.size(); }));
  EXPECT_EQ(take_round_trip_count(), 1);
  for (const uint64_t slot : slots) {
    EXPECT_EQ(files[1].read({slot * kSlotBytes, (slot + 1) * kSlotBytes}), record);
  }
}

}  // namespace
}  // namespace seamfs::simulation
