#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "client/data/cache/file_cache.h"
#include "client/data/context.h"
#include "client/data/leases/lease_cache.h"
#include "client/data/prefetch/prefetch_cache.h"

namespace seamfs::client {

// Fills the clean layer of one file's cache under read leases, and evicts from it (C4).
class ReadCache {
 public:
  ReadCache(const Context& context, const FileLayout& layout, FileCache& cache, LeaseCache& leases)
      : context_(context), layout_(layout), cache_(cache), leases_(leases) {}
  ReadCache(const ReadCache&) = delete;
  ReadCache& operator=(const ReadCache&) = delete;
  ~ReadCache();

  // Reads `piece`, which is in one chunk, and caches what the reply's lease covers.
  void fetch(ByteRange piece, Callback<Reply> callback);
  PrefetchCache& get_prefetched() { return prefetched_; }
  // The bytes were written or revoked, so replies to earlier requests must not cache them.
  void invalidate_pending_reads(ByteRange range);

 private:
  struct PendingRead {
    ByteRange range;
    RangeSet outdated;
  };

  void cache_reply(const PendingRead& read, const Reply& reply);
  MemoryBudget::Charge charge_frame(const Reply& reply);
  void evict_range(ByteRange range);

  const Context& context_;
  const FileLayout& layout_;
  FileCache& cache_;
  LeaseCache& leases_;
  CallbackScope scope_;
  PrefetchCache prefetched_{context_, layout_, cache_};
  std::list<PendingRead> pending_reads_;
  absl::btree_set<MemoryBudget::EvictionId> eviction_ids_;
  uint64_t charged_frame_sequence_ = 0;
  std::weak_ptr<void> frame_charge_;
};

}  // namespace seamfs::client
