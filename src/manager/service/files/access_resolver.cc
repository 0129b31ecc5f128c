#include "manager/service/files/access_resolver.h"

#include <sys/stat.h>

#include <algorithm>

#include "manager/service/files/inode_links.h"

namespace seamfs {

wire::Access get_chain_access(const wire::Authorization& authorization,
                              std::span<const InodeId> chain) {
  wire::Access access = wire::NO_ACCESS;
  for (const wire::Authorization::Directory& directory : authorization.directories()) {
    if (std::ranges::count(chain, directory.inode()) != 0) {
      access = std::max(access, directory.access());
    }
  }
  return access;
}

Result<DirectoryChain> AccessResolver::find_chain(InodeId directory) {
  DirectoryChain chain{directory};
  while (chain.back() != kRootInode) {
    const auto record = inodes_.find_inode(chain.back());
    SEAMFS_RETURN_IF_ERROR(record);
    if (!S_ISDIR(record->inode().mode())) {
      return make_error(ENOTDIR, "inode={} is not a directory", chain.back());
    }
    chain.push_back(record->inode().parent());
  }
  return chain;
}

Result<std::vector<DirectoryChain>> AccessResolver::find_chains(
    const metadata::InodeRecord& record) {
  std::set<InodeId> directories;
  if (S_ISDIR(record.inode().mode())) {
    directories.insert(record.inode().id());
  } else {
    for (const InodeLink& link : list_links(record)) directories.insert(link.directory());
  }
  std::vector<DirectoryChain> chains;
  for (const InodeId directory : directories) {
    auto chain = find_chain(directory);
    SEAMFS_RETURN_IF_ERROR(chain);
    chains.push_back(*std::move(chain));
  }
  if (chains.empty()) {
    // A record of an earlier format has no former ancestors.
    chains.emplace_back(record.former_ancestors().begin(), record.former_ancestors().end())
        .push_back(kRootInode);
  }
  return chains;
}

Result<wire::Access> AccessResolver::find_access(const wire::Authorization& authorization,
                                                 InodeId inode) {
  const auto record = inodes_.find_inode(inode);
  SEAMFS_RETURN_IF_ERROR(record);
  const auto chains = find_chains(*record);
  SEAMFS_RETURN_IF_ERROR(chains);
  wire::Access access = wire::WRITE_ACCESS;
  for (const DirectoryChain& chain : *chains) {
    access = std::min(access, get_chain_access(authorization, chain));
  }
  if (access != wire::NO_ACCESS || !S_ISDIR(record->inode().mode())) return access;
  if (inode == kRootInode) return wire::TRAVERSE_ACCESS;
  const auto children = list_traversed_children(authorization, inode);
  SEAMFS_RETURN_IF_ERROR(children);
  return children->empty() ? wire::NO_ACCESS : wire::TRAVERSE_ACCESS;
}

Result<std::set<InodeId>> AccessResolver::list_traversed_children(
    const wire::Authorization& authorization, InodeId directory) {
  Status status;  // The loop continues after a cache miss, so that one read fetches a whole level.
  std::set<InodeId> children;
  for (const wire::Authorization::Directory& authorized : authorization.directories()) {
    const auto chain = find_chain(authorized.inode());
    if (!chain && chain.error().code != ESTALE) status = std::unexpected(chain.error());
    if (!chain) continue;
    const auto position = std::find(chain->begin() + 1, chain->end(), directory);
    if (position != chain->end()) children.insert(*std::prev(position));
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return children;
}

}  // namespace seamfs
