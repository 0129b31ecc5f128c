#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <utility>

#include "client/data/context.h"
#include "client/data/leases/lease_cache.h"
#include "client/data/prefetch/access_history.h"
#include "client/data/prefetch/pattern_detector.h"
#include "client/data/routing/band_resolver.h"

namespace seamfs::client {

// Leases the future writes to one file from all primaries at once (L1). A stream is a detected or
// hinted pattern together with the state of its leases.
class LeasePrefetcher {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void count_round_trip() = 0;
    virtual void handle_speculative_reply(GroupId group) = 0;
    // Releases the stream's leases from `offset` on, except for the bytes that are in use.
    virtual void release_stream(StreamId stream, uint64_t offset) = 0;
  };

  LeasePrefetcher(const Context& context, const FileLayout& layout, BandResolver& bands,
                  LeaseCache& leases, Listener& listener)
      : context_(context), layout_(layout), bands_(bands), leases_(leases), listener_(listener) {}

  // Returns true if the write belongs to a stream. `is_leased`: it needs no further lease.
  bool observe_write(ByteRange range, bool is_leased);
  // Returns the probable extent of the record that `range`, the last observed write, begins, and
  // requests its part in other chunks. The caller requests the part in the chunks of `range`.
  ByteRange lease_record(ByteRange range, bool may_overestimate);
  // Describes the stream that has passed the slot of `range`, or else the one that expects it.
  StrideEvidence get_stride_evidence(ByteRange range);
  void add_hint(const StridedRange& pattern);
  // Ends the streams that expected to write in `range`, at once or where `range` begins.
  void handle_revoke(ByteRange range);

  [[nodiscard]] bool has_pending_request(GroupId group) const {
    return pending_counts_.contains(group);
  }
  // Inserts the parts of `range` that an out-of-order write may still need into `ranges`.
  void add_skipped_ranges(ByteRange range, RangeSet& ranges) const;
  // Returns the offset from which `stream` needs its leases even on flushed bytes, because it
  // follows another stream, as header patches follow traces.
  [[nodiscard]] uint64_t get_release_limit(StreamId stream) const;

 private:
  // A backlog continues among the slots that another stream has passed. A guess rests on three
  // records. Neither may delay a confirmed pattern, so each kind has its own limit and backoff.
  enum class Evidence { kBacklog, kGuessed, kConfirmed };
  struct Backoff {
    int failure_count = 0;
    uint64_t end_write_count = 0;  // No stream starts until unleased_write_count_ exceeds it.
  };
  struct Stream {
    StreamId id = 0;
    SlotPattern pattern;
    Evidence evidence = Evidence::kGuessed;
    bool is_hinted = false;
    // Earlier strides ended within this horizon, so it grows only once a write has passed it.
    bool is_tentative = false;
    TimePoint start_time;
    uint64_t last_write_index = 0;
    uint64_t limit = kMaxFileBytes;
    uint64_t progress = 0;       // The end of the highest write.
    uint64_t requested_end = 0;  // Leases have been requested below this offset.
    uint64_t horizon_bytes = 0;
    // The writes that continued it without skipping a slot. Others may match by chance.
    uint64_t write_count = 0;
    uint64_t written_bytes = 0;
    uint64_t earlier_file_bytes = 0;  // The client's writes to the file before the stream began.
    uint64_t miss_count = 0;
    uint64_t hit_count = 0;      // Leased writes since the last miss.
    uint64_t foreign_bytes = 0;  // Written between its future slots since its last write.
    RangeSet skipped;            // Within the reorder distance. These stay leased.
    RangeSet gaps;               // The most recent unwritten ranges of several skipped slots.
    absl::btree_set<GroupId> cropped_groups;

    [[nodiscard]] uint64_t get_reorder_bytes() const;
    [[nodiscard]] bool is_established() const;
    // Returns the slot that contains `range`, with the pattern extended in both directions.
    [[nodiscard]] std::optional<ByteRange> find_slot(ByteRange range) const;
    [[nodiscard]] bool expects_write(ByteRange range) const;
    [[nodiscard]] bool has_unwritten_slot(ByteRange range) const;
    [[nodiscard]] std::optional<StridedRange> get_slots(ByteRange window) const;
  };

  // True if the stream has 3/4 of the bytes written since its start, except the last
  // `recent_bytes`.
  [[nodiscard]] bool is_dominant(const Stream& stream, uint64_t recent_bytes = 0) const;
  [[nodiscard]] StrideEvidence describe_stream(const Stream* stream) const;
  Stream* find_stream(ByteRange range);
  // Returns the established stream that has passed the slot of `range`.
  Stream* find_passed_stream(ByteRange range);
  [[nodiscard]] bool is_successful(const Stream& stream) const;
  void start_streams(ByteRange range);
  void start_backlog_stream(ByteRange range, Stream& passed);
  void start_learned_streams(ByteRange range);
  void start_confirmed_streams(ByteRange range, bool is_late);
  void start_guessed_stream(ByteRange range);
  void start_missing_streams(const std::vector<SlotPattern>& patterns);
  void end_disproved_streams(const std::vector<SlotPattern>& patterns);
  void end_abandoned_stream(ByteRange range);
  void end_idle_streams();
  void save_learned_patterns(uint64_t stride);
  Stream& start_stream(SlotPattern pattern, Evidence evidence);
  Backoff& get_backoff(Evidence evidence) { return backoffs_.at(std::to_underlying(evidence)); }
  bool is_backing_off(Evidence evidence) {
    return unleased_write_count_ <= get_backoff(evidence).end_write_count;
  }
  void end_stream(size_t index, bool is_failure);
  void advance_stream(Stream& stream, ByteRange range);
  void extend_leases(Stream& stream);
  void repair_leases(Stream& stream);
  void send_requests(StreamId stream, const StridedRange& slots,
                     const std::vector<GroupId>& groups);
  void handle_reply(StreamId id, GroupId group, uint64_t expected_end, const Result<Reply>& reply);

  const Context& context_;
  const FileLayout& layout_;
  BandResolver& bands_;
  LeaseCache& leases_;
  Listener& listener_;
  CallbackScope scope_;
  PatternDetector detector_;
  AccessHistory history_;
  std::vector<Stream> streams_;
  StreamId next_stream_id_ = 1;
  absl::flat_hash_map<GroupId, uint32_t> pending_counts_;
  uint64_t write_count_ = 0;
  uint64_t unleased_write_count_ = 0;
  uint64_t written_bytes_ = 0;
  // The value of unleased_write_count_ at the last write of a successful stream.
  uint64_t last_success_index_ = 0;
  uint64_t failed_search_count_ = 0;  // Consecutive searches of `history_`.
  std::deque<uint64_t> late_slots_;   // The offsets of recent late writes. The most recent is last.
  // The slots of the last two established streams that met a change of the stride.
  std::array<uint64_t, 2> stride_slot_counts_{};
  std::array<Backoff, 3> backoffs_;  // By evidence.
};

}  // namespace seamfs::client
