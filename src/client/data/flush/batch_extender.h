#pragma once

#include <array>
#include <optional>

#include "shared/common/types.h"

namespace seamfs::client {

// No batch waits longer after its first write (C5). With a failover, a record is still read in 3 s.
inline constexpr Duration kMaxBatchDelay = std::chrono::milliseconds(1250);

// Decides whether one file's batch waits for the next writes of a steady writer, and for how long.
//
// A writer that waits for its reader would stall, and the primaries report no waiting reads. So an
// extension ends when the writer pauses or lags behind its earlier rate, and such stalls get only a
// small share of the time. A rewrite, such as a heartbeat, is no progress.
class BatchExtender {
 public:
  void record_write(TimePoint now, ByteRange range);
  // The time that the writer has spent in an fsync is no pause.
  void record_sync(TimePoint now);
  // All of the file's dirty bytes have been queued.
  void finish_batch();

  // True if the recent writes are steady, and fill `min_bytes` within kMaxBatchDelay.
  [[nodiscard]] bool can_extend(TimePoint now, uint64_t min_bytes) const;
  void extend_batch() { is_extended_ = true; }
  [[nodiscard]] bool is_extended() const { return is_extended_; }
  // A write may move this time either way.
  [[nodiscard]] TimePoint get_due_time() const;
  // The extended batch is due.
  void record_timeout();
  [[nodiscard]] uint64_t get_batch_bytes() const { return batch_bytes_; }

 private:
  // The writes of kMaxBatchDelay.
  struct Window {
    uint64_t byte_count = 0;
    uint64_t write_count = 0;
    Duration duration{};
    Duration max_gap{};
  };

  // Returns true if one of the last writes began at `offset` too.
  bool record_offset(uint64_t offset);
  void record_progress(TimePoint now, uint64_t byte_count);
  void restart_measurement(TimePoint now);
  void start_batch(TimePoint now);
  // Returns the time that the batch's writes would have taken at the rate before it.
  [[nodiscard]] Duration get_expected_duration() const;
  [[nodiscard]] TimePoint get_lag_deadline() const;
  [[nodiscard]] Duration get_max_pause() const;
  [[nodiscard]] Duration get_max_gap() const;

  std::optional<TimePoint> steady_start_time_;  // Of the first write after a long pause.
  TimePoint last_activity_time_;
  TimePoint window_start_time_;
  Window window_;
  Window previous_window_;
  std::array<std::optional<uint64_t>, 8> recent_offsets_;
  size_t next_offset_index_ = 0;
  // No extension begins earlier. A time in the past is a credit for pauses.
  TimePoint backoff_end_;

  uint64_t batch_bytes_ = 0;
  TimePoint batch_start_time_;
  Window batch_progress_;
  Window baseline_;  // Both windows at the start of the batch.
  bool is_extended_ = false;
  bool has_stalled_ = false;
  bool has_lagged_ = false;  // Since the last extended batch that ended without a stall.
  // Set by the last write that the extended batch waits for.
  std::optional<TimePoint> completion_time_;
};

}  // namespace seamfs::client
