#pragma once

#include "shared/common/types.h"

namespace seamfs {

// Proves to a server that a revision which a client states came from the manager (M3). Only
// managers and servers know `key`.
uint64_t sign_revision(uint64_t key, Revision revision);

}  // namespace seamfs
