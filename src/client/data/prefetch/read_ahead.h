#pragma once

#include "client/data/prefetch/access_history.h"
#include "client/data/prefetch/prefetch_cache.h"

namespace seamfs::client {

// Predicts the reads of one file, and has their bytes prefetched. Streams are recognized by their
// offsets, so one thread may interleave many, and concurrent threads may share a handle.
class ReadAhead {
 public:
  ReadAhead(const Context& context, PrefetchCache& cache)
      : context_(context), cache_(cache), call_task_(context.runtime, [this] { finish_call(); }) {}

  // To be called before the read takes its bytes from the cache.
  void observe_read(ByteRange range);

 private:
  // The reads that start in one event.
  struct Call {
    ByteRange range;  // The first of a batch.
    ByteRange last_range;
    uint64_t range_count = 1;  // Above 1 for a batch, whose ranges are not all adjacent.
    bool is_strided = true;
    bool is_requested = true;
    bool is_available = true;

    void add_range(ByteRange next);
    // Requires a batch.
    [[nodiscard]] uint64_t get_stride() const {
      return (last_range.begin - range.begin) / (range_count - 1);
    }
  };
  struct Stream {
    ByteRange slot;       // Of the last read.
    uint64_t stride = 0;  // 0 for a sequential stream.
    uint64_t requested_end = 0;
    TimePoint last_read_time;
    double recent_bytes = 0;  // The bytes that were read, with exponential decay.
    uint64_t read_count = 0;
    uint64_t batch_range_count = 0;  // Of the last batch.
    ByteRange probe;
    uint64_t probe_batch_count = 0;  // How far ahead the probe was when it was requested.
    uint64_t granted_end = 0;
    bool may_fetch_gaps = true;
    ReadStreamCounter::Token token;

    // Returns the slot of this stream that `range` reads, if there is one.
    [[nodiscard]] std::optional<ByteRange> match_range(ByteRange range) const;
    [[nodiscard]] bool fetches_gaps() const;
  };

  void finish_call();
  void finish_batch(const Call& call);
  Stream& add_stream(ByteRange slot, uint64_t stride);
  void guess_stream(const Call& call);
  // Returns the unmatched read that is adjacent to `range`, or midway between it and another one.
  [[nodiscard]] const ByteRange* find_predecessor(ByteRange range) const;
  // Returns true if it has added streams.
  bool search_history();
  void advance_stream(Stream& stream, ByteRange slot, const Call& call);
  void request_span(Stream& stream, uint64_t window_bytes);
  void request_slots(Stream& stream, uint64_t slot_count);

  const Context& context_;
  PrefetchCache& cache_;
  std::optional<Call> call_;
  CoalescedTask call_task_;
  std::vector<Stream> streams_;
  std::vector<ByteRange> unmatched_reads_;  // The oldest first.
  AccessHistory history_;
  ByteRange last_range_;
  // A search of the history that finds nothing doubles the number of misses until the next one.
  uint32_t search_interval_ = 1;
  uint32_t miss_count_ = 0;
};

}  // namespace seamfs::client
