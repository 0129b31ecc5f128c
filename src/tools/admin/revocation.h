#pragma once

#include <string>

#include "tools/admin/admin_connection.h"

namespace seamfs {

// `certificate` is the path of a PEM file, or a serial number of 16 hexadecimal digits.
Result<int> revoke_certificate(AdminConnection& admin, const std::string& certificate);

}  // namespace seamfs
