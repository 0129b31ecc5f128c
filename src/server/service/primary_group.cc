#include "server/service/primary_group.h"

#include "server/fragments/maintenance/inline_converter.h"
#include "server/service/files/write_once.h"
#include "server/service/leases/lease_reclaim.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// Returns the client's time of the write, unless its clock is evidently wrong or it has been absent
// since. Readers may then have seen a later modification time without these bytes.
int64_t get_write_time_ns(const Request& request, const ServerContext& server) {
  constexpr int64_t kMaxAgeNs = Duration(std::chrono::minutes(5)).count();
  constexpr int64_t kMaxSkewNs = Duration(std::chrono::seconds(1)).count();
  const int64_t now_ns = server.runtime.get_wall_time_ns();
  const int64_t contact_start_ns =
      server.clients.get_contacts().get_contact_start_ns(request.get_session());
  const int64_t min_time_ns = std::max(now_ns - kMaxAgeNs, contact_start_ns - kMaxSkewNs);
  const int64_t time_ns = request.message.flush().write_time_ns();
  return time_ns >= min_time_ns && time_ns <= now_ns + kMaxSkewNs ? time_ns : now_ns;
}

}  // namespace

PrimaryGroup::PrimaryGroup(ServerContext& server_context, GroupId group, uint64_t epoch,
                           TruncationService::ProgressHandler handle_truncation_progress)
    : GroupContext(server_context, group, epoch),
      callbacks_(*this),
      leases_(*this, callbacks_),
      locks_(*this, callbacks_),
      reads_(*this, callbacks_, leases_),
      truncations_(*this, leases_, std::move(handle_truncation_progress)),
      grace_period_(*this) {}

void PrimaryGroup::handle_request(Request request) {
  const wire::DataRequest& message = request.message;
  const ConnectionId connection = request.connection->get_id();
  // A report is the first request of its connection here, so taking it at once keeps the order.
  if (message.has_report()) {
    if (const Status status = accept_report(request); !status) {
      server.clients.reject(connection, status.error());
    }
    return;
  }
  if (!request.connection->has_reported(id, lease_epoch)) {
    const auto error = make_error(EPROTO, "a request precedes the report for group {}", id);
    server.clients.reject(connection, error.error());
    return;
  }
  if (message.has_callback_reply()) {
    callbacks_.handle_receipt(request.get_session(), message.callback_reply().id());
    if (!message.callback_reply().is_complete()) return;
  }
  if ((queue_.empty() && can_serve() && load_index(request) && space_.prepare_flush(request)) ||
      (message.has_renewal() && !SEAMFS_RULE("L6.server"))) {
    process_request(std::move(request));
  } else {
    SEAMFS_COVER("server.request_awaits_serving");
    queue_.push_back(std::move(request));
  }
}

void PrimaryGroup::handle_disconnect(ConnectionId connection) {
  std::erase_if(queue_, [](const Request& request) { return request.is_abandoned(); });
  reads_.drop_connection(connection);
  leases_.get_queues().drop_abandoned();
  locks_.get_queues().drop_abandoned();
}

void PrimaryGroup::handle_map_change(const MapChange& change) {
  truncations_.reset_finished_phases();
  if (!change.deleted_inodes.empty()) {
    leases_.erase_files(change.deleted_inodes);
    locks_.erase_files(change.deleted_inodes);
    reads_.fail_deleted_files(change.deleted_inodes);
    callbacks_.complete_files(change.deleted_inodes);
  }
  if (!SEAMFS_RULE("L5")) {
    for (const SessionId session : change.expiring_sessions) end_session(session);
  }
  for (const SessionId session : change.ended_sessions) end_session(session);
  // After a suspension in this group's first update, an earlier primary may have granted new
  // leases.
  if (!std::exchange(is_first_update_, false)) {
    for (const SessionId session : change.suspended_sessions) drop_leases(session);
  }
  if (grace_period_.awaits_report()) locks_.get_queues().wake_all();
  if (change.is_snapshot || !change.thawed_inodes.empty()) wake_all_waiters();
  if (!server.map.truncations.empty()) schedule_advance();
}

void PrimaryGroup::check_timeouts(BlockingSessions& blocking_sessions) {
  if (grace_period_.awaits_report()) {
    grace_period_.count_interval();
    std::set<InodeId> needed_inodes;
    for (const InodeId inode : leases_.get_queues().list_inodes()) needed_inodes.insert(inode);
    for (const auto& [inode, truncation] : server.map.truncations) needed_inodes.insert(inode);
    std::set<InodeId> locked_inodes;
    for (const InodeId inode : locks_.get_queues().list_inodes()) {
      if (locks_.has_waiting_change(inode)) locked_inodes.insert(inode);
    }
    grace_period_.collect_blocking_sessions(needed_inodes, locked_inodes, blocking_sessions);
    reads_.wake_blocked();
  }
  callbacks_.check_timeouts(blocking_sessions);
  locks_.check_timeouts(blocking_sessions);
  truncations_.repeat_progress();
  combiner_.erase_idle_files();
  process_waiters();
}

void PrimaryGroup::handle_open_files(const wire::OpenFileList& list) {
  if (!grace_period_.apply_open_files(list)) return;
  wake_all_waiters();
  schedule_advance();
}

bool PrimaryGroup::may_have_renewal(SessionId session) const {
  const SessionContacts& contacts = server.clients.get_contacts();
  if (contacts.has_renewal(session)) return true;
  const auto entry = server.map.sessions.find(session);
  if (entry == server.map.sessions.end() || entry->second.creation_revision() >= lease_epoch ||
      !SEAMFS_RULE("L9.inherit")) {
    return false;
  }
  return !service_start_time_ ||
         server.runtime.get_time() < *service_start_time_ + contacts.get_renewal_bound(session);
}

bool PrimaryGroup::is_out_of_contact(SessionId session) const {
  return server.clients.get_contacts().is_silent(session) &&
         (!may_have_renewal(session) || !SEAMFS_RULE("L9"));
}

void PrimaryGroup::schedule_advance() {
  if (std::exchange(is_advance_scheduled_, true)) return;
  server.runtime.defer(scope.bind([this] {
    is_advance_scheduled_ = false;
    process_waiters();
  }));
}

void PrimaryGroup::process_waiters() {
  if (!service_start_time_ && can_serve()) service_start_time_ = server.runtime.get_time();
  while (!queue_.empty() && can_serve() && load_index(queue_.front()) &&
         space_.prepare_flush(queue_.front())) {
    Request request = std::move(queue_.front());
    queue_.pop_front();
    if (!request.is_abandoned()) process_request(std::move(request));
  }
  if (!can_serve()) return;
  leases_.process_waiters();
  locks_.process_waiters();
  reads_.process_waiters();
  truncations_.process_waiters();
}

void PrimaryGroup::process_request(Request request) {
  const wire::DataRequest& message = request.message;
  if (message.has_renewal()) return renew_session(request);
  if (has_response(message)) {
    if (const Status status = server.verify_layout(message); !status) {
      return request.fail(status.error());
    }
  }
  if (has_response(message) && server.map.is_deleted(message.inode())) {
    request.fail(make_deleted_file_error(message.inode()));
  } else if (message.has_flush()) {
    submit_flush(std::move(request));
  } else if (message.has_release()) {
    leases_.release({request.get_session(), message.release().lease_id()},
                    decode_range(message.release().range()));
    const Status status = leases_.check_window_limit(request.get_session());
    if (!status) server.clients.reject(request.connection->get_id(), status.error());
  } else if (message.has_read() || message.has_lookup() || message.has_list_extents()) {
    reads_.handle_request(std::move(request));
  } else if (message.has_lookup_release()) {
    leases_.get_lookup_leases().release(request.get_session(), message.inode(),
                                        message.lookup_release());
  } else if (message.has_lease()) {
    leases_.handle_request(std::move(request));
  } else if (message.has_space_grant()) {
    space_.handle_grant_request(std::move(request));
  } else if (message.has_band()) {
    bands_.handle_request(std::move(request));
  } else if (message.has_lock()) {
    locks_.handle_request(std::move(request));
  } else if (message.has_callback_reply()) {
    callbacks_.handle_completion(request.get_session(), message.callback_reply().id());
  } else if (message.has_cancel()) {
    reads_.cancel(request);
    locks_.get_queues().cancel(request);
  }
}

bool PrimaryGroup::load_index(const Request& request) {
  if (!request.message.has_flush()) return true;
  if (is_loading_index_) return false;
  std::vector<ByteRange> ranges(request.extents.size());
  std::ranges::transform(request.extents, ranges.begin(), &Extent::get_range);
  const auto query = [&store = server.store, group = id, inode = request.get_inode(),
                      indexes = list_chunk_indexes(request.extents), ranges = std::move(ranges),
                      is_write_once = server.map.files.is_write_once(request.get_inode())] {
    std::ignore = store.get_chunk_versions(group, inode, indexes);
    // The crop reporter needs the overwritten references, which small extents have in further rows.
    constexpr uint64_t kMaxSmallExtentBytes = 32 * kKiB;
    for (const ByteRange range : ranges) {
      if (is_write_once) list_stored_ranges(store, group, inode, range);
      if (range.size() > kMaxSmallExtentBytes) continue;
      std::ignore = store.list_references({group, inode, get_chunk_index(range.begin)}, range);
    }
  };
  if (server.store.can_query(query)) return true;
  const auto resume = [this] {
    is_loading_index_ = false;
    process_waiters();
  };
  // The second load lets the queries that waited too go before the next flush.
  is_loading_index_ = !server.store.query_or_load(query, scope.bind([this, query, resume] {
    server.store.load_index(query, scope.bind(resume));
  }));
  return !is_loading_index_;
}

Status PrimaryGroup::accept_report(const Request& request) {
  const SessionId session = request.get_session();
  const wire::LeaseReport& report = request.message.report();
  // A second report could omit a lease whose grant is on its way to the client.
  if (request.connection->has_reported(id, lease_epoch)) {
    return make_error(EPROTO, "second report: group={} lease_epoch={}", id, lease_epoch);
  }
  auto leases = leases_.decode_report(session, report);
  SEAMFS_RETURN_IF_ERROR(leases);
  SEAMFS_RETURN_IF_ERROR(locks_.validate_report(session, report));

  request.connection->mark_reported(id, lease_epoch);
  leases_.replace_session(session, std::move(*leases));
  locks_.replace_session(session, report);
  callbacks_.resend_all(session, leases_.get_table());
  stop_awaiting_report(session);
  return {};
}

void PrimaryGroup::renew_session(const Request& request) {
  wire::DataResponse response;
  wire::Renewal& renewal = *response.mutable_renewal();
  renewal.set_timeout_ms(server.clients.get_contacts().renew_session(request.get_session()) /
                         std::chrono::milliseconds(1));
  renewal.set_wall_time_ns(server.runtime.get_wall_time_ns());
  for (const GroupId group : server.led_groups) {
    if (server.replicator.is_serving(group) || !SEAMFS_RULE("L6.server")) renewal.add_groups(group);
  }
  if (request.message.renewal().is_lazy()) {
    request.respond_lazily(std::move(response));
  } else {
    request.respond(std::move(response));
  }
}

void PrimaryGroup::resume_flush(Request request) {
  queue_.push_back(std::move(request));
  schedule_advance();
}

void PrimaryGroup::submit_flush(Request request) {
  if (combiner_.try_revert_closed_stripe(request)) return;
  const SessionId session = request.get_session();
  const InodeId inode = request.get_inode();
  const FileLayout layout = decode_layout(request.message.layout());
  if (const Status status = check_routing(layout, id, request.extents); !status) {
    return request.fail(status.error());
  }
  for (const Extent& extent : request.extents) {
    if (!leases_.get_table().is_writable(session, inode, extent.get_range()) && SEAMFS_RULE("L4")) {
      SEAMFS_COVER("server.flush_without_lease");
      request.fail(make_error(ENOLCK,
                              "flush is outside the write leases: inode={} offset={} length={}",
                              inode, extent.offset, extent.data.size())
                       .error());
      return;
    }
  }
  if (const Status status =
          references_.check_references(request.extents, request.message.flush().stripe_revision());
      !status) {
    return request.fail(status.error());
  }
  if (server.map.files.is_over_quota(inode) && SEAMFS_RULE("M15.revoke")) {
    leases_.revoke_write_leases(inode);
  }
  const bool is_write_once = server.map.files.is_write_once(inode) && SEAMFS_RULE("M14");
  if (is_write_once) {
    Status status = check_own_stripes(request);
    if (status) status = check_no_unsalvaged_loss(server.map, request);
    if (!status) return request.fail(status.error());
    separate_repeated_extents(server.store, server.map, server.replicator.get_findings(id),
                              request);
    if (request.extents.empty()) return server.repeat_checker.check_flush(std::move(request));
  }
  const uint64_t byte_count = count_bytes(request.extents);
  // A refused write frees no stripe, and its repetitions must not make its client wait for space.
  if (const Status status = space_.check_flush(request); !status) {
    SEAMFS_COVER("server.flush_refused");
    if (!SEAMFS_RULE("C7.report")) {
      server.observe_write({.group = id,
                            .inode = inode,
                            .chunk_index = get_chunk_index(request.extents.front().offset),
                            .extents = request.extents});
    }
    return request.fail(status.error());
  }
  const Status recorded =
      server.manager.record_creation_revision(request.message.layout().creation_revision());
  if (!recorded) return request.fail(recorded.error());
  if (combiner_.try_combine(request)) return;

  // No write of a write-once file can be ordered before the one whose bytes it has.
  std::vector<Request> overwritten;
  if (!is_write_once) overwritten = leases_.take_overwritten_requests(request);
  // This only schedules the waiting reads, so they run after the mutation.
  for (const Extent& extent : request.extents) reads_.handle_flush(inode, extent.get_range());
  Mutation mutation{.group = id,
                    .inode = inode,
                    .chunk_index = get_chunk_index(request.extents.front().offset),
                    .extents = std::move(request.extents),
                    .modification_time_ns = get_write_time_ns(request, server),
                    .is_cached = true,
                    .stored_layout = pack_layout(layout),
                    .space_account = space_.select_account(request)};
  mutation.writers.assign(mutation.extents.size(),
                          stamp_writer(session, server.manager.get_write_stamp()));
  server.converter.record_write(mutation, request.message.flush().stripe_bytes());
  auto finish = [&server = server, request = std::move(request), byte_count,
                 overwritten = std::move(overwritten),
                 start_time = server.runtime.get_time()](const Status& status) mutable {
    for (const Request& lease_request : overwritten) {
      SEAMFS_COVER("server.write_overwritten");
      wire::DataResponse response;
      if (status) response.set_is_overwritten(true);
      lease_request.respond(std::move(response));
    }
    if (!status) {
      // After ECANCELED the client resends the flush to the next primary.
      if (status.error().code != ECANCELED) request.fail(status.error());
      return;
    }
    const auto elapsed = (server.runtime.get_time() - start_time) / std::chrono::microseconds(1);
    wire::TargetStatistics& counters = server.counters;
    counters.set_flushes_total(counters.flushes_total() + 1);
    counters.set_saved_bytes_total(counters.saved_bytes_total() + byte_count);
    counters.set_flush_microseconds_total(counters.flush_microseconds_total() + elapsed);
    if (request.repeated_extents.empty()) return request.acknowledge_flush();
    server.repeat_checker.check_flush(std::move(request));
  };
  server.observe_write(mutation);
  if (server.map.groups.at(id).gaps().empty()) {
    return server.replicator.submit(std::move(mutation), std::move(finish));
  }
  std::vector<ByteRange> ranges(mutation.extents.size());
  std::ranges::transform(mutation.extents, ranges.begin(), &Extent::get_range);
  auto record_ranges = scope.bind([this, layout, ranges = std::move(ranges)] {
    for (const ByteRange range : ranges)
      overwrites.record_range(server.map.groups.at(id), layout, range);
  });
  server.replicator.submit(std::move(mutation),
                           [record_ranges = std::move(record_ranges),
                            finish = std::move(finish)](const Status& status) mutable {
                             if (status) record_ranges();
                             finish(status);
                           });
}

void PrimaryGroup::drop_leases(SessionId session) {
  leases_.replace_session(session, {});
  callbacks_.complete_session(session);
  if (grace_period_.erase_leases(session)) wake_all_waiters();
}

void PrimaryGroup::end_session(SessionId session) {
  drop_leases(session);
  locks_.replace_session(session, {});
  stop_awaiting_report(session);
}

void PrimaryGroup::stop_awaiting_report(SessionId session) {
  if (grace_period_.erase_session(session)) wake_all_waiters();
  if (!server.map.truncations.empty()) schedule_advance();
}

void PrimaryGroup::wake_all_waiters() {
  leases_.get_queues().wake_all();
  locks_.get_queues().wake_all();
  reads_.wake_blocked();
}

}  // namespace seamfs::server
