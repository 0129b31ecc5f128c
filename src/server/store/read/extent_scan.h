#pragma once

#include <optional>
#include <vector>

#include "server/store/catalog/catalog.h"
#include "server/store/read/extent_reader.h"

namespace seamfs::store {

// Reads and verifies the live extents of one segment, or of the whole store, in bounded steps.
// Reports the corrupt chunks.
class ExtentScan {
 public:
  struct LiveExtent {
    RowKey chunk;
    ExtentLocation location;
    Buffer payload;
  };
  struct Step {
    // Those that are intact and have not changed. Their index rows are in memory.
    std::vector<LiveExtent> extents;
    uint64_t byte_count = 0;  // Of all extents that were read.
    uint64_t cost_bytes = 0;  // For rate limits. Includes the cost of small reads.
  };
  using StepHandler = std::move_only_function<void(const Step&)>;

  ExtentScan(StoreContext& context, SegmentTable& segments, Catalog& catalog, ExtentReader& reader)
      : context_(context), segments_(segments), catalog_(catalog), reader_(reader) {}

  // None of these may be called during a step.
  void start_scan(std::optional<SegmentId> segment, RowKey first_chunk = {});
  // In a scan of the whole store, all chunks before this one have been visited.
  [[nodiscard]] RowKey get_next_chunk() const {
    return has_chunk() ? chunks_[position_.chunk] : next_list_.value_or(kMaxRowKey);
  }
  // `handler` never runs from within the call.
  void run_step(StepHandler handler);
  [[nodiscard]] bool is_finished() const { return !has_chunk() && !next_list_; }

 private:
  struct Position {
    size_t chunk = 0;  // In `chunks_`.
    uint64_t offset = 0;
  };

  [[nodiscard]] bool has_chunk() const { return position_.chunk < chunks_.size(); }
  void list_next_chunks();
  // Fills `selected_` and `next_position_`.
  void select_extents();
  void read_extents();
  void finish_step(ExtentReader::Payloads payloads);
  // Returns the first extents that the chunk of `extent` now has in its range.
  std::vector<ExtentLocation> list_current_extents(const LiveExtent& extent, size_t max_count);

  StoreContext& context_;
  SegmentTable& segments_;
  Catalog& catalog_;
  ExtentReader& reader_;
  std::optional<SegmentId> segment_;
  // The next part of the segment's chunk list, or without a segment the next chunk.
  std::optional<RowKey> next_list_;
  std::vector<RowKey> chunks_;
  Position position_;
  Position next_position_;
  std::vector<LiveExtent> selected_;
  StepHandler handler_;
};

}  // namespace seamfs::store
