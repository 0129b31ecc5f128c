#include "manager/service/sessions/session_table.h"

#include <spdlog/spdlog.h>

#include "manager/service/storage/keys.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSessionCount = 20'000;
constexpr uint64_t kSessionHistoryLength = 1'000'000;
// A new leader gives a client at least this long to find it.
constexpr Duration kMinReconnectTimeout = 2s;
constexpr Duration kDeadClientSilence = 3s;

wire::SessionList::Entry& add_list_entry(const metadata::SessionRecord& record,
                                         wire::SessionList& list) {
  wire::SessionList::Entry& entry = *list.add_entries();
  *entry.mutable_session() = record.session();
  entry.set_node_name(record.node_name());
  entry.set_process_id(record.process_id());
  entry.set_address(record.address());
  entry.set_certificate_name(record.certificate_name());
  entry.set_certificate_serial(record.certificate_serial());
  return entry;
}

void set_peer(const PeerIdentity& peer, metadata::SessionRecord& record) {
  record.set_address(peer.address);
  record.set_certificate_name(peer.certificate.name);
  record.set_certificate_serial(peer.certificate.serial);
}

}  // namespace

void SessionTable::load_session(const metadata::SessionRecord& record) {
  const SessionId id = record.session().id();
  SessionState& session = sessions_[id];
  session.record = record;
  session.writes.assign(record.writes().begin(), record.writes().end());
  // Format 1 has the timeout only in the record.
  session.record.mutable_session()->set_timeout_ms(record.timeout_ms());
  if (record.open_nonce() != 0) session_by_nonce_[record.open_nonce()] = id;
  state_.map.sessions[id] = session.record.session();
}

void SessionTable::resume_timers() {
  for (auto& [id, session] : sessions_) {
    const bool is_silent = session.record.session().silent_revision() != 0;
    const Duration limit = is_silent ? get_hard_timeout(session) : session.get_timeout();
    session.contact_time -= std::max(
        Duration::zero(),
        std::min<Duration>(session.record.silence_ms() * 1ms, limit - kMinReconnectTimeout));
  }
}

SessionState* SessionTable::find_opened_session(uint64_t nonce) {
  const auto entry = session_by_nonce_.find(nonce);
  return entry != session_by_nonce_.end() && is_active(entry->second) ? &sessions_.at(entry->second)
                                                                      : nullptr;
}

Result<SessionState*> SessionTable::create_session(const Request& request) {
  const wire::OpenSession& open = request.message.open_session();
  if (sessions_.size() >= kMaxSessionCount) {
    return make_error(EUSERS, "the cluster has reached its limit of {} sessions", kMaxSessionCount);
  }
  const SessionId id = allocate_id();
  SessionState& session = sessions_[id];
  session.record.mutable_session()->set_id(id);
  session.record.mutable_session()->set_creation_revision(state_.get_next_revision());
  session.record.set_node_name(open.node_name().substr(0, kMaxNodeNameBytes));
  session.record.set_process_id(open.process_id());
  session.record.set_open_nonce(open.nonce());
  session.record.mutable_session()->set_is_read_only(request.peer.certificate.is_read_only);
  if (state_.map.find_authorization(request.peer.certificate.name) != nullptr) {
    session.record.mutable_session()->set_restricted_certificate_name(
        request.peer.certificate.name);
  }
  set_peer(request.peer, session.record);
  session.record.set_timeout_ms(state_.context.options.session_timeout / 1ms);
  session.record.mutable_session()->set_timeout_ms(session.record.timeout_ms());
  if (open.nonce() != 0) session_by_nonce_[open.nonce()] = id;
  save_session(session, wire::Session::ACTIVE);
  return &session;
}

void SessionTable::start_expiry(SessionState& session, std::string_view reason) {
  spdlog::warn("session {} is expiring because {}: node_name={} process_id={}", session.get_id(),
               reason, quote_bytes(session.record.node_name()), session.record.process_id());
  wire::Session& entry = *session.record.mutable_session();
  entry.clear_suspension_revision();
  session.fence = {};
  save_session(session, wire::Session::EXPIRING);
  wire::ManagerStatistics& statistics = state_.context.statistics;
  statistics.set_expired_sessions_total(statistics.expired_sessions_total() + 1);
}

Status SessionTable::evict_session(SessionId id, std::string_view reason) {
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return make_error(ENOENT, "session={} is not open", id);
  if (is_active(id)) start_expiry(session->second, reason);
  return {};
}

void SessionTable::evict_certificate(uint64_t serial) {
  for (auto& [id, session] : sessions_) {
    if (session.record.certificate_serial() == serial && is_active(id)) {
      start_expiry(session, "its certificate is revoked");
    }
  }
}

uint32_t SessionTable::evict_certificate_name(const std::string& name) {
  uint32_t session_count = 0;
  for (auto& [id, session] : sessions_) {
    if (session.record.certificate_name() != name || !is_active(id)) continue;
    start_expiry(session, "its certificate has lost access to directories");
    ++session_count;
  }
  return session_count;
}

void SessionTable::end_session(SessionState& session) {
  const SessionId id = session.get_id();
  save_session(session, wire::Session::ENDED);
  const auto nonce = session_by_nonce_.find(session.record.open_nonce());
  if (nonce != session_by_nonce_.end() && nonce->second == id) session_by_nonce_.erase(nonce);
  sessions_.erase(id);
}

void SessionTable::save_session(SessionState& session, wire::Session::State state) {
  wire::Session& entry = *session.record.mutable_session();
  entry.set_state(state);
  const std::string key = keys::make_key(keys::kSession, entry.id());
  if (state == wire::Session::ENDED) {
    entry.clear_suspensions();
    state_.delete_record(key);
    state_.put_record(keys::make_key(keys::kSessionHistory, entry.id()), session.record);
  } else {
    state_.put_record(key, session.record);
  }
  wire::MapUpdate change;
  *change.add_sessions() = entry;
  state_.change_map(std::move(change));
}

uint64_t SessionTable::allocate_id() {
  const uint64_t id = state_.head.last_session() + 1;
  state_.head.set_last_session(id);
  if (id > kSessionHistoryLength) {
    state_.delete_record(keys::make_key(keys::kSessionHistory, id - kSessionHistoryLength));
  }
  return id;
}

Status SessionTable::check_request(const Request& request) {
  const SessionId id = request.message.session();
  SEAMFS_RETURN_IF_ERROR(check_active(id));
  SessionState& session = sessions_.at(id);
  if (request.connection_sequence < session.connection_sequence) {
    SEAMFS_COVER("manager.request_on_old_connection");
    return make_error(ECONNRESET, "session={} has a newer connection to the manager", id);
  }
  const bool is_renewed = session.record.certificate_serial() != request.peer.certificate.serial;
  if (is_renewed || request.connection_sequence > session.connection_sequence) {
    set_peer(request.peer, session.record);
    // The next leader must not end the session if the previous certificate is revoked.
    if (is_renewed) save_record(session);
  }
  session.connection_sequence = request.connection_sequence;
  return {};
}

Status SessionTable::check_active(SessionId id) const {
  if (is_active(id)) return {};
  return make_error(ESHUTDOWN, "session={} has expired or was closed", id);
}

Result<wire::SessionList> SessionTable::list_sessions(const wire::ListSessions& request) {
  if (request.sessions_size() > kMaxListedSessions) {
    return make_error(E2BIG, "session_count={} exceeds {}", request.sessions_size(),
                      kMaxListedSessions);
  }
  wire::SessionList list;
  if (request.sessions().empty() && request.inode() == 0) {
    for (const auto& [id, session] : sessions_) {
      wire::ClientActivity& activity = *add_list_entry(session.record, list).mutable_activity();
      if (state_.context.runtime.get_time() - session.activity_time < kActivityWindow) {
        activity = session.activity;
      } else {
        activity.set_dirty_bytes(session.activity.dirty_bytes());
      }
    }
  }
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  for (const SessionId id : request.sessions()) {
    if (const auto session = sessions_.find(id); session != sessions_.end()) {
      add_list_entry(session->second.record, list).set_is_dead(is_dead(session->second));
      continue;
    }
    const auto record =
        state_.find_record<metadata::SessionRecord>(keys::make_key(keys::kSessionHistory, id));
    if (!record) {
      status = std::unexpected(record.error());
    } else if (*record) {
      add_list_entry(**record, list)
          .set_is_dead((*record)->silence_ms() * 1ms >= kDeadClientSilence);
    }
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return list;
}

std::set<SessionId> SessionTable::list_renewed_sessions(Duration duration) const {
  std::set<SessionId> ids;
  for (const auto& [id, session] : sessions_) {
    if (std::chrono::milliseconds(session.record.silence_ms()) < duration) ids.insert(id);
  }
  return ids;
}

bool SessionTable::is_active(SessionId id) const {
  const auto session = sessions_.find(id);
  return session != sessions_.end() &&
         session->second.record.session().state() == wire::Session::ACTIVE;
}

bool SessionTable::is_dead(const SessionState& session) const {
  // After a restart of the cluster, a client may need longer to find the new leader.
  const bool has_found_leader = session.connection_sequence != 0;
  const bool was_silent_before = !has_found_leader && !session.writes.empty();
  return get_silence(session) >=
         (has_found_leader || was_silent_before ? kDeadClientSilence : session.get_timeout());
}

Duration SessionTable::get_silence(const SessionState& session) const {
  return state_.get_active_time() - session.contact_time;
}

Duration SessionTable::get_hard_timeout(const SessionState& session) const {
  return std::max(state_.context.options.session_hard_timeout, session.get_timeout());
}

void SessionTable::save_record(const SessionState& session) {
  state_.put_record(keys::make_key(keys::kSession, session.get_id()), session.record);
}

}  // namespace seamfs
