#pragma once

#include <map>
#include <set>
#include <vector>

#include "manager/service/files/truncation_table.h"

namespace seamfs {

// Measures the files of projects while they can change, charges their bytes, and marks them while
// their project has reached its quota (M15). Writes send no message to the manager.
class QuotaMeter {
 public:
  QuotaMeter(ControlState& state, DiskClient& disks, const OpenFileTable& open_files,
             InodeTable& inodes, const ReservationTable& reservations,
             const TruncationTable& truncations)
      : state_(state),
        disks_(disks),
        open_files_(open_files),
        inodes_(inodes),
        reservations_(reservations),
        truncations_(truncations) {}

  void load_file(const metadata::ChangingFileRecord& record);

  // A session has declared the inode, which may be of any type or project.
  void handle_declaration(InodeId inode);
  // As handle_declaration(), for an inode that a later leader must measure too.
  void handle_change(InodeId inode);
  // As handle_change(). The file counts in get_awaited_count() until its next measurement.
  void await_measurement(InodeId inode);
  [[nodiscard]] size_t get_awaited_count() const { return awaited_inodes_.size(); }

  // Called at the end of each batch.
  void advance_measurement();

 private:
  struct File {
    ProjectId project = 0;
    bool has_record = false;  // A ChangingFileRecord.
    // It could not change when the running measurement began, nor since.
    bool is_settled = false;
    bool is_in_measurement = false;  // That began after the last handle_change().
    int inexact_count = 0;
  };

  void track_file(InodeId inode, bool needs_record);
  void save_record(InodeId inode, File& file);
  void erase_file(InodeId inode);
  void update_mark(InodeId inode, ProjectId project);
  void start_measurement();
  // Returns false after a cache miss.
  bool charge_file(const wire::StoredFile& measured);

  ControlState& state_;
  DiskClient& disks_;
  const OpenFileTable& open_files_;
  InodeTable& inodes_;
  const ReservationTable& reservations_;
  const TruncationTable& truncations_;
  std::map<InodeId, File> files_;
  std::map<InodeId, bool> unread_inodes_;  // With `needs_record`. Their records are not cached.
  std::set<InodeId> awaited_inodes_;
  std::vector<wire::StoredFile> uncharged_files_;
  bool is_measuring_ = false;
  InodeId next_inode_ = 0;
  TimePoint next_round_time_;  // An active time.
};

}  // namespace seamfs
