#include "server/store/read/chunk_read.h"

#include <absl/container/btree_set.h>

#include <cstring>

namespace seamfs::store {
namespace {

// Leaves the runtime lock to other work between two steps.
constexpr Duration kStepDelay = std::chrono::microseconds(200);

Extent join_extents(std::span<const ExtentLocation> locations, std::span<const Buffer> payloads,
                    uint64_t chunk_offset) {
  if (locations.size() == 1) return make_extent(locations.front(), payloads.front(), chunk_offset);
  const uint64_t begin = locations.front().offset;
  Buffer bytes = Buffer::allocate(locations.back().get_range().end - begin);
  for (size_t index = 0; index < locations.size(); ++index) {
    const ExtentLocation& location = locations[index];
    std::memcpy(&bytes.get_mutable_bytes()[location.offset - begin],
                payloads[index].data() + location.skipped_bytes, location.length);
  }
  const uint32_t checksum = compute_crc32c(bytes.get_bytes());
  return {chunk_offset + begin, std::move(bytes), checksum};
}

void append_extent_versions(const ChunkRead& read, std::span<const ExtentLocation> locations,
                            ChunkData& data) {
  for (const ExtentLocation& location : locations) {
    if (location.is_reference()) continue;
    const uint64_t offset = read.chunk.get_range().begin + location.offset;
    data.extent_versions.push_back({{offset, offset + location.length}, location.version});
  }
}

// No joined extent is larger than `max_joined_bytes`.
Status append_extents(const ChunkRead& read, std::span<const ExtentLocation> locations,
                      std::span<const Buffer> payloads, uint64_t max_joined_bytes,
                      ChunkData& data) {
  const ChunkId chunk = read.chunk;
  if (read.allows_corruption) append_extent_versions(read, locations, data);
  for (size_t begin = 0, end = 0; begin < locations.size(); begin = end) {
    const ExtentLocation& first = locations[begin];
    if (payloads[begin].empty() && !first.is_reference()) {
      if (!read.allows_corruption) {
        return make_error(EBADMSG, "corrupt extent: group={} inode={} chunk={} segment={}",
                          chunk.group, chunk.inode, chunk.index, get_segment(first.address));
      }
      const uint64_t offset = chunk.get_range().begin + first.offset;
      data.corrupt_ranges.insert({offset, offset + first.length});
      ++end;
      continue;
    }
    Version version = first.version;
    for (++end; end < locations.size(); ++end) {
      const ExtentLocation& next = locations[end];
      if (next.offset != locations[end - 1].get_range().end || next.writer != first.writer ||
          first.is_reference() || next.is_reference() || payloads[end].empty() ||
          is_unverified(next.version) != is_unverified(first.version) ||
          next.get_range().end - first.offset > max_joined_bytes) {
        break;
      }
      version = std::max(version, next.version);
    }
    data.extents.push_back(join_extents(locations.subspan(begin, end - begin),
                                        payloads.subspan(begin), chunk.get_range().begin));
    data.writers.push_back(first.writer);
    data.versions.push_back(version);
  }
  return {};
}

void finish_read(StoreContext& context, ChunkRead& read, const Status& status, ChunkData data) {
  if (!status || !data.corrupt_ranges.empty()) context.observer.handle_corruption(read.chunk);
  if (context.has_failed) return;
  if (!status) return read.callback(std::unexpected(status.error()));
  read.callback(std::move(data));
}

class FragmentedRead : public std::enable_shared_from_this<FragmentedRead> {
 public:
  FragmentedRead(StoreContext& context, SegmentTable& segments, ExtentReader& reader,
                 ChunkRead read)
      : context_(context),
        segments_(segments),
        reader_(reader),
        read_(std::move(read)),
        data_{.version = read_.version},
        unread_(read_.locations) {
    for (const ExtentLocation& location : unread_) {
      if (!location.is_reference()) pinned_.insert(get_segment(location.address));
    }
    for (const SegmentId segment : pinned_) segments_.pin_segment(segment);
  }

  void run_step() {
    const auto step = unread_.first(std::min(unread_.size(), context_.options.step_extent_count));
    unread_ = unread_.subspan(step.size());
    reader_.read_extents({step.begin(), step.end()}, ExtentReader::Mode::kUncached,
                         std::bind_front(&FragmentedRead::finish_step, shared_from_this()));
  }

 private:
  void finish_step(const std::vector<ExtentLocation>& locations,
                   const ExtentReader::Payloads& payloads) {
    const Status status = append_extents(read_, locations, payloads, kMaxExtentBytes, data_);
    if (status && !unread_.empty()) {
      context_.runtime.schedule(
          kStepDelay, context_.guard_callback([self = shared_from_this()] { self->run_step(); }));
      return;
    }
    for (const SegmentId segment : pinned_) segments_.unpin_segment(segment);
    finish_read(context_, read_, status, std::move(data_));
  }

  StoreContext& context_;
  SegmentTable& segments_;
  ExtentReader& reader_;
  ChunkRead read_;
  ChunkData data_;
  std::span<const ExtentLocation> unread_;
  absl::btree_set<SegmentId> pinned_;
};

}  // namespace

void start_chunk_read(StoreContext& context, SegmentTable& segments, ExtentReader& reader,
                      ChunkRead read) {
  if (read.locations.size() > context.options.max_row_extent_count) {
    return std::make_shared<FragmentedRead>(context, segments, reader, std::move(read))->run_step();
  }
  std::vector<ExtentLocation> requested = std::exchange(read.locations, {});
  const ExtentReader::Mode mode = read.mode;
  reader.read_extents(
      std::move(requested), mode,
      [&context, read = std::move(read)](const auto& locations, const auto& payloads) mutable {
        ChunkData data{.version = read.version};
        data.extents.reserve(locations.size());
        data.writers.reserve(locations.size());
        data.versions.reserve(locations.size());
        const Status status = append_extents(read, locations, payloads, 0, data);
        finish_read(context, read, status, std::move(data));
      });
}

}  // namespace seamfs::store
