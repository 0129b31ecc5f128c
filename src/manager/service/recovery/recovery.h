#pragma once

#include "manager/service/recovery/backup_stream.h"
#include "manager/service/recovery/namespace_recovery.h"

namespace seamfs {

// One run of `seamfs recover` in a leader that refuses to serve (M5). It asks the disks what they
// hold, loads the newest backup, and rewrites the store. Methods other than the const ones require
// that no transaction is in flight.
class Recovery {
 public:
  // The source is the newest of `uploaded_image`, the store and the disks' backups.
  // `store_head` has all skipped revisions of the store.
  Recovery(ControlState& state, DiskClient& disks, metadata::Head store_head,
           wire::RecoverRequest request, std::optional<MetadataImage> uploaded_image);

  // Called in each step of the leader.
  void run_step();

  [[nodiscard]] uint64_t get_nonce() const { return request_.nonce(); }
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  // True once the store is rewritten. The leader must then end its term.
  [[nodiscard]] bool is_finished() const { return next_step_ == nullptr; }

 private:
  // In this order. Each runs once the replies that the previous one asked for have arrived.
  Status describe_disks();
  Status list_backups();
  Status load_next_backup();
  Status check_source();
  Status list_files();
  Status build_image();
  Status edit_namespace();
  Status write_records();
  Status finish();

  // Fails if a disk has data that may be of another installation (M12).
  [[nodiscard]] Status check_disk_identities() const;
  void send_command(TargetId target, wire::DiskCommand command,
                    std::move_only_function<void(wire::DiskReply)> handler);
  void request_descriptions();
  // Removes the lowest key of the image and the store, and writes it if they differ.
  void write_next_difference();
  void read_file_section(TargetId target);
  void read_store();
  void read_backup(TargetId target);
  void read_files(TargetId target, GroupId group, InodeId first_inode);
  void read_chunks(TargetId target, InodeId inode, size_t part_index, uint64_t first_chunk);
  [[nodiscard]] bool is_usable(const metadata::Head& head) const;
  // Returns false unless source_decoder_ has a backup of the file system on the disks.
  bool consider_source(std::string name);

  ControlState& state_;
  DiskClient& disks_;
  const metadata::Head store_head_;
  const wire::RecoverRequest request_;

  Status (Recovery::*next_step_)() = &Recovery::describe_disks;
  size_t pending_count_ = 0;
  TimePoint resume_time_;  // An active time.
  std::optional<Error> failure_;

  DiskInventory inventory_;
  uint64_t revision_key_ = 0;  // Identifies the file system. 0 if no disk knows it.
  // The disks that have a copy of each backup, by its first revision and head.
  std::map<std::pair<Revision, std::string>, std::deque<TargetId>, std::greater<>> unread_backups_;
  BackupDecoder source_decoder_;
  TargetId last_supplier_ = 0;  // Of a consistent frame in source_decoder_.
  BackupDecoder store_decoder_;
  std::vector<RecordMap> discarded_records_;  // Freed in steps.
  std::optional<BackupStream> store_stream_;
  RecordMap store_records_;
  std::optional<MetadataImage> image_;
  std::unique_ptr<NamespaceRecovery> namespace_recovery_;
  static constexpr std::string_view kFileSourceName = "the backup file";
  std::string source_name_{kFileSourceName};
  std::string conflicting_source_name_;  // Newer than the backup file, but without its changes.
  CallbackScope scope_;
};

}  // namespace seamfs
