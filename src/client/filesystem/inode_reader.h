#pragma once

#include <set>

#include "client/filesystem/inode_cache.h"

namespace seamfs {

class HandleTable;
class NamespaceClient;

// Reads inodes from the cache where a lease allows it, and otherwise from the manager (M11).
// Callbacks run from deferred tasks.
class InodeReader {
 public:
  InodeReader(Runtime& runtime, NamespaceClient& namespace_client, const HandleTable& handles,
              InodeCache& inodes)
      : runtime_(runtime), namespace_(namespace_client), handles_(handles), inodes_(inodes) {}

  void look_up(const InodeCache::Name& name, bool declares_file, Callback<wire::Inode> callback);
  // The fields that `level` covers are current. Only while no manager grants renewals, an open file
  // and the root get their last known inode instead (P10).
  void read_inode(InodeId inode, LeaseLevel level, Callback<wire::Inode> callback);
  // Always asks the manager, for a lease of `level`.
  void fetch_inode(InodeId inode, LeaseLevel level, Callback<wire::Inode> callback);
  // Waits without limit until the last known names, modes and owners of `inode` and of the other
  // open files include all changes that have completed by now.
  void confirm_open_files(InodeId inode, Callback<void> callback);

 private:
  struct Read {
    InodeId inode = 0;
    Callback<wire::Inode> callback;  // Null once it has been called.
    TimerId timer = 0;
  };

  void schedule_fallback(const std::shared_ptr<Read>& read, Duration delay);

  Runtime& runtime_;
  NamespaceClient& namespace_;
  const HandleTable& handles_;
  InodeCache& inodes_;
  std::set<InodeId> overdue_inodes_;  // Their reads have fallen back, and still await a reply.
};

}  // namespace seamfs
