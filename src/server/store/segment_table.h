#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "server/store/index_table.h"

namespace seamfs::store {

// Tracks how many bytes of each segment the extent maps refer to, and removes the segments that
// are no longer needed.
class SegmentTable final : public CheckpointedTable {
 public:
  // As a `frame_sequence`: replay does not repeat the change, so only a checkpoint persists it.
  static constexpr uint64_t kNotLogged = UINT64_MAX;

  struct Damage {
    SegmentId segment = 0;
    uint64_t mark_count = 0;
  };

  explicit SegmentTable(StoreContext& context);

  // Loads the checkpointed state.
  void load_usage();
  void add_segment(SegmentId segment) { segments_.try_emplace(segment); }
  void add_live_bytes(SegmentId segment, uint64_t byte_count);
  // A crash brings the bytes back unless frame `frame_sequence` or a checkpoint is durable.
  void remove_live_bytes(SegmentId segment, uint64_t byte_count, uint64_t frame_sequence);

  // The reverse map for compaction. It may list chunks that no longer refer to the segment.
  void add_chunk(SegmentId segment, RowKey chunk) { chunks_.modify({segment}).push_back(chunk); }
  [[nodiscard]] std::vector<RowKey> list_chunks(SegmentId segment);

  // Forgets and returns the segments below `end` that have no live bytes, and whose last bytes
  // were removed by a frame up to `durable_sequence`.
  std::vector<SegmentId> take_dead_segments(SegmentId end, uint64_t durable_sequence);
  [[nodiscard]] bool has_dead_segment(SegmentId end) const;
  // Removes the segment from the device as soon as no read has it pinned.
  void release_segment(SegmentId segment);
  void pin_segment(SegmentId segment) { ++pins_[segment].read_count; }
  void unpin_segment(SegmentId segment);

  // Returns the segment below `end` with the fewest live bytes, if it has 1 to `max_live_bytes`.
  // A segment is returned again only after its live bytes have changed.
  std::optional<SegmentId> select_compaction_source(SegmentId end, uint64_t max_live_bytes);

  // Records that live bytes of the segment may be corrupt or missing.
  void mark_damaged(SegmentId segment);
  // Marks the segments that have live bytes and are not whole in `stored_segments`, which ascend.
  void mark_missing_segments(const std::vector<SegmentDevice::SegmentInfo>& stored_segments);
  // Returns the first damaged segment from `first` on.
  [[nodiscard]] std::optional<Damage> find_damage(SegmentId first) const;
  // Has no effect if the segment was marked again after find_damage().
  void clear_damage(Damage damage);
  [[nodiscard]] bool is_damaged(SegmentId segment) const { return damage_.contains(segment); }
  [[nodiscard]] size_t get_damaged_count() const { return damage_.size(); }

  [[nodiscard]] size_t get_segment_count() const { return segments_.size(); }
  [[nodiscard]] SegmentId get_last_segment() const {
    return segments_.empty() ? 0 : segments_.rbegin()->first;
  }
  // Returns 0 if no segment has live bytes.
  [[nodiscard]] SegmentId get_last_live_segment() const;
  [[nodiscard]] uint64_t get_live_bytes() const { return live_bytes_; }

  void collect_changes(IndexBatch& batch) override;
  void finish_checkpoint() override;

 private:
  struct Usage {
    uint64_t live_bytes = 0;
    uint64_t checkpointed_live_bytes = 0;
    uint64_t selected_live_bytes = 0;  // When compaction last selected the segment.
    uint64_t removal_sequence = 0;     // The highest given to remove_live_bytes().
  };
  struct Pin {
    size_t read_count = 0;
    bool is_released = false;
  };

  StoreContext& context_;
  absl::btree_map<SegmentId, Usage> segments_;
  absl::flat_hash_map<SegmentId, Pin> pins_;
  absl::btree_map<SegmentId, uint64_t> damage_;  // Counts the calls of mark_damaged().
  IndexTable<uint64_t> usage_rows_;
  IndexTable<std::vector<RowKey>> chunks_;
  uint64_t live_bytes_ = 0;
};

}  // namespace seamfs::store
