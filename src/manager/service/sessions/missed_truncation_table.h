#pragma once

#include <map>
#include <set>

#include "manager/service/control_state.h"

namespace seamfs {

// The truncations that suspended sessions have missed (L13). They stay out of the map until such a
// session resumes, because only then is the leader certain to know its files.
class MissedTruncationTable {
 public:
  explicit MissedTruncationTable(ControlState& state) : state_(state) {}

  void load_truncation(const metadata::MissedTruncationRecord& record);
  // For the suspensions up to `lease_generation`. Writes at most one record.
  void add_truncation(uint64_t lease_generation, InodeId inode, uint64_t size);
  // Erases, as far as the batch has room, those that precede the suspension `lease_generation`.
  void erase_truncations_before(uint64_t lease_generation);

  [[nodiscard]] size_t get_record_count() const { return min_sizes_.size(); }
  [[nodiscard]] bool has_truncations_since(uint64_t lease_generation) const {
    return min_sizes_.lower_bound({lease_generation, 0}) != min_sizes_.end();
  }
  // Adds those of `inodes` that have followed `suspension` to it.
  void copy_truncations(const std::set<InodeId>& inodes, wire::Suspension& suspension) const;

 private:
  ControlState& state_;
  std::map<std::pair<uint64_t, InodeId>, uint64_t> min_sizes_;  // By lease generation and inode.
};

}  // namespace seamfs
