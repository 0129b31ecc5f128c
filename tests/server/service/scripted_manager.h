#pragma once

#include <map>
#include <set>

#include "shared/cluster/cluster_map.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::server {

inline constexpr auto kSessionTimeout = std::chrono::seconds(10);
inline constexpr uint64_t kRevisionKey = 0x5eaf;

// A manager that registers servers and places groups. Every other change of the map is made by
// the test, so nothing expires and no truncation advances by itself.
class ScriptedManager : private ConnectionHandler {
 public:
  ScriptedManager(simulation::SimulatedNode& node, uint32_t group_count);

  // Commits `update` at the next revision and sends it to all servers.
  void publish(wire::MapUpdate update);
  void set_session_state(SessionId session, wire::Session::State state);
  void mark_server_down(ServerId server);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }

  bool is_answering_heartbeats = true;
  uint64_t scrub_generation = 0;
  ByteRange skipped_revisions;
  std::map<ServerId, wire::ServerHeartbeat> last_heartbeats;
  std::set<SessionId> unresponsive_sessions;
  std::set<SessionId> fenced_sessions;  // In any group.
  std::map<wire::Truncation::Phase, std::set<GroupId>> truncation_progress;
  int max_groups_per_progress = 0;

 private:
  void handle_accept(ConnectionId connection, Role peer_role) override;
  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& /*reason*/) override {
    subscribers_.erase(connection);
  }
  void handle_heartbeat(ConnectionId connection, const wire::ManagerRequest& request);
  void commit(wire::MapUpdate update);
  void send(ConnectionId connection, wire::ManagerResponse response);

  simulation::SimulatedNode& node_;
  uint32_t group_count_;
  ClusterMap map_;
  std::map<ConnectionId, ServerId> subscribers_;
};

}  // namespace seamfs::server
