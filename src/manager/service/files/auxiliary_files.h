#pragma once

#include "manager/service/files/inode_table.h"

// An auxiliary file is a journal or lock file of a main file in the same directory. Its name begins
// with that of the main file and has a known suffix: "picks.db-journal" beside "picks.db".
namespace seamfs {

enum class MainFileAccess : uint8_t { kNone, kRead, kWrite };

// Returns the name of the main file if `name` is that of an SQLite journal, and otherwise "".
std::string_view get_database_name(std::string_view name);

// Returns how the caller of the removal `request` has the main file open. May fail with kCacheMiss.
Result<MainFileAccess> find_main_file_access(InodeTable& inodes,
                                             const wire::NamespaceRequest& request);
// As find_main_file_access(), for any other file of the directory.
Result<MainFileAccess> find_sibling_access(InodeTable& inodes,
                                           const wire::NamespaceRequest& request);

}  // namespace seamfs
