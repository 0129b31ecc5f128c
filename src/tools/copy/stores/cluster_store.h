#pragma once

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Returns the cluster of `cluster_file`, through a client of its own.
Result<std::shared_ptr<Store>> connect_cluster_store(const std::string& cluster_file);

}  // namespace seamfs::copy
