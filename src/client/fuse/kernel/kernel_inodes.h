#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "client/fuse/kernel/kernel_permissions.h"
#include "client/fuse/kernel/kernel_size.h"
#include "client/fuse/shared_query.h"

namespace seamfs {

struct EntryName {
  InodeId parent = 0;
  std::string name;

  bool operator==(const EntryName&) const = default;
};

// The mount's state for an inode in the kernel's cache. Thread-safe.
class KernelInode {
 public:
  explicit KernelInode(InodeId inode_id) : id(inode_id) {}

  const InodeId id;
  KernelSize size;
  KernelPermissions permissions;
  SharedQuery attribute_query;
  std::mutex raise_mutex;  // Held from reading the known size until the kernel has it.
  std::atomic<uint64_t> notified_size = 0;  // Of the notification in progress, or 0.
  std::atomic<pid_t> notifying_thread_id = 0;
  // Orders the start of a notification with the reply to a SETATTR, and guards the next two.
  std::mutex setattr_mutex;
  std::function<void(uint64_t size)> send_setattr_reply;  // Set while that reply waits for pages.
  uint64_t setattr_count = 0;
  std::atomic<bool> has_pages = false;
  std::atomic<bool> has_had_hard_links = false;  // At any lookup.
  // Of the last reply with attributes, or 0. The kernel drops all pages when it changes.
  std::atomic<int64_t> modification_time_ns = 0;
  std::atomic<InodeId> parent = 0;  // Of a directory's dentry, or 0 if that is not known.
  std::atomic<int64_t> directory_handle_count = 0;

  // Call before a reply to SETATTR or LINK, whose values the kernel applies unconditionally.
  void record_forced_reply(RequestOrigin origin, const wire::Inode& inode, uint64_t reply_size);
  // Records where a directory's dentry is known to be. Also sets `parent`.
  void set_entry(EntryName entry);
  [[nodiscard]] EntryName get_entry() const;
  // Of a directory or symbolic link. The manager deletes those although a process still uses them.
  void set_last_attributes(const wire::Inode& inode);
  [[nodiscard]] std::optional<wire::Inode> get_last_attributes() const;

 private:
  mutable std::mutex mutex_;
  EntryName entry_;
  std::unique_ptr<wire::Inode> last_attributes_;
};

// The inodes that the kernel references. Thread-safe.
class KernelInodes {
 public:
  // Call before the reply with an entry, which the kernel references until forget_lookups().
  std::shared_ptr<KernelInode> add_lookup(const wire::Inode& inode);
  void forget_lookups(InodeId inode, uint64_t lookup_count);
  [[nodiscard]] bool contains(InodeId inode) const;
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
