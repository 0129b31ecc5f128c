#pragma once

#include "manager/service/recovery/disk_inventory.h"

namespace seamfs {

// True if `image` has every change that was acknowledged, or that a disk has seen (M7).
[[nodiscard]] bool is_image_exact(const DiskInventory& inventory, const MetadataImage& image);

// True if `image` has every acknowledged restore from the trash, which two servers have stored.
[[nodiscard]] bool has_every_restore(const DiskInventory& inventory, const MetadataImage& image);

// Turns a backup into contents from which a manager may serve (M5). An exact image keeps all its
// records, so sessions continue. Any other needs a NamespaceRecovery with the returned map. The
// image's head gets the report.
ClusterMap recover_image(const DiskInventory& inventory, const wire::RecoverRequest& request,
                         Runtime& runtime, const metadata::Head& store_head, MetadataImage& image);

}  // namespace seamfs
