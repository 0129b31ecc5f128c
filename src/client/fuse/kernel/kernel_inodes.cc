#include "client/fuse/kernel/kernel_inodes.h"

namespace seamfs {

void KernelInode::record_forced_reply(RequestOrigin origin, const wire::Inode& inode,
                                      uint64_t reply_size) {
  size.record_setattr_reply(origin, reply_size);
  // InodeProbe can take only the lock of a regular file.
  if (S_ISREG(inode.mode())) {
    permissions.record_forced_reply(get_permissions(inode), origin.thread_id);
  }
}

void KernelInode::set_entry(EntryName entry) {
  const std::lock_guard lock(mutex_);
  parent = entry.parent;
  entry_ = std::move(entry);
}

EntryName KernelInode::get_entry() const {
  const std::lock_guard lock(mutex_);
  return entry_;
}

void KernelInode::set_last_attributes(const wire::Inode& inode) {
  if (S_ISREG(inode.mode())) return;
  const std::lock_guard lock(mutex_);
  last_attributes_ = std::make_unique<wire::Inode>(inode);
}

std::optional<wire::Inode> KernelInode::get_last_attributes() const {
  const std::lock_guard lock(mutex_);
  return last_attributes_ ? std::optional(*last_attributes_) : std::nullopt;
}

std::shared_ptr<KernelInode> KernelInodes::add_lookup(const wire::Inode& inode) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[inode.id()];
  if (entry.lookup_count++ == 0) {
    entry.inode = std::make_shared<KernelInode>(inode.id());
    entry.inode->parent = inode.parent();
  }
  return entry.inode;
}

void KernelInodes::forget_lookups(InodeId inode, uint64_t lookup_count) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return;
  entry->second.lookup_count -= std::min(entry->second.lookup_count, lookup_count);
  if (entry->second.lookup_count == 0) entries_.erase(entry);
}

bool KernelInodes::contains(InodeId inode) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains(inode);
}

std::shared_ptr<KernelInode> KernelInodes::get_inode(InodeId inode) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode);
  return entry != entries_.end() ? entry->second.inode : std::make_shared<KernelInode>(inode);
}

}  // namespace seamfs
