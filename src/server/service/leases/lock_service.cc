#include "server/service/leases/lock_service.h"

#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// Per session and group. An unlock can split a lock, and is refused only at twice the limit.
constexpr size_t kMaxLocks = 8192;
// In addition to the callback timeout. The manager adds as much to an overdue callback.
constexpr Duration kReconnectTimeout = std::chrono::seconds(3);
// A contact of this age replaces a probe, so that a short queue costs no further round trip.
constexpr Duration kMaxContactAge = std::chrono::milliseconds(100);

}  // namespace

void LockService::handle_request(Request request) {
  // Requests that were queued before a lock was released come first.
  process_waiters();
  const InodeId inode = request.get_inode();
  const bool is_unlock = request.message.lock().lock().mode() == wire::FileLock::UNLOCKED;
  // An unlock needs nothing of an unreported session, but must not pass an earlier request.
  const bool must_wait = !request.message.lock().is_test() &&
                         group_.must_locks_await_report(inode) &&
                         (!is_unlock || has_waiting_change(inode));
  if (!must_wait && try_to_answer(request)) return;
  contact_times_[request.get_session()] = group_.server.runtime.get_time();
  queues_.push(std::move(request));
}

bool LockService::has_waiting_change(InodeId inode) const {
  return std::ranges::any_of(queues_.get_queue(inode), [](const Request& request) {
    return !request.message.lock().is_test();
  });
}

void LockService::process_waiters() {
  queues_.process_woken([this](InodeId inode, WaitQueues::Queue& queue) {
    const bool allows_changes = !group_.must_locks_await_report(inode);
    reserved_locks_.erase(inode);
    queue.remove_if([&](const Request& request) {
      if (!allows_changes && !request.message.lock().is_test()) return false;
      if (!needs_probe(request)) return try_to_answer(request);
      probe_waiter(request);
      return false;
    });
  });
}

bool LockService::needs_probe(const Request& request) const {
  const wire::LockRequest& body = request.message.lock();
  const bool acquires_bytes =
      body.lock().mode() == wire::FileLock::EXCLUSIVE || body.keeps_exclusive();
  const auto contact = contact_times_.find(request.get_session());
  const bool has_recent_contact =
      contact != contact_times_.end() &&
      group_.server.runtime.get_time() - contact->second <= kMaxContactAge;
  return acquires_bytes && !body.is_test() && !has_recent_contact &&
         table_.find_conflict(request.get_session(), body.lock()) == nullptr &&
         !is_reserved(request) && SEAMFS_RULE("L10.waiter");
}

bool LockService::is_reserved(const Request& request) const {
  const auto entry = reserved_locks_.find(request.get_inode());
  return entry != reserved_locks_.end() &&
         entry->second.find_conflict(request.get_session(), request.message.lock().lock()) !=
             nullptr;
}

void LockService::probe_waiter(const Request& request) {
  const SessionId session = request.get_session();
  const InodeId inode = request.get_inode();
  const SessionContacts& contacts = group_.server.clients.get_contacts();
  LockTable& reserved_locks = reserved_locks_[inode];
  if (contacts.is_silent(session) ||
      contacts.get_idle_time(session) > group_.server.options.callback_timeout) {
    return;
  }
  const wire::LockRequest& body = request.message.lock();
  reserved_locks.set(session, body.lock(), body.keeps_exclusive());
  if (!pending_probes_.emplace(inode, session).second) return;
  SEAMFS_COVER("server.lock_waiter_probed");
  // A client completes the flush of an empty range at once.
  callbacks_.send(session, inode, wire::Callback(), [this, &contacts, inode, session] {
    pending_probes_.erase({inode, session});
    // The callback also completes without a reply, if the session is out of contact.
    if (contacts.get_idle_time(session) <= group_.server.options.heartbeat_interval) {
      contact_times_[session] = group_.server.runtime.get_time();
    }
    queues_.wake_file(inode);
  });
}

Status LockService::validate_report(SessionId session, const wire::LeaseReport& report) const {
  if (static_cast<size_t>(report.locks_size()) > 2 * kMaxLocks + 2) {
    return make_error(ENOBUFS, "report has {} locks", report.locks_size());
  }
  for (const wire::FileLock& lock : report.locks()) {
    if (!table_.list_conflicting_sessions(session, lock).empty() && SEAMFS_RULE("L7")) {
      return make_error(EINVAL, "another session holds a reported lock: inode={} begin={}",
                        lock.inode(), lock.range().begin());
    }
  }
  return {};
}

void LockService::replace_session(SessionId session, const wire::LeaseReport& report) {
  if (table_.get_lock_count(session) > 0) queues_.wake_all();
  table_.erase_session(session);
  for (const wire::FileLock& lock : report.locks()) {
    if (!group_.server.map.is_deleted(lock.inode())) table_.set(session, lock);
  }
}

void LockService::erase_files(const RangeSet& inodes) {
  table_.erase_files(inodes);
  std::erase_if(reserved_locks_,
                [&inodes](const auto& entry) { return inodes.contains_value(entry.first); });
  queues_.fail_deleted_files(inodes);
}

void LockService::check_timeouts(BlockingSessions& blocking_sessions) {
  std::erase_if(contact_times_, [now = group_.server.runtime.get_time()](const auto& entry) {
    return now - entry.second > kMaxContactAge;
  });
  for (const auto& [inode, locks] : reserved_locks_) queues_.wake_file(inode);
  for (const InodeId inode : queues_.list_inodes()) {
    for (const Request& request : queues_.get_queue(inode)) {
      if (request.message.lock().is_test()) {
        queues_.wake_file(inode);
        continue;
      }
      const std::vector<SessionId> holders = list_silent_holders(request);
      blocking_sessions.lock_holders.insert(holders.begin(), holders.end());
      if (!request.message.lock().is_blocking()) queues_.wake_file(inode);
    }
  }
  if (SEAMFS_RULE("L14.locks")) collect_unreachable_holders(blocking_sessions);
}

void LockService::collect_unreachable_holders(BlockingSessions& blocking_sessions) {
  const ServerContext& server = group_.server;
  const SessionContacts& contacts = server.clients.get_contacts();
  auto previous_times = std::exchange(wait_time_by_holder_, {});
  // This target may be the one that is cut off, also if it does not hear the requester.
  if (!server.manager.is_manager_responsive() || !group_.can_serve()) return;
  for (const InodeId inode : queues_.list_inodes()) {
    for (const Request& request : queues_.get_queue(inode)) {
      const wire::LockRequest& body = request.message.lock();
      const SessionId requester = request.get_session();
      if (body.is_test() ||
          contacts.get_idle_time(requester) > server.options.callback_timeout / 2) {
        continue;
      }
      for (const SessionId holder : table_.list_conflicting_sessions(requester, body.lock())) {
        if (server.clients.was_congested(holder)) continue;
        const Duration wait_time = wait_time_by_holder_[holder] =
            std::min(previous_times[holder] + server.options.heartbeat_interval,
                     contacts.get_idle_time(holder));
        if (wait_time > server.options.callback_timeout + kReconnectTimeout) {
          blocking_sessions.lock_holders.insert(holder);
        }
      }
    }
  }
}

std::vector<SessionId> LockService::list_silent_holders(const Request& request) const {
  std::vector<SessionId> holders =
      table_.list_conflicting_sessions(request.get_session(), request.message.lock().lock());
  std::erase_if(holders, [this](SessionId holder) {
    return !group_.server.clients.get_contacts().is_marked_silent(holder);
  });
  return holders;
}

bool LockService::try_to_answer(const Request& request) {
  const wire::LockRequest& body = request.message.lock();
  const SessionId session = request.get_session();
  const wire::FileLock* conflict = table_.find_conflict(session, body.lock());
  const size_t max_count =
      body.lock().mode() == wire::FileLock::UNLOCKED ? 2 * kMaxLocks : kMaxLocks;

  if (body.is_test() && conflict == nullptr && SEAMFS_RULE("L7.test") &&
      group_.must_locks_await_report(request.get_inode())) {
    // A test revokes no lock, so only the report or the session's end gives the answer.
    if (!group_.is_lock_report_overdue(request.get_inode())) return false;
    request.fail(make_error(ENOLCK,
                            "a client that may hold a lock on inode={} cannot reach target={}",
                            request.get_inode(), group_.server.target)
                     .error());
  } else if (body.is_test()) {
    wire::DataResponse response;
    if (conflict != nullptr) *response.mutable_conflicting_lock() = *conflict;
    request.respond(std::move(response));
  } else if (conflict != nullptr || is_reserved(request)) {
    if (body.is_blocking()) return false;
    // The request ends the silent holders' sessions, which takes a manager (L10).
    if (group_.server.manager.is_manager_responsive() && !list_silent_holders(request).empty()) {
      return false;
    }
    request.fail({EAGAIN, "another owner holds a conflicting lock"});
  } else if (table_.get_lock_count(session) >= max_count &&
             table_.raises_lock_count(session, body)) {
    request.fail(make_error(ENOBUFS, "session {} holds {} locks", session, max_count).error());
  } else {
    table_.set(session, body.lock(), body.keeps_exclusive());
    request.respond();
    if (body.lock().mode() != wire::FileLock::EXCLUSIVE) queues_.wake_file(request.get_inode());
  }
  return true;
}

}  // namespace seamfs::server
