#include "client/data/flush/hot_group_detector.h"

#include <gtest/gtest.h>

namespace seamfs::client {
namespace {

using namespace std::chrono_literals;

class HotGroupDetectorTest : public ::testing::Test {
 protected:
  // Saves `batch_count` batches, each after `idle_time`. Returns how many were stripes.
  int count_stripes(int batch_count, Duration commit_latency, Duration stripe_latency,
                    Duration idle_time = {}) {
    int stripe_count = 0;
    for (int index = 0; index < batch_count; ++index) {
      now_ += idle_time;
      detector_.start_batch(now_);
      if (detector_.choose_stripe(now_)) {
        ++stripe_count;
        now_ += stripe_latency;
        detector_.record_small_stripe_latency(stripe_latency);
      }
      now_ += commit_latency;
      detector_.record_commit(now_ - commit_latency, now_);
    }
    return stripe_count;
  }

 private:
  HotGroupDetector detector_;
  TimePoint now_;
};

TEST_F(HotGroupDetectorTest, FastGroupGetsEveryBatchInline) {
  EXPECT_EQ(count_stripes(1000, 7ms, 1ms), 0);
}

TEST_F(HotGroupDetectorTest, UniformlySlowClusterGetsOneStripeInTwoSeconds) {
  count_stripes(200, 20ms, 15ms);
  EXPECT_EQ(count_stripes(1000, 20ms, 15ms), 10);
}

TEST_F(HotGroupDetectorTest, HotGroupGetsNoInlineBatchUntilItsQueueIsEmpty) {
  count_stripes(10, 30ms, 5ms);
  EXPECT_EQ(count_stripes(100, 30ms, 5ms), 100);
  EXPECT_EQ(count_stripes(100, 12ms, 5ms), 100);
  EXPECT_LE(count_stripes(100, 7ms, 5ms), 3);
}

TEST_F(HotGroupDetectorTest, IdleWriterBypassesOnlyAGroupWhoseCommitsAreLong) {
  EXPECT_EQ(count_stripes(100, 30ms, 5ms, /*idle_time=*/40ms), 0);
  EXPECT_GE(count_stripes(100, 30ms, 5ms, /*idle_time=*/10ms), 90);
  EXPECT_GE(count_stripes(100, 80ms, 5ms, /*idle_time=*/1s), 90);
}

TEST(HotGroupDetectorInlineTest, WaitForABatchCausesNoStripe) {
  HotGroupDetector detector;
  for (int index = 0; index < 20; ++index) detector.record_inline_commit({}, TimePoint(55ms), 45ms);
  EXPECT_FALSE(detector.choose_stripe({}));
  for (int index = 0; index < 20; ++index) detector.record_inline_commit({}, TimePoint(55ms), 1ms);
  EXPECT_TRUE(detector.choose_stripe({}));
}

TEST_F(HotGroupDetectorTest, SlowFirstStripeDelaysTheDetectionByOneProbe) {
  EXPECT_EQ(count_stripes(3, 30ms, 60ms), 1);
  EXPECT_GE(count_stripes(20, 30ms, 5ms), 17);
}

}  // namespace
}  // namespace seamfs::client
