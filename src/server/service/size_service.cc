#include "server/service/size_service.h"

namespace seamfs::server {
namespace {

// Sends its response once the last of its groups has committed what the response shows.
struct PendingReply {
  Request request;
  wire::DataResponse response;
  size_t remaining_count = 1;

  void count_commit() {
    if (--remaining_count == 0) request.respond(std::move(response));
  }
};

}  // namespace

void SizeService::handle_request(Request request) {
  const Readiness readiness = get_readiness(request);
  if (readiness == Readiness::kOutdated) return;
  if (server_.map.is_deleted(request.get_inode())) {
    request.fail(make_deleted_file_error(request.get_inode()));
  } else if (readiness == Readiness::kReady) {
    const Status status = server_.verify_layout(request.message);
    if (!status) return request.fail(status.error());
    if (load_index(request)) answer_after_commit(std::move(request));
  } else {
    // Waiting must not pause the connection, because a truncation may need its replies.
    request.message.DiscardUnknownFields();
    request.release_byte_charges();
    waiting_requests_.push_back(std::move(request));
  }
}

bool SizeService::load_index(Request& request) {
  auto query_files = [&store = server_.store, inode = request.get_inode(),
                      groups = request.message.size().groups()] {
    for (const GroupId group : groups) std::ignore = store.get_file_state(group, inode);
  };
  if (server_.store.can_query(query_files)) return true;
  const auto entry = loading_requests_.insert(loading_requests_.end(), std::move(request));
  server_.store.load_index(std::move(query_files), [this, entry] {
    handle_request(std::move(*entry));
    loading_requests_.erase(entry);
  });
  return false;
}

void SizeService::handle_map_change(const MapChange& change) {
  // The map's own revision would stall size queries until every server has reached a manager.
  if (change.is_snapshot) server_.thaw_revisions.fill(server_.map.thaw_revision);
  for (const InodeId inode : change.thawed_inodes)
    server_.get_thaw_revision(inode) = server_.map.thaw_revision;
  retry_waiting_requests();
}

void SizeService::retry_waiting_requests() {
  for (Request& request : std::exchange(waiting_requests_, {})) handle_request(std::move(request));
}

SizeService::Readiness SizeService::get_readiness(const Request& request) const {
  const wire::SizeRequest& body = request.message.size();
  if (request.is_abandoned() || static_cast<size_t>(body.groups_size()) > groups_.size()) {
    return Readiness::kOutdated;
  }
  bool is_ready = !server_.map.truncations.contains(request.get_inode());
  for (int index = 0; index < body.groups_size(); ++index) {
    const auto group = groups_.find(body.groups(index));
    if (group == groups_.end() || group->second->lease_epoch != body.lease_epochs(index)) {
      return Readiness::kOutdated;
    }
    is_ready = is_ready && group->second->can_serve();
  }
  return is_ready ? Readiness::kReady : Readiness::kWaiting;
}

void SizeService::answer_after_commit(Request request) {
  const InodeId inode = request.get_inode();
  const auto pending = std::make_shared<PendingReply>(std::move(request));
  wire::SizeReply& reply = *pending->response.mutable_size();
  reply.set_revision(server_.map.revision);
  reply.set_thaw_revision(server_.get_thaw_revision(inode));
  for (const GroupId group : pending->request.message.size().groups()) {
    if (const uint64_t lost_end = server_.map.get_lost_end(group, inode); lost_end > 0) {
      reply.set_has_accepted_loss(true);
      if (lost_end == kMaxFileBytes) reply.set_is_lower_bound(true);
    }
    const FileState state = server_.store.get_file_state(group, inode);
    reply.set_stored_bytes(std::min(reply.stored_bytes() + state.stored_bytes, kMaxFileBytes));
    if (state.get_size() <= reply.size() &&
        state.modification_time_ns <= reply.modification_time_ns()) {
      continue;
    }
    reply.set_size(std::max(reply.size(), state.get_size()));
    reply.set_modification_time_ns(
        std::max(reply.modification_time_ns(), state.modification_time_ns));
    ++pending->remaining_count;
    // A failure means a new lease epoch, and the client resends the query.
    server_.replicator.wait_for_commit(group, [pending](const Status& status) {
      if (status) pending->count_commit();
    });
  }
  pending->count_commit();
}

}  // namespace seamfs::server
