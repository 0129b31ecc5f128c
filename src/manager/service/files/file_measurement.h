#pragma once

#include <vector>

#include "manager/service/disk_client.h"

namespace seamfs {

// Asks the primaries for the size and the stored bytes of each of `inodes`, with one command per
// target. The result is in the same order. Fails, possibly at once, unless every group answers.
void measure_files(const ClusterMap& map, DiskClient& disks, const std::vector<InodeId>& inodes,
                   Callback<std::vector<wire::StoredFile>> callback);

}  // namespace seamfs
