#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "server/store/log_format.h"

namespace seamfs::store {

// Keeps each extent that was read speculatively until its first use, and limits such reads. It
// never evicts one extent for another, so more streams than fit cause no thrashing. After a burst
// of `capacity_bytes`, unused bytes are at most the used ones plus a sixteenth of the demand reads.
class PrefetchCache {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds(10);

  explicit PrefetchCache(uint64_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), credit_bytes_(capacity_bytes) {}

  void record_demand_read(uint64_t byte_count) { add_credit(byte_count / 16); }
  // Returns false if an extent of `byte_count` bytes may not be prefetched now. Otherwise the
  // caller must pass it to insert_payload() or cancel_reservation().
  [[nodiscard]] bool reserve_bytes(uint64_t byte_count);
  void cancel_reservation(uint64_t byte_count);
  // `payload` must have an allocation of its own.
  void insert_payload(LogAddress address, Buffer payload, TimePoint now);
  // Removes and returns the payload, or returns an empty buffer.
  Buffer take_payload(LogAddress address);
  void expire_payloads(TimePoint now);

  [[nodiscard]] bool contains(LogAddress address) const { return positions_.contains(address); }
  [[nodiscard]] uint64_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  struct Entry {
    LogAddress address = 0;
    Buffer payload;
    TimePoint expiry_time;
  };

  void add_credit(uint64_t byte_count);

  uint64_t capacity_bytes_;
  uint64_t credit_bytes_;
  uint64_t reserved_bytes_ = 0;
  std::list<Entry> entries_;  // Oldest first.
  absl::flat_hash_map<LogAddress, std::list<Entry>::iterator> positions_;
};

}  // namespace seamfs::store
