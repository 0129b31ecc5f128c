#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>

#include "shared/common/result.h"

namespace seamfs {

// Hands one result from a callback to a waiting thread. Makes no system call if the result is
// there before wait().
template <typename T>
class Completion {
 public:
  Callback<T> make_callback() {
    return [this](Result<T> result) { complete(std::move(result)); };
  }

  void complete(Result<T> result) {
    // The waiter destroys this object, so the notification must precede the unlock.
    const std::lock_guard lock(mutex_);
    result_.emplace(std::move(result));
    condition_.notify_one();
  }

  [[nodiscard]] bool is_complete() {
    const std::lock_guard lock(mutex_);
    return result_.has_value();
  }

  Result<T> wait() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return result_.has_value(); });
    return std::move(*result_);
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<Result<T>> result_;
};

}  // namespace seamfs
