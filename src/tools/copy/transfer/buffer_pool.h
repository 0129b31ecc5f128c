#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "tools/copy/format/piece.h"

namespace seamfs::copy {

// Bounds the pieces in flight, and with them the memory, over all files. Thread-safe.
class BufferPool {
 public:
  struct Releaser {
    BufferPool* pool = nullptr;
    void operator()(std::byte* buffer) const { pool->release(buffer); }
  };
  using Lease = std::unique_ptr<std::byte, Releaser>;

  explicit BufferPool(size_t capacity) : capacity_(capacity) {}

  // Waits for a buffer of kPieceBytes.
  Lease acquire() {
    std::unique_lock lock(mutex_);
    if (free_buffers_.empty() && buffers_.size() < capacity_) {
      buffers_.push_back(std::make_unique_for_overwrite<std::byte[]>(kPieceBytes));
      return {buffers_.back().get(), {this}};
    }
    condition_.wait(lock, [this] { return !free_buffers_.empty(); });
    Lease lease(free_buffers_.back(), {this});
    free_buffers_.pop_back();
    return lease;
  }

 private:
  void release(std::byte* buffer) {
    const std::lock_guard lock(mutex_);
    free_buffers_.push_back(buffer);
    condition_.notify_one();
  }

  const size_t capacity_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::unique_ptr<std::byte[]>> buffers_;
  std::vector<std::byte*> free_buffers_;
};

}  // namespace seamfs::copy
