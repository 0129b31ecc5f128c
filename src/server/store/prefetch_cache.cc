#include "server/store/prefetch_cache.h"

#include <algorithm>

namespace seamfs::store {
namespace {

// Covers the nodes and the allocator's rounding.
constexpr uint64_t kEntryOverheadBytes = 4 * kKiB;

}  // namespace

bool PrefetchCache::reserve_bytes(uint64_t byte_count) {
  const uint64_t charged_bytes = byte_count + kEntryOverheadBytes;
  if (byte_count > credit_bytes_ || reserved_bytes_ + charged_bytes > capacity_bytes_) return false;
  credit_bytes_ -= byte_count;
  reserved_bytes_ += charged_bytes;
  return true;
}

void PrefetchCache::cancel_reservation(uint64_t byte_count) {
  SEAMFS_CHECK(reserved_bytes_ >= byte_count + kEntryOverheadBytes, "byte_count={}", byte_count);
  reserved_bytes_ -= byte_count + kEntryOverheadBytes;
}

void PrefetchCache::insert_payload(LogAddress address, Buffer payload, TimePoint now) {
  const auto entry =
      entries_.insert(entries_.end(), {address, std::move(payload), now + kLifetime});
  SEAMFS_CHECK(positions_.emplace(address, entry).second, "address={}", address);
}

Buffer PrefetchCache::take_payload(LogAddress address) {
  const auto node = positions_.extract(address);
  if (node.empty()) return {};
  Buffer payload = std::move(node.mapped()->payload);
  entries_.erase(node.mapped());
  cancel_reservation(payload.size());
  add_credit(2 * payload.size());
  return payload;
}

void PrefetchCache::expire_payloads(TimePoint now) {
  for (; !entries_.empty() && entries_.front().expiry_time <= now; entries_.pop_front()) {
    positions_.erase(entries_.front().address);
    cancel_reservation(entries_.front().payload.size());
  }
}

void PrefetchCache::add_credit(uint64_t byte_count) {
  credit_bytes_ = std::min(credit_bytes_ + byte_count, capacity_bytes_);
}

}  // namespace seamfs::store
