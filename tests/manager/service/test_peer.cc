#include "manager/service/test_peer.h"

namespace seamfs::simulation {

using namespace std::chrono_literals;

constexpr auto kMaxHeartbeatGap = 10s;

TestPeer::TestPeer(SimulatedNode& simulated_node, std::vector<std::string> manager_addresses)
    : node(simulated_node),
      link_(node.get_runtime(), node.get_network(), std::move(manager_addresses), *this),
      timer_(node.get_runtime()) {
  node.get_runtime().run_exclusive([this] {
    link_.start();
    send_periodic_requests();
  });
}

uint64_t TestPeer::send_request(wire::ManagerRequest request) {
  request.set_request_id(++last_request_id_);
  request.set_session(session);
  request.set_lowest_pending_request_id(
      pending_requests_.empty() ? last_request_id_ : pending_requests_.begin()->first);
  pending_requests_[last_request_id_] = request;
  send_notification(std::move(request));
  return last_request_id_;
}

void TestPeer::send_notification(wire::ManagerRequest request) {
  node.get_runtime().run_exclusive(
      [this, request = std::move(request)]() mutable { link_.send(std::move(request)); });
}

wire::ManagerResponse TestPeer::take_response(uint64_t request_id) {
  return std::move(responses_.extract(request_id).mapped());
}

void TestPeer::handle_manager_connect() {
  lease_send_times_.clear();
  map.files = {};  // Its heartbeats offer no section.
  send_periodic_requests();
  for (const auto& [id, request] : pending_requests_) link_.send(request);
}

void TestPeer::handle_manager_response(wire::ManagerResponse response) {
  if (response.has_staged_files()) return map.files.apply_update(response.staged_files());
  if (response.has_map_update()) {
    if (keeps_map) map.apply_update(response.map_update());
    return report_truncations();
  }
  if (response.disk_command().has_write_backup()) {
    wire::ManagerRequest reply;
    reply.mutable_disk_reply()->set_id(response.disk_command().id());
    return link_.send(std::move(reply));
  }
  if (auto send_time = lease_send_times_.extract(response.request_id())) {
    return handle_lease_response(response, send_time.mapped());
  }
  if (pending_requests_.erase(response.request_id()) == 0) return;
  if (response.has_session()) session = response.session().session();
  responses_[response.request_id()] = std::move(response);
}

void TestPeer::handle_lease_response(const wire::ManagerResponse& response, TimePoint send_time) {
  last_error_code = response.error().code();
  if (response.has_error()) return;
  if (lease_end != TimePoint() && node.get_runtime().get_time() > lease_end) {
    has_lease_lapsed = true;
  }
  server_grant = response.server();
  lease_end = send_time + (heartbeat ? kMaxHeartbeatGap : 1ms * response.session().timeout_ms());
}

void TestPeer::send_periodic_requests() {
  timer_.start(heartbeat || session == 0 ? 500ms : 2s, [this] { send_periodic_requests(); });
  wire::ManagerRequest request;
  if (heartbeat) {
    heartbeat->set_applied_revision(map.revision);
    for (wire::TargetReport& report : *heartbeat->mutable_targets()) {
      report.set_applied_revision(heartbeat->applied_revision());
    }
    heartbeat->set_newest_seen_revision(std::max(heartbeat->newest_seen_revision(), map.revision));
    *request.mutable_heartbeat() = *heartbeat;
  } else if (session != 0) {
    request.set_session(session);
    wire::RenewSession& renewal = *request.mutable_renew_session();
    if (is_isolated) renewal.mutable_data_path()->set_is_isolated(true);
  } else {
    return;
  }
  request.set_request_id(++last_request_id_);
  lease_send_times_[last_request_id_] = node.get_runtime().get_time();
  link_.send(std::move(request));

  for (const wire::FailureReport& report : failure_reports) {
    wire::ManagerRequest notification;
    *notification.mutable_failure_report() = report;
    link_.send(std::move(notification));
  }
  report_truncations();
  report_fences();
}

void TestPeer::report_fences() {
  if (!heartbeat || !reports_fences) return;
  for (const auto& [session_id, entry] : map.sessions) {
    if (entry.state() != wire::Session::EXPIRING && entry.suspension_revision() == 0) continue;
    wire::ManagerRequest request;
    wire::SessionReport::Fence& fence = *request.mutable_session_report()->add_fences();
    fence.set_session(session_id);
    if (entry.state() != wire::Session::EXPIRING)
      fence.set_suspension_revision(entry.suspension_revision());
    for (const auto& [id, group] : map.groups) {
      if (group.primary() == heartbeat->server()) fence.add_groups(id);
    }
    link_.send(std::move(request));
  }
}

void TestPeer::report_truncations() {
  if (!heartbeat || !completes_truncations) return;
  for (const auto& [inode, truncation] : map.truncations) {
    wire::ManagerRequest request;
    request.mutable_truncation()->set_id(truncation.id());
    request.mutable_truncation()->set_phase(truncation.phase());
    for (const auto& [id, group] : map.groups) {
      if (group.primary() == heartbeat->server()) request.mutable_truncation()->add_groups(id);
    }
    link_.send(std::move(request));
  }
}

}  // namespace seamfs::simulation
