#pragma once

#include <absl/time/time.h>

#include <optional>

#include "tools/copy/transfer/buffer_pool.h"
#include "tools/copy/transfer/progress.h"
#include "tools/copy/transfer/rate_limiter.h"

namespace seamfs::copy {

struct CopyOptions {
  size_t job_count = 8;
  uint64_t bytes_per_second = 0;  // 0: no limit.
  uint64_t shard_index = 0;
  uint64_t shard_count = 0;  // 0: the work is not divided.
  bool is_following = false;
  bool discards_replaced_bytes = false;
  bool allows_replacement = false;
  bool repairs_destination = false;
  bool salvages_source = false;
  std::optional<absl::Time> undo_time;  // The source is a copy, as it was before this time.
};

// What all files of one command share.
struct Context {
  Context(const CopyOptions& copy_options, RateLimiter& shared_limiter, Progress& shared_progress)
      : options(copy_options),
        limiter(shared_limiter),
        progress(shared_progress),
        buffers(options.job_count) {}

  const CopyOptions options;
  RateLimiter& limiter;
  Progress& progress;
  BufferPool buffers;
};

}  // namespace seamfs::copy
