#include "server/store/read/payload_cache.h"

#include <gtest/gtest.h>

namespace seamfs::store {
namespace {

TEST(PayloadCacheTest, ChargesSmallSliceForItsWholeAllocation) {
  PayloadCache cache(3 * kMiB);
  for (LogAddress address = 0; address < 10; ++address) {
    cache.insert(address, Buffer::allocate(kMiB).slice(0, 1));
  }
  EXPECT_EQ(cache.find(7), nullptr);
  EXPECT_NE(cache.find(8), nullptr);
}

TEST(PayloadCacheTest, ChargesSharedAllocationOnce) {
  PayloadCache cache(2 * kMiB);
  const Buffer frame = Buffer::allocate(kMiB);
  for (LogAddress address = 0; address < 100; ++address) {
    cache.insert(address, frame.slice(address, 1));
  }
  EXPECT_NE(cache.find(0), nullptr);
  cache.insert(100, Buffer::allocate(kMiB));
  EXPECT_EQ(cache.find(99), nullptr);
  EXPECT_NE(cache.find(100), nullptr);
}

}  // namespace
}  // namespace seamfs::store
