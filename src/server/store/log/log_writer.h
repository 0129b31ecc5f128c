#pragma once

#include <deque>
#include <string>
#include <vector>

#include "server/store/log/log_format.h"
#include "server/store/log/segment_table.h"
#include "server/store/store_context.h"

namespace seamfs::store {

// Appends records to the segment log: group commit, overlapping writes and segment allocation.
class LogWriter {
 public:
  // `handle_disk_full` runs whenever the allocation of a segment fails for lack of space.
  LogWriter(StoreContext& context, SegmentTable& segments, Task handle_disk_full);

  // Begins a log at `position`, which is the start of a segment that does not exist yet.
  void start(LogPosition position, uint64_t nonce, Revision seen_revision);

  // Returns the address of the payload, which is the bytes of `extents` back to back.
  LogAddress append_record(const LogRecord& record, const ExtentList& extents) {
    return append_records({&record, 1}, extents);
  }
  // Puts all records into one frame. Only the first one may have a payload.
  LogAddress append_records(std::span<const LogRecord> records, const ExtentList& extents);
  // Runs `task` once all records appended so far are durable. Tasks run in order.
  void wait_for_durability(Task task);
  // Returns the position of the next record, which will begin a new frame.
  LogPosition close_frame();
  // While paused, no further write starts.
  void set_paused(bool is_paused);

  void raise_seen_revision(Revision revision);
  [[nodiscard]] Revision get_seen_revision() const { return seen_revision_; }
  [[nodiscard]] Revision get_durable_seen_revision() const { return durable_seen_revision_; }
  void flush_seen_revision(Task on_durable);

  // Returns the extent at `address` if it is not durable yet, else null.
  [[nodiscard]] const Buffer* find_pending_payload(LogAddress address) const;
  // Returns the sequence number of the frame that has the last record.
  [[nodiscard]] uint64_t get_last_sequence() const { return durable_sequence_ + frames_.size(); }
  [[nodiscard]] uint64_t get_durable_sequence() const { return durable_sequence_; }
  [[nodiscard]] SegmentId get_tail_segment() const { return get_segment(tail_address_); }
  // Returns the size of all frames since start().
  [[nodiscard]] uint64_t get_appended_bytes() const { return appended_bytes_; }
  [[nodiscard]] uint64_t get_pending_bytes() const { return appended_bytes_ - durable_bytes_; }
  // Returns the allocated space after the tail. Negative if frames wait for a segment.
  [[nodiscard]] int64_t get_spare_bytes() const;
  [[nodiscard]] uint64_t get_tail_offset() const { return get_segment_offset(tail_address_); }
  // Returns for how long the oldest frame that is not durable has been written or has waited.
  [[nodiscard]] Duration get_oldest_pending_age() const;
  [[nodiscard]] const DiskWriteStatistics& get_statistics() const { return statistics_; }

 private:
  struct Frame {
    LogAddress address = 0;
    uint64_t unpadded_size = sizeof(FrameHeader);
    LogAddress payload_end = 0;
    BufferList payloads;
    std::vector<LogAddress> payload_addresses;
    std::string records;
    std::vector<Task> waiters;
    TimePoint start_time;
    Revision seen_revision = 0;  // Set when the write starts.
    bool is_written = false;
  };

  // Returns the open frame after growing it by `byte_count`. Opens a new one if necessary.
  Frame& extend_frame(uint64_t byte_count);
  [[nodiscard]] uint64_t get_padded_size(uint64_t size) const {
    return round_up(size, context_.options.block_bytes);
  }
  void schedule_writes();
  void start_writes();
  void write_next_frame();
  void finish_write(uint64_t sequence, const Status& status);
  void schedule_marker();
  void allocate_next_segment();

  StoreContext& context_;
  SegmentTable& segments_;
  Task handle_disk_full_;
  uint64_t nonce_ = 0;

  std::deque<Frame> frames_;     // Those after `durable_sequence_`.
  size_t submitted_count_ = 0;   // The length of the prefix of `frames_` that the device has got.
  size_t write_count_ = 0;       // Writes in progress.
  bool is_frame_open_ = false;   // The last frame accepts records.
  LogAddress tail_address_ = 0;  // The end of the last frame.
  uint64_t durable_sequence_ = 0;
  uint64_t appended_bytes_ = 0;
  uint64_t durable_bytes_ = 0;
  bool is_write_scheduled_ = false;
  bool is_paused_ = false;
  DiskWriteStatistics statistics_;
  TimePoint busy_start_time_;  // Of the busy time that `statistics_` does not have yet.

  Revision seen_revision_ = 0;
  Revision durable_seen_revision_ = 0;
  bool needs_marker_ = false;  // No frame header has the current watermark and revision yet.
  Timer marker_timer_;

  SegmentId allocated_end_ = 0;
  bool is_allocating_ = false;
  Timer allocation_timer_;
};

}  // namespace seamfs::store
