#pragma once

#include <functional>
#include <vector>

#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/control.pb.h"

namespace seamfs::server {

// Keeps the map and the manager's backup on one disk, and describes the disk to a recovery (M5).
class MetadataKeeper {
 public:
  // `store` is open.
  MetadataKeeper(Runtime& runtime, Store& store, const ClusterMap& map,
                 std::function<void(wire::ManagerRequest)> send_to_manager);

  // Saves the map soon. `on_saved` may be empty. It also runs if the write fails.
  void save_state(Task on_saved);
  void handle_grant(const wire::ServerGrant& grant);
  void handle_command(const wire::DiskCommand& command);

 private:
  [[nodiscard]] wire::SavedState make_state() const;
  void write_state();
  void write_backup(uint64_t id, const wire::DiskCommand::WriteBackup& write);
  void read_backup(uint64_t id, uint64_t offset);
  void describe_disk(uint64_t id);
  [[nodiscard]] wire::DiskDescription make_description(std::string_view state_file,
                                                       std::string_view backup_start) const;
  [[nodiscard]] wire::DiskReply list_files(const wire::DiskCommand::ListFiles& request) const;
  [[nodiscard]] wire::DiskReply list_chunks(const wire::DiskCommand::ListChunks& request) const;
  void query_and_reply(uint64_t id, const std::function<wire::DiskReply()>& query);
  void send_reply(uint64_t id, Result<wire::DiskReply> reply);

  Runtime& runtime_;
  Store& store_;
  const ClusterMap& map_;
  std::function<void(wire::ManagerRequest)> send_to_manager_;

  wire::ServerGrant grant_;  // The last one that differed enough to be saved.
  bool is_save_due_ = false;
  bool is_saving_ = false;  // Includes the pause after a write.
  std::vector<Task> save_waiters_;
  Timer save_timer_;

  // The backup that is being written.
  uint64_t backup_id_ = 0;
  uint64_t backup_size_ = 0;
  bool is_backup_renamed_ = false;
  bool is_writing_backup_ = false;
};

}  // namespace seamfs::server
