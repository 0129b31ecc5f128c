#pragma once

#include <string>

#include "shared/common/result.h"

namespace seamfs {

// Fails with EINVAL unless a client's certificate can have this name.
Status validate_client_name(const std::string& name);

}  // namespace seamfs
