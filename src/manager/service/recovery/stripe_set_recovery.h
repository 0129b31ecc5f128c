#pragma once

#include "manager/service/recovery/disk_inventory.h"

namespace seamfs {

// Makes every disk with fragments a member of their set, which is created if `map` lacks it.
// Each set gets the revision of `head` as its epoch, and a new cleaner session from `head`.
// `map` has the recovered targets.
void recover_stripe_sets(const DiskInventory& inventory, metadata::Head& head, ClusterMap& map);

}  // namespace seamfs
