#pragma once

#include <map>
#include <optional>

#include "shared/cluster/cluster_map.h"
#include "shared/cluster/manager_link.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {

// A client, server or admin that speaks the control protocol and nothing else. It resends its
// requests after a reconnect. A client renews its session, and a server sends heartbeats.
class TestPeer : private ManagerLink::Listener {
 public:
  TestPeer(SimulatedNode& node, std::vector<std::string> manager_addresses);

  // Returns the request ID.
  uint64_t send_request(wire::ManagerRequest request);
  void send_notification(wire::ManagerRequest request);
  [[nodiscard]] bool has_response(uint64_t request_id) const {
    return responses_.contains(request_id);
  }
  wire::ManagerResponse take_response(uint64_t request_id);

  SimulatedNode& node;
  ClusterMap map;
  SessionId session = 0;
  std::optional<wire::ServerHeartbeat> heartbeat;
  std::vector<wire::FailureReport> failure_reports;  // Repeated with each heartbeat.
  bool keeps_map = true;
  bool reports_fences = true;
  bool completes_truncations = true;

  // Of the renewals or heartbeats.
  int last_error_code = 0;
  wire::ServerGrant server_grant;
  TimePoint lease_end;
  bool is_isolated = false;  // A client reports that it reaches no server.
  bool has_lease_lapsed = false;

 private:
  void handle_manager_connect() override;
  void handle_manager_response(wire::ManagerResponse response) override;
  void handle_lease_response(const wire::ManagerResponse& response, TimePoint send_time);
  void send_periodic_requests();
  void report_truncations();
  void report_fences();

  ManagerLink link_;
  Timer timer_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, wire::ManagerRequest> pending_requests_;
  std::map<uint64_t, TimePoint> lease_send_times_;
  std::map<uint64_t, wire::ManagerResponse> responses_;
};

}  // namespace seamfs::simulation
