#include "server/service/primary.h"

#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// After a map change. Most live clients have reported to a new primary by then.
constexpr Duration kSessionReportDelay = std::chrono::milliseconds(50);

}  // namespace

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
  const bool is_report = request.message.has_report();
  group->second->handle_request(std::move(request));
  if (is_report) sizes_.retry_waiting_requests();
}

Status Primary::start_reference_request(const wire::FragmentRequest& request, ExtentList extents,
                                        Callback<wire::FragmentResponse> callback) {
  const GroupId id = request.has_close() ? request.close().group() : request.replace().group();
  const auto group = groups_.find(id);
  if (group == groups_.end()) {
    const auto entry = server_.map.groups.find(id);
    if (request.has_close() && entry != server_.map.groups.end() &&
        entry->second.primary() != server_.target) {
      return list_backup_references(server_, request, std::move(callback));
    }
    return make_error(EAGAIN, "target {} is not the primary of group {}", server_.target, id);
  }
  return group->second->get_references().start_request(request, std::move(extents),
                                                       std::move(callback));
}

Status Primary::submit_conversion(Mutation mutation, Revision stripe_revision,
                                  Callback<void> callback) {
  const auto group = groups_.find(mutation.group);
  if (group == groups_.end()) {
    return make_error(EAGAIN, "target {} is not the primary of group {}", server_.target,
                      mutation.group);
  }
  return group->second->get_references().submit_conversion(std::move(mutation), stripe_revision,
                                                           std::move(callback));
}

void Primary::handle_disconnect(ConnectionId connection) {
  for (const auto& [id, group] : groups_) group->handle_disconnect(connection);
}

void Primary::handle_map_change(const MapChange& change) {
  if (change.has_group_changes) update_groups();
  for (const auto& [id, group] : groups_) group->handle_map_change(change);
  sizes_.handle_map_change(change);
  if ((change.has_group_changes || !change.expiring_sessions.empty() ||
       !change.suspending_sessions.empty()) &&
      !report_timer_.is_pending()) {
    report_timer_.start(kSessionReportDelay, [this] { send_session_report({}); });
  }
}

void Primary::handle_group_serving(GroupId group) {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return;
  entry->second->schedule_advance();
  server_.runtime.defer([this] { sizes_.retry_waiting_requests(); });
}

void Primary::handle_restored_chunk(ChunkId chunk) {
  const auto entry = groups_.find(chunk.group);
  if (entry != groups_.end()) entry->second->handle_restored_chunk(chunk);
}

void Primary::handle_registration() {
  for (const auto& [id, group] : groups_) group->schedule_advance();
  sizes_.retry_waiting_requests();
}

void Primary::handle_open_files(const wire::OpenFileList& list) {
  for (const auto& [id, group] : groups_) group->handle_open_files(list);
  sizes_.retry_waiting_requests();
}

void Primary::check_timeouts() {
  BlockingSessions blocking_sessions;
  for (const auto& [id, group] : groups_) group->check_timeouts(blocking_sessions);
  sizes_.retry_waiting_requests();
  if (!blocking_sessions.overdue.empty()) SEAMFS_COVER("server.session_unresponsive");
  send_session_report(blocking_sessions);
}

void Primary::send_session_report(const BlockingSessions& blocking_sessions) {
  std::set<SessionId> unreported;
  for (const auto& [id, group] : groups_) {
    group->get_grace_period().collect_awaited_sessions(unreported);
  }
  const auto& [lease_holders, lock_holders, overdue, possibly_locked_files] = blocking_sessions;

  wire::ManagerRequest request;
  wire::SessionReport& report = *request.mutable_session_report();
  for (const SessionId id : server_.clients.take_keepalives()) report.add_live_sessions(id);
  report.mutable_blocking_sessions()->Add(lock_holders.begin(), lock_holders.end());
  for (const SessionId id : lease_holders) {
    // Only a session that cannot be suspended must end for its leases.
    if (server_.map.sessions.at(id).suspension_revision() == 0) report.add_blocking_sessions(id);
  }
  for (const auto& [session, inode] : possibly_locked_files) {
    wire::SessionReport::LockedFile& file = *report.add_possibly_locked_files();
    file.set_session(session);
    file.set_inode(inode);
  }
  report.mutable_overdue_sessions()->Add(overdue.begin(), overdue.end());
  report.mutable_unreported_sessions()->Add(unreported.begin(), unreported.end());
  add_fences(report);
  if (server_.manager.is_manager_responsive()) server_.repeat_checker.take_refusals(report);
  if (report.ByteSizeLong() > 0) server_.manager.send(std::move(request));
}

void Primary::add_fences(wire::SessionReport& report) const {
  for (const auto& [session_id, session] : server_.map.sessions) {
    const bool is_suspending = session.suspension_revision() != 0 && !session.is_suspended();
    if (session.state() != wire::Session::EXPIRING && !is_suspending) continue;
    wire::SessionReport::Fence& fence = *report.add_fences();
    fence.set_session(session_id);
    fence.set_suspension_revision(session.suspension_revision());
    for (const auto& [id, group] : groups_) {
      if (!group->can_serve()) continue;
      if (group->may_have_renewal(session_id) && SEAMFS_RULE("L5.renewal")) {
        fence.add_refusing_groups(id);
      } else {
        fence.add_groups(id);
      }
    }
  }
}

void Primary::update_groups() {
  for (const auto& [id, group] : server_.map.groups) {
    if (group.lease_epoch() == 0 || group.primary() != server_.target) {
      groups_.erase(id);
      server_.led_groups.erase(id);
      continue;
    }
    server_.led_groups.insert(id);
    std::unique_ptr<PrimaryGroup>& current = groups_[id];
    if (current && current->lease_epoch == group.lease_epoch()) continue;
    current = std::make_unique<PrimaryGroup>(
        server_, id, group.lease_epoch(), std::bind_front(&Primary::add_truncation_progress, this));
  }
}

void Primary::add_truncation_progress(const wire::Truncation& truncation, GroupId group) {
  if (unsent_progress_.empty()) server_.runtime.defer([this] { send_truncation_progress(); });
  auto& messages = unsent_progress_[{truncation.id(), truncation.phase()}];
  if (messages.empty() || messages.back().groups_size() == kMaxGroupsPerProgress) {
    messages.emplace_back();
  }
  wire::TruncationProgress& progress = messages.back();
  progress.set_id(truncation.id());
  progress.set_phase(truncation.phase());
  progress.add_groups(group);
  if (truncation.phase() == wire::Truncation::FREEZING) {
    progress.mutable_resized_groups()->MergeFrom(truncation.resized_groups());
  }
}

void Primary::send_truncation_progress() {
  for (auto& [phase, messages] : std::exchange(unsent_progress_, {})) {
    for (wire::TruncationProgress& progress : messages) {
      wire::ManagerRequest request;
      *request.mutable_truncation() = std::move(progress);
      server_.manager.send(std::move(request));
    }
  }
}

}  // namespace seamfs::server
