#include "server/service/primary.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs::server {

void Primary::handle_request(Request request) {
  if (request.message.has_size()) {
    sizes_.handle_request(std::move(request));
    return;
  }
  const auto group = groups_.find(request.message.group());
  if (group == groups_.end() || group->second->lease_epoch != request.message.lease_epoch()) {
    SEAMFS_COVER("server.outdated_lease_epoch");
    return;
  }
  group->second->handle_request(std::move(request));
}

void Primary::handle_disconnect(ConnectionId connection) {
  for (const auto& [id, group] : groups_) group->handle_disconnect(connection);
}

void Primary::handle_map_change(const MapChange& change) {
  if (change.has_group_changes) update_groups();
  for (const auto& [id, group] : groups_) group->handle_map_change(change);
  sizes_.handle_map_change(change);
}

void Primary::handle_group_serving(GroupId group) {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return;
  entry->second->schedule_advance();
  server_.runtime.defer([this] { sizes_.retry_waiting_requests(); });
}

void Primary::handle_manager_lease_start() {
  for (const auto& [id, group] : groups_) group->schedule_advance();
  sizes_.retry_waiting_requests();
}

void Primary::check_timeouts() {
  std::set<SessionId> unresponsive_sessions;
  for (const auto& [id, group] : groups_) group->check_timeouts(unresponsive_sessions);
  sizes_.retry_waiting_requests();

  for (const SessionId id : unresponsive_sessions) {
    const auto session = server_.map.sessions.find(id);
    if (session == server_.map.sessions.end() || session->second.state() != wire::Session::ACTIVE) {
      continue;
    }
    SEAMFS_COVER("server.session_unresponsive");
    spdlog::warn("session {} has not sent a callback receipt or a lease report in time", id);
    wire::ManagerRequest request;
    request.mutable_report_unresponsive()->set_session(id);
    server_.manager.send(std::move(request));
  }
}

void Primary::update_groups() {
  for (const auto& [id, group] : server_.map.groups) {
    if (group.lease_epoch() == 0 || group.primary() != server_.target) {
      groups_.erase(id);
      continue;
    }
    std::unique_ptr<PrimaryGroup>& current = groups_[id];
    if (current && current->lease_epoch == group.lease_epoch()) continue;
    current = std::make_unique<PrimaryGroup>(
        server_, id, group.lease_epoch(), std::bind_front(&Primary::add_truncation_progress, this));
  }
}

void Primary::add_truncation_progress(const wire::Truncation& truncation, GroupId group) {
  if (unsent_progress_.empty()) server_.runtime.defer([this] { send_truncation_progress(); });
  unsent_progress_[{truncation.id(), truncation.phase()}].insert(group);
}

void Primary::send_truncation_progress() {
  for (const auto& [phase, groups] : std::exchange(unsent_progress_, {})) {
    wire::ManagerRequest request;
    wire::TruncationProgress& progress = *request.mutable_truncation();
    progress.set_id(phase.first);
    progress.set_phase(phase.second);
    progress.mutable_groups()->Add(groups.begin(), groups.end());
    server_.manager.send(std::move(request));
  }
}

}  // namespace seamfs::server
