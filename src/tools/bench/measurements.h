#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "client/data/routing/phase_latencies.h"

namespace seamfs::bench {

// Returns nanoseconds since 1970, the only clock that machines share.
uint64_t get_wall_time_ns();
void sleep_until(uint64_t wall_time_ns);

// An atomic value in memory that processes share.
class Counter {
 public:
  [[nodiscard]] uint64_t get() const { return value_; }
  void add(uint64_t amount) { value_ += amount; }
  void raise_to(uint64_t value);
  // Treats 0 as "not set".
  void lower_to(uint64_t value);

 private:
  std::atomic<uint64_t> value_ = 0;
};

// A LatencyHistogram in memory that processes share.
struct Histogram {
  void record_duration(uint64_t duration_ns, uint64_t count = 1);
  // Records 0 if the clocks disagree so that `end_ns` comes first.
  void record_interval(uint64_t start_ns, uint64_t end_ns);
  [[nodiscard]] uint64_t get_count() const;
  // Returns the upper bound of the bucket that holds the quantile, or 0 if there is none.
  [[nodiscard]] uint64_t get_quantile_ns(double fraction) const;

  std::array<Counter, LatencyHistogram::kMaxBucketCount> buckets;
  Counter max_ns;
};

// Bytes in each second since the start of the run. The last entry takes all later seconds.
using Timeline = std::array<Counter, size_t{2} * 86400>;

// The results of a run, which all of its processes update. Times are in ns since 1970.
struct Measurements {
  void record_bytes(Timeline& timeline, uint64_t byte_count, uint64_t time_ns) const;

  Counter start_time;
  Counter first_writer_end_time;
  Counter last_writer_end_time;
  Counter last_reader_end_time;
  Counter connect_ns;      // From the launch until the last node had opened its files.
  Counter first_write_ns;  // The longest first write of a writer.

  Counter writer_count;
  Counter reader_count;
  Counter written_records;
  Counter steady_records;  // Those after each writer's first 16.
  Counter saved_bytes;
  Counter sorted_bytes;
  Counter verified_records;
  Counter verified_bytes;
  Counter stamp_digest;  // The sum of the hashed stamps that readers saw. A rewrite changes it.
  Counter wrong_bytes;
  Counter error_count;

  Counter statistics_node_count;  // Nodes that reported the next four. Mounts do not.
  Counter lease_round_trips;
  Counter steady_lease_round_trips;
  Counter revokes;
  Counter callbacks;

  Counter writer_cpu_ns;
  Counter reader_cpu_ns;
  Counter writer_peak_rss_bytes;
  Counter reader_peak_rss_bytes;

  Histogram write_latency;
  Histogram steady_write_latency;  // Of the steady_records.
  Histogram fsync_latency;
  Histogram write_to_read_latency;
  std::array<Histogram, kPhaseNames.size()> phase_latencies;  // Not available through mounts.
  Timeline saved_timeline;
  Timeline verified_timeline;
};

}  // namespace seamfs::bench
