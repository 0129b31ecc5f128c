#pragma once

#include <algorithm>

#include "shared/common/types.h"

namespace seamfs {

// The space of one disk, and the limits at which each kind of write stops. See
// docs/internals/space.md.
struct TargetSpace {
  // In percent of the margin, ascending. Below the first, only clients' replicated writes continue.
  enum class Limit {
    kRewrites = 25,       // The target refuses the fragments of rewritten stripes.
    kMoves = 100,         // The target refuses resyncs and repairs.
    kReplicas = 125,      // The manager moves groups to other targets.
    kFragments = 150,     // The target refuses the fragments of new stripes.
    kWeight = 200,        // The manager sets the target's weight in its stripe sets to 0.
    kWeightReturn = 250,  // A weight of 0 stays.
    kBalancing = 400,     // The manager assigns it only groups that need another holder.
  };

  uint64_t capacity_bytes = 0;
  uint64_t stored_bytes = 0;
  // What writes may still use: free and reclaimable bytes, less the reserve for compaction.
  uint64_t available_bytes = 0;
  // What the log can take beyond that, even if another program has filled the file system. Known
  // only on the target itself.
  uint64_t preallocated_bytes = 0;

  // The margin ignores the bytes of other users of the file system.
  [[nodiscard]] uint64_t get_limit_bytes(Limit limit) const {
    const uint64_t margin_bytes =
        std::max((stored_bytes + available_bytes) / 25, std::min(128 * kMiB, capacity_bytes / 10));
    return margin_bytes / 100 * static_cast<uint64_t>(limit);
  }
  [[nodiscard]] uint64_t get_bytes_above(Limit limit) const {
    return available_bytes - std::min(available_bytes, get_limit_bytes(limit));
  }
  [[nodiscard]] bool is_above(Limit limit) const { return get_bytes_above(limit) > 0; }
};

}  // namespace seamfs
