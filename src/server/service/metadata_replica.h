#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "server/service/state_log.h"
#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/control.pb.h"

namespace seamfs::server {

// Keeps the map and the manager's backup on one disk, and describes the disk to a recovery (M5).
class MetadataReplica {
 public:
  MetadataReplica(Runtime& runtime, Store& store, const ClusterMap& map,
                  std::function<void(wire::ManagerRequest)> send_to_manager);

  // Precedes the first heartbeat.
  void load_revision_key(Task on_loaded);
  // As in wire::TargetReport.
  [[nodiscard]] uint64_t get_revision_key() const;
  [[nodiscard]] bool has_unidentified_data() const;  // Likewise.
  // Returns the scrub generation that the previous process saved, if any.
  [[nodiscard]] std::optional<uint64_t> get_stored_scrub_generation() const {
    return stored_scrub_generation_;
  }
  // Must be told of every update that the map has applied.
  void record_update(const wire::MapUpdate& update);
  // Saves the map soon. `on_saved` may be empty. It also runs if the write fails.
  void save_state(Task on_saved);
  // True if a save of a map of at least `revision` has ended, even with a failure.
  [[nodiscard]] bool has_saved_map(Revision revision) const { return saved_revision_ >= revision; }
  // Saves the map without the pause between writes. `on_saved` runs once has_saved_map(revision).
  void save_map_now(Revision revision, Task on_saved);
  void handle_grant(const wire::ServerGrant& grant);
  // Saves no map until the next grant, which may have the revision key of another store.
  void discard_grant() { grant_.Clear(); }
  void handle_command(const wire::DiskCommand& command);

 private:
  struct BackupFile {
    uint64_t backup_id = 0;
    uint64_t size = 0;
    bool operator==(const BackupFile&) const = default;
  };

  [[nodiscard]] wire::SavedState make_counters() const;
  void write_state();
  void start_backup_write();
  void finish_backup_write(const Status& status);
  void read_backup(uint64_t id, uint64_t offset);
  void describe_disk(uint64_t id);
  // Also sets `described_files_`.
  wire::DiskDescription describe_state(const StoredState& stored);
  void describe_copies(wire::DiskDescription& description) const;
  void read_file_section(uint64_t id, uint32_t section_index);
  [[nodiscard]] wire::DiskReply list_files(const wire::DiskCommand::ListFiles& request) const;
  [[nodiscard]] wire::DiskReply list_chunks(const wire::DiskCommand::ListChunks& request) const;
  [[nodiscard]] wire::DiskReply measure_files(const wire::DiskCommand::MeasureFiles& request) const;
  void query_and_reply(uint64_t id, const std::function<wire::DiskReply()>& query);
  void send_reply(uint64_t id, Result<wire::DiskReply> reply);

  Runtime& runtime_;
  Store& store_;
  const ClusterMap& map_;
  std::function<void(wire::ManagerRequest)> send_to_manager_;
  std::optional<StateLog> log_;  // From load_revision_key() on, when the store is open.
  std::optional<FileStateTable> described_files_;  // Until the next snapshot.

  uint64_t stored_revision_key_ = 0;
  std::optional<uint64_t> stored_scrub_generation_;
  wire::ServerGrant grant_;  // The last one that differed enough to be saved.
  bool is_save_due_ = false;
  bool is_saving_ = false;
  bool is_pausing_ = false;  // After a write.
  Revision saved_revision_ = 0;
  std::multimap<Revision, Task> revision_waiters_;
  std::vector<Task> save_waiters_;
  Timer save_timer_;

  // A manager can append only to the backups that it began during this process's lifetime.
  BackupFile current_backup_;
  BackupFile unfinished_backup_;
  std::deque<wire::DiskCommand> backup_writes_;  // The first is in progress.
};

}  // namespace seamfs::server
