#include "server/store/read/extent_scan.h"

#include <algorithm>
#include <set>

#include "shared/common/test_hooks.h"

namespace seamfs::store {

void ExtentScan::start_scan(std::optional<SegmentId> segment, RowKey first_chunk) {
  SEAMFS_CHECK(!handler_);
  segment_ = segment;
  next_list_ = segment ? RowKey{*segment} : first_chunk;
  chunks_.clear();
}

void ExtentScan::run_step(StepHandler handler) {
  SEAMFS_CHECK(!handler_);
  handler_ = std::move(handler);
  has_chunk() ? read_extents() : list_next_chunks();
}

void ExtentScan::list_next_chunks() {
  if (!next_list_) return read_extents();
  const auto list_chunks = [this, first = *next_list_] {
    chunks_ = segment_ ? segments_.list_chunks(first) : std::vector<RowKey>();
    if (segment_) return;
    for (const auto& row :
         catalog_.get_chunks().scan_chunks(first, kMaxRowKey, context_.options.step_chunk_count)) {
      chunks_.push_back(row.first);
    }
  };
  context_.run_when_loaded(list_chunks, [this, first = *next_list_] {
    next_list_.reset();
    if (!chunks_.empty()) next_list_ = (segment_ ? first : chunks_.back()).get_successor();
    position_ = {};
    read_extents();
  });
}

void ExtentScan::select_extents() {
  const LogStoreOptions& options = context_.options;
  selected_.clear();
  next_position_ = position_;
  auto& [index, offset] = next_position_;
  const size_t end_index = std::min(chunks_.size(), index + options.step_chunk_count);
  size_t remaining_count = options.step_extent_count;
  for (uint64_t byte_count = 0; index < end_index && byte_count < options.step_bytes;
       ++index, offset = 0) {
    if (catalog_.find_chunk(chunks_[index]) == nullptr) continue;
    for (const ExtentLocation& location : catalog_.get_chunks().list_extents(
             chunks_[index], {offset, kChunkBytes}, remaining_count)) {
      if (!location.is_reference() && (!segment_ || get_segment(location.address) == *segment_)) {
        selected_.push_back({chunks_[index], location});
        byte_count += location.length;
      }
      offset = location.get_range().end;
      if (--remaining_count == 0) return;
    }
  }
}

void ExtentScan::read_extents() {
  auto finish_read = [this](const auto& /*locations*/, ExtentReader::Payloads payloads) {
    const auto prefetch_rows = [this] {
      for (const LiveExtent& extent : selected_) {
        catalog_.get_chunks().prefetch_range(extent.chunk, extent.location.get_range());
      }
    };
    context_.run_when_loaded(prefetch_rows, [this, payloads = std::move(payloads)]() mutable {
      finish_step(std::move(payloads));
    });
  };
  auto start_read = [this, finish_read] {
    position_ = next_position_;
    std::vector<ExtentLocation> locations(selected_.size());
    std::ranges::transform(selected_, locations.begin(), &LiveExtent::location);
    reader_.read_extents(std::move(locations), ExtentReader::Mode::kUncached, finish_read);
  };
  context_.run_when_loaded([this] { select_extents(); }, start_read);
}

void ExtentScan::finish_step(ExtentReader::Payloads payloads) {
  Step step;
  std::set<ChunkId> corrupt_chunks;
  for (size_t index = 0; index < payloads.size(); ++index) {
    const LiveExtent& extent = selected_[index];
    step.byte_count += extent.location.length;
    const auto current = list_current_extents(extent, payloads[index].empty() ? SIZE_MAX : 1);
    if (payloads[index].empty()) {
      if (std::ranges::count(current, extent.location.address, &ExtentLocation::address) == 0) {
        continue;
      }
      const ChunkRow& chunk = *catalog_.find_chunk(extent.chunk);
      corrupt_chunks.insert({chunk.group, chunk.inode, extent.chunk.secondary});
    } else if (!current.empty() && current.front().is_equivalent(extent.location)) {
      step.extents.push_back({extent.chunk, extent.location, std::move(payloads[index])});
    } else if (segment_) {
      SEAMFS_COVER("store.overwrite_during_compaction");
    }
  }
  step.cost_bytes = step.byte_count + std::min(payloads.size() * context_.options.block_bytes,
                                               context_.options.step_bytes);
  std::exchange(handler_, nullptr)(step);
  for (const ChunkId chunk : corrupt_chunks) {
    if (!context_.has_failed) context_.observer.handle_corruption(chunk);
  }
}

std::vector<ExtentLocation> ExtentScan::list_current_extents(const LiveExtent& extent,
                                                             size_t max_count) {
  if (catalog_.find_chunk(extent.chunk) == nullptr) return {};
  return catalog_.get_chunks().list_extents(extent.chunk, extent.location.get_range(), max_count);
}

}  // namespace seamfs::store
