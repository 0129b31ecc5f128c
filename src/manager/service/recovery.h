#pragma once

#include "manager/service/backup_stream.h"
#include "manager/service/disk_inventory.h"

namespace seamfs {

// One run of `seamfs recover` in a leader that refuses to serve (M5). It asks the disks what they
// hold, loads the newest backup, and rewrites the store. Methods other than the const ones require
// that no transaction is in flight.
class Recovery {
 public:
  // Without `uploaded_image`, the source is the newest of the store and the disks' backups.
  Recovery(ControlState& state, DiskClient& disks, wire::RecoverRequest request,
           std::optional<MetadataImage> uploaded_image);

  // Called in each step of the leader.
  void advance();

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
  Status write_records();
  Status finish();

  void send_command(TargetId target, wire::DiskCommand command,
                    std::move_only_function<void(wire::DiskReply)> handler);
  void request_descriptions();
  void read_store(std::string bytes);
  void read_backup(TargetId target, std::string bytes);
  void read_files(TargetId target, GroupId group, InodeId first_inode);
  void read_chunks(TargetId target, InodeId inode, size_t part_index, uint64_t first_chunk);
  [[nodiscard]] bool is_usable(const metadata::Head& head) const;
  // Returns false unless `bytes` are a backup of the file system on the disks.
  bool consider_source(std::string_view bytes, std::string name);

  ControlState& state_;
  DiskClient& disks_;
  const wire::RecoverRequest request_;

  Status (Recovery::*next_step_)() = &Recovery::describe_disks;
  size_t pending_count_ = 0;
  TimePoint resume_time_;  // An active time.
  std::optional<Error> failure_;

  DiskInventory inventory_;
  uint64_t revision_key_ = 0;  // Identifies the file system. 0 if no disk knows it.
  std::multimap<Revision, TargetId, std::greater<>> unread_backups_;  // By their first revision.
  std::optional<Revision> loaded_backup_revision_;  // The first revision of a valid one.
  std::optional<BackupStream> store_stream_;
  RecordMap store_records_;
  std::optional<MetadataImage> image_;
  std::string source_name_ = "the backup file";
  Lifetime lifetime_;
};

}  // namespace seamfs
