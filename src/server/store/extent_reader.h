#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <vector>

#include "server/store/extent_map.h"
#include "server/store/log_writer.h"
#include "server/store/payload_cache.h"
#include "server/store/prefetch_cache.h"

namespace seamfs::store {

// Fetches extents from memory or disk. Verifies every extent that it reads from disk.
// Disk reads start in arrival order, and each includes the queued extents of all requests that are
// its neighbors in the log.
class ExtentReader {
 public:
  enum class Mode {
    kCached,    // Uses and fills the caches.
    kUncached,  // Reads from disk whatever is durable.
    kPrefetch,  // Only for prefetch_extents().
  };
  // For each location, the bytes of the whole stored extent, or an empty buffer if they are
  // corrupt or unreadable.
  using Payloads = std::vector<Buffer>;
  using PayloadHandler =
      std::move_only_function<void(const std::vector<ExtentLocation>&, Payloads)>;

  ExtentReader(StoreContext& context, SegmentTable& segments, const LogWriter& writer);

  void cache_appended_payload(LogAddress address, const Buffer& payload);
  // `locations` must be live at the time of the call. `handler` never runs from within it.
  void read_extents(std::vector<ExtentLocation> locations, Mode mode, PayloadHandler handler);
  // If a disk read of `origin` is queued, adds a prefix of `successors` to it. They must be live,
  // and are the extents that readers of `origin` are likely to request next.
  void prefetch_extents(const ExtentLocation& origin, std::span<const ExtentLocation> successors);
  void expire_prefetched_extents() { prefetch_cache_.expire_payloads(context_.runtime.get_time()); }
  [[nodiscard]] bool has_queued_extents() const { return !queued_extents_.empty(); }
  // Returns for how long disk reads have been in progress without any of them completing.
  [[nodiscard]] Duration get_stall_time() const;

 private:
  struct Request {
    std::vector<ExtentLocation> locations;
    Payloads payloads;
    Mode mode = Mode::kCached;
    PayloadHandler handler;
    // Each location that shares its stored extent with an earlier one, and that one's index.
    std::vector<std::pair<size_t, size_t>> duplicates;
    size_t unread_count = 0;  // Extents that are queued or in a disk read.

    void run_handler();
  };
  struct RequestedExtent {
    std::shared_ptr<Request> request;
    size_t index = 0;

    [[nodiscard]] const ExtentLocation& get_location() const { return request->locations[index]; }
    [[nodiscard]] LogAddress get_end_address() const {
      return get_location().address + get_location().stored_bytes;
    }
  };
  using ExtentQueue = absl::btree_multimap<LogAddress, RequestedExtent>;
  using ExtentBatch = std::vector<RequestedExtent>;  // Ascending, in one segment.

  void fetch_extent(RequestedExtent extent);
  [[nodiscard]] const Buffer* find_in_memory(LogAddress address, Mode mode) const;
  void start_disk_reads();
  ExtentBatch dequeue_with_neighbors(ExtentQueue::iterator entry);
  void start_disk_read(ExtentBatch extents);
  void finish_extent(const RequestedExtent& extent);
  void finish_prefetch(const RequestedExtent& extent);

  StoreContext& context_;
  SegmentTable& segments_;
  const LogWriter& writer_;
  PayloadCache appended_cache_;
  PayloadCache read_cache_;
  PrefetchCache prefetch_cache_;  // Borrows its memory from `appended_cache_`.
  // The requests that wait for each extent that is being prefetched.
  absl::flat_hash_map<LogAddress, std::vector<RequestedExtent>> prefetch_waiters_;
  absl::flat_hash_set<LogAddress> demanded_addresses_;  // Being read, so not to be prefetched.
  ExtentQueue queued_extents_;
  std::deque<LogAddress> arrival_order_;  // Also has addresses that were dequeued as neighbors.
  bool is_start_deferred_ = false;
  size_t read_count_ = 0;
  TimePoint progress_time_;
};

// Returns the visible part of `payload`, the stored bytes of `location`, with its checksum.
// `chunk_offset` is the file offset of the chunk.
Extent make_extent(const ExtentLocation& location, const Buffer& payload, uint64_t chunk_offset);

}  // namespace seamfs::store
