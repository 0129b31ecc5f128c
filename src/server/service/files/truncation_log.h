#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "shared/cluster/cluster_map.h"

namespace seamfs::server {

// The most recent truncations that a target has seen in their APPLYING phase. A truncation cannot
// end until the primaries of its file have seen that phase.
class TruncationLog {
 public:
  void record_truncations(const ClusterMap& map) {
    for (const auto& [inode, truncation] : map.truncations) {
      if (truncation.phase() != wire::Truncation::APPLYING || truncation.is_grow_only()) continue;
      sizes_[{truncation.start_revision(), inode}] = truncation.size();
    }
    while (sizes_.size() > kMaxEntryCount) {
      evicted_revision_ = std::max(evicted_revision_, sizes_.begin()->first.first);
      sizes_.erase(sizes_.begin());
    }
  }

  // As ExtentListReply.min_truncation_size.
  [[nodiscard]] std::optional<uint64_t> find_min_size(InodeId inode, Revision base_revision) const {
    if (base_revision < evicted_revision_) return std::nullopt;
    uint64_t size = kMaxFileBytes;
    for (auto entry = sizes_.upper_bound({base_revision, UINT64_MAX}); entry != sizes_.end();
         ++entry) {
      if (entry->first.second == inode) size = std::min(size, entry->second);
    }
    return size;
  }

 private:
  static constexpr size_t kMaxEntryCount = 16'384;

  std::map<std::pair<Revision, InodeId>, uint64_t> sizes_;  // By start_revision.
  Revision evicted_revision_ = 0;
};

}  // namespace seamfs::server
