#pragma once

#include "tools/admin/admin_connection.h"

namespace seamfs {

// Runs `seamfs salvage` on `paths`, or on all files if there are none.
Result<int> salvage_files(AdminConnection& admin, const std::filesystem::path& admin_file,
                          const std::vector<std::string>& paths);

}  // namespace seamfs
