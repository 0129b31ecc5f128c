#include "manager/service/recovery/layout_recovery.h"

#include <algorithm>
#include <numeric>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

GroupId get_first_chunk_group(const FileLayout& layout, const wire::StoredFile& part) {
  return layout.get_group(get_chunk_range(part.first_chunk()).begin);
}

bool is_consistent(const FileLayout& layout, std::span<const wire::StoredFile> parts) {
  return std::ranges::all_of(parts, [&layout](const wire::StoredFile& part) {
    if (!part.has_first_chunk() || !layout.is_band_known(part.first_chunk() * kChunkBytes)) {
      return layout.contains_group(part.group());
    }
    return get_first_chunk_group(layout, part) == part.group() &&
           (layout.span_shift != 0 || part.chunk_stride() % layout.group_count == 0);
  });
}

// Returns the copy of `preferred` with the most groups that fits `parts` and `is_accepted`.
std::optional<FileLayout> find_consistent_layout(const FileLayout& preferred,
                                                 uint32_t cluster_group_count,
                                                 std::span<const wire::StoredFile> parts,
                                                 const auto& is_accepted) {
  const auto part = std::ranges::find_if(parts, &wire::StoredFile::has_first_chunk);
  FileLayout layout = preferred;
  for (layout.group_count = cluster_group_count; layout.group_count > 0; --layout.group_count) {
    // Any chunk determines first_group. A negative difference wraps around and is rejected.
    layout.first_group = 0;
    if (part != parts.end()) {
      layout.first_group = part->group() - get_first_chunk_group(layout, *part);
    }
    if (layout.first_group <= cluster_group_count - layout.group_count &&
        is_consistent(layout, parts) && is_accepted(layout)) {
      return layout;
    }
  }
  return std::nullopt;
}

}  // namespace

void add_stored_chunk(uint64_t index, wire::StoredFile& part) {
  if (!part.has_first_chunk()) part.set_first_chunk(index);
  part.set_chunk_stride(std::gcd(part.chunk_stride(), index - part.first_chunk()));
}

std::optional<FileLayout> derive_layout(const FileLayout& preferred, uint32_t cluster_group_count,
                                        std::span<const wire::StoredFile> parts) {
  if (const auto stored = std::ranges::find_if(parts, &wire::StoredFile::stored_layout);
      stored != parts.end() && SEAMFS_RULE("U2")) {
    SEAMFS_COVER("recovery.layout_read");
    FileLayout layout = unpack_layout(stored->stored_layout(), preferred);
    if (layout.group_count == 0 || layout.first_group + layout.group_count > cluster_group_count ||
        !is_consistent(layout, parts)) {
      return std::nullopt;
    }
    return layout;
  }
  if (is_consistent(preferred, parts)) return preferred;
  return find_consistent_layout(preferred, cluster_group_count, parts,
                                [](const FileLayout& /*layout*/) { return true; });
}

bool is_layout_ambiguous(const FileLayout& derived, uint32_t cluster_group_count,
                         std::span<const wire::StoredFile> parts,
                         const std::set<GroupId>& unlisted_groups) {
  if (unlisted_groups.empty() || std::ranges::any_of(parts, &wire::StoredFile::stored_layout)) {
    return false;
  }
  if (std::ranges::none_of(parts, &wire::StoredFile::has_first_chunk)) return true;
  const auto may_have_other_chunks = [&](const FileLayout& layout) {
    const auto group = unlisted_groups.lower_bound(layout.first_group);
    return layout != derived && group != unlisted_groups.end() && layout.contains_group(*group);
  };
  return find_consistent_layout(derived, cluster_group_count, parts, may_have_other_chunks)
      .has_value();
}

}  // namespace seamfs
