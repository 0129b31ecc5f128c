#include "server/service/scripted_manager.h"

#include "shared/placement/plan_all_groups.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {

ScriptedManager::ScriptedManager(simulation::SimulatedNode& node, uint32_t group_count)
    : node_(node), group_count_(group_count) {
  node_.get_runtime().run_exclusive(
      [this] { SEAMFS_CHECK(node_.get_network().listen(node_.get_name(), *this).has_value()); });
}

void ScriptedManager::publish(wire::MapUpdate update) {
  node_.get_runtime().run_exclusive([&] { commit(std::move(update)); });
}

void ScriptedManager::set_session_state(SessionId session, wire::Session::State state) {
  wire::MapUpdate update;
  wire::Session& entry = *update.add_sessions();
  entry.set_id(session);
  entry.set_state(state);
  entry.set_timeout_ms(kSessionTimeout / std::chrono::milliseconds(1));
  const auto known = map_.sessions.find(session);
  entry.set_creation_revision(known == map_.sessions.end() ? map_.revision + 1
                                                           : known->second.creation_revision());
  publish(std::move(update));
}

void ScriptedManager::mark_server_down(ServerId server) {
  wire::MapUpdate update;
  *update.add_targets() = map_.targets.at(server);
  update.mutable_targets(0)->set_is_up(false);
  publish(std::move(update));
}

void ScriptedManager::handle_accept(ConnectionId connection, Role /*peer_role*/) {
  wire::ManagerResponse greeting;
  greeting.set_is_leader(true);
  send(connection, std::move(greeting));
}

void ScriptedManager::handle_message(ReceivedMessage message) {
  const wire::ManagerRequest& request = message.header.manager_request();
  if (request.has_heartbeat()) {
    handle_heartbeat(message.connection, request);
  } else if (request.has_session_report()) {
    const wire::SessionReport& report = request.session_report();
    unresponsive_sessions.insert(report.overdue_sessions().begin(),
                                 report.overdue_sessions().end());
    for (const auto& fence : report.fences()) {
      if (!fence.groups().empty()) fenced_sessions.insert(fence.session());
    }
  } else if (request.has_truncation()) {
    const auto& groups = request.truncation().groups();
    max_groups_per_progress = std::max(max_groups_per_progress, groups.size());
    truncation_progress[request.truncation().phase()].insert(groups.begin(), groups.end());
  } else if (request.has_in_sync() && subscribers_.contains(message.connection)) {
    const auto group = apply_in_sync_request(map_, subscribers_.at(message.connection),
                                             request.in_sync(), map_.revision + 1);
    wire::MapUpdate update;
    if (group) *update.add_groups() = *group;
    commit(std::move(update));
  }
}

void ScriptedManager::handle_heartbeat(ConnectionId connection,
                                       const wire::ManagerRequest& request) {
  const wire::ServerHeartbeat& heartbeat = request.heartbeat();
  last_heartbeats[heartbeat.server()] = heartbeat;
  if (!is_answering_heartbeats) return;
  if (!map_.targets.contains(heartbeat.server())) {
    wire::MapUpdate update;
    wire::Target& server = *update.add_targets();
    server.set_id(heartbeat.server());
    server.set_address(heartbeat.address());
    server.set_host(heartbeat.host());
    server.set_incarnation(1);
    server.set_is_up(true);
    commit(std::move(update));
  }
  wire::ManagerResponse response;
  if (subscribers_.emplace(connection, heartbeat.server()).second) {
    for (const uint32_t index : map_.files.list_differing_sections(heartbeat.file_digests())) {
      *response.mutable_staged_files()->add_file_sections() = map_.files.encode_section(index);
    }
    if (response.has_staged_files()) send(connection, response);
    *response.mutable_map_update() = map_.make_snapshot();
    send(connection, response);
  }
  response.set_request_id(request.request_id());
  response.mutable_server()->set_incarnation(1);
  response.mutable_server()->set_scrub_generation(scrub_generation);
  response.mutable_server()->set_revision_key(kRevisionKey);
  encode_range(skipped_revisions, response.mutable_server()->add_skipped_revisions());
  send(connection, std::move(response));
}

void ScriptedManager::commit(wire::MapUpdate update) {
  update.set_revision(map_.revision + 1);
  for (const wire::Truncation& truncation : update.truncations()) {
    if (truncation.phase() == wire::Truncation::DONE) update.set_thaw_revision(map_.revision);
  }
  map_.apply_update(update);
  for (auto& group : plan_all_groups(map_, group_count_, map_.revision)) {
    *update.add_groups() = std::move(group);
  }
  map_.apply_update(update);
  wire::ManagerResponse response;
  *response.mutable_map_update() = std::move(update);
  for (const auto& [connection, server] : subscribers_) send(connection, response);
}

void ScriptedManager::send(ConnectionId connection, wire::ManagerResponse response) {
  wire::Envelope envelope;
  *envelope.mutable_manager_response() = std::move(response);
  node_.get_network().send(connection, std::move(envelope));
}

}  // namespace seamfs::server
