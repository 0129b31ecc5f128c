#include "server/store/worker_pool.h"

#include <gtest/gtest.h>

#include <latch>

namespace seamfs::store {
namespace {

TEST(WorkerPoolTest, BlockedTasksRunConcurrentlyOnNewAndOnIdleThreads) {
  constexpr int kThreadCount = 4;
  WorkerPool pool("test", kThreadCount);
  for (int round = 0; round < 100; ++round) {
    const auto latch = std::make_shared<std::latch>(kThreadCount + 1);
    for (int count = 0; count < kThreadCount; ++count) {
      pool.submit([latch] { latch->arrive_and_wait(); });
    }
    latch->arrive_and_wait();
    EXPECT_TRUE(latch->try_wait());
  }
}

TEST(WorkerPoolTest, TaskKeepsOnlyItsFirstSubmissionForItsOwnThread) {
  std::thread::id submitter;
  std::thread::id successor;
  std::latch second_latch(3);
  WorkerPool pool("test", 2);
  pool.submit([&] {
    submitter = std::this_thread::get_id();
    pool.submit([&] {
      successor = std::this_thread::get_id();
      for (int count = 0; count < 2; ++count) pool.submit([&] { second_latch.arrive_and_wait(); });
    });
  });
  second_latch.arrive_and_wait();
  EXPECT_EQ(successor, submitter);
}

}  // namespace
}  // namespace seamfs::store
