#include <gtest/gtest.h>

#include "server/store/simulated_store.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kChunkCount = 100;
constexpr uint64_t kWriteBytes = 32 * kKiB;

// A scrub takes about 100 s.
class ScrubberTest : public testing::Test {
 protected:
  static SimulatedDiskOptions make_options() {
    SimulatedDiskOptions options;
    options.store.scrub_bytes_per_second = kWriteBytes;
    options.store.scrub_interval = 1h;
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(subject.restart());
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      ASSERT_TRUE(subject.append_durably(
          make_write(0, 2, index * kChunkBytes, generate_bytes(index, kWriteBytes))));
    }
    subject.store->start_scrub();
  }

  [[nodiscard]] bool is_scrubbing() const { return subject.store->get_statistics().is_scrubbing; }

  void run_and_restart(Duration duration) {
    subject.simulation.run_for(duration);
    ASSERT_TRUE(subject.restart());
  }

  SimulatedStore subject{1, make_options()};
};

TEST_F(ScrubberTest, FinishesAlthoughEachProcessRunsForAFifthOfTheScrub) {
  int restart_count = 0;
  for (; is_scrubbing() && restart_count < 20; ++restart_count) run_and_restart(20s);
  EXPECT_GE(restart_count, 5);
  EXPECT_LE(restart_count, 7);
}

TEST_F(ScrubberTest, RestartsDoNotMoveTheNextScrub) {
  for (int index = 0; index < 6; ++index) run_and_restart(10min);
  EXPECT_FALSE(is_scrubbing());
  subject.simulation.run_for(150s);
  EXPECT_TRUE(is_scrubbing());
}

TEST_F(ScrubberTest, ReportsUnrepairedCorruptionAgainAfterARestart) {
  ASSERT_TRUE(subject.disk.corrupt_payload());
  run_and_restart(200s);
  ASSERT_FALSE(std::exchange(subject.corrupt_chunks, {}).empty());
  EXPECT_EQ(subject.store->get_statistics().damaged_segment_count, 1);
  subject.simulation.run_for(5s);
  EXPECT_FALSE(is_scrubbing());
  EXPECT_FALSE(subject.corrupt_chunks.empty());
}

}  // namespace
}  // namespace seamfs
