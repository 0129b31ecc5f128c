#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <tuple>

#include "shared/common/types.h"

namespace seamfs {

// Finds the intervals that overlap a range. Intervals are ordered by size class (a power of 4)
// and then by their beginning, so a query costs two tree searches for each size class in use.
//
// `Key` is ordered, and its default value is the smallest.
template <typename Key, typename Value>
class IntervalIndex {
 public:
  // `interval` has 1 to 2^62 bytes.
  void insert(ByteRange interval, const Key& key, Value value) {
    entries_.emplace(make_position(interval, key), Entry{interval.end, std::move(value)});
  }
  void erase(ByteRange interval, const Key& key) { entries_.erase(make_position(interval, key)); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }

  template <typename Visitor>
  void visit_overlapping(ByteRange range, Visitor visitor) const {
    visit_while(range, [&](const Value& value) {
      visitor(value);
      return true;
    });
  }

  // Stops and returns false when `visitor` returns false.
  template <typename Visitor>
  bool visit_while(ByteRange range, Visitor visitor) const {
    auto entry = entries_.begin();
    while (entry != entries_.end()) {
      const unsigned size_class = std::get<0>(entry->first);
      const uint64_t max_size = uint64_t{1} << (2 * size_class);
      const uint64_t lowest_begin = range.begin - std::min(range.begin, max_size - 1);
      for (entry = entries_.lower_bound({size_class, lowest_begin, Key{}});
           entry != entries_.end() && std::get<0>(entry->first) == size_class &&
           std::get<1>(entry->first) < range.end;
           ++entry) {
        if (entry->second.end > range.begin && !visitor(entry->second.value)) return false;
      }
      entry = entries_.lower_bound({size_class + 1, 0, Key{}});
    }
    return true;
  }

 private:
  using Position = std::tuple<unsigned, uint64_t, Key>;
  struct Entry {
    uint64_t end;
    Value value;
  };

  static Position make_position(ByteRange interval, const Key& key) {
    return {(std::bit_width(interval.size() - 1) + 1) / 2, interval.begin, key};
  }

  absl::btree_map<Position, Entry> entries_;
};

}  // namespace seamfs
