#pragma once

#include <absl/container/btree_map.h>

#include "server/store/index/index_table.h"

namespace seamfs::store {

struct KeyRange {
  RowKey begin;
  RowKey end;
};

// The regions of chunk keys that have rows to pack. Each has a row in the index, so that a restart
// finds them without a scan of the chunks.
class RegionQueue {
 public:
  explicit RegionQueue(const PackingOptions& options) : options_(options) {}

  Status load_regions(RowSource source, TimePoint now);
  [[nodiscard]] bool empty() const { return regions_.empty(); }
  // Appends the row of a new region to `batch`.
  void record_change(RowKey key, TimePoint now, IndexBatch& batch);
  // Returns ascending ranges of regions that are due, at most one in each domain.
  std::vector<KeyRange> select_ranges(TimePoint now);
  // Removes the selected regions below `end` that have not changed since, and erases their rows.
  void finish_ranges(RowKey end, IndexBatch& batch);

 private:
  struct Region {
    TimePoint first_change_time;  // Since it was last packed.
    TimePoint last_change_time;
    bool has_changed = false;  // Since it was selected.
  };

  const PackingOptions& options_;
  absl::btree_map<RowKey, Region> regions_;  // By their first key.
  std::vector<RowKey> selected_;
  RowKey next_key_;  // Selection continues here, so that no region starves.
};

}  // namespace seamfs::store
