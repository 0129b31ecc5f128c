#include "server/fragments/maintenance/collection_scan.h"

#include <gtest/gtest.h>

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

TEST(CollectionScanTest, CropsThatFreeNothingEndTheReclamation) {
  TimePoint now{};
  CollectionScan scan({}, 0, now);
  scan.record_crop(2, {1, 2}, now);
  EXPECT_TRUE(scan.is_reclaiming(now));
  for (int count = 0; count < 120; ++count) scan.record_crop(2, {1, 2}, now += 500ms);
  EXPECT_FALSE(scan.is_reclaiming(now));

  scan.record_crop(2, {1, 2}, now += 60s);
  EXPECT_TRUE(scan.is_reclaiming(now));
}

}  // namespace
}  // namespace seamfs::fragments
