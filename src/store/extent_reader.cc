#include "store/extent_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/test_hooks.h"

namespace seamfs::store {
namespace {

// Reading a gap of this size costs about as much as a further request.
constexpr uint64_t kMaxMergedGapBytes = 16 * kKiB;
constexpr uint64_t kMaxMergedReadBytes = 2 * kMiB;

}  // namespace

ExtentReader::ExtentReader(StoreContext& context, SegmentTable& segments, const LogWriter& writer)
    : context_(context),
      segments_(segments),
      writer_(writer),
      appended_cache_(context.options.payload_cache_bytes),
      read_cache_(context.options.read_cache_bytes) {}

void ExtentReader::read_extents(std::vector<ExtentLocation> locations, Mode mode,
                                PayloadHandler handler) {
  auto request = std::make_shared<Request>();
  request->payloads.resize(locations.size());
  for (size_t index = 0; index < locations.size(); ++index) {
    if (const Buffer* payload = find_in_memory(locations[index].address, mode)) {
      request->payloads[index] = *payload;
    } else {
      request->disk_indexes.push_back(index);
    }
  }
  request->locations = std::move(locations);
  request->mode = mode;
  request->handler = std::move(handler);
  if (request->disk_indexes.empty()) {
    context_.runtime.defer(context_.guard_callback(
        [this, request = std::move(request)] { finish_request(*request); }));
  } else {
    start_disk_reads(request);
  }
}

const Buffer* ExtentReader::find_in_memory(LogAddress address, Mode mode) const {
  if (mode == Mode::kCached) {
    if (const Buffer* payload = appended_cache_.find(address)) return payload;
    if (const Buffer* payload = read_cache_.find(address)) return payload;
  }
  return writer_.find_pending_payload(address);
}

void ExtentReader::start_disk_reads(const std::shared_ptr<Request>& request) {
  const std::vector<ExtentLocation>& locations = request->locations;
  std::ranges::stable_sort(request->disk_indexes, {},
                           [&](size_t index) { return locations[index].address; });
  for (std::span<const size_t> rest = request->disk_indexes; !rest.empty();) {
    const LogAddress begin = locations[rest.front()].address;
    LogAddress end = begin;
    size_t merged_count = 0;
    for (; merged_count < rest.size(); ++merged_count) {
      const ExtentLocation& next = locations[rest[merged_count]];
      if (get_segment(next.address) != get_segment(begin) ||
          next.address > end + kMaxMergedGapBytes || next.address > begin + kMaxMergedReadBytes) {
        break;
      }
      end = next.address + next.stored_bytes;
    }
    const uint64_t block_bytes = context_.options.block_bytes;
    start_disk_read(request, rest.first(merged_count), begin / block_bytes * block_bytes,
                    round_up(end, block_bytes));
    rest = rest.subspan(merged_count);
  }
}

void ExtentReader::start_disk_read(const std::shared_ptr<Request>& request,
                                   std::span<const size_t> indexes, LogAddress begin,
                                   LogAddress end) {
  // Runs without the runtime lock. Each read fills its own elements of `payloads`.
  auto verify_extents = [request, indexes, begin](const Buffer& bytes) {
    for (const size_t index : indexes) {
      const ExtentLocation& location = request->locations[index];
      Buffer payload = bytes.slice(location.address - begin, location.stored_bytes);
      if (compute_crc32c(payload.get_bytes()) == location.checksum || !SEAMFS_RULE("P8")) {
        request->payloads[index] = std::move(payload);
      }
    }
  };
  const SegmentId segment = get_segment(begin);
  auto finish_read = [this, request, segment](const Result<Buffer>& bytes) {
    if (!bytes) spdlog::warn("{}", bytes.error().message);
    segments_.unpin_segment(segment);
    --read_count_;
    progress_time_ = context_.runtime.get_time();
    if (--request->read_count == 0) finish_request(*request);
  };
  segments_.pin_segment(segment);
  ++request->read_count;
  if (read_count_++ == 0) progress_time_ = context_.runtime.get_time();
  context_.device.read(segment, get_segment_offset(begin), end - begin, std::move(verify_extents),
                       context_.guard_callback(std::move(finish_read)));
}

void ExtentReader::finish_request(Request& request) {
  for (const size_t index : request.disk_indexes) {
    if (request.payloads[index].empty()) {
      SEAMFS_COVER("store.corrupt_extent");
    } else if (request.mode == Mode::kCached) {
      read_cache_.insert(request.locations[index].address, request.payloads[index]);
    }
  }
  // Moved out, so that the handler is destroyed under the runtime lock.
  std::exchange(request.handler, nullptr)(request.locations, std::move(request.payloads));
}

Duration ExtentReader::get_stall_time() const {
  return read_count_ == 0 ? Duration{} : context_.runtime.get_time() - progress_time_;
}

Extent make_extent(const ExtentLocation& location, const Buffer& payload, uint64_t chunk_offset) {
  const uint64_t offset = chunk_offset + location.offset;
  const Extent stored{offset - location.skipped_bytes, payload, location.checksum};
  return stored.crop({offset, offset + location.length});
}

}  // namespace seamfs::store
