#pragma once

#include <map>
#include <span>

#include "shared/common/runtime.h"
#include "shared/common/types.h"

namespace seamfs::fragments {

// The time that each holder has recently added to this target's chains of partial sums. A chain is
// as slow as its slowest holder, so rebuilds leave that one out if the stripe has a spare source.
class HolderDelayTable {
 public:
  // `elapsed_times[i]` is how long the request to `holders[i]` took, with the rest of the chain.
  void record_chain(std::span<const TargetId> holders, std::span<const Duration> elapsed_times);
  // Returns 0 for a holder that was in no chain, which is therefore tried first.
  [[nodiscard]] Duration get_delay(TargetId holder) const;

 private:
  std::map<TargetId, Duration> delays_;
};

}  // namespace seamfs::fragments
