#pragma once

#include <absl/container/btree_map.h>

#include "shared/common/types.h"

namespace seamfs {

// The values that the kernel's cached size of one file may have, or had when a write that has not
// arrived yet read it. A size is superseded once the kernel cannot have it any more. Not
// thread-safe.
class PossibleSizes {
 public:
  using Sequence = uint64_t;

  // Returns a number that is above those of all earlier events.
  Sequence advance_sequence() { return ++sequence_; }
  void insert(uint64_t size);
  // Supersedes the sizes in `range` that were inserted before `limit`.
  void supersede(ByteRange range, Sequence limit);
  // Erases the superseded sizes below `end`.
  void erase_superseded(uint64_t end = UINT64_MAX);

  // True if a call that began after `start` can have read `size`.
  [[nodiscard]] bool contains(uint64_t size, Sequence start) const;
  // Requires a size that is not superseded.
  [[nodiscard]] uint64_t get_min_current_size() const { return current_sizes_.begin()->first; }
  // Includes superseded sizes.
  [[nodiscard]] uint64_t get_max_size() const;
  [[nodiscard]] bool has_superseded_size() const { return !superseded_sizes_.empty(); }
  // True if a size in `range` is not superseded.
  [[nodiscard]] bool has_current_size(ByteRange range) const;

 private:
  Sequence sequence_ = 0;
  absl::btree_map<uint64_t, Sequence> current_sizes_;     // With the insertion.
  absl::btree_map<uint64_t, Sequence> superseded_sizes_;  // With the superseding event.
  ByteRange merged_sizes_;                                // Covers those that did not fit there.
  Sequence merged_sequence_ = 0;
};

}  // namespace seamfs
