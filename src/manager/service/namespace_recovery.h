#pragma once

#include "manager/service/disk_inventory.h"
#include "shared/placement/stripe_set_planner.h"

namespace seamfs {

// Removes the inodes that `map` shows as deleted from `image`. Links into lost+found the files
// that are on the disks without a name, and the contents of deleted directories. `image.head` is
// the recovered one. Fills in the counts and the directory's name in `report`.
Status recover_namespace(const DiskInventory& inventory, const ClusterMap& map,
                         const StripeOptions& options, const wire::RecoverRequest& request,
                         int64_t time_ns, MetadataImage& image, wire::RecoveryReport& report);

}  // namespace seamfs
