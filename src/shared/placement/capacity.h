#pragma once

#include <map>
#include <optional>
#include <string>

#include "shared/cluster/cluster_map.h"
#include "shared/common/target_space.h"

// Computations on the space that the targets have reported, as pure functions.
namespace seamfs {

// Lacks the targets that have not reported to this manager.
using SpaceTable = std::map<TargetId, TargetSpace>;

// True if the planners may decide otherwise with `current` than with `planned`.
bool needs_new_plan(const SpaceTable& planned, const SpaceTable& current);

// Returns the median share of their usable space that the targets have filled, without those that
// are out or draining.
double compute_median_fill(const ClusterMap& map, const SpaceTable& space);

// Sets the members' weights, sizes and fill deficits from their space, if one of them is outdated.
void update_member_weights(const SpaceTable& space, double median_fill, wire::StripeSet& set);

// In file bytes, for large writes.
struct FileCapacity {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};
FileCapacity compute_file_capacity(const ClusterMap& map, const SpaceTable& space);

// False while a target that is up has not reported. Its space is unknown, not zero.
bool has_all_reports(const ClusterMap& map, const SpaceTable& space);
// Returns the bytes that each target must keep free so that large writes can store `file_bytes`.
// They are in proportion to its free bytes, and exceed those if `file_bytes` do not fit.
std::map<TargetId, uint64_t> distribute_file_bytes(const ClusterMap& map, const SpaceTable& space,
                                                   uint64_t file_bytes);

struct RebuildShortfall {
  std::string host;
  uint64_t file_bytes = 0;  // Deleting these would make the rebuild fit.
  // `file_bytes` assumes the best coding. This lower bound also holds if the disks hold replicas,
  // which their reports do not tell from fragments.
  uint64_t min_file_bytes = 0;
};
// Returns the failure domain whose data the others are furthest from having space for, if any.
// With three failure domains there is no rebuild, and the result is empty.
std::optional<RebuildShortfall> find_rebuild_shortfall(const ClusterMap& map,
                                                       const SpaceTable& space);

}  // namespace seamfs
