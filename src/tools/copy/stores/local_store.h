#pragma once

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Returns the file systems of this machine.
std::shared_ptr<Store> make_local_store();

}  // namespace seamfs::copy
