#include "tools/copy/transfer/parallel.h"

#include <mutex>
#include <thread>
#include <vector>

namespace seamfs::copy {

Status run_in_parallel(size_t count, size_t thread_count,
                       const std::function<Status(size_t)>& run) {
  std::mutex mutex;
  size_t next_index = 0;
  Status status;
  const auto run_worker = [&] {
    for (std::unique_lock lock(mutex); status && next_index < count;) {
      const size_t index = next_index++;
      lock.unlock();
      Status result = run(index);
      lock.lock();
      if (status) status = std::move(result);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(count, thread_count)) threads.emplace_back(run_worker);
  run_worker();
  threads.clear();
  return status;
}

}  // namespace seamfs::copy
