#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "manager/service/control_state.h"
#include "manager/service/servers/target_health.h"
#include "shared/placement/capacity.h"

namespace seamfs {

// Silence after which one report marks a server down, and a new process may replace it.
inline constexpr Duration kUnresponsiveTimeout = std::chrono::milliseconds(1200);
// Silence after which a connected server is marked down without a report.
inline constexpr Duration kServerSilenceTimeout = std::chrono::seconds(5);
// The time that servers get to find a leader that is new or was cut off.
inline constexpr Duration kReconnectTimeout = std::chrono::seconds(10);

struct RegisteredTarget {
  metadata::TargetRecord record;
  wire::TargetStatistics statistics;
  std::vector<InodeId> inconsistent_inodes;
  std::vector<InodeId> corrupt_inodes;
  bool is_running = false;  // According to its server.
  std::string failure;      // Why it is not running.
  TargetHealth health;
};

// Times are active times. The default is the start of the term.
struct RegisteredServer {
  // Never empty. Their records agree on the process: nonces, incarnation, address and host.
  std::map<TargetId, RegisteredTarget> targets;
  ConnectionId connection = 0;  // 0 until the first heartbeat of this term.
  uint64_t connection_sequence = 0;
  TimePoint heartbeat_time;
  std::vector<wire::TargetReport> unknown_failed_disks;  // They have never been targets.
  // A series of processes, each of which except the last ran only briefly.
  int start_count = 0;
  TimePoint first_start_time;
  TimePoint last_start_time;
  std::optional<TimePoint> conflict_time;  // Of the last heartbeat from a second process.
  std::string conflict_address;

  [[nodiscard]] const metadata::TargetRecord& get_process_record() const {
    return targets.begin()->second.record;
  }
  [[nodiscard]] bool is_up() const;
  [[nodiscard]] bool is_out() const;
  // True if the newest process has run for long enough to end a crash loop.
  [[nodiscard]] bool has_stable_process() const;
};

// Returns "disk N of server M".
std::string describe_target(const wire::Target& target);

// What the manager knows of each server and target, and their records in etcd and in the map.
// ServerRegistration, FailureController and PlacementController decide the changes.
class ServerRegistry {
 public:
  explicit ServerRegistry(ControlState& state) : state_(state) {}

  void load_server(const metadata::TargetRecord& record);
  // Stores and publishes a changed target.
  void save_target(const RegisteredTarget& target);
  // Returns the targets that save_target() has stored since the last call.
  [[nodiscard]] std::set<TargetId> take_changed_targets() {
    return std::exchange(changed_targets_, {});
  }
  // Closes the server's previous connection.
  void set_connection(ServerId id, const Request& request);

  std::map<ServerId, RegisteredServer>& get_servers() { return servers_; }
  [[nodiscard]] const std::map<ServerId, RegisteredServer>& get_servers() const { return servers_; }
  Result<RegisteredServer*> find_server(ServerId id);
  RegisteredTarget* find_target(TargetId id);
  RegisteredServer& get_server(const RegisteredTarget& target) {
    return servers_.at(target.record.target().server());
  }
  // Returns the target that sent `request`, unless its process has been replaced.
  [[nodiscard]] std::optional<TargetId> find_sender(const Request& request) const;

  [[nodiscard]] SpaceTable make_space_table() const;
  [[nodiscard]] Duration get_silence(const RegisteredServer& server) const;
  [[nodiscard]] bool is_disconnected(const RegisteredServer& server) const;
  [[nodiscard]] bool is_unresponsive(const RegisteredServer& server) const;
  [[nodiscard]] bool is_crash_looping(const RegisteredServer& server) const;
  // True if the target is down only on its peers' reports, while its server runs it.
  [[nodiscard]] bool is_down_but_running(TargetId id) const;

 private:
  ControlState& state_;
  std::map<ServerId, RegisteredServer> servers_;
  std::map<ConnectionId, ServerId> server_by_connection_;
  std::set<TargetId> changed_targets_;
};

}  // namespace seamfs
