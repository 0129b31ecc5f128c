#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "server/store/index/index_table.h"

namespace seamfs::store {

struct SegmentCounts {
  uint32_t extent_count = 0;  // Too low for a segment of format 1.
  uint32_t last_part = 0;     // Of the reverse map.

  static auto tie_fields(auto& self) { return std::tie(self.extent_count, self.last_part); }
  bool operator==(const SegmentCounts&) const = default;
};

// The key is (segment, 0).
struct SegmentUsage {
  uint64_t live_bytes = 0;
  SegmentCounts counts;
  // The rest is not stored, and refers to the members of SegmentTable.
  uint64_t removal_sequence = 0;  // The highest given to remove_extent().
  uint64_t removed_bytes = 0;     // Since the store was opened.
  uint32_t copy_bytes = 0;        // The segment's key in `candidates_`, or 0.
  bool has_chunk_list = false;
  bool is_changed = false;   // It is in `changed_`.
  bool is_unranked = false;  // It is in `unranked_`.

  static auto tie_fields(auto& self) { return std::tie(self.live_bytes); }
  static auto& get_extension(auto& self) { return self.counts; }
};

// The chunks that were written to a segment. The key is (segment, part).
struct SegmentChunks {
  std::vector<RowKey> keys;

  // Stores the distinct keys, ascending. decode() also reads formats 1 to 3.
  void encode(Encoder& output) const;
  [[nodiscard]] bool decode(std::string_view& input);
};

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
  void add_segment(SegmentId segment);
  void add_extent(SegmentId segment, uint64_t byte_count);
  // A crash brings the bytes back unless frame `frame_sequence` or a checkpoint is durable.
  void remove_extent(SegmentId segment, uint64_t byte_count, uint64_t frame_sequence);

  // The reverse map for compaction. It may list chunks that no longer refer to the segment.
  void add_chunk(SegmentId segment, RowKey chunk);
  // `part` is the segment and an index from 0. The result is empty after the last part.
  [[nodiscard]] std::vector<RowKey> list_chunks(RowKey part);

  // Forgets and returns the segments below `end` that have no live bytes, and whose last bytes
  // were removed by a frame up to `durable_sequence`.
  std::vector<SegmentId> take_dead_segments(SegmentId end, uint64_t durable_sequence);
  [[nodiscard]] bool has_dead_segment(SegmentId end);
  // Removes the segment from the device as soon as no read has it pinned.
  void release_segment(SegmentId segment);
  void pin_segment(SegmentId segment) { ++pins_[segment].read_count; }
  void unpin_segment(SegmentId segment);

  // Returns the segment below `end` whose copy would be the smallest, if it takes 1 to
  // `max_copy_bytes`.
  std::optional<SegmentId> select_compaction_source(SegmentId end, uint64_t max_copy_bytes);
  // If nothing of the selected segment could be copied, it is not selected until it changes.
  void finish_compaction(SegmentId segment);
  // The limit up to which compaction gains space.
  [[nodiscard]] uint64_t get_max_copy_bytes() const;
  // Return what checkpoints, and what compaction, can free of the segments below `end`.
  [[nodiscard]] uint64_t get_dead_bytes(SegmentId end);
  [[nodiscard]] uint64_t get_compactable_bytes(SegmentId end);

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

  [[nodiscard]] size_t get_segment_count() const { return segments_.size() + taken_count_; }
  [[nodiscard]] SegmentId get_last_segment() const {
    return segments_.empty() ? 0 : segments_.rbegin()->first;
  }
  // Returns 0 if no segment has live bytes.
  [[nodiscard]] SegmentId get_last_live_segment() const;
  [[nodiscard]] uint64_t get_live_bytes() const { return live_bytes_; }
  [[nodiscard]] uint64_t get_removed_bytes(SegmentId segment) const {
    const auto usage = segments_.find(segment);
    return usage == segments_.end() ? 0 : usage->second.removed_bytes;
  }

  void collect_changes(IndexBatch& batch) override;
  void finish_checkpoint() override;

 private:
  struct Pin {
    size_t read_count = 0;
    bool is_released = false;
  };

  SegmentUsage& modify_usage(SegmentId segment);
  void remove_candidate(SegmentId segment, SegmentUsage& usage);
  // Sorts the unranked segments below `end` into `dead_` and `candidates_`.
  void rank_segments(SegmentId end);
  void store_open_part();
  void remove_segment(SegmentId segment);

  StoreContext& context_;
  absl::btree_map<SegmentId, SegmentUsage> segments_;
  absl::flat_hash_map<SegmentId, Pin> pins_;
  absl::btree_map<SegmentId, uint64_t> damage_;  // Counts the calls of mark_damaged().
  IndexTable<SegmentUsage> usage_rows_;
  IndexTable<SegmentChunks> chunks_;
  uint64_t live_bytes_ = 0;

  // These spare checkpoints and compaction a pass over all segments.
  absl::btree_set<SegmentId> changed_;  // Since the last checkpoint.
  absl::btree_set<SegmentId> unranked_;
  absl::btree_set<SegmentId> dead_;
  absl::btree_set<std::pair<uint64_t, SegmentId>> candidates_;  // By the size of their copy.
  uint64_t compactable_bytes_ = 0;
  uint64_t selected_copy_bytes_ = 0;
  size_t taken_count_ = 0;  // Dead segments that are forgotten and still on the device.

  // The last part of the reverse map, which grows.
  RowKey open_part_key_;
  SegmentChunks open_part_;
  bool is_open_part_changed_ = false;
};

}  // namespace seamfs::store
