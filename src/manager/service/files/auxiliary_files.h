#pragma once

#include "manager/service/files/inode_table.h"

// A file is auxiliary if the process that deletes it has open a main file in the same directory,
// whose name and a separator begin its own: "picks.db-journal" beside "picks.db".
namespace seamfs {

enum class MainFileAccess : uint8_t { kNone, kRead, kWrite };

// Returns how the caller of the removal `request` has the main file open. May fail with kCacheMiss.
Result<MainFileAccess> find_main_file_access(InodeTable& inodes,
                                             const wire::NamespaceRequest& request);

}  // namespace seamfs
