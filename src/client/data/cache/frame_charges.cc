#include "client/data/cache/frame_charges.h"

#include <vector>

namespace seamfs::client {

MemoryBudget::Charge FrameCharges::make_charge(const ExtentList& extents, uint64_t other_bytes) {
  auto parts = std::make_shared<std::vector<MemoryBudget::Charge>>();
  parts->push_back(budget_.make_charge(other_bytes));
  for (const Extent& extent : extents) {
    const auto entry = charges_.try_emplace(extent.data).first;
    MemoryBudget::Charge shared = entry->second.lock();
    if (!shared) {
      shared = {this, [entry, charge = budget_.make_charge(extent.data.get_allocation_size())](
                          FrameCharges* self) { self->charges_.erase(entry); }};
      entry->second = shared;
    }
    parts->push_back(std::move(shared));
  }
  return parts;
}

}  // namespace seamfs::client
