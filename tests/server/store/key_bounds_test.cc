#include "server/store/index/key_bounds.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace seamfs::store {
namespace {

TEST(KeyBoundsTest, ExcludesOnlyNewKeysOfTrackedFiles) {
  constexpr uint64_t kStripe = uint64_t{3} << 32 | 7;
  KeyBounds bounds(16);
  EXPECT_TRUE(bounds.may_contain(5, kStripe));
  bounds.start_tracking(5);
  bounds.record_write(5, kStripe);
  EXPECT_TRUE(bounds.may_contain(4, kStripe + 1));
  EXPECT_TRUE(bounds.may_contain(5, kStripe));
  EXPECT_FALSE(bounds.may_contain(5, kStripe + 1));
  EXPECT_FALSE(bounds.may_contain(5, 7));
  EXPECT_FALSE(bounds.may_contain(6, kStripe));
}

TEST(KeyBoundsTest, NeverExcludesAWrittenKeyAfterAnOverflow) {
  std::mt19937_64 engine(1);
  KeyBounds bounds(8);
  bounds.start_tracking(0);
  std::vector<std::pair<uint64_t, uint64_t>> keys;
  for (uint64_t step = 0; step < 500; ++step) {
    const uint64_t primary = step / 10 + engine() % 4;
    keys.emplace_back(primary, engine() & 0x3'0000'00ff);
    bounds.record_write(primary, keys.back().second);
    for (const auto& key : keys) ASSERT_TRUE(bounds.may_contain(key.first, key.second));
  }
  EXPECT_FALSE(bounds.may_contain(100, 0));
}

}  // namespace
}  // namespace seamfs::store
