#pragma once

#include "manager/service/files/audit_log.h"
#include "manager/service/files/inode_table.h"

namespace seamfs {

// True if `record` has no name, and `entry_id` is that of the deletion of its last one.
bool is_kept_by_entry(const metadata::InodeRecord& record, uint64_t entry_id);
// Returns the age of an entry with `service_time_ms`, which no wall clock affects (M9). That of an
// entry of 0.4.0 or earlier counts from the upgrade.
std::chrono::milliseconds get_trash_age(const metadata::Head& head, uint64_t service_time_ms);

// The deleted and replaced names of files that can be restored (M9). Each entry is the audit event
// of its deletion. The entry of a file's last name keeps the file and counts its space. The file
// becomes an orphan when that entry is purged.
class TrashTable {
 public:
  struct Entry {
    wire::AuditEvent event;
    metadata::InodeRecord file;  // Empty unless this entry keeps it.
  };

  TrashTable(ControlState& state, InodeTable& inodes) : state_(state), inodes_(inodes) {}

  void load_open_entry(const metadata::OpenTrashRecord& record) {
    open_entries_[record.entry_id()] = record.inode();
  }
  // The inodes of the entries that were last measured as open, by entry ID.
  [[nodiscard]] const std::map<uint64_t, InodeId>& get_open_entries() const {
    return open_entries_;
  }

  // Describes the path of `file`, which is `name` in `directory`. May fail with kCacheMiss.
  Result<wire::FileOrigin> find_origin(const metadata::InodeRecord& file,
                                       metadata::InodeRecord directory, const std::string& name);
  // Takes a regular file that has lost its last name.
  void add_file(const wire::AuditEvent& deletion, bool skips_trash);
  // Takes a name of a regular file that has further ones.
  void add_name(const wire::AuditEvent& deletion);
  // Fails with kCacheMiss or ENOENT.
  Result<Entry> find_entry(uint64_t id);
  // An open file is not purged for its space, so that does not count as free.
  void set_size(Entry entry, uint64_t size, uint64_t stored_bytes, bool is_open);
  // Removes `entry`, and returns its file, to which the caller adds `name`. Fails, and then has no
  // effect, if the file is purged or cannot have that name.
  Result<metadata::InodeRecord> take_file(const Entry& entry, const std::string& name);
  void purge_file(const Entry& entry, const wire::Actor* actor, std::string reason);

 private:
  void remove_entry(const Entry& entry);
  void discard_measurement(const Entry& entry);

  ControlState& state_;
  InodeTable& inodes_;
  std::map<uint64_t, InodeId> open_entries_;
};

}  // namespace seamfs
