#pragma once

#include <deque>

#include "manager/service/control_state.h"
#include "manager/service/files/project_table.h"
#include "manager/service/sessions/open_file_table.h"
#include "shared/cluster/file_layout.h"

namespace seamfs {

// Returns the layout in a regular file's record of any format. Its signature may be outdated.
FileLayout get_stored_layout(const wire::Inode& inode);
// Returns a new inode without a layout.
metadata::InodeRecord make_inode(InodeId id, uint32_t mode, int64_t now_ns);
// Returns an empty record for a page without tombstones and marks.
metadata::TombstoneRecord make_tombstone_record(const FileStateTable& files, uint64_t page_index);
void apply_tombstone_record(const metadata::TombstoneRecord& record, FileStateTable& files);

bool can_act_as_owner(const wire::NamespaceRequest& request, const wire::Inode& inode);

// Both fail with EPERM (M8). The second includes the first.
Status check_unsealed(const metadata::InodeRecord& record);
Status check_unprotected(const metadata::InodeRecord& record);

// The life of inodes: allocation, storage, orphans and tombstones (M4).
class InodeTable {
 public:
  InodeTable(ControlState& state, const OpenFileTable& open_files)
      : state_(state), open_files_(open_files) {}

  void load_orphan(const metadata::OrphanRecord& record);
  void load_tombstones(const metadata::TombstoneRecord& record);
  void create_root_if_absent();
  ProjectTable& get_projects() { return projects_; }

  // Fails with kCacheMiss, or with ESTALE if the inode does not exist.
  Result<metadata::InodeRecord> find_inode(InodeId id);
  // Fails with kCacheMiss. A path begins with "<inode N>" where the earlier names are unknown,
  // or would make it too long.
  Result<std::string> find_path(metadata::InodeRecord record, std::string suffix = {});
  // Fails with ENOSPC while the store takes no further files, names or attributes.
  [[nodiscard]] Status check_store_space() const;
  // Returns an unsaved inode with a number that has never been used.
  metadata::InodeRecord allocate_inode(uint32_t mode, bool is_write_once = false);
  void save_inode(const metadata::InodeRecord& record);
  // Requires that the record is cached if there are projects.
  void delete_inode(InodeId id);
  void set_mark(InodeId id, wire::InodeMark::Kind kind, bool is_set, uint64_t header_bytes = 0);

  // Keeps a file without a name until no session has it open.
  void add_orphan(InodeId id);
  // Deletes the orphans that are no longer open. Called periodically.
  void collect_garbage();

 private:
  struct Orphan {
    InodeId inode = 0;
    TimePoint check_time;
  };

  void issue_layout(const FileLayout& layout, wire::Inode& inode) const;
  void save_tombstone_record(InodeId id);

  ControlState& state_;
  const OpenFileTable& open_files_;
  ProjectTable projects_{state_};
  std::deque<Orphan> orphans_;  // By check_time.
};

}  // namespace seamfs
