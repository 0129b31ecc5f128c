#include "manager/service/session_table.h"

#include <spdlog/spdlog.h>

#include "manager/service/keys.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSessionCount = 20'000;
constexpr uint64_t kSessionHistoryLength = 1'000'000;
// Longer than the interval of a live client's renewals, which therefore cause no write.
constexpr Duration kMinSavedSilence = 2s;
// A new leader gives a client at least this long to find it.
constexpr Duration kMinReconnectTimeout = 2s;

void add_list_entry(const metadata::SessionRecord& record, wire::SessionList& list) {
  wire::SessionList::Entry& entry = *list.add_entries();
  *entry.mutable_session() = record.session();
  entry.set_node_name(record.node_name());
  entry.set_process_id(record.process_id());
}

}  // namespace

void SessionTable::load_session(const metadata::SessionRecord& record) {
  const SessionId id = record.session().id();
  sessions_[id] = {.record = record, .expiring_revision = state_.head.revision()};
  if (record.open_nonce() != 0) session_by_nonce_[record.open_nonce()] = id;
  state_.map.sessions[id] = record.session();
}

void SessionTable::resume_timers() {
  for (auto& [id, session] : sessions_) {
    const Duration timeout = session.record.timeout_ms() * 1ms;
    const Duration max_silence = is_active(id) ? timeout - kMinReconnectTimeout : timeout;
    session.grant_time -= std::max(
        Duration::zero(), std::min<Duration>(session.record.silence_ms() * 1ms, max_silence));
  }
}

Status SessionTable::open_session(const Request& request) {
  const wire::OpenSession& open = request.message.open_session();
  const auto earlier = session_by_nonce_.find(open.nonce());
  if (earlier != session_by_nonce_.end() && is_active(earlier->second)) {
    SEAMFS_COVER("manager.open_session_resent");
    grant_session(sessions_.at(earlier->second), request, /*is_urgent=*/true);
    return {};
  }
  if (sessions_.size() >= kMaxSessionCount) {
    return make_error(EUSERS, "the cluster has reached its limit of {} sessions", kMaxSessionCount);
  }
  const SessionId id = state_.head.last_session() + 1;
  state_.head.set_last_session(id);
  Session& session = sessions_[id];
  session.record.mutable_session()->set_id(id);
  session.record.mutable_session()->set_creation_revision(state_.get_next_revision());
  session.record.set_node_name(open.node_name().substr(0, kMaxNodeNameBytes));
  session.record.set_process_id(open.process_id());
  session.record.set_open_nonce(open.nonce());
  session.record.set_timeout_ms(state_.context.options.session_timeout / 1ms);
  if (open.nonce() != 0) session_by_nonce_[open.nonce()] = id;
  if (id > kSessionHistoryLength) {
    state_.delete_record(keys::make_key(keys::kSessionHistory, id - kSessionHistoryLength));
  }
  save_session(session, wire::Session::ACTIVE);
  grant_session(session, request, /*is_urgent=*/true);
  return {};
}

Status SessionTable::renew_session(const Request& request) {
  const auto session = sessions_.find(request.message.session());
  const bool is_new_connection = session != sessions_.end() &&
                                 session->second.connection_sequence != request.connection_sequence;
  SEAMFS_RETURN_IF_ERROR(check_request(request));
  grant_session(session->second, request, is_new_connection);
  return {};
}

void SessionTable::close_session(SessionId id) {
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return;
  save_session(session->second, wire::Session::ENDED);
  const auto nonce = session_by_nonce_.find(session->second.record.open_nonce());
  if (nonce != session_by_nonce_.end() && nonce->second == id) session_by_nonce_.erase(nonce);
  sessions_.erase(session);
}

Status SessionTable::evict_session(SessionId id, std::string_view reason) {
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return make_error(ENOENT, "session={} is not open", id);
  if (is_active(id)) start_expiry(session->second, reason);
  return {};
}

Result<wire::SessionList> SessionTable::list_sessions(const wire::ListSessions& request) {
  if (request.sessions_size() > kMaxListedSessions) {
    return make_error(E2BIG, "session_count={} exceeds {}", request.sessions_size(),
                      kMaxListedSessions);
  }
  wire::SessionList list;
  if (request.sessions().empty()) {
    for (const auto& [id, session] : sessions_) add_list_entry(session.record, list);
  }
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  for (const SessionId id : request.sessions()) {
    if (const auto session = sessions_.find(id); session != sessions_.end()) {
      add_list_entry(session->second.record, list);
      continue;
    }
    const auto record =
        state_.find_record<metadata::SessionRecord>(keys::make_key(keys::kSessionHistory, id));
    if (!record) {
      status = std::unexpected(record.error());
    } else if (*record) {
      add_list_entry(**record, list);
    }
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return list;
}

Status SessionTable::check_request(const Request& request) {
  const SessionId id = request.message.session();
  SEAMFS_RETURN_IF_ERROR(check_active(id));
  Session& session = sessions_.at(id);
  if (request.connection_sequence < session.connection_sequence) {
    SEAMFS_COVER("manager.request_on_old_connection");
    return make_error(ECONNRESET, "session={} has a newer connection to the manager", id);
  }
  session.connection_sequence = request.connection_sequence;
  return {};
}

Status SessionTable::check_active(SessionId id) const {
  if (is_active(id)) return {};
  return make_error(ESHUTDOWN, "session={} has expired or was closed", id);
}

bool SessionTable::is_active(SessionId id) const {
  const auto session = sessions_.find(id);
  return session != sessions_.end() &&
         session->second.record.session().state() == wire::Session::ACTIVE;
}

void SessionTable::check_timeouts() {
  for (auto next = sessions_.begin(); next != sessions_.end() && !state_.is_batch_full();) {
    auto& [id, session] = *next++;  // close_session() erases it.
    save_silence(session);
    const Duration timeout = add_drift_margin(session.record.timeout_ms() * 1ms);
    const bool has_run_out = state_.get_active_time() - session.grant_time > timeout;
    if (is_active(id)) {
      if (has_run_out) start_expiry(session, "it was not renewed");
    } else if (!SEAMFS_RULE("L5") ||
               (has_run_out && servers_.is_revision_applied(session.expiring_revision))) {
      SEAMFS_COVER("manager.session_expired");
      close_session(id);
    }
  }
}

void SessionTable::grant_session(Session& session, const Request& request, bool is_urgent) {
  session.grant_time = state_.get_active_time();
  save_silence(session);  // Commits before the grant is sent.
  session.connection_sequence = std::max(session.connection_sequence, request.connection_sequence);
  wire::ManagerResponse response;
  wire::SessionGrant& grant = *response.mutable_session();
  grant.set_session(session.record.session().id());
  grant.set_creation_revision(session.record.session().creation_revision());
  grant.set_timeout_ms(session.record.timeout_ms());
  state_.respond_with_grant(request.get_caller(), std::move(response), is_urgent);
}

void SessionTable::start_expiry(Session& session, std::string_view reason) {
  spdlog::warn("session {} is expiring because {}: node_name={} process_id={}",
               session.record.session().id(), reason, session.record.node_name(),
               session.record.process_id());
  session.expiring_revision = state_.get_next_revision();
  save_session(session, wire::Session::EXPIRING);
  wire::ManagerStatistics& statistics = state_.context.statistics;
  statistics.set_expired_sessions_total(statistics.expired_sessions_total() + 1);
}

// Rounds down to seconds, which bounds the rate of writes.
void SessionTable::save_silence(Session& session) {
  const Duration silence = std::min<Duration>(state_.get_active_time() - session.grant_time,
                                              session.record.timeout_ms() * 1ms);
  const uint32_t silence_ms =
      silence < kMinSavedSilence ? 0 : std::chrono::floor<std::chrono::seconds>(silence) / 1ms;
  if (silence_ms == session.record.silence_ms()) return;
  session.record.set_silence_ms(silence_ms);
  state_.put_record(keys::make_key(keys::kSession, session.record.session().id()), session.record);
}

void SessionTable::save_session(Session& session, wire::Session::State state) {
  wire::Session& entry = *session.record.mutable_session();
  entry.set_state(state);
  const std::string key = keys::make_key(keys::kSession, entry.id());
  if (state == wire::Session::ENDED) {
    state_.delete_record(key);
    state_.put_record(keys::make_key(keys::kSessionHistory, entry.id()), session.record);
  } else {
    state_.put_record(key, session.record);
  }
  wire::MapUpdate change;
  *change.add_sessions() = entry;
  state_.change_map(std::move(change));
}

}  // namespace seamfs
