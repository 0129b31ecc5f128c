#include "client/data/prefetch/access_history.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "shared/common/range_set.h"

namespace seamfs::client {
namespace {

constexpr size_t kMinRepeatedAccessCount = 8;
// This many repeated accesses prove a longer period, unless a shorter one explains them.
constexpr size_t kConclusiveAccessCount = 16;
constexpr size_t kMaxRecordPartCount = 4;
constexpr double kMaxChanceProbability = 0.0002;

}  // namespace

void AccessHistory::record_access(ByteRange range) {
  if (accesses_.size() == kMaxAccessCount) accesses_.pop_front();
  accesses_.push_back(range);
}

// Counts the most recent accesses that lie `stride` bytes above the one `period` accesses earlier.
size_t AccessHistory::count_repeated_accesses(size_t period, uint64_t stride) const {
  size_t age = 0;
  for (; age + period < accesses_.size(); ++age) {
    const ByteRange earlier = get_access(age + period);
    if (get_access(age) != ByteRange{earlier.begin + stride, earlier.end + stride}) break;
  }
  return age;
}

// Any two runs of one stride repeat each other, so the last `access_count` accesses prove no period
// if most of them continue such a run.
bool AccessHistory::is_irregular(size_t access_count) const {
  for (size_t period = 1; period <= kMaxRecordPartCount; ++period) {
    const auto get_distance = [&](size_t age) {
      return get_access(age).begin - get_access(age + period).begin;
    };
    size_t regular_count = 0;
    for (size_t age = 0; age + period + 1 < access_count; ++age) {
      if (get_distance(age) == get_distance(age + 1)) ++regular_count;
    }
    if (2 * regular_count > access_count) return false;
  }
  return true;
}

std::vector<SlotPattern> AccessHistory::find_periodic_patterns() const {
  // Equally spaced channels repeat within a row too, so the longest repetition decides.
  size_t best_period = 0;
  size_t best_count = kMinRepeatedAccessCount - 1;
  for (size_t period = 1; period + best_count < accesses_.size(); ++period) {
    if (get_access(period).begin >= get_access(0).begin) continue;
    const size_t count =
        count_repeated_accesses(period, get_access(0).begin - get_access(period).begin);
    const bool is_proven = count > period || (best_period == 0 && count >= kConclusiveAccessCount &&
                                              is_irregular(count));
    if (!is_proven || count <= best_count) continue;
    best_period = period;
    best_count = count;
  }
  if (best_period == 0) return {};

  const uint64_t stride = get_access(0).begin - get_access(best_period).begin;
  RangeSet slots;
  for (size_t age = 1; age <= best_period; ++age) slots.insert(get_access(age));
  std::vector<SlotPattern> patterns;
  for (const ByteRange slot : slots.list_ranges()) {
    patterns.push_back({slot.begin + stride, std::min(slot.size(), stride), stride});
  }
  return patterns;
}

std::optional<SlotPattern> AccessHistory::find_slot_pattern() const {
  if (accesses_.empty()) return std::nullopt;
  const ByteRange last = accesses_.back();
  std::vector<uint64_t> distances;
  for (const ByteRange access : accesses_) {
    if (access.size() == last.size() && access.begin < last.begin) {
      distances.push_back(last.begin - access.begin);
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

  // Compare with a program that occupies the same fraction of the grid at random.
  const uint64_t span_bytes = predecessor_count * stride;
  const auto occupied_count = std::ranges::count_if(
      distance_set, [span_bytes](uint64_t distance) { return distance <= span_bytes; });
  const double density = 1.0 * occupied_count * grid_bytes / span_bytes;
  if (distances.size() * std::pow(density, predecessor_count - 1) > kMaxChanceProbability) {
    return std::nullopt;
  }
  return SlotPattern{last.begin, last.size(), stride};
}

}  // namespace seamfs::client
