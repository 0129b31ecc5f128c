#pragma once

#include "shared/protocol/network.h"

namespace seamfs {

// Fails with EACCES unless a peer with `role` may send `request`.
Status check_role(const wire::ManagerRequest& request, Role role);

}  // namespace seamfs
