#include "shared/common/buffer.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

namespace seamfs {
namespace {

TEST(BufferTest, ForkedChildAllocatesAlthoughAnotherThreadWasAllocating) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers' allocators are not fork-safe";
#endif
  Buffer::allocate_aligned(kMiB);
  const std::jthread allocator([](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) Buffer::allocate_aligned(kMiB);
  });
  for (int attempt = 0; attempt < 100; ++attempt) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      Buffer::allocate_aligned(kMiB);
      _exit(0);
    }
    int status = -1;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0) << "attempt=" << attempt;
  }
}

}  // namespace
}  // namespace seamfs
