#pragma once

#include "manager/service/files/audit_log.h"
#include "manager/service/files/inode_table.h"

namespace seamfs {

// The deleted and replaced files that can be restored (M9). Each entry is the audit event of its
// deletion. A file that is purged becomes an orphan.
class TrashTable {
 public:
  struct Entry {
    wire::AuditEvent event;
    metadata::InodeRecord file;  // Empty if the inode is deleted or has a name.
  };

  TrashTable(ControlState& state, InodeTable& inodes) : state_(state), inodes_(inodes) {}

  void load_open_entry(const metadata::OpenTrashRecord& record) {
    open_entries_[record.entry_id()] = record.inode();
  }
  // The inodes of the entries that were last measured as open, by entry ID.
  [[nodiscard]] const std::map<uint64_t, InodeId>& get_open_entries() const {
    return open_entries_;
  }

  // Describes the path of `file`, which is in `directory`. May fail with kCacheMiss.
  Result<wire::FileOrigin> find_origin(const metadata::InodeRecord& file,
                                       metadata::InodeRecord directory);
  // Takes a regular file that has lost its name.
  void add_file(const wire::AuditEvent& deletion, bool skips_trash);
  // Fails with kCacheMiss or ENOENT.
  Result<Entry> find_entry(uint64_t id);
  // An open file is not purged for its space, so that does not count as free.
  void set_size(Entry entry, uint64_t size, uint64_t stored_bytes, bool is_open);
  // The caller gives the file a name.
  void remove_entry(const Entry& entry);
  void purge_file(const Entry& entry, const wire::Actor* actor, std::string reason);

 private:
  void discard_measurement(const Entry& entry);

  ControlState& state_;
  InodeTable& inodes_;
  std::map<uint64_t, InodeId> open_entries_;
};

}  // namespace seamfs
