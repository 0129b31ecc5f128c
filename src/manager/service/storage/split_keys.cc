#include "manager/service/storage/split_keys.h"

#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

constexpr int kSampleBits = 10;  // One of 1,024 keys. Part of the format.
constexpr int kSplitsPerRead = 3;

}  // namespace

bool SplitKeys::is_sampled(std::string_view key) {
  // A CRC is linear, so similar keys need the multiplication to be sampled independently.
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return compute_record_checksum(key, {}) * kMultiplier >> (64 - kSampleBits) == 0;
}

RangeRead SplitKeys::narrow_range(RangeRead range) const {
  const auto split =
      std::ranges::next(keys_.lower_bound(range.begin), kSplitsPerRead - 1, keys_.end());
  if (split != keys_.end()) range.end = std::min(range.end, keys::make_successor(*split));
  return range;
}

}  // namespace seamfs
