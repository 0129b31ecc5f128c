#pragma once

#include "manager/service/files/inode_table.h"

// Changes of an inode's protection (M8) and of write-once (M14).
namespace seamfs {

// True if `call` changes what the primaries enforce, so that it must revoke the file's leases
// first.
Result<bool> is_write_once_change(const ControlState& state, InodeTable& inodes,
                                  const wire::NamespaceRequest& call);
// True if `call` makes bytes of a write-once file writable, which requires that it has none.
bool extends_writable_header(const ControlState& state, const wire::NamespaceRequest& call,
                             const wire::Inode& inode);
// Saves and audits the change. Has no effect if it fails, which may be with kCacheMiss.
Status set_protection(ControlState& state, InodeTable& inodes, const wire::NamespaceRequest& call,
                      metadata::InodeRecord& record);

}  // namespace seamfs
