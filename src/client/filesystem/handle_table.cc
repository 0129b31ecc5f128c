#include "client/filesystem/handle_table.h"

#include "client/filesystem/session_manager.h"

namespace seamfs {

HandleId HandleTable::add_handle(FileHandle handle) {
  ++handle_counts_[handle.inode];
  entries_.emplace(next_handle_, std::move(handle));
  return next_handle_++;
}

bool HandleTable::release_file(InodeId inode) {
  const auto entry = handle_counts_.find(inode);
  SEAMFS_CHECK(entry != handle_counts_.end(), "inode={}", inode);
  if (--entry->second > 0) return false;
  handle_counts_.erase(entry);
  return true;
}

Result<FileHandle> HandleTable::find_usable_handle(HandleId handle) const {
  const auto entry = entries_.find(handle);
  if (entry == entries_.end()) {
    if (is_disconnecting_) return make_error(ENOTCONN, "the client is not connected");
    return make_error(EBADF, "handle {} is not open", handle);
  }
  if (entry->second.session != sessions_.get_session_id()) {
    return std::unexpected(make_expiry_error(entry->second.session));
  }
  return entry->second;
}

FileHandle* HandleTable::find_entry(HandleId handle) {
  const auto entry = entries_.find(handle);
  return entry != entries_.end() ? &entry->second : nullptr;
}

}  // namespace seamfs
