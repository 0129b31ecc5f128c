#include "client/fuse/kernel/kernel_inodes.h"

namespace seamfs {

void KernelInode::set_permissions(const Permissions& permissions) {
  const std::lock_guard lock(mutex_);
  permissions_ = permissions;
}

bool KernelInode::has_permissions(const Permissions& permissions) const {
  const std::lock_guard lock(mutex_);
  return permissions_ == permissions;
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
    entry.inode = std::make_shared<KernelInode>(inode.id(), get_permissions(inode));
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
