#include "client/data/prefetch/pattern_detector.h"

#include <gtest/gtest.h>

#include "shared/cluster/file_layout.h"
#include "simulation/runtime/random.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kRecordBytes = 47008;
constexpr uint64_t kStride = 400 * kRecordBytes;
constexpr uint64_t kBase = 3000 * kGiB;

ByteRange get_slot(uint64_t index, uint64_t length = kRecordBytes) {
  return {kBase + index * kStride, kBase + index * kStride + length};
}

PatternDetector record_writes(std::initializer_list<ByteRange> writes) {
  PatternDetector detector;
  for (const ByteRange range : writes) detector.record_write(range);
  return detector;
}

SlotPattern get_pattern_from(uint64_t index) {
  return {get_slot(index).begin, kRecordBytes, kStride};
}

TEST(PatternDetectorTest, NeedsThreeRecords) {
  EXPECT_FALSE(record_writes({get_slot(0), get_slot(1)}).find_strided_pattern());
  EXPECT_EQ(record_writes({get_slot(0), get_slot(1), get_slot(2)}).find_strided_pattern(),
            get_pattern_from(2));
}

TEST(PatternDetectorTest, MergesHeaderAndSamples) {
  PatternDetector detector;
  for (const uint64_t index : {0, 1}) {
    detector.record_write(get_slot(index, 240));
    detector.record_write({get_slot(index).begin + 240, get_slot(index).end});
    EXPECT_FALSE(detector.find_sequential_pattern());
  }
  detector.record_write(get_slot(2, 240));
  EXPECT_EQ(detector.find_strided_pattern(), get_pattern_from(2));
}

TEST(PatternDetectorTest, ToleratesFileHeaderBetweenRecords) {
  const ByteRange header{0, 3600};
  EXPECT_EQ(record_writes({header, get_slot(0), header, get_slot(1), header, get_slot(2)})
                .find_strided_pattern(),
            get_pattern_from(2));
}

TEST(PatternDetectorTest, ToleratesSwappedRecordsButNotDescendingOnes) {
  EXPECT_EQ(record_writes({get_slot(0), get_slot(2), get_slot(1)}).find_strided_pattern(),
            get_pattern_from(1));
  EXPECT_FALSE(record_writes({get_slot(2), get_slot(1), get_slot(0)}).find_strided_pattern());
}

TEST(PatternDetectorTest, FileHeaderBeforeFirstRecordIsNotSequential) {
  EXPECT_FALSE(record_writes({{0, 3200}, {3200, 3600}, {3600, 3840}, {3840, 3600 + kRecordBytes}})
                   .find_sequential_pattern());
}

TEST(PatternDetectorTest, FindsSequentialWrites) {
  EXPECT_EQ(record_writes({{0, 100}, {100, 200}, {200, 300}}).find_sequential_pattern(),
            (SlotPattern{200, 100, 100}));
}

TEST(PatternDetectorTest, FindsNothingInRandomWrites) {
  simulation::Random random(1);
  PatternDetector detector;
  for (int count = 0; count < 10000; ++count) {
    const uint64_t offset = random.draw_integer(0, kBase) / 4096 * 4096;
    detector.record_write({offset, offset + 4096});
    ASSERT_FALSE(detector.find_strided_pattern() || detector.find_sequential_pattern());
  }
}

TEST(ListGroupsTest, ContainsTheGroupOfEverySlotByte) {
  simulation::Random random(2);
  for (int round = 0; round < 2000; ++round) {
    const FileLayout layout{random.generate(), static_cast<uint32_t>(random.draw_integer(1, 60))};
    const uint64_t length = random.draw_integer(1, 2 * kChunkBytes);
    const StridedRange slots{random.draw_integer(0, kBase), length,
                             length + random.draw_integer(0, 9 * kChunkBytes),
                             random.draw_integer(1, 30)};
    const std::vector<GroupId> groups = list_groups(layout, slots);
    for (uint64_t index = 0; index < slots.count; ++index) {
      for_each_piece(slots.get_slot(index), [&](ByteRange piece) {
        EXPECT_EQ(std::ranges::count(groups, layout.get_group(piece.begin)), 1);
      });
    }
    if (slots.count == 1) {
      EXPECT_LE(groups.size(), 3);
    }
  }
}

}  // namespace
}  // namespace seamfs::client
