#pragma once

#include "manager/service/files/audit_log.h"
#include "manager/service/files/inode_table.h"

namespace seamfs {

// True if `record` has no name, and `entry_id` is that of its newest entry.
bool is_kept_by_entry(const metadata::InodeRecord& record, uint64_t entry_id);
// Returns the age of an entry with `service_time_ms`, which no wall clock affects (M9). That of an
// entry of 0.4.0 or earlier counts from the upgrade.
std::chrono::milliseconds get_trash_age(const metadata::Head& head, uint64_t service_time_ms);

// The deleted and replaced names of files that can be restored (M9). Each entry is the audit event
// of its deletion. The entries of one file form a doubly linked list, whose newest element is
// InodeRecord.deletion_event. That one keeps a file without a name and counts its space. The file
// becomes an orphan when the list is empty.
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

  // Describes the path of `file`, which is `name` in `directory`, and caches the records that
  // add_file() and add_name() need. May fail with kCacheMiss.
  Result<wire::FileOrigin> find_origin(const metadata::InodeRecord& file,
                                       metadata::InodeRecord directory, const std::string& name);
  // Takes a regular file that has lost its last name. The caller saves `file`.
  void add_file(const wire::AuditEvent& deletion, bool skips_trash, metadata::InodeRecord& file);
  // Takes a name of a regular file that has further ones. The caller saves `file`.
  void add_name(const wire::AuditEvent& deletion, metadata::InodeRecord& file);
  // Also caches the records that the entry's removal needs. Fails with kCacheMiss or ENOENT.
  Result<Entry> find_entry(uint64_t id);
  // Returns the measured bytes of `file`, which has no name and is the file of `entry`. Fails with
  // kLeaseConflict until the measurement.
  Result<uint64_t> find_stored_bytes(const Entry& entry, const metadata::InodeRecord& file);
  // An open file is not purged for its space, so that does not count as free.
  void set_size(Entry entry, uint64_t size, uint64_t stored_bytes, bool is_open);
  // Removes `entry`, and returns its file, to which the caller adds `name`. Fails, and then has no
  // effect, if the file is purged or cannot have that name.
  Result<metadata::InodeRecord> take_file(const Entry& entry, const std::string& name);
  void purge_file(const Entry& entry, const wire::Actor* actor, std::string reason);

 private:
  // The IDs of the previous and the next entry of the same file, or 0.
  struct Neighbors {
    uint64_t previous_id = 0;
    uint64_t next_id = 0;
  };

  // Returns nothing for an `id` that is 0 or not in the trash.
  Result<std::optional<wire::AuditEvent>> find_event(uint64_t id);
  Result<Neighbors> find_neighbors(uint64_t id);
  void save_neighbors(uint64_t id, Neighbors neighbors);
  // Reads the event and the neighbors of `id` into the cache.
  Status cache_entry(uint64_t id);
  // Makes the newest remaining entry of `file` keep it, or makes it an orphan if there is none.
  void retain_or_orphan(metadata::InodeRecord& file);
  void mark_open(const wire::AuditEvent& event);
  void remove_entry(const Entry& entry);
  void discard_measurement(const Entry& entry);

  ControlState& state_;
  InodeTable& inodes_;
  std::map<uint64_t, InodeId> open_entries_;
};

}  // namespace seamfs
