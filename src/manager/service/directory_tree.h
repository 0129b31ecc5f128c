#pragma once

#include <optional>

#include "manager/service/inode_table.h"

namespace seamfs {

// The namespace calls that involve names. Each reads all its records before it changes one, so
// a call that fails, with kCacheMiss or otherwise, has no effect.
class DirectoryTree {
 public:
  DirectoryTree(ControlState& state, InodeTable& inodes) : state_(state), inodes_(inodes) {}

  Result<wire::NamespaceReply> look_up(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> create(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> remove(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> rename(const wire::NamespaceRequest& request);
  // Calls `callback` later, unless it fails.
  Status read_directory(const wire::NamespaceRequest& request,
                        Callback<wire::NamespaceReply> callback);

 private:
  using InodeRecord = metadata::InodeRecord;

  // A name in a directory, and what it refers to.
  struct Entry {
    InodeRecord directory;
    std::string key;
    std::optional<InodeRecord> target;
  };

  Result<InodeRecord> find_directory(InodeId id);
  Result<Entry> find_entry(InodeId directory, const std::string& name);
  // Fails with EINVAL if `directory` is `ancestor` or lies below it.
  Status check_outside_subtree(InodeRecord directory, InodeId ancestor);
  void link_entry(InodeRecord& directory, const std::string& key, const wire::Inode& inode);
  void unlink_entry(InodeRecord& directory, const std::string& key, const wire::Inode& inode);
  void save_directory(InodeRecord& directory, int entry_delta, const wire::Inode& child);
  void drop_inode(InodeRecord record, wire::NamespaceReply& reply);

  ControlState& state_;
  InodeTable& inodes_;
};

}  // namespace seamfs
