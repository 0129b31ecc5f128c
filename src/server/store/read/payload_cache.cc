#include "server/store/read/payload_cache.h"

namespace seamfs::store {
namespace {

constexpr uint64_t kEntryOverheadBytes = 128;

}  // namespace

void PayloadCache::insert(LogAddress address, const Buffer& payload) {
  if (!payloads_.try_emplace(address, payload).second) return;
  if (!charges_.empty() && find(charges_.back().address)->shares_allocation(payload)) {
    charges_.back().byte_count -= payload.get_allocation_size();
  } else {
    charged_bytes_ += payload.get_allocation_size();
  }
  charges_.push_back({address, kEntryOverheadBytes + payload.get_allocation_size()});
  charged_bytes_ += kEntryOverheadBytes;
  for (; charged_bytes_ > capacity_bytes_; charges_.pop_front()) {
    payloads_.erase(charges_.front().address);
    charged_bytes_ -= charges_.front().byte_count;
  }
}

const Buffer* PayloadCache::find(LogAddress address) const {
  const auto position = payloads_.find(address);
  return position == payloads_.end() ? nullptr : &position->second;
}

}  // namespace seamfs::store
