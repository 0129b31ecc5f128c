#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>

namespace seamfs {

// Tells whether its owner is a copy that fork() made. Unlike getpid(), it makes no system call.
class ForkDetector {
 public:
  ForkDetector() {
    [[maybe_unused]] static const int kResult =
        pthread_atfork(nullptr, nullptr, [] { ++process_generation; });
  }

  [[nodiscard]] bool is_inherited() const { return generation_ != process_generation; }

 private:
  static inline std::atomic<uint64_t> process_generation = 0;

  uint64_t generation_ = process_generation;
};

}  // namespace seamfs
