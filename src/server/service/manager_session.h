#pragma once

#include <deque>
#include <vector>

#include "server/service/options.h"
#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/cluster/manager_link.h"

namespace seamfs::server {

// The difference between two consecutive versions of the map.
struct MapChange {
  bool is_snapshot = false;
  bool has_group_changes = false;
  std::vector<SessionId> expiring_sessions;
  std::vector<SessionId> ended_sessions;
  std::vector<InodeId> thawed_inodes;  // Unknown for a snapshot.
  RangeSet deleted_inodes;
};

// A storage server's relationship with the manager: heartbeats, the manager lease (L6), the
// cluster map, and the newest revision seen (M3).
class ManagerSession : private ManagerLink::Listener {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_map_change(const MapChange& change) = 0;
    // has_lease() has become true.
    virtual void handle_lease_start() = 0;
    // Another process has registered with this server's ID.
    virtual void handle_replacement(const Error& error) = 0;
    [[nodiscard]] virtual wire::TargetStatistics get_statistics() const = 0;
  };

  ManagerSession(Runtime& runtime, Network& network, Store& store, const ServerOptions& options,
                 Observer& observer);

  // Requires an open store.
  void start();
  // Also releases the lease.
  void stop();
  void send_heartbeat();
  // May lose the request.
  void send(wire::ManagerRequest request) { link_.send(std::move(request)); }

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // While this is true, no session that the map shows as active can have lost its leases.
  [[nodiscard]] bool has_lease() const;
  // True if a recent heartbeat was answered, so that clients can be expected to have the map.
  [[nodiscard]] bool is_manager_responsive() const;

  // Persists the creation revision that a client states for its file, if the manager has
  // signed it. Fails with ESTALE if it belongs to a history that etcd has lost (M3).
  Status record_creation_revision(Revision revision, uint64_t signature);

 private:
  struct SentHeartbeat {
    uint64_t request_id = 0;
    TimePoint send_time;
  };

  void handle_manager_connect() override;
  void handle_manager_response(wire::ManagerResponse response) override;
  void handle_heartbeat_error(const Error& error);
  void handle_grant(uint64_t request_id, const wire::ServerGrant& grant);
  void apply_map_update(const wire::MapUpdate& update);

  Runtime& runtime_;
  Store& store_;
  const ServerOptions& options_;
  Observer& observer_;
  ManagerLink link_;
  ClusterMap map_;
  uint64_t process_nonce_ = 0;
  uint64_t incarnation_ = 0;
  uint64_t last_request_id_ = 0;
  std::deque<SentHeartbeat> unanswered_heartbeats_;
  TimePoint lease_end_ = TimePoint::min();
  TimePoint responsive_until_ = TimePoint::min();
  std::optional<uint64_t> scrub_generation_;
  std::string last_logged_error_;
  wire::ServerGrant last_grant_;
  // Of the current connection.
  Revision min_snapshot_revision_ = 0;
  bool is_manager_outdated_ = false;
};

}  // namespace seamfs::server
