#pragma once

#include "manager/service/disk_inventory.h"
#include "shared/placement/stripe_set_planner.h"

namespace seamfs {

// True if `image` has every change that a disk has seen.
[[nodiscard]] bool is_image_exact(const DiskInventory& inventory, const MetadataImage& image);

// Turns a backup into contents from which a manager may serve (M5). An exact image keeps all its
// records, so sessions continue. The result's head has the report.
Status recover_image(const DiskInventory& inventory, const StripeOptions& options,
                     const wire::RecoverRequest& request, Runtime& runtime,
                     const metadata::Head& store_head, MetadataImage& image);

}  // namespace seamfs
