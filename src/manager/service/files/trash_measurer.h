#pragma once

#include "manager/service/disk_client.h"
#include "manager/service/files/trash_table.h"

namespace seamfs {

// Asks the primaries for the sizes of the files in the trash, a page at a time, and purges the
// empty ones. An open file is measured again once it is closed.
class TrashMeasurer {
 public:
  TrashMeasurer(ControlState& state, DiskClient& disks, const OpenFileTable& open_files,
                TrashTable& trash)
      : state_(state), disks_(disks), open_files_(open_files), trash_(trash) {}

  // Called periodically.
  void advance_measurement();

 private:
  struct File {
    uint64_t entry_id = 0;
    InodeId inode = 0;
    bool may_grow = false;
    bool has_handle = false;
    uint64_t size = 0;
    uint64_t stored_bytes = 0;
  };

  void add_file(uint64_t entry_id, InodeId inode);
  void handle_page(const wire::NamespaceReply& page, uint64_t last_id);
  void ask_primaries();
  void save_sizes();

  ControlState& state_;
  DiskClient& disks_;
  const OpenFileTable& open_files_;
  TrashTable& trash_;
  std::vector<File> files_;    // The current page. A failure empties it.
  bool is_waiting_ = false;    // For a page or its sizes.
  TimePoint next_start_time_;  // An active time.
};

}  // namespace seamfs
