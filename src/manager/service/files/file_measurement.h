#pragma once

#include <vector>

#include "manager/service/disk_client.h"

namespace seamfs {

// The measured size of a file up to this one is only a lower bound, because a loss was accepted and
// a disk may return with the bytes.
InodeId get_last_inode_with_loss(const ClusterMap& map);

// Asks the primaries for the size and the stored bytes of each of `inodes`, with one command per
// target. The result is in the same order. Fails, possibly at once, unless every group answers.
void measure_files(const ClusterMap& map, DiskClient& disks, const std::vector<InodeId>& inodes,
                   Callback<std::vector<wire::StoredFile>> callback);

}  // namespace seamfs
