#pragma once

#include "manager/service/recovery/backup_writer.h"

namespace seamfs {

// Keeps a backup of a serving leader's store on several disks, and hands backups to operators
// (M5). Methods other than the const ones require that no transaction is in flight.
class MetadataBackupService {
 public:
  MetadataBackupService(ControlState& state, DiskClient& disks);

  // Called last in each step of the leader, so that a frame joins the batch with its changes.
  void advance_backup();
  // A change is acknowledged once two servers have seen its revision and one disk has stored it
  // (M7). They usually get it with the backup, and otherwise in the response to a heartbeat.
  void record_heartbeat(const wire::ServerHeartbeat& heartbeat);
  // Responds with the frame at the request's offset.
  Status read_backup(const Request& request);

  // Returns the time since the backup had every change, or else since the start of the term.
  [[nodiscard]] Duration get_age() const;
  // Returns the count of disks with a consistent backup of this term that still receive changes.
  [[nodiscard]] size_t get_copy_count() const {
    return current_backup_ && saved_revision_ != 0 ? current_backup_->get_holder_count() : 0;
  }
  void fill_status(wire::ClusterStatus& status) const;

 private:
  struct Failure {
    int count = 0;
    TimePoint retry_time;
  };
  // Finds the newest revision that two servers have reached.
  struct RevisionQuorum {
    std::pair<Revision, ServerId> newest_report;
    Revision revision = 0;

    void record_revision(ServerId server, Revision reached_revision);
  };
  struct Download {
    std::unique_ptr<BackupStream> stream;
    bool is_frame_pending = false;
  };

  [[nodiscard]] bool is_draining(TargetId target) const;
  [[nodiscard]] size_t count_running_servers() const;
  // Chooses draining disks only if the others are too few.
  [[nodiscard]] std::map<TargetId, DiskClient::Disk> choose_holders() const;
  void record_seen_revision(ServerId server, Revision revision, Revision durable_revision);
  void start_scan_if_needed();
  void handle_progress(TargetId target, const Result<BackupWriter::Progress>& progress);
  void record_failure(TargetId target, const Error& error);

  ControlState& state_;
  DiskClient& disks_;
  std::map<ConnectionId, Download> downloads_;

  // The current backup gets the changes until the scan of the next one has finished.
  std::unique_ptr<BackupWriter> current_backup_;
  std::unique_ptr<BackupWriter> next_backup_;
  TimePoint next_check_time_;  // An active time.
  std::map<TargetId, Failure> failures_;
  std::string last_failure_;

  RevisionQuorum seen_revisions_;
  RevisionQuorum durable_revisions_;
  Revision saved_revision_ = 0;
  TimePoint current_time_;  // When saved_revision_ was last known to be the store's revision.
};

}  // namespace seamfs
