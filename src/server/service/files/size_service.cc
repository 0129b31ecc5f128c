#include "server/service/files/size_service.h"

#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// With more, as in a survey, a query would cost a callback to each of them.
constexpr size_t kMaxFlushedWriterCount = 3;

// Sends its response once the last of its groups has committed what the response shows.
struct PendingReply {
  Request request;
  wire::DataResponse response;
  size_t remaining_count = 1;

  void count_commit() {
    if (--remaining_count == 0) request.respond(std::move(response));
  }
};

// A seal drops no bytes, and may wait long for a writer that is out of space.
bool is_being_sealed(const ClusterMap& map, InodeId inode) {
  const auto truncation = map.truncations.find(inode);
  return truncation != map.truncations.end() && truncation->second.is_grow_only() &&
         map.files.is_sealed(inode);
}

bool may_have_other_writers(PrimaryGroup& group, InodeId inode, SessionId session) {
  return group.must_reads_await_report(inode) ||
         std::ranges::any_of(group.get_leases().list_writers(inode, /*max_count=*/2),
                             [session](SessionId writer) { return writer != session; });
}

}  // namespace

void SizeService::handle_request(Request request) {
  // Waiting must not pause the connection, because others may need its replies.
  request.message.DiscardUnknownFields();
  request.release_byte_charges();
  continue_query({std::move(request)});
}

void SizeService::continue_query(Query query) {
  Request& request = query.request;
  const Readiness readiness = get_readiness(request);
  if (readiness == Readiness::kOutdated) return;
  if (server_.map.is_deleted(request.get_inode())) {
    request.fail(make_deleted_file_error(request.get_inode()));
  } else if (readiness == Readiness::kReady) {
    const Status status = server_.verify_layout(request.message);
    if (!status) return request.fail(status.error());
    if (flush_writers(query) && load_index(query)) answer_after_commit(std::move(request));
  } else {
    waiting_queries_.push_back(std::move(query));
  }
}

bool SizeService::flush_writers(Query& query) {
  if (!query.needs_flush || !SEAMFS_RULE("L16")) return true;
  const InodeId inode = query.request.get_inode();
  // A file that shows as sealed must have its final size.
  const bool needs_final_size = is_being_sealed(server_.map, inode);
  if (query.request.message.size().skips_flush() && !needs_final_size) return true;
  const size_t max_writer_count =
      needs_final_size ? server_.map.sessions.size() : kMaxFlushedWriterCount;
  std::set<SessionId> writers;
  std::vector<std::pair<PrimaryGroup*, SessionId>> holders;
  bool has_unreported_holder = false;
  for (const GroupId id : query.request.message.size().groups()) {
    PrimaryGroup& group = *groups_.at(id);
    has_unreported_holder |= group.must_reads_await_report(inode);
    for (const SessionId writer : group.get_leases().list_writers(inode, max_writer_count + 1)) {
      writers.insert(writer);
      if (writer != query.request.get_session() && !group.is_out_of_contact(writer)) {
        holders.emplace_back(&group, writer);
      }
    }
    if (writers.size() > max_writer_count) return true;
  }
  if (has_unreported_holder && SEAMFS_RULE("L16.grace")) {
    waiting_queries_.push_back(std::move(query));
    return false;
  }
  query.needs_flush = false;
  if (holders.empty()) return true;
  // A group that changes its primary drops its tasks, and the client resends the query.
  const auto request_flush = [&](size_t index, Callback<void> done) {
    const auto [group, writer] = holders[index];
    group->get_size_flush_rounds().request_flush(writer, inode, kWholeFile,
                                                 [done = std::move(done)]() mutable { done({}); });
  };
  join_all<void>(holders.size(), request_flush,
                 [this, query = std::move(query)](const auto& /*results*/) mutable {
                   server_.runtime.defer([this, query = std::move(query)]() mutable {
                     continue_query(std::move(query));
                   });
                 });
  return false;
}

bool SizeService::load_index(Query& query) {
  const Request& request = query.request;
  auto query_files = [&store = server_.store, inode = request.get_inode(),
                      groups = request.message.size().groups()] {
    for (const GroupId group : groups) std::ignore = store.get_file_state(group, inode);
  };
  if (server_.store.can_query(query_files)) return true;
  const auto entry = loading_queries_.insert(loading_queries_.end(), std::move(query));
  server_.store.load_index(std::move(query_files), [this, entry] {
    continue_query(std::move(*entry));
    loading_queries_.erase(entry);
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
  for (Query& query : std::exchange(waiting_queries_, {})) continue_query(std::move(query));
}

SizeService::Readiness SizeService::get_readiness(const Request& request) const {
  const wire::SizeRequest& body = request.message.size();
  if (request.is_abandoned() || static_cast<size_t>(body.groups_size()) > groups_.size()) {
    return Readiness::kOutdated;
  }
  const InodeId inode = request.get_inode();
  bool is_ready = !server_.is_frozen(inode) || is_being_sealed(server_.map, inode);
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
      if (lost_end == kMaxFileBytes) {
        reply.set_is_lower_bound(true);
        if (server_.map.is_size_hidden(group, inode)) reply.set_is_hidden(true);
      }
    }
    if (may_have_other_writers(*groups_.at(group), inode, pending->request.get_session())) {
      reply.set_has_other_writers(true);
    }
    const FileState state = server_.store.get_file_state(group, inode);
    if (const auto& findings = server_.replicator.get_findings(group);
        findings.has_missing_bytes(inode, kWholeFile) && SEAMFS_RULE("D5.size")) {
      reply.set_has_accepted_loss(true);
      if (findings.has_missing_bytes(inode, {state.get_size(), kMaxFileBytes})) {
        reply.set_is_lower_bound(true);
        reply.set_is_hidden(true);
      }
    }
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
