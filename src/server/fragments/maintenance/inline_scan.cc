#include "server/fragments/maintenance/inline_scan.h"

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/stripe/stripe_format.h"

namespace seamfs::fragments {
namespace {

constexpr size_t kMaxStepFileCount = 256;
constexpr size_t kMaxStepChunkCount = 64;
constexpr size_t kMaxStepRangeCount = 2048;

}  // namespace

void InlineScan::handle_map_change() {
  auto old_epochs = std::exchange(lease_epochs_, {});
  for (const auto& [id, group] : context_.map.groups) {
    if (group.primary() != context_.target || group.lease_epoch() == 0) continue;
    lease_epochs_[id] = group.lease_epoch();
    if (old_epochs[id] != group.lease_epoch() && SEAMFS_RULE("S6.scan")) {
      request_scan(id, {group.lease_epoch(), 0});
    }
  }
}

void InlineScan::request_scan(GroupId group, Version max_version) {
  const TimePoint start_time = context_.runtime.get_time() + context_.collection.conversion_delay;
  Request& request = requests_.try_emplace(group, start_time).first->second;
  request.max_version = std::max(request.max_version, max_version);
}

void InlineScan::start_step(uint64_t min_bytes) {
  if (is_loading_) return;
  if (cursor_ && !lease_epochs_.contains(cursor_->chunk.group)) cursor_.reset();
  if (!cursor_) {
    std::erase_if(requests_,
                  [this](const auto& entry) { return !lease_epochs_.contains(entry.first); });
    const auto oldest = std::ranges::min_element(
        requests_, {}, [](const auto& entry) { return entry.second.start_time; });
    if (oldest == requests_.end() || oldest->second.start_time > context_.runtime.get_time()) {
      return;
    }
    cursor_ = Cursor{.chunk = {oldest->first}};
    max_version_ = oldest->second.max_version;
    requests_.erase(oldest);
  }
  is_loading_ = true;
  const auto finish_step = [this, min_bytes] {
    const Step step = query_step(min_bytes);
    for (const ChunkId chunk : step.inline_chunks) {
      queue_.add_due(
          {chunk.group, chunk.inode},
          {.chunk_indexes = RangeSet({chunk.index, chunk.index + 1}), .max_version = max_version_});
    }
    cursor_ = step.next_cursor;
    is_loading_ = false;
  };
  context_.store.load_index([this, min_bytes] { std::ignore = query_step(min_bytes); },
                            finish_step);
}

InlineScan::Step InlineScan::query_step(uint64_t min_bytes) const {
  Store& store = context_.store;
  const Cursor cursor = cursor_.value();
  const GroupId group = cursor.chunk.group;
  Step step;
  size_t remaining_count = kMaxStepChunkCount;
  size_t range_count = 0;
  const auto files = store.list_files(group, cursor.chunk.inode, kMaxStepFileCount);
  for (const FileState& file : files) {
    if (is_band_table(file.inode) || std::min(file.stored_bytes, file.data_end) < min_bytes) {
      continue;
    }
    const bool is_continued = file.inode == cursor.chunk.inode && cursor.end_offset != 0;
    // A file may grow faster than it is scanned.
    const uint64_t end_offset = is_continued ? cursor.end_offset : file.data_end;
    const ChunkId first{group, file.inode, is_continued ? cursor.chunk.index : 0};
    for (const ChunkInfo& info : store.list_chunks(first, remaining_count)) {
      const ChunkId chunk{group, file.inode, info.index};
      if (chunk.get_range().begin >= end_offset) break;
      const size_t written_count =
          store.list_written_ranges(chunk, chunk.get_range(), stripe::kMaxStripeExtentCount + 1)
              .size();
      if (written_count <= stripe::kMaxStripeExtentCount &&
          written_count > store.list_references(chunk, chunk.get_range()).extents.size()) {
        step.inline_chunks.push_back(chunk);
      }
      range_count += written_count;
      if (--remaining_count > 0 && range_count < kMaxStepRangeCount) continue;
      step.next_cursor = {{group, file.inode, info.index + 1}, end_offset};
      return step;
    }
  }
  if (files.size() == kMaxStepFileCount) step.next_cursor = {{group, files.back().inode + 1}};
  return step;
}

}  // namespace seamfs::fragments
