#pragma once

#include <map>

#include "client/data/data_client.h"

namespace seamfs {

class SessionManager;

struct FileHandle {
  InodeId inode = 0;
  SessionId session = 0;
  HandleId data_handle = 0;  // Of the session's DataClient.
  bool is_writable = false;
  uint32_t process_id = 0;
  Status inherited_loss;
  uint32_t opening_process_id = process_id;
};

// A Client's handles, which outlive their sessions, and the files that they keep open.
class HandleTable {
 public:
  using Entries = std::map<HandleId, FileHandle>;

  explicit HandleTable(const SessionManager& sessions) : sessions_(sessions) {}

  // The handle's file stays open until the matching release_file(), which follows erase_handle().
  HandleId add_handle(FileHandle handle);
  void erase_handle(HandleId handle) { entries_.erase(handle); }
  // Returns true if the file is no longer open.
  [[nodiscard]] bool release_file(InodeId inode);

  // Fails unless the handle is open and belongs to the current session.
  [[nodiscard]] Result<FileHandle> find_usable_handle(HandleId handle) const;
  // Also finds a handle of an expired session. Returns null if it is not open.
  [[nodiscard]] FileHandle* find_entry(HandleId handle);
  [[nodiscard]] Entries& get_entries() { return entries_; }
  [[nodiscard]] bool is_open(InodeId inode) const { return handle_counts_.contains(inode); }
  [[nodiscard]] size_t get_open_file_count() const { return handle_counts_.size(); }

  // From now on, a handle that is not open fails with ENOTCONN.
  void begin_disconnect() { is_disconnecting_ = true; }
  [[nodiscard]] bool is_disconnecting() const { return is_disconnecting_; }

 private:
  const SessionManager& sessions_;
  Entries entries_;
  std::map<InodeId, size_t> handle_counts_;  // They include handles that are being closed.
  HandleId next_handle_ = 1;
  bool is_disconnecting_ = false;
};

}  // namespace seamfs
