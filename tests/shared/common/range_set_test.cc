#include "shared/common/range_set.h"

#include <gtest/gtest.h>

#include "shared/common/byte_model.h"

namespace seamfs {
namespace {

void expect_equal_queries(const RangeSet& set, const ByteModel& model, ByteRange window) {
  EXPECT_EQ(set.list_ranges(window), model.list_runs(window));
  EXPECT_EQ(set.list_gaps(window), model.list_runs(window, false));
  EXPECT_EQ(set.find_first(window), model.find_first(window));
  EXPECT_EQ(set.contains(window), model.contains(window));
  EXPECT_EQ(set.overlaps(window), model.find_first(window).has_value());

  const auto runs = model.list_runs(kWholeFile);
  EXPECT_EQ(set.list_ranges(), runs);
  EXPECT_EQ(set.get_range_count(), runs.size());
  EXPECT_EQ(set.get_bounds(),
            (runs.empty() ? ByteRange{} : ByteRange{runs.front().begin, runs.back().end}));
}

TEST(RangeSetTest, MatchesByteModel) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    RangeGenerator generator(seed);
    RangeSet set;
    ByteModel model(generator.get_base());
    for (int step = 0; step < 60; ++step) {
      const ByteRange range = generator.draw_range();
      const bool is_insertion = generator.draw_boolean(0.5);
      is_insertion ? set.insert(range) : set.erase(range);
      model.assign(range, is_insertion);
      expect_equal_queries(set, model, generator.draw_range());
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
  }
}

TEST(RangeSetTest, IgnoresReversedRanges) {
  RangeSet set({10, 20});
  set.insert({40, 30});
  set.erase({18, 12});
  EXPECT_EQ(set, RangeSet({10, 20}));
  EXPECT_FALSE(set.overlaps({18, 12}));
}

}  // namespace
}  // namespace seamfs
