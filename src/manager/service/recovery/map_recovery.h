#pragma once

#include "manager/service/recovery/disk_inventory.h"

namespace seamfs {

// Turns `map`, the newest one known, into one that is safe whatever changed after it. Its groups
// get the epoch `revision`. `image` has the inodes. `diverged_revision` is the highest revision
// that a disk has seen of a lost history, or 0.
void recover_map(const DiskInventory& inventory, const MetadataImage& image, Revision revision,
                 Revision diverged_revision, ClusterMap& map);

}  // namespace seamfs
