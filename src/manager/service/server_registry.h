#pragma once

#include <map>
#include <optional>

#include "manager/service/control_state.h"
#include "manager/service/failure_detector.h"

namespace seamfs {

// The servers and groups of the map: registration, manager leases, failures and placement.
class ServerRegistry {
 public:
  explicit ServerRegistry(ControlState& state) : state_(state) {}

  void load_server(const metadata::TargetRecord& record);
  void load_group(const wire::Group& group) { state_.map.groups[group.id()] = group; }

  Status handle_heartbeat(const Request& request);
  void handle_failure_report(ServerId sender, const wire::FailureReport& report);
  void handle_in_sync_request(ServerId sender, const wire::InSyncRequest& request);
  Status set_draining(ServerId id, bool is_draining);
  Status remove_server(ServerId id);

  // Marks silent servers down and absent ones out. Called periodically.
  void check_timeouts();
  // Acts on failure reports, and changes the groups if a server or an in-sync set has changed.
  void update_groups();

  // Returns the server whose current process uses the connection.
  [[nodiscard]] std::optional<ServerId> find_sender(ConnectionId connection) const;
  // True if every server that is up has applied `revision` or has lost its manager lease.
  [[nodiscard]] bool is_revision_applied(Revision revision) const;
  // True if most servers are silent or all are down, which suggests that this manager is cut off.
  [[nodiscard]] bool is_majority_silent() const;

  // Reports, in server_reports.cc.
  void fill_capacity(wire::NamespaceReply& reply) const;
  void fill_status(wire::ClusterStatus& status) const;

 private:
  // Times are active times. The default is the start of the term.
  struct Server {
    metadata::TargetRecord record;
    ConnectionId connection = 0;  // 0 until the first heartbeat of this term.
    uint64_t connection_sequence = 0;
    TimePoint heartbeat_time;
    Revision applied_revision = 0;
    wire::TargetStatistics statistics;
    std::optional<TimePoint> recovery_time;  // When this process was last marked up again.
    TimePoint outage_start;                  // Of the series of failures that flap_count counts.
    TimePoint hold_down_end;
    int flap_count = 0;
    std::map<ServerId, TimePoint> report_times;  // By reporter, while the server is down.
    std::optional<TimePoint> conflict_time;      // Of the last heartbeat from a second process.
    std::string conflict_address;
  };

  Status start_incarnation(Server& server, const wire::ServerHeartbeat& heartbeat);
  bool is_held_down(Server& server) const;
  void mark_up(Server& server);
  void mark_down(Server& server, std::string_view reason);
  void save_server(const Server& server);
  void save_group(const wire::Group& group);
  Result<Server*> find_server(ServerId id);
  [[nodiscard]] Duration get_silence(const Server& server) const;
  [[nodiscard]] bool is_disconnected(const Server& server) const;
  [[nodiscard]] bool is_unresponsive(const Server& server) const;

  ControlState& state_;
  std::map<ServerId, Server> servers_;
  std::map<ConnectionId, ServerId> server_by_connection_;
  FailureDetector detector_;
  bool needs_plan_ = true;
};

}  // namespace seamfs
