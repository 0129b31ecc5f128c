#pragma once

#include <optional>
#include <vector>

#include "server/service/metadata_replica.h"
#include "server/service/options.h"
#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/control.pb.h"

namespace seamfs::server {

// The difference between two consecutive versions of the map.
struct MapChange {
  bool is_snapshot = false;
  bool has_group_changes = false;
  std::vector<SessionId> expiring_sessions;
  std::vector<SessionId> ended_sessions;
  std::vector<SessionId> suspending_sessions;  // Servers must refuse them (L12).
  std::vector<SessionId> suspended_sessions;   // They have lost their leases, and may have resumed.
  std::vector<InodeId> thawed_inodes;          // Unknown for a snapshot.
  RangeSet deleted_inodes;                     // Empty for the first snapshot of a process.
};

// A target's view of the manager: the cluster map, and the newest revision seen (M3). Its messages
// travel on the server's ManagerConnection.
class ManagerSession {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_map_change(const MapChange& change) = 0;
    // The tombstones of `inodes` are durable on this disk, so their data may be deleted (M5).
    virtual void handle_saved_tombstones(const RangeSet& inodes) = 0;
    // The same for all tombstones of the first snapshot.
    virtual void handle_first_tombstones(FileStateTable files) = 0;
    // is_registered() has become true.
    virtual void handle_registration() = 0;
    virtual void start_scrub() = 0;
    virtual void handle_open_files(const wire::OpenFileList& list) = 0;
    virtual void send_to_manager(wire::ManagerRequest request) = 0;
    // Returns the disk ID and the statistics.
    [[nodiscard]] virtual wire::TargetReport make_report() const = 0;
  };

  ManagerSession(Runtime& runtime, Store& store, const ServerOptions& options, Observer& observer)
      : runtime_(runtime), store_(store), options_(options), observer_(observer) {}

  // Reads the disk's identity, and sends the first heartbeat. The store is open.
  void start();
  // Sends this target's part of the server's next heartbeat.
  void send_heartbeat();
  // May lose the request.
  void send(wire::ManagerRequest request) { observer_.send_to_manager(std::move(request)); }
  // The first response is a snapshot that has this target's incarnation. `heartbeat_time` is when
  // the last answered heartbeat was sent.
  // `files` belongs to a snapshot, and is otherwise ignored.
  void handle_response(const wire::ManagerResponse& response, FileStateTable files,
                       TimePoint heartbeat_time);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  MetadataReplica& get_metadata_replica() { return metadata_replica_; }
  // As compute_write_stamp().
  [[nodiscard]] uint64_t get_write_stamp() const { return write_stamp_; }
  // True once a heartbeat has been answered, unless a recovery has stopped the service since.
  [[nodiscard]] bool is_registered() const { return is_registered_; }
  // True if a recent heartbeat was answered, so that clients can be expected to have the map.
  [[nodiscard]] bool is_manager_responsive() const;

  // For sign_layout(). Known from the first grant on, before which no group may serve.
  [[nodiscard]] uint64_t get_layout_key() const { return last_grant_.revision_key(); }
  // Persists the creation revision of a verified layout. Fails with ESTALE if it belongs to a
  // history that etcd has lost (M3).
  Status record_creation_revision(Revision revision);

 private:
  void update_scrub(uint64_t generation);
  void handle_grant(const wire::ServerGrant& grant, TimePoint heartbeat_time);
  void apply_map_update(const wire::MapUpdate& update, FileStateTable files);
  void save_map(const wire::MapUpdate& update, const RangeSet& deleted_inodes);

  Runtime& runtime_;
  Store& store_;
  const ServerOptions& options_;
  Observer& observer_;
  ClusterMap map_;
  MetadataReplica metadata_replica_{
      runtime_, store_, map_, [this](wire::ManagerRequest request) { send(std::move(request)); }};
  uint64_t write_stamp_ = 0;
  bool is_registered_ = false;
  TimePoint responsive_until_ = TimePoint::min();
  std::optional<uint64_t> scrub_generation_;  // Of the latest grant.
  uint64_t saved_scrub_generation_ = 0;
  TimePoint scrub_save_time_;
  wire::ServerGrant last_grant_;
};

}  // namespace seamfs::server
