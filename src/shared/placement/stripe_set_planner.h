#pragma once

#include <optional>
#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/placement/capacity.h"

namespace seamfs {

struct StripeOptions {
  bool is_enabled = true;     // Otherwise all sets are retired, and new writes are replicated.
  uint32_t parity_count = 0;  // 0: chosen from the number of failure domains.
  uint32_t max_data_count = 12;
  // Stripes leave this many failure domains unused, so that a lost one is rebuilt by decoding only
  // its fragments. Without a spare, every stripe is rewritten. Absent: one rack, or two hosts of
  // ten or more, or else one.
  std::optional<uint32_t> spare_domain_count;
  uint32_t min_stripe_bytes = 128 * kKiB;
  uint32_t min_fragment_bytes = 40 * kKiB;
  uint32_t min_set_size = 20;       // The sets are replaced at twice this many members.
  uint32_t max_overlap_count = 16;  // See wire::StripeSet.
  uint32_t max_file_group_count = 8;
  uint32_t index_group_count = 0;  // Of a new file. 0: chosen from the number of targets.
  uint64_t span_bytes = 2 * kGiB;  // Rounded down to a power of two. See FileLayout.
  uint32_t spans_per_size = 4;
  bool mixes_layouts = false;  // For the simulator: odd inodes get no spans, as before an upgrade.
};

// Returns the stripe sets that must be created or changed at `revision`, given the map's targets.
// A member is never removed here: only a completed repair shows that it holds nothing needed (S4).
std::vector<wire::StripeSet> plan_stripe_sets(const ClusterMap& map, const StripeOptions& options,
                                              Revision revision, const SpaceTable& space = {});

}  // namespace seamfs
