#include "client/fuse/caller.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace seamfs {
namespace {

void bind_to_cpu(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  EXPECT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
}

TEST(CallerTest, ThreadThatLacksACpuIsAwaited) {
  const int cpu = sched_getcpu();
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::milliseconds(1500);
  const std::jthread competitor([&] {
    bind_to_cpu(cpu);
    while (std::chrono::steady_clock::now() < end_time) {
    }
  });
  std::atomic<pid_t> thread_id = 0;
  std::atomic<bool> is_inspected = false;
  const std::jthread caller([&] {
    bind_to_cpu(cpu);
    EXPECT_EQ(setpriority(PRIO_PROCESS, gettid(), 19), 0);
    thread_id = gettid();
    while (std::chrono::steady_clock::now() < end_time) std::this_thread::yield();
    is_inspected.wait(false);
  });
  while (thread_id == 0) std::this_thread::yield();
  const auto call = read_system_call(thread_id, /*is_waiting=*/false);
  is_inspected = true;
  is_inspected.notify_one();
  EXPECT_EQ(call.value_or(SystemCall{}).number, SYS_futex);
}

}  // namespace
}  // namespace seamfs
