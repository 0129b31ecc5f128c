#pragma once

#include "client/filesystem/client.h"

namespace seamfs {

// Combines the manager's inode with the storage servers' size and write time (P4).
class AttributeReader {
 public:
  AttributeReader(Runtime& runtime, SessionManager& sessions,
                  const NamespaceClient& namespace_client, const HandleTable& handles,
                  InodeReader& inode_reader)
      : runtime_(runtime),
        sessions_(sessions),
        namespace_(namespace_client),
        handles_(handles),
        inode_reader_(inode_reader) {}

  void query_attributes(InodeId inode, Callback<FileAttributes> callback);
  // Continues in the next session if the current one expires.
  void get_size(const FileLayout& layout, Callback<FileSize> callback);

 private:
  // Sends both requests at once.
  void query_inode_and_size(const FileLayout& layout, Callback<FileAttributes> callback);

  Runtime& runtime_;
  SessionManager& sessions_;
  const NamespaceClient& namespace_;
  const HandleTable& handles_;
  InodeReader& inode_reader_;
};

}  // namespace seamfs
