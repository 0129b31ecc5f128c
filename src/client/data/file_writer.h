#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <list>
#include <map>
#include <stop_token>

#include "client/data/cache/read_cache.h"
#include "client/data/leases/lease_prefetcher.h"
#include "client/data/leases/rewrite_tracker.h"
#include "shared/common/interval_index.h"

namespace seamfs::client {

// Admits writes to one file's cache under write leases, and gives the leases back after a flush
// (L2) or on a revoke.
//
// A write enters the cache whole, once it holds the leases of all its chunks. Until then it pins
// the ascending prefix that it holds against revokes (C6), for a limited time.
class FileWriter : private LeasePrefetcher::Listener {
 public:
  FileWriter(const Context& context, const FileLayout& layout, BandResolver& bands,
             FileCache& cache, LeaseCache& leases, ReadCache& read_cache,
             FlushSource& flush_source);

  // `extents` are contiguous and not empty. An append passes the revision of the size that gave its
  // offset, and fails with EAGAIN if a truncation may have come between that and its leases.
  // After a stop request on `close_token`, it fails with EIO instead of entering the cache.
  void write(ExtentList extents, std::optional<Revision> size_revision, std::stop_token close_token,
             Callback<void> callback);
  // As write(), but fails with EEXIST unless the whole range is a hole, as an append does too. The
  // check and the write are under the same leases.
  void write_exclusive(ExtentList extents, std::stop_token close_token, Callback<void> callback);
  // As write(), if that would not have to wait. Otherwise returns false and leaves `extents`
  // intact.
  [[nodiscard]] bool try_write(ExtentList& extents);
  void add_hint(const StridedRange& pattern) { lease_prefetcher_.add_hint(pattern); }
  // Flushes `range` in `group`, releases every lease on it and runs `task`.
  void revoke(GroupId group, ByteRange range, Task task);
  // The flush of `ranges`, which are ascending and in one chunk, has finished.
  void release_flushed_ranges(const std::vector<ByteRange>& ranges);
  // The cached bytes of `range` have become dirty, under write leases.
  void record_dirty_range(ByteRange range);
  // Call once the bytes that an append has written to `range` are saved, lost or withdrawn.
  void finish_append(ByteRange range);
  // Retries the writes whose awaited renewal has arrived.
  void advance_waiters();

  [[nodiscard]] bool has_unsaved_bytes(ByteRange range) const;
  [[nodiscard]] bool is_being_revoked(ByteRange piece) const;
  [[nodiscard]] int64_t get_last_write_time_ns() const { return last_write_time_ns_; }

 private:
  enum class HoleCheck { kNone, kRequired, kRunning };
  // Spares sequential exclusive writes a listing each. Valid while its leases are held.
  struct LeasedHole {
    ByteRange range;
    std::optional<uint64_t> listing_write_id;  // Until the listing has confirmed the hole.
  };
  using WriteKey = std::pair<uint64_t, uint64_t>;  // The first leased offset and the ID.
  struct Write {
    ByteRange leased_range;
    ByteRange record_range;  // Contains leased_range. The rest is requested speculatively.
    std::vector<CachedExtent> extents;
    Callback<void> callback;
    std::optional<Revision> size_revision;
    std::stop_token close_token;
    HoleCheck hole_check = HoleCheck::kNone;
    bool is_in_stream = false;
    uint64_t pinned_end = 0;
    int unpin_count = 0;
    uint64_t id = 0;
    absl::btree_set<uint64_t> requested_offsets;

    [[nodiscard]] WriteKey get_key() const { return {leased_range.begin, id}; }
  };
  struct Revoke {
    GroupId group = 0;
    ByteRange range;
    Task task;
    uint64_t id = 0;
    std::unique_ptr<Timer> unpin_timer;
  };

  // The requests of one turn of the runtime leave together, and count as one round trip.
  void count_round_trip() override { round_trip_task_.request(); }
  void handle_speculative_reply(GroupId group) override;
  void release_stream(StreamId stream, uint64_t offset) override;

  void admit_write(ExtentList extents, Write write);
  void start_write(Write write);
  void predict_record(Write& write);
  [[nodiscard]] ByteRange extend_under_leases(ByteRange range) const;
  void check_hole(Write& write);
  void handle_listing(WriteKey key, int unpin_count, const Result<ExtentListing>& listing);
  [[nodiscard]] uint64_t find_usable_end(ByteRange range) const;
  void pin_prefix(Write& write);
  // Returns the waiting writes that pin a byte of `range`.
  [[nodiscard]] std::vector<WriteKey> list_pinning_writes(ByteRange range) const;
  // As SessionGate::try_pass(). After a failure, advance_waiters() retries `write`.
  bool try_pass_gate(const Write& write);
  void request_missing_leases(Write& write, ByteRange range);
  void handle_grant(WriteKey key, ByteRange piece, const Result<Reply>& reply);
  // Returns the waiting writes whose leased ranges overlap `range`.
  [[nodiscard]] std::vector<WriteKey> list_writes(ByteRange range) const;
  // Retries those of the writes that still wait, in their order of arrival, and the revokes
  // whose ranges have lost a pin.
  void advance_writes(std::vector<WriteKey> keys);
  void request_retry(ByteRange range);
  void retry_writes();
  Write take_write(WriteKey key);
  void commit_write(Write& write);
  void record_write(ByteRange range);

  void advance_revoke(std::list<Revoke>::iterator revoke);
  void advance_unpinned_revokes();
  void unpin_writes(ByteRange range);
  void finish_revoke(std::list<Revoke>::iterator revoke);

  [[nodiscard]] std::vector<ByteRange> list_unused_ranges(GroupId group, ByteRange range) const;
  void release_unused_range(ByteRange range);

  const Context& context_;
  const FileLayout& layout_;
  BandResolver& bands_;
  FileCache& cache_;
  LeaseCache& leases_;
  ReadCache& read_cache_;
  FlushSource& flush_source_;
  CallbackScope scope_;
  LeasePrefetcher lease_prefetcher_;
  RewriteTracker rewrites_;
  std::deque<ByteRange> predicted_records_;  // The most recent is last.
  bool was_prediction_revoked_ = false;
  LeasedHole hole_;
  std::map<WriteKey, Write> writes_;  // Those that wait for a lease or for the session's renewal.
  IntervalIndex<uint64_t, WriteKey> write_index_;  // By leased range.
  // The writes that wait for a group's speculative reply instead of sending a request.
  std::map<GroupId, absl::btree_set<WriteKey>> deferred_writes_;
  std::list<Revoke> revokes_;  // Those that wait for a write's pins.
  std::list<Revoke> flushing_revokes_;
  std::map<GroupId, IntervalIndex<uint64_t, GroupId>> revoke_index_;           // Of both lists.
  IntervalIndex<uint64_t, std::list<Revoke>::iterator> blocked_revoke_index_;  // Of `revokes_`.
  RangeSet unpinned_ranges_;                     // Since the blocked revokes were last retried.
  IntervalIndex<uint64_t, WriteKey> pin_index_;  // The writes that pin a prefix, by leased range.
  std::map<GroupId, absl::btree_set<WriteKey>> renewal_waiters_;  // By their first group.
  uint64_t next_revoke_id_ = 0;
  RangeSet retry_ranges_;  // `advance_task_` retries the writes that overlap these.
  uint64_t next_write_id_ = 1;
  int64_t last_write_time_ns_ = 0;
  CoalescedTask advance_task_;
  CoalescedTask round_trip_task_;
};

}  // namespace seamfs::client
