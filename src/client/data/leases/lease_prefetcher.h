#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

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
    // Releases the stream's leases, except for the bytes that are in use.
    virtual void release_stream(StreamId stream) = 0;
  };

  LeasePrefetcher(const Context& context, const FileLayout& layout, BandResolver& bands,
                  LeaseCache& leases, Listener& listener)
      : context_(context), layout_(layout), bands_(bands), leases_(leases), listener_(listener) {}

  // Returns true if the write belongs to a stream. `is_leased`: it needs no further lease.
  bool observe_write(ByteRange range, bool is_leased);
  // Returns the probable extent of the record that `range`, the last observed write, begins, and
  // requests its part in other chunks. The caller requests the part in the chunks of `range`.
  ByteRange lease_record(ByteRange range, bool may_overestimate);
  // Describes the stream that expects a write of `range`.
  StrideEvidence get_stride_evidence(ByteRange range) {
    return describe_stream(find_stream(range));
  }
  void add_hint(const StridedRange& pattern);
  // Ends the streams that expected to write in `range`, and backs off.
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
  // A guess rests on three records. Wrong guesses must not delay a confirmed pattern, so each kind
  // has its own stream limit and backoff.
  enum class Evidence { kGuessed, kConfirmed };
  struct Backoff {
    int failure_count = 0;
    uint64_t end_write_count = 0;  // No stream starts until unleased_write_count_ exceeds it.
  };
  struct Stream {
    StreamId id = 0;
    SlotPattern pattern;
    Evidence evidence = Evidence::kGuessed;
    TimePoint start_time;
    uint64_t last_write_index = 0;
    uint64_t limit = kMaxFileBytes;
    uint64_t progress = 0;       // The end of the highest write.
    uint64_t requested_end = 0;  // Leases have been requested below this offset.
    uint64_t horizon_bytes = 0;
    uint64_t write_count = 0;
    uint64_t written_bytes = 0;
    uint64_t earlier_file_bytes = 0;  // The client's writes to the file before the stream began.
    uint64_t miss_count = 0;
    RangeSet skipped;
    absl::btree_set<GroupId> cropped_groups;

    [[nodiscard]] uint64_t get_reorder_bytes() const;
    [[nodiscard]] bool expects_write(ByteRange range) const;
    [[nodiscard]] bool has_unwritten_slot(ByteRange range) const;
    [[nodiscard]] std::optional<StridedRange> get_slots(ByteRange window) const;
  };

  [[nodiscard]] StrideEvidence describe_stream(const Stream* stream) const;
  Stream* find_stream(ByteRange range);
  void start_learned_streams(ByteRange range);
  void start_confirmed_streams(ByteRange range);
  void start_guessed_stream(ByteRange range);
  void start_missing_streams(const std::vector<SlotPattern>& patterns);
  void end_disproved_streams(const std::vector<SlotPattern>& patterns);
  void save_learned_patterns(uint64_t stride);
  Stream& start_stream(SlotPattern pattern, Evidence evidence);
  Backoff& get_backoff(Evidence evidence) {
    return evidence == Evidence::kGuessed ? guessed_backoff_ : confirmed_backoff_;
  }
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
  Backoff guessed_backoff_;
  Backoff confirmed_backoff_;
};

}  // namespace seamfs::client
