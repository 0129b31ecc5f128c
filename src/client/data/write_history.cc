#include "client/data/write_history.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "shared/common/range_set.h"

namespace seamfs::client {
namespace {

constexpr size_t kMinRepeatedWriteCount = 8;
// This many repeated writes prove a longer period, unless a shorter one explains them.
constexpr size_t kConclusiveWriteCount = 16;
constexpr double kMaxChanceProbability = 0.0002;

}  // namespace

void WriteHistory::record_write(ByteRange range) {
  if (writes_.size() == kMaxWriteCount) writes_.pop_front();
  writes_.push_back(range);
}

// Counts the most recent writes that lie `stride` bytes above the one `period` writes earlier.
size_t WriteHistory::count_repeated_writes(size_t period, uint64_t stride) const {
  size_t age = 0;
  for (; age + period < writes_.size(); ++age) {
    const ByteRange earlier = get_write(age + period);
    if (get_write(age) != ByteRange{earlier.begin + stride, earlier.end + stride}) break;
  }
  return age;
}

std::vector<WritePattern> WriteHistory::find_periodic_patterns() const {
  // Equally spaced channels repeat within a row too, so the longest repetition decides.
  size_t best_period = 0;
  size_t best_count = kMinRepeatedWriteCount - 1;
  for (size_t period = 1; period + best_count < writes_.size(); ++period) {
    if (get_write(period).begin >= get_write(0).begin) continue;
    const size_t count =
        count_repeated_writes(period, get_write(0).begin - get_write(period).begin);
    const bool is_proven = count > period || (best_period == 0 && count >= kConclusiveWriteCount);
    if (!is_proven || count <= best_count) continue;
    best_period = period;
    best_count = count;
  }
  if (best_period == 0) return {};

  const uint64_t stride = get_write(0).begin - get_write(best_period).begin;
  RangeSet slots;
  for (size_t age = 1; age <= best_period; ++age) slots.insert(get_write(age));
  std::vector<WritePattern> patterns;
  for (const ByteRange slot : slots.list_ranges()) {
    patterns.push_back({slot.begin + stride, std::min(slot.size(), stride), stride});
  }
  return patterns;
}

std::optional<WritePattern> WriteHistory::find_slot_pattern() const {
  if (writes_.empty()) return std::nullopt;
  const ByteRange last = writes_.back();
  std::vector<uint64_t> distances;
  for (const ByteRange write : writes_) {
    if (write.size() == last.size() && write.begin < last.begin) {
      distances.push_back(last.begin - write.begin);
    }
  }
  const absl::flat_hash_set<uint64_t> distance_set(distances.begin(), distances.end());
  uint64_t stride = 0;
  uint64_t predecessor_count = 2;
  uint64_t grid_bytes = 0;
  for (const uint64_t distance : distances) {
    if (grid_bytes == 0 || distance % grid_bytes != 0) grid_bytes = std::gcd(grid_bytes, distance);
    if (distance <= last.size()) continue;
    uint64_t count = 1;
    while (distance_set.contains((count + 1) * distance)) ++count;
    if (count <= predecessor_count) continue;
    stride = distance;
    predecessor_count = count;
  }
  if (stride == 0) return std::nullopt;

  // Compare with a writer that occupies the same fraction of the grid at random.
  const uint64_t span_bytes = predecessor_count * stride;
  const auto occupied_count = std::ranges::count_if(
      distance_set, [span_bytes](uint64_t distance) { return distance <= span_bytes; });
  const double density = 1.0 * occupied_count * grid_bytes / span_bytes;
  if (distances.size() * std::pow(density, predecessor_count - 1) > kMaxChanceProbability) {
    return std::nullopt;
  }
  return WritePattern{last.begin, last.size(), stride};
}

}  // namespace seamfs::client
