#include "shared/rpc/event_loop.h"

#include <sys/eventfd.h>

#include <array>
#include <csignal>

#include "shared/rpc/transport_fixture.h"

namespace seamfs::rpc {
namespace {

FileDescriptor open_readable_descriptor() { return FileDescriptor(eventfd(1, EFD_CLOEXEC)); }

TEST(EventLoopTest, WakesForEachTaskOfConcurrentThreads) {
  EventLoop loop("test");
  std::array<std::jthread, 3> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&loop] {
      for (int count = 0; count < 1000; ++count) {
        const auto results = std::make_shared<BlockingQueue<bool>>();
        loop.post_task([&loop, results] { results->push_value(loop.is_current_thread()); });
        EXPECT_TRUE(results->pop_value());
      }
    });
  }
  EXPECT_FALSE(loop.is_current_thread());
}

TEST(EventLoopTest, EndlessTasksAndAReadyDescriptorTakeTurns) {
  const FileDescriptor descriptor = open_readable_descriptor();
  BlockingQueue<int> task_counts;
  int task_count = 0;
  std::function<void()> repeat_task;
  EventLoop loop("test");
  repeat_task = [&] {
    ++task_count;
    loop.post_task(repeat_task);
  };
  loop.post_task([&] {
    repeat_task();
    EXPECT_TRUE(loop.watch_descriptor(descriptor.get(), EPOLLIN,
                                      [&, event_count = 0](uint32_t /*events*/) mutable {
                                        if (++event_count <= 2) task_counts.push_value(task_count);
                                      }));
  });
  const int first_count = task_counts.pop_value();
  EXPECT_GT(task_counts.pop_value(), first_count);
}

TEST(EventLoopTest, UnwatchedHandlerOutlivesItsRoundOnly) {
  const std::array descriptors{open_readable_descriptor(), open_readable_descriptor()};
  BlockingQueue<int> final_counts;
  EventLoop loop("test");
  loop.post_task([&] {
    const std::shared_ptr<int> call_count(new int(0), [&](const int* count) {
      final_counts.push_value(*count);
      delete count;
    });
    for (const FileDescriptor& watched : descriptors) {
      EXPECT_TRUE(
          loop.watch_descriptor(watched.get(), EPOLLIN, [&, call_count](uint32_t /*events*/) {
            for (const FileDescriptor& other : descriptors) loop.unwatch_descriptor(other.get());
            ++*call_count;
          }));
    }
  });
  EXPECT_EQ(final_counts.pop_value(), 2);
}

TEST(EventLoopTest, StoppedLoopDestroysItsTasksWithoutRunningThem) {
  const auto has_run = std::make_shared<bool>(false);
  {
    EventLoop loop("test");
    loop.stop();
    loop.post_task([has_run] { *has_run = true; });
  }
  EXPECT_FALSE(*has_run);
  EXPECT_EQ(has_run.use_count(), 1);
}

TEST(EventLoopTest, FailureToStartTheThreadRestoresTheSignalMask) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  pthread_attr_t attributes;
  ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
  size_t default_stack_size = 0;
  pthread_attr_getstacksize(&attributes, &default_stack_size);
  const auto set_default_stack_size = [&](size_t size) {
    pthread_attr_setstacksize(&attributes, size);
    EXPECT_EQ(pthread_setattr_default_np(&attributes), 0);
  };

  set_default_stack_size(size_t{1} << 60);  // Exceeds the address space.
  EXPECT_THROW(EventLoop("test"), std::system_error);
  set_default_stack_size(default_stack_size);
  pthread_attr_destroy(&attributes);

  pthread_sigmask(SIG_BLOCK, nullptr, &signals);
  EXPECT_EQ(sigismember(&signals, SIGTERM), 0);
}

}  // namespace
}  // namespace seamfs::rpc
