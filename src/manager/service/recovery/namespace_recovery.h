#pragma once

#include "manager/service/recovery/disk_inventory.h"
#include "shared/placement/stripe_set_planner.h"

namespace seamfs {

// Removes the inodes that a map shows as deleted from an image. Links into lost+found the files
// that are on the disks without a name, the contents of deleted directories and, without
// `keeps_trash`, the files in the trash. Sets the map's protections.
class NamespaceRecovery {
 public:
  // `image.head` is the recovered one. Its report gets the counts and the directory's name.
  static std::unique_ptr<NamespaceRecovery> create(const DiskInventory& inventory, ClusterMap map,
                                                   const StripeOptions& options,
                                                   const wire::RecoverRequest& request,
                                                   int64_t time_ns, bool keeps_trash,
                                                   MetadataImage& image);
  virtual ~NamespaceRecovery() = default;

  // Does a bounded part of the work. Returns true once all of it is done.
  virtual Result<bool> run_step() = 0;
};

}  // namespace seamfs
