#include "client/fuse/kernel_inodes.h"

namespace seamfs {

std::shared_ptr<KernelInode> KernelInodes::add_lookup(InodeId inode) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[inode];
  if (entry.lookup_count++ == 0) entry.inode = std::make_shared<KernelInode>(inode);
  return entry.inode;
}

void KernelInodes::forget_lookups(InodeId inode, uint64_t lookup_count) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return;
  entry->second.lookup_count -= std::min(entry->second.lookup_count, lookup_count);
  if (entry->second.lookup_count == 0) entries_.erase(entry);
}

std::shared_ptr<KernelInode> KernelInodes::get_inode(InodeId inode) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode);
  return entry != entries_.end() ? entry->second.inode : std::make_shared<KernelInode>(inode);
}

}  // namespace seamfs
