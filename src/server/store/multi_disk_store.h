#pragma once

#include <memory>
#include <vector>

#include "server/store/store.h"

namespace seamfs::store {

// Returns a Store that keeps each group on one of `disks`. A new group goes to the disk with the
// fewest groups. The failure of any disk fails the whole store.
std::unique_ptr<Store> create_multi_disk_store(std::vector<std::unique_ptr<Store>> disks);

}  // namespace seamfs::store
