#include "shared/common/strided_range.h"

#include <gtest/gtest.h>

#include "shared/common/byte_model.h"

namespace seamfs {
namespace {

// Walks the slots of both patterns in ascending order.
std::optional<uint64_t> find_common_by_merging(const StridedRange& left, const StridedRange& right,
                                               ByteRange window) {
  uint64_t left_index = 0;
  uint64_t right_index = 0;
  while (left_index < left.count && right_index < right.count) {
    const ByteRange left_slot = left.get_slot(left_index);
    const ByteRange right_slot = right.get_slot(right_index);
    const ByteRange common = left_slot.intersect(right_slot).intersect(window);
    if (!common.empty()) return common.begin;
    ++(left_slot.end < right_slot.end ? left_index : right_index);
  }
  return std::nullopt;
}

TEST(StridedRangeTest, MatchesByteModel) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    RangeGenerator generator(seed);
    for (int step = 0; step < 300; ++step) {
      const StridedRange left = generator.draw_pattern();
      const StridedRange right = generator.draw_pattern();
      const ByteRange window = generator.draw_boolean(0.3) ? kWholeFile : generator.draw_range();
      const ByteModel model(generator.get_base(), left);
      EXPECT_TRUE(left.is_valid());
      EXPECT_EQ(left.find_first(window), model.find_first(window));
      EXPECT_EQ(left.find_first_common(right, window),
                model.intersect({generator.get_base(), right}).find_first_offset(window));
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
  }
}

TEST(StridedRangeTest, FindsFirstCommonOffsetOfLargePatterns) {
  int common_count = 0;
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    simulation::Random random(seed);
    const uint64_t scale = random.choose_value<uint64_t>({47'008, 19 * kMiB, uint64_t{1} << 49});
    const auto draw_pattern = [&] {
      return StridedRange{3000 * kGiB + random.draw_integer(0, 3 * scale),
                          random.draw_integer(1, scale / 1000),
                          random.draw_integer(scale, 2 * scale), random.draw_integer(1, 3000)};
    };
    const StridedRange left = draw_pattern();
    const StridedRange right = draw_pattern();
    const ByteRange window{3000 * kGiB + random.draw_integer(0, 500 * scale), kMaxFileBytes};
    const auto expected = find_common_by_merging(left, right, window);
    ASSERT_EQ(left.find_first_common(right, window), expected) << "seed=" << seed;
    common_count += expected.has_value() ? 1 : 0;
  }
  EXPECT_GT(common_count, 500);
}

TEST(StridedRangeTest, RejectsInvalidPatterns) {
  EXPECT_FALSE((StridedRange{0, 0, 1, 1}.is_valid()));
  EXPECT_FALSE((StridedRange{0, 2, 1, 1}.is_valid()));
  EXPECT_FALSE((StridedRange{0, 1, 1, 0}.is_valid()));
  EXPECT_FALSE((StridedRange{kMaxFileBytes, 1, 1, 1}.is_valid()));
  EXPECT_FALSE((StridedRange{UINT64_MAX, 1, 1, 1}.is_valid()));
  EXPECT_FALSE((StridedRange{0, 1, uint64_t{1} << 32, (uint64_t{1} << 32) + 1}.is_valid()));
  EXPECT_TRUE((StridedRange{kMaxFileBytes - 1, 1, 1, 1}.is_valid()));
}

TEST(LeaseRegionTest, MatchesByteModel) {
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    RangeGenerator generator(seed);
    LeaseRegion region{generator.draw_pattern(), RangeSet(kWholeFile)};
    ByteModel model(generator.get_base(), region.pattern);
    for (int step = 0; step < 12; ++step) {
      const ByteRange released = generator.draw_range();
      region.windows.erase(released);
      model.assign(released, false);

      const ByteRange window = generator.draw_range();
      const StridedRange other = generator.draw_pattern();
      EXPECT_EQ(region.find_first(window), model.find_first(window));
      EXPECT_EQ(region.contains(window), !window.empty() && model.contains(window));
      EXPECT_EQ(region.empty(), !model.find_first(kWholeFile));
      EXPECT_EQ(region.find_first_common(other, window),
                model.intersect({generator.get_base(), other}).find_first_offset(window));
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
  }
}

}  // namespace
}  // namespace seamfs
