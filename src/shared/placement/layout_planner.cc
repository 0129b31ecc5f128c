#include "shared/placement/layout_planner.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace seamfs {

FileLayout plan_file_layout(const ClusterMap& map, const StripeOptions& options, InodeId inode,
                            Revision revision, bool allows_spans) {
  const auto total_count = static_cast<uint32_t>(map.groups.size());
  FileLayout layout{.inode = inode, .group_count = total_count, .creation_revision = revision};
  if (std::ranges::all_of(std::views::values(map.stripe_sets), &wire::StripeSet::is_retired)) {
    return layout;
  }
  const bool has_spans = allows_spans && options.span_bytes > kChunkBytes &&
                         (!options.mixes_layouts || inode % 2 == 0);
  // Eight groups commit the references of about as many bytes as this many targets store.
  const uint32_t targets_per_unit = has_spans ? 64 : 26;
  const auto target_count = static_cast<uint32_t>(map.targets.size());
  const uint32_t unit_count =
      std::max((target_count + (has_spans ? targets_per_unit / 2 : 0)) / targets_per_unit, 1U);
  layout.group_count =
      std::min({total_count, unit_count * options.max_file_group_count, target_count});
  if (options.index_group_count != 0) {
    layout.group_count = std::min(total_count, options.index_group_count);
  }
  // Fibonacci hashing spreads any arithmetic sequence of inodes evenly over the blocks of groups.
  const uint64_t block_count = (total_count + layout.group_count - 1) / layout.group_count;
  const uint64_t block = (((inode * 0x9e3779b97f4a7c15) >> 32) * block_count) >> 32;
  layout.first_group =
      std::min<GroupId>(block * layout.group_count, total_count - layout.group_count);
  if (has_spans) {
    layout.span_shift = std::bit_width(options.span_bytes / kChunkBytes) - 1;
    layout.spans_per_size = options.spans_per_size;
    layout.has_bands = layout.group_count > 1 && layout.span_shift > 0;
  }
  return layout;
}

}  // namespace seamfs
