#pragma once

#include "manager/service/disk_client.h"
#include "manager/service/recovery/backup_stream.h"

namespace seamfs {

// Writes one backup to several disks, its holders, each at its own pace. Methods other than the
// const ones require that no transaction is in flight.
class BackupWriter {
 public:
  // What a holder has made durable.
  struct Progress {
    Revision revision = 0;             // Of the last frame.
    Revision consistent_revision = 0;  // Of the last consistent frame.
    TimePoint consistent_time;         // When that frame was read.
  };
  // A holder that fails gets no further frames.
  using ProgressHandler = std::function<void(TargetId, const Result<Progress>&)>;

  BackupWriter(ControlState& state, DiskClient& disks,
               const std::map<TargetId, DiskClient::Disk>& holders,
               ProgressHandler handle_progress);

  // Adds the read of a frame to the open batch, if one is due.
  void advance_backup();

  [[nodiscard]] size_t get_holder_count() const { return holders_.size(); }
  // With `is_consistent`, only those that have made a consistent frame durable.
  [[nodiscard]] std::vector<TargetId> list_holders(bool is_consistent = false) const;
  // True once a consistent frame has been read.
  [[nodiscard]] bool is_scan_finished() const { return scan_size_ != 0; }
  // True if a new scan would be much smaller.
  [[nodiscard]] bool is_oversized() const;

 private:
  struct Holder {
    DiskClient::Disk disk;
    std::string unsent_frames;
    bool is_writing = false;
    bool is_consistent = false;
  };

  void handle_frame(const BackupStream::Frame& frame);
  void send_frames(TargetId target, Holder& holder);

  ControlState& state_;
  DiskClient& disks_;
  const ProgressHandler handle_progress_;
  const uint64_t backup_id_;
  BackupStream stream_{state_};
  std::map<TargetId, Holder> holders_;
  Progress read_progress_;
  uint64_t scan_size_ = 0;  // Up to the first consistent frame.
  bool is_frame_pending_ = false;
  TimePoint next_frame_time_;  // An active time.
  CallbackScope scope_;
};

}  // namespace seamfs
