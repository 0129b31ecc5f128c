#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "client/data/cache/file_cache.h"
#include "client/data/leases/lease_cache.h"
#include "client/data/size_queries.h"

namespace seamfs::client {

// Lets a writer of one file read holes, the end of the file and its recent bytes without requests
// (C8). It takes a snapshot of the size and the holes, which stays valid for each byte that this
// client has leased ever since. For the end of the file it first takes a tail lease: a read lease
// from every group, up to kMaxFileBytes.
class HoleCache {
 public:
  HoleCache(const Context& context, const FileLayout& layout, FileCache& cache, LeaseCache& leases,
            SizeQueries& sizes)
      : context_(context), layout_(layout), cache_(cache), leases_(leases), sizes_(sizes) {}
  HoleCache(const HoleCache&) = delete;
  HoleCache& operator=(const HoleCache&) = delete;
  ~HoleCache() { drop_retained_bytes(); }

  // Returns nothing if a server must be asked.
  std::optional<ReadResult> try_read(ByteRange range);
  // True if this client has written to the file recently. Only then call observe_read().
  [[nodiscard]] bool is_writing() const;
  // Starts a snapshot if one would have answered this read.
  void observe_read(ByteRange range, const ReadResult& result);
  // Call before FileCache::finish_flush().
  void record_flush(ByteRange range, bool is_saved);
  // Drops the snapshot and releases the tail lease. Call when a revoke begins and when it ends.
  void handle_revoke();

 private:
  struct Snapshot {
    CallbackScope scope;
    uint64_t offset = 0;  // The snapshot and the tail lease begin here.
    bool has_tail_lease = false;
    size_t missing_grant_count = 0;
    bool is_complete = false;
    uint64_t grant_count = 0;  // Of the LeaseCache, before the size query.
    uint64_t saved_size = 0;   // Exact under a tail lease, and otherwise a lower bound.
    RangeSet holes;
    uint64_t hit_count = 0;
    bool is_recently_read = true;
  };

  [[nodiscard]] bool has_holes(const RangeSet& ranges) const;
  [[nodiscard]] bool is_leased(const RangeSet& ranges, uint64_t grant_count) const;
  void request_tail_lease();
  void handle_grant(GroupId group, const Result<Reply>& reply);
  void query_size();
  void list_holes(uint64_t size);
  void drop_if_idle();
  void drop_snapshot(bool has_conflict = false);
  void retain_bytes(ByteRange range);
  void drop_retained_bytes();

  const Context& context_;
  const FileLayout& layout_;
  FileCache& cache_;
  LeaseCache& leases_;
  SizeQueries& sizes_;
  std::unique_ptr<Snapshot> snapshot_;
  std::deque<ByteRange> retained_ranges_;  // In the clean layer. The most recent is last.
  std::optional<MemoryBudget::EvictionId> eviction_id_;
  Timer idle_timer_{context_.runtime};
  TimePoint last_flush_time_ = TimePoint::min();
  int failure_count_ = 0;
  uint64_t backoff_read_count_ = 0;
};

}  // namespace seamfs::client
