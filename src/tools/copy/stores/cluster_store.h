#pragma once

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Returns the cluster of `cluster_file`, through a client of its own. It follows only as many
// symbolic links in a path as `named_directory` has now.
Result<std::shared_ptr<Store>> connect_cluster_store(const std::string& cluster_file,
                                                     const Path& named_directory);

}  // namespace seamfs::copy
