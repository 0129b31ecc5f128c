#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "server/store/catalog/extent_map.h"
#include "server/store/log/log_writer.h"
#include "server/store/read/payload_cache.h"
#include "server/store/read/pending_reads.h"

namespace seamfs::store {

// Fetches extents from memory or disk. Verifies every extent that it reads from disk.
// Disk reads start in arrival order, and each includes the queued extents of all requests that are
// its neighbors in the log.
class ExtentReader {
 public:
  enum class Mode {
    kCached,    // Uses and fills the caches.
    kUncached,  // Reads from disk whatever is durable.
  };
  // For each location, the bytes of the whole stored extent, or an empty buffer if they are
  // corrupt or unreadable.
  using Payloads = std::vector<Buffer>;
  using PayloadHandler =
      std::move_only_function<void(const std::vector<ExtentLocation>&, Payloads)>;

  ExtentReader(StoreContext& context, SegmentTable& segments, const LogWriter& writer);

  void cache_appended_payload(LogAddress address, const Buffer& payload) {
    appended_cache_.insert(address, payload);
  }
  // `locations` must be live at the time of the call. `handler` never runs from within it.
  void read_extents(std::vector<ExtentLocation> locations, Mode mode, PayloadHandler handler);
  [[nodiscard]] Duration get_stall_time() const { return pending_reads_.get_stall_time(); }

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
    bool is_mergeable = true;  // False after a merged disk read has failed.

    [[nodiscard]] const ExtentLocation& get_location() const { return request->locations[index]; }
    [[nodiscard]] LogAddress get_end_address() const { return get_location().get_end_address(); }
  };
  using ExtentQueue = absl::btree_multimap<LogAddress, RequestedExtent>;
  using ExtentBatch = std::vector<RequestedExtent>;  // Ascending, in one segment.

  [[nodiscard]] const Buffer* find_in_memory(LogAddress address, Mode mode) const;
  void queue_extent(RequestedExtent extent);
  void start_disk_reads();
  ExtentBatch dequeue_with_neighbors(ExtentQueue::iterator entry);
  void start_disk_read(ExtentBatch extents);
  void finish_extent(const RequestedExtent& extent);

  StoreContext& context_;
  SegmentTable& segments_;
  const LogWriter& writer_;
  PayloadCache appended_cache_;
  PayloadCache read_cache_;
  ExtentQueue queued_extents_;
  std::deque<LogAddress> arrival_order_;  // Also has addresses that were dequeued as neighbors.
  bool is_start_deferred_ = false;
  PendingReads pending_reads_{context_.runtime};
};

// Returns the visible part of `payload`, the stored bytes of `location`, with its checksum.
// `chunk_offset` is the file offset of the chunk.
Extent make_extent(const ExtentLocation& location, const Buffer& payload, uint64_t chunk_offset);

}  // namespace seamfs::store
