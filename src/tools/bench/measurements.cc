#include "tools/bench/measurements.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <thread>

namespace seamfs::bench {

uint64_t get_wall_time_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void sleep_until(uint64_t wall_time_ns) {
  const uint64_t now = get_wall_time_ns();
  if (now < wall_time_ns) std::this_thread::sleep_for(std::chrono::nanoseconds(wall_time_ns - now));
}

void Counter::raise_to(uint64_t value) {
  uint64_t current = value_;
  while (current < value && !value_.compare_exchange_weak(current, value)) continue;
}

void Counter::lower_to(uint64_t value) {
  if (value == 0) return;
  uint64_t current = value_;
  while ((current == 0 || current > value) && !value_.compare_exchange_weak(current, value))
    continue;
}

void Histogram::record_duration(uint64_t duration_ns, uint64_t count) {
  buckets[LatencyHistogram::get_bucket_index(duration_ns)].add(count);
  max_ns.raise_to(duration_ns);
}

void Histogram::record_interval(uint64_t start_ns, uint64_t end_ns) {
  record_duration(std::max(start_ns, end_ns) - start_ns);
}

uint64_t Histogram::get_count() const {
  uint64_t count = 0;
  for (const Counter& bucket : buckets) count += bucket.get();
  return count;
}

uint64_t Histogram::get_quantile_ns(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * get_count()));
  uint64_t count = 0;
  for (size_t index = 0; index < buckets.size(); ++index) {
    count += buckets[index].get();
    if (count < rank) continue;
    return std::min(LatencyHistogram::get_upper_bound_ns(index), max_ns.get());
  }
  return max_ns.get();
}

void Measurements::record_bytes(Timeline& timeline, uint64_t byte_count, uint64_t time_ns) const {
  const uint64_t second = (std::max(time_ns, start_time.get()) - start_time.get()) / std::nano::den;
  timeline[std::min<uint64_t>(second, timeline.size() - 1)].add(byte_count);
}

}  // namespace seamfs::bench
