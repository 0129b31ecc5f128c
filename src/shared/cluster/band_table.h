#pragma once

#include "shared/common/types.h"

namespace seamfs {

// Each group stores its records of a file's bands as the bytes of a second inode, the file's band
// table. Replication, resync and scrub treat it as a file, and no truncate reaches it (B1).
inline constexpr InodeId kBandTableFlag = InodeId{1} << 61;

constexpr InodeId get_band_table_inode(InodeId file) { return file | kBandTableFlag; }
constexpr bool is_band_table(InodeId inode) { return (inode & kBandTableFlag) != 0; }
// Returns the file of a band table, and any other inode unchanged.
constexpr InodeId get_file_inode(InodeId inode) { return inode & ~kBandTableFlag; }

}  // namespace seamfs
