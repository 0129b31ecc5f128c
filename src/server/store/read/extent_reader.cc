#include "server/store/read/extent_reader.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

// Reading a gap of this size costs about as much as a further request.
constexpr uint64_t kMaxMergedGapBytes = 16 * kKiB;
// A disk read extends this far in each direction from the oldest queued extent.
constexpr uint64_t kMaxMergeDistanceBytes = kMiB;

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
  request->locations = std::move(locations);
  request->mode = mode;
  request->handler = std::move(handler);
  absl::flat_hash_map<LogAddress, size_t> cropped_indexes;
  for (size_t index = 0; index < request->locations.size(); ++index) {
    const ExtentLocation& location = request->locations[index];
    if (location.is_reference()) continue;
    const LogAddress address = location.address;
    // Overwrites can split an extent into thousands of parts. It is read and verified once.
    if (location.length != location.stored_bytes) {
      if (const auto [first, is_new] = cropped_indexes.try_emplace(address, index); !is_new) {
        request->duplicates.emplace_back(index, first->second);
        continue;
      }
    }
    if (const Buffer* payload = find_in_memory(address, mode)) {
      request->payloads[index] = *payload;
    } else {
      segments_.pin_segment(get_segment(address));
      ++request->unread_count;
      queue_extent({request, index});
    }
  }
  if (request->unread_count == 0) {
    context_.runtime.defer(
        context_.guard_callback([request = std::move(request)] { request->run_handler(); }));
  } else if (!std::exchange(is_start_deferred_, true)) {
    // Deferred, so that the requests of one batch merge on an idle disk too.
    context_.runtime.defer(context_.guard_callback([this] {
      is_start_deferred_ = false;
      start_disk_reads();
    }));
  }
}

const Buffer* ExtentReader::find_in_memory(LogAddress address, Mode mode) const {
  if (mode == Mode::kCached) {
    if (const Buffer* payload = appended_cache_.find(address)) return payload;
    if (const Buffer* payload = read_cache_.find(address)) return payload;
  }
  return writer_.find_pending_payload(address);
}

void ExtentReader::queue_extent(RequestedExtent extent) {
  const LogAddress address = extent.get_location().address;
  queued_extents_.emplace(address, std::move(extent));
  arrival_order_.push_back(address);
}

void ExtentReader::start_disk_reads() {
  while (!arrival_order_.empty() && pending_reads_.get_count() < context_.options.max_read_count) {
    const auto oldest = queued_extents_.find(arrival_order_.front());
    arrival_order_.pop_front();
    if (oldest != queued_extents_.end()) start_disk_read(dequeue_with_neighbors(oldest));
  }
}

ExtentReader::ExtentBatch ExtentReader::dequeue_with_neighbors(ExtentQueue::iterator entry) {
  const auto can_merge = [origin = entry->first](const auto& lower, const auto& upper) {
    return lower.second.is_mergeable && upper.second.is_mergeable &&
           get_segment(lower.first) == get_segment(upper.first) &&
           upper.first <= lower.second.get_end_address() + kMaxMergedGapBytes &&
           origin <= lower.first + kMaxMergeDistanceBytes &&
           upper.first <= origin + kMaxMergeDistanceBytes;
  };
  auto first = entry;
  while (first != queued_extents_.begin() && can_merge(*std::prev(first), *first)) --first;
  auto last = std::next(entry);
  while (last != queued_extents_.end() && can_merge(*std::prev(last), *last)) ++last;
  ExtentBatch batch;
  for (entry = first; entry != last; ++entry) batch.push_back(std::move(entry->second));
  queued_extents_.erase(first, last);
  return batch;
}

void ExtentReader::start_disk_read(ExtentBatch extents) {
  const uint64_t block_bytes = context_.options.block_bytes;
  const LogAddress begin = extents.front().get_location().address / block_bytes * block_bytes;
  const LogAddress end = round_up(extents.back().get_end_address(), block_bytes);
  const auto batch = std::make_shared<const ExtentBatch>(std::move(extents));
  // Runs without the runtime lock. Each read fills its own elements of `payloads` and `locations`.
  auto verify_extents = [batch, begin](const Buffer& bytes) {
    for (const RequestedExtent& extent : *batch) {
      ExtentLocation& location = extent.request->locations[extent.index];
      Buffer payload = bytes.slice(location.address - begin, location.stored_bytes);
      const uint32_t checksum = compute_crc32c(payload.get_bytes());
      const auto rest = bytes.get_bytes().subspan(location.address - begin + payload.size());
      const bool is_intact = location.has_trailer
                                 ? is_trailer_valid(rest, checksum, location.address)
                                 : checksum == location.checksum;
      if (!is_intact && SEAMFS_RULE("P8")) continue;
      if (location.has_trailer) location.checksum = checksum;
      extent.request->payloads[extent.index] = std::move(payload);
    }
  };
  auto finish_read = [this, batch, begin,
                      id = pending_reads_.start_read()](const Result<Buffer>& bytes) {
    if (!bytes && !segments_.is_damaged(get_segment(begin))) {
      spdlog::warn("{}", bytes.error().message);
    }
    pending_reads_.finish_read(id);
    if (!bytes && batch->size() > 1) {
      // One unreadable sector fails the whole disk read, but only its own extent.
      for (const RequestedExtent& extent : *batch) {
        queue_extent({extent.request, extent.index, /*is_mergeable=*/false});
      }
      return start_disk_reads();
    }
    start_disk_reads();
    for (const RequestedExtent& extent : *batch) finish_extent(extent);
  };
  context_.device.read(get_segment(begin), get_segment_offset(begin), end - begin,
                       std::move(verify_extents), context_.guard_callback(std::move(finish_read)));
}

void ExtentReader::finish_extent(const RequestedExtent& extent) {
  Request& request = *extent.request;
  const LogAddress address = extent.get_location().address;
  segments_.unpin_segment(get_segment(address));
  if (request.payloads[extent.index].empty()) {
    SEAMFS_COVER("store.corrupt_extent");
    segments_.mark_damaged(get_segment(address));
  } else if (request.mode == Mode::kCached) {
    read_cache_.insert(address, request.payloads[extent.index]);
  }
  if (--request.unread_count == 0 && !context_.has_failed) request.run_handler();
}

void ExtentReader::Request::run_handler() {
  for (const auto& [index, first_index] : duplicates) payloads[index] = payloads[first_index];
  // Moved out, so that the handler is destroyed under the runtime lock.
  std::exchange(handler, nullptr)(locations, std::move(payloads));
}

Extent make_extent(const ExtentLocation& location, const Buffer& payload, uint64_t chunk_offset) {
  const uint64_t offset = chunk_offset + location.offset;
  if (location.is_reference()) return {offset, {}, location.checksum, location.get_reference()};
  const bool is_checksum_known = !location.has_trailer || location.checksum != 0;
  const Extent stored{offset - location.skipped_bytes, payload,
                      is_checksum_known ? location.checksum : compute_crc32c(payload.get_bytes())};
  return stored.crop({offset, offset + location.length});
}

}  // namespace seamfs::store
