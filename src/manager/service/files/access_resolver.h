#pragma once

#include <set>
#include <span>
#include <vector>

#include "manager/service/files/inode_table.h"

namespace seamfs {

// A directory and those above it, up to the root.
using DirectoryChain = std::vector<InodeId>;

// Returns the access that `authorization` gives to the entries of the chain's first directory.
wire::Access get_chain_access(const wire::Authorization& authorization,
                              std::span<const InodeId> chain);

// Derives a certificate's access to an inode from the directories above it (M16). No record stores
// it, so an authorization applies to a tree of any size at once. All methods may fail with
// kCacheMiss, and fail with ESTALE for an inode that does not exist.
class AccessResolver {
 public:
  explicit AccessResolver(InodeTable& inodes) : inodes_(inodes) {}

  Result<DirectoryChain> find_chain(InodeId directory);
  // Returns a directory's own chain, one for each name of a file, or that of its last name.
  Result<std::vector<DirectoryChain>> find_chains(const metadata::InodeRecord& record);
  // A file with several names has the lowest access of any, so no removal of a name lowers it.
  Result<wire::Access> find_access(const wire::Authorization& authorization, InodeId inode);
  // Returns the subdirectories of `directory` that are authorized or lead to such a directory.
  Result<std::set<InodeId>> list_traversed_children(const wire::Authorization& authorization,
                                                    InodeId directory);

 private:
  InodeTable& inodes_;
};

}  // namespace seamfs
