#pragma once

#include <map>
#include <memory>

#include "client/data/cache/memory_budget.h"
#include "shared/common/buffer.h"

namespace seamfs::client {

// Charges a received frame to the budget once, however many cache entries have slices of it.
class FrameCharges {
 public:
  explicit FrameCharges(MemoryBudget& budget) : budget_(budget) {}

  // Returns a charge for the allocations of `extents` and for `other_bytes`, which must not outlive
  // this object. Evicts nothing, so the budget may be exceeded.
  MemoryBudget::Charge make_charge(const ExtentList& extents, uint64_t other_bytes);

 private:
  struct AllocationOrder {
    bool operator()(const Buffer& left, const Buffer& right) const {
      return !left.shares_allocation(right) && std::less()(left.data(), right.data());
    }
  };

  MemoryBudget& budget_;
  std::map<Buffer, MemoryBudget::Charge::weak_type, AllocationOrder> charges_;
};

}  // namespace seamfs::client
