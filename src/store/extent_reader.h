#pragma once

#include <memory>
#include <vector>

#include "store/extent_map.h"
#include "store/log_writer.h"
#include "store/payload_cache.h"

namespace seamfs::store {

// Fetches extents from memory or disk. Verifies every extent that it reads from disk.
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
  // Returns for how long disk reads have been in progress without any of them completing.
  [[nodiscard]] Duration get_stall_time() const;

 private:
  struct Request {
    std::vector<ExtentLocation> locations;
    Payloads payloads;
    Mode mode = Mode::kCached;
    PayloadHandler handler;
    std::vector<size_t> disk_indexes;  // Of the locations to read from disk, by address.
    size_t read_count = 0;             // Disk reads in progress.
  };

  [[nodiscard]] const Buffer* find_in_memory(LogAddress address, Mode mode) const;
  void start_disk_reads(const std::shared_ptr<Request>& request);
  // Reads the log range [begin, end), which contains the locations with these indexes.
  void start_disk_read(const std::shared_ptr<Request>& request, std::span<const size_t> indexes,
                       LogAddress begin, LogAddress end);
  void finish_request(Request& request);

  StoreContext& context_;
  SegmentTable& segments_;
  const LogWriter& writer_;
  PayloadCache appended_cache_;
  PayloadCache read_cache_;
  size_t read_count_ = 0;
  TimePoint progress_time_;
};

// Returns the visible part of `payload`, the stored bytes of `location`, with its checksum.
// `chunk_offset` is the file offset of the chunk.
Extent make_extent(const ExtentLocation& location, const Buffer& payload, uint64_t chunk_offset);

}  // namespace seamfs::store
