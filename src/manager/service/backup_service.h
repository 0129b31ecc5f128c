#pragma once

#include "manager/service/backup_stream.h"
#include "manager/service/disk_client.h"

namespace seamfs {

// Keeps a backup of a serving leader's store on several disks, and hands backups to operators
// (M5). Methods other than the const ones require that no transaction is in flight.
class BackupService {
 public:
  BackupService(ControlState& state, DiskClient& disks);

  // Called last in each step of the leader, so that a frame joins the batch with its changes.
  void advance_backup();
  // Responds with the frame at the request's offset.
  Status read_backup(const Request& request);

  // Returns the time since the backup had every change, or else since the start of the term.
  [[nodiscard]] Duration get_age() const;
  // Returns the count of disks with a consistent backup of this term that still receive changes.
  [[nodiscard]] size_t get_copy_count() const { return scan_size_ == 0 ? 0 : holders_.size(); }
  void fill_status(wire::ClusterStatus& status) const;

 private:
  struct Failure {
    int count = 0;
    TimePoint retry_time;
  };
  struct Download {
    std::unique_ptr<BackupStream> stream;
    bool is_frame_pending = false;
  };

  [[nodiscard]] std::map<TargetId, DiskClient::Disk> choose_holders() const;
  void restart_if_needed();
  void send_frame(const BackupStream::Frame& frame);
  void remove_holder(TargetId target, const Error& error);

  ControlState& state_;
  DiskClient& disks_;
  std::map<ConnectionId, Download> downloads_;

  std::optional<BackupStream> stream_;
  uint64_t backup_id_ = 0;
  std::map<TargetId, DiskClient::Disk> holders_;
  uint64_t scan_size_ = 0;  // Up to the first consistent frame, once that is durable.
  bool is_frame_pending_ = false;
  size_t pending_reply_count_ = 0;
  TimePoint next_frame_time_;  // This and the next are active times.
  TimePoint next_check_time_;
  std::map<TargetId, Failure> failures_;
  std::string last_failure_;

  Revision saved_revision_ = 0;
  TimePoint current_time_;  // When saved_revision_ was last known to be the store's revision.
};

}  // namespace seamfs
