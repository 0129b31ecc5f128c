#include "client/fuse/kernel/possible_sizes.h"

#include <algorithm>

namespace seamfs {
namespace {

// Only a file that is open for writing, grows on other nodes and is not written here gets so many.
constexpr size_t kMaxSupersededCount = 4096;

}  // namespace

void PossibleSizes::insert(uint64_t size) { current_sizes_[size] = advance_sequence(); }

void PossibleSizes::supersede(ByteRange range, Sequence limit) {
  for (auto entry = current_sizes_.lower_bound(range.begin);
       entry != current_sizes_.end() && entry->first < range.end;) {
    if (entry->second < limit) {
      superseded_sizes_[entry->first] = advance_sequence();
      entry = current_sizes_.erase(entry);
    } else {
      ++entry;
    }
  }
  while (superseded_sizes_.size() > kMaxSupersededCount) {
    const auto [size, sequence] = *superseded_sizes_.begin();
    superseded_sizes_.erase(size);
    merged_sizes_ = {merged_sizes_.empty() ? size : std::min(merged_sizes_.begin, size),
                     std::max(merged_sizes_.end, size + 1)};
    merged_sequence_ = std::max(merged_sequence_, sequence);
  }
}

void PossibleSizes::erase_superseded(uint64_t end) {
  superseded_sizes_.erase(superseded_sizes_.begin(), superseded_sizes_.lower_bound(end));
  merged_sizes_.begin = std::max(merged_sizes_.begin, end);
  if (merged_sizes_.begin >= merged_sizes_.end) merged_sizes_ = {};
}

bool PossibleSizes::contains(uint64_t size, Sequence start) const {
  const auto superseded = superseded_sizes_.find(size);
  return current_sizes_.contains(size) ||
         (superseded != superseded_sizes_.end() && superseded->second > start) ||
         (merged_sizes_.begin <= size && size < merged_sizes_.end && merged_sequence_ > start);
}

uint64_t PossibleSizes::get_max_size() const {
  uint64_t max_size = merged_sizes_.end;
  for (const auto* sizes : {&current_sizes_, &superseded_sizes_}) {
    if (!sizes->empty()) max_size = std::max(max_size, sizes->rbegin()->first);
  }
  return max_size;
}

bool PossibleSizes::has_current_size(ByteRange range) const {
  const auto entry = current_sizes_.lower_bound(range.begin);
  return entry != current_sizes_.end() && entry->first < range.end;
}

}  // namespace seamfs
