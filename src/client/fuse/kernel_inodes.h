#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "client/fuse/kernel_size.h"
#include "client/fuse/shared_query.h"

namespace seamfs {

// The mount's state for an inode in the kernel's cache.
struct KernelInode {
  explicit KernelInode(InodeId inode_id) : id(inode_id) {}

  const InodeId id;
  KernelSize size;
  SharedQuery attribute_query;
  std::mutex raise_mutex;  // Held from reading the known size until the kernel has it.
  std::atomic<bool> has_pages = false;
};

// The inodes that the kernel references. Thread-safe.
class KernelInodes {
 public:
  // Call before the reply with an entry, which the kernel references until forget_lookups().
  std::shared_ptr<KernelInode> add_lookup(InodeId inode);
  void forget_lookups(InodeId inode, uint64_t lookup_count);
  // Returns a temporary object for an inode without lookups, such as the root.
  [[nodiscard]] std::shared_ptr<KernelInode> get_inode(InodeId inode) const;

 private:
  struct Entry {
    uint64_t lookup_count = 0;
    std::shared_ptr<KernelInode> inode;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<InodeId, Entry> entries_;
};

}  // namespace seamfs
