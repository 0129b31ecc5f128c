#pragma once

#include <optional>
#include <set>
#include <span>

#include "shared/cluster/file_layout.h"
#include "shared/protocol/backup.pb.h"

namespace seamfs {

// Adds the chunk `index`, which is above those added before, to the summary in `part`.
void add_stored_chunk(uint64_t index, wire::StoredFile& part);

// Returns a layout within `cluster_group_count` groups that maps every chunk of `parts` to the
// group that stores it. That is the one stored with the file (U2). A file without spans has none,
// and gets `preferred`, or else a copy of it with other groups.
std::optional<FileLayout> derive_layout(const FileLayout& preferred, uint32_t cluster_group_count,
                                        std::span<const wire::StoredFile> parts);

// True if `parts` also fit another layout than `derived` that includes one of `unlisted_groups`,
// whose chunks `parts` may lack.
bool is_layout_ambiguous(const FileLayout& derived, uint32_t cluster_group_count,
                         std::span<const wire::StoredFile> parts,
                         const std::set<GroupId>& unlisted_groups);

}  // namespace seamfs
