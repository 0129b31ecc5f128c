#pragma once

#include "client/data/file_cache.h"
#include "client/data/lease_cache.h"
#include "client/data/size_queries.h"

namespace seamfs::client {

// Marks the read leases of TailLease.
inline constexpr StreamId kTailStream = kExternalCacheStream - 1;

// A read lease from every group on all of one file from some offset on. While it is held, only
// this client changes those bytes, so reads near the end of the file need no request (C4).
class TailLease {
 public:
  TailLease(const Context& context, const FileLayout& layout, const FileCache& cache,
            LeaseCache& leases, SizeQueries& sizes)
      : context_(context), layout_(layout), cache_(cache), leases_(leases), sizes_(sizes) {}
  TailLease(const TailLease&) = delete;
  TailLease& operator=(const TailLease&) = delete;
  ~TailLease() { drop_saved_bytes(); }

  // Asks for the lease from `offset` on, unless it is held or backing off. Causes no revoke.
  void request_lease(uint64_t offset);
  // Releases the whole lease if it overlaps `range`.
  void invalidate_range(ByteRange range);
  // Records that `range`, which is still in the cache, is saved.
  void record_flush(ByteRange range);
  // Completes a read for which the cache lacks the non-empty set `missing`. Appends the saved bytes
  // to `output` and returns the end of the file, or returns nothing if a server must be asked.
  std::optional<uint64_t> try_read(RangeSet missing, ExtentList& output);

 private:
  enum class State { kReleased, kLeasing, kQueryingSize, kHeld };

  void handle_grant(uint64_t generation, GroupId group, const Result<Reply>& reply);
  void handle_size(const Result<SizeSample>& size);
  void release_if_idle();
  void release_lease();
  void drop_saved_bytes();

  const Context& context_;
  const FileLayout& layout_;
  const FileCache& cache_;
  LeaseCache& leases_;
  SizeQueries& sizes_;
  RequestScope scope_;
  State state_ = State::kReleased;
  // Counts the releases. Size queries, which may outlive this object, hold a weak pointer.
  std::shared_ptr<uint64_t> generation_ = std::make_shared<uint64_t>(0);
  ByteRange leased_range_;
  size_t missing_grant_count_ = 0;
  uint64_t saved_size_ = 0;
  uint64_t known_begin_ = 0;  // `saved_bytes_` has every saved byte from this offset on.
  ExtentMap saved_bytes_{context_.budget.get_node_pool()};
  std::optional<MemoryBudget::EvictionId> eviction_id_;
  Timer idle_timer_{context_.runtime};
  bool is_recently_used_ = false;
  uint64_t hit_count_ = 0;
  int failure_count_ = 0;
  uint64_t backoff_request_count_ = 0;
};

}  // namespace seamfs::client
