#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "shared/common/result.h"

namespace seamfs::copy {

// The counters of one command. Thread-safe.
struct Progress {
  // Prints one line on standard error, and counts it.
  void report_failure(const std::string& subject, const Error& error);

  std::atomic<int64_t> pending_bytes = 0;  // An upper bound of what is left to read.
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> replaced_bytes = 0;
  std::atomic<uint64_t> file_count = 0;
  std::atomic<uint64_t> failure_count = 0;
  std::atomic<uint64_t> salvaged_file_count = 0;  // These lack bytes that their source had.
};

// A part of Progress::pending_bytes, which it withdraws at its destruction. Thread-safe.
class PendingBytes {
 public:
  PendingBytes(Progress& progress, uint64_t byte_count)
      : progress_(progress), byte_count_(byte_count) {
    progress_.pending_bytes += byte_count_;
  }
  ~PendingBytes() { subtract(byte_count_); }

  void subtract(uint64_t byte_count) {
    byte_count_ -= byte_count;
    progress_.pending_bytes -= byte_count;
  }

 private:
  Progress& progress_;
  std::atomic<int64_t> byte_count_;
};

// Returns a thread that prints the progress and the remaining time on standard error.
std::jthread start_progress_output(const Progress& progress);

}  // namespace seamfs::copy
