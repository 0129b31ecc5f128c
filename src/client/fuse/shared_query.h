#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <mutex>

#include "client/filesystem/client.h"

namespace seamfs {

// Runs one query at a time, so that the results are in order. Concurrent callers share a query,
// but never one that began before their call. Thread-safe.
class SharedQuery {
 public:
  Result<FileAttributes> run_query(absl::FunctionRef<Result<FileAttributes>()> query) {
    std::unique_lock lock(mutex_);
    const uint64_t required_count = started_count_ + 1;
    query_finished_.wait(lock, [&] {
      return finished_count_ >= required_count || finished_count_ == started_count_;
    });
    if (finished_count_ >= required_count) return last_result_;
    ++started_count_;
    lock.unlock();
    auto result = query();
    lock.lock();
    last_result_ = result;
    ++finished_count_;
    query_finished_.notify_all();
    return result;
  }

 private:
  std::mutex mutex_;
  std::condition_variable query_finished_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  Result<FileAttributes> last_result_;
};

}  // namespace seamfs
