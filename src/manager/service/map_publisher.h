#pragma once

#include <map>
#include <optional>
#include <vector>

#include "manager/service/connection_table.h"
#include "manager/service/file_state_sender.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"

namespace seamfs {

// Sends the committed map of one term to its subscribers. Servers get every update at once.
// Clients get theirs within a budget of CPU time, and those that accumulate meanwhile as one.
class MapPublisher {
 public:
  MapPublisher(Runtime& runtime, ConnectionTable& connections, const ClusterMap& map,
               size_t max_snapshot_file_bytes)
      : runtime_(runtime),
        connections_(connections),
        map_(map),
        max_snapshot_file_bytes_(max_snapshot_file_bytes),
        file_sender_(connections, map.files) {}

  // Precedes subscribe() for a server. Fails with EAGAIN while it lacks much of the files' state.
  Status prepare_server(ConnectionId connection, const SectionDigests& digests);
  // Sends a snapshot of the map, which is committed, unless the connection is subscribed. A
  // subscribed server is told the revision, which it persists (M3).
  void subscribe(ConnectionId connection);
  // Returns about as many bytes as subscribe() would send.
  [[nodiscard]] size_t estimate_snapshot_bytes(ConnectionId connection) const;
  // The map includes `update`.
  void publish_update(const wire::MapUpdate& update);
  // Called periodically. Sends what the budget permits.
  void send_pending_updates();

 private:
  struct Placement {
    std::string encoded_snapshot;
    uint64_t hash = 0;
  };
  using Subscribers = std::map<ConnectionId, Revision>;

  void send_snapshot(const ConnectionTable::Subscriber& subscriber);
  void erase_closed_clients();
  void send_client_updates();
  void start_client_round();
  void send_next_client_update();
  [[nodiscard]] bool has_client_updates() const {
    return !round_clients_.empty() || unsent_changes_.revision != 0;
  }

  Runtime& runtime_;
  ConnectionTable& connections_;
  const ClusterMap& map_;
  const size_t max_snapshot_file_bytes_;
  FileStateSender file_sender_;
  TimePoint next_transfer_time_ = TimePoint::min();
  Subscribers servers_;                 // With the last revision that each was sent.
  Subscribers clients_;                 // With the revisions of their snapshots.
  size_t max_client_count_ = 0;         // Above it, the closed ones are erased.
  std::optional<Placement> placement_;  // Until it changes.
  std::optional<Revision> server_state_revision_;
  std::string encoded_server_state_;  // The rest of a server's snapshot.

  ClusterMap unsent_changes_;  // For the clients' next round.
  wire::ManagerResponse round_response_;
  Duration round_send_cost_{};
  std::vector<ConnectionId> round_clients_;   // They have yet to get `round_response_`.
  size_t group_count_ = 0;                    // That all clients know.
  TimePoint budget_time_ = TimePoint::min();  // The budget until then is spent.
};

}  // namespace seamfs
