#include "tools/survey/record_map.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

// Returns the records that one update lists, after the first.
uint64_t measure_update(uint64_t record_count, std::string& cells) {
  const SurveyLayout layout{.record_bytes = 10, .writer_count = 1000, .record_count = record_count};
  const uint64_t size = layout.get_record_offset(record_count / 2);
  uint64_t listed_bytes = 0;
  RecordMap map(layout, [&](ByteRange range) {
    listed_bytes += range.size();
    return range.size() - (range.end > size / 2 ? 1 : 0);
  });
  EXPECT_TRUE(map.update_cells(size, /*has_holes=*/true));
  EXPECT_EQ(std::exchange(listed_bytes, 0), 64 * 1000 * layout.record_bytes);
  EXPECT_TRUE(map.update_cells(size, /*has_holes=*/true));
  cells = map.format_cells();
  return listed_bytes / layout.record_bytes;
}

TEST(RecordMapTest, CostDoesNotGrowWithTheFile) {
  for (const uint64_t record_count : {uint64_t{1} << 20, uint64_t{1} << 40}) {
    std::string cells;
    EXPECT_EQ(measure_update(record_count, cells), 7000);
    EXPECT_EQ(cells, std::string(32, '#') + std::string(32, '+') + std::string(64, '.'));
  }
}

TEST(RecordMapTest, FilledCellBecomesComplete) {
  uint64_t missing_bytes = 10;
  RecordMap map({.record_bytes = 10}, [&](ByteRange range) {
    return range.size() - (range.begin == 10 ? missing_bytes : 0);
  });
  ASSERT_TRUE(map.update_cells(35, /*has_holes=*/true));
  EXPECT_EQ(map.format_cells(), "#.#+");
  missing_bytes = 0;
  ASSERT_TRUE(map.update_cells(35, /*has_holes=*/true));
  EXPECT_EQ(map.format_cells(), "###+");
}

}  // namespace
}  // namespace seamfs
