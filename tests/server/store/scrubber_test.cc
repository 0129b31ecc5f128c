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

// Returns the time for 64 MiB, which is a second at the rate that is guaranteed under writes.
Duration measure_scrub(bool has_writes) {
  SimulatedDiskOptions options{.max_latency = 200us, .index_miss_percent = 0};
  options.store.scrub_bytes_per_second = store::LogStoreOptions().scrub_bytes_per_second;
  options.store.step_bytes = kMiB;
  options.store.scrub_interval = 1000h;
  SimulatedStore subject(1, options);
  EXPECT_TRUE(subject.restart());
  const auto write_chunk = [&, bytes = generate_bytes(0, 512 * kKiB)](uint64_t index) {
    EXPECT_TRUE(subject.append_durably(make_write(0, 2, index * kChunkBytes, bytes)));
  };
  for (uint64_t index = 0; index < 128; ++index) write_chunk(index);
  subject.simulation.run_for(5s);
  const Duration start_time = subject.simulation.get_time();
  subject.store->start_scrub();
  while (subject.store->get_statistics().is_scrubbing) {
    if (has_writes) {
      EXPECT_TRUE(subject.append_durably(make_write(0, 2, 0, generate_bytes(0, 1))));
    }
    subject.simulation.run_for(100us);
  }
  return subject.simulation.get_time() - start_time;
}

TEST(ScrubberRateTest, ReadsAnIdleDiskWithoutPausesAndYieldsToWrites) {
  const Duration idle_time = measure_scrub(/*has_writes=*/false);
  EXPECT_LT(idle_time, 250ms);
  EXPECT_GT(measure_scrub(/*has_writes=*/true), 4 * idle_time);
}

}  // namespace
}  // namespace seamfs
