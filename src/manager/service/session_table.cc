#include "manager/service/session_table.h"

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
// Longer than the interval of a live client's renewals, which therefore cause no write.
constexpr Duration kMinSavedSilence = 2s;
// A new leader gives a client at least this long to find it.
constexpr Duration kMinReconnectTimeout = 2s;
constexpr Duration kMaxCheckInterval = 1s;
constexpr Duration kMaxRelayInterval = 3s;
constexpr Duration kMaxRelayDuration = 15s;
constexpr size_t kMaxOpenFileCount = 1'000'000;
// A session with more open files counts as having all files open in a grace period.
constexpr size_t kMaxListedFilesPerSession = 16'384;
constexpr size_t kMaxSavedFileCount = 1024;
constexpr size_t kMaxListedFilesPerResponse = 131'072;

Duration get_timeout(const metadata::SessionRecord& record) { return record.timeout_ms() * 1ms; }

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
  Session& session = sessions_[id];
  session.record = record;
  // Format 1 has the timeout only in the record.
  session.record.mutable_session()->set_timeout_ms(record.timeout_ms());
  session.open_files = {record.open_files().inodes().begin(), record.open_files().inodes().end()};
  session.are_open_files_known = record.has_open_files();
  if (record.open_nonce() != 0) session_by_nonce_[record.open_nonce()] = id;
  state_.map.sessions[id] = session.record.session();
}

void SessionTable::resume_timers() {
  for (auto& [id, session] : sessions_) {
    const bool is_silent = session.record.session().silent_revision() != 0;
    const Duration limit = is_silent ? get_hard_timeout(session) : get_timeout(session.record);
    session.contact_time -= std::max(
        Duration::zero(),
        std::min<Duration>(session.record.silence_ms() * 1ms, limit - kMinReconnectTimeout));
  }
}

uint64_t SessionTable::allocate_id() {
  const uint64_t id = state_.head.last_session() + 1;
  state_.head.set_last_session(id);
  if (id > kSessionHistoryLength) {
    state_.delete_record(keys::make_key(keys::kSessionHistory, id - kSessionHistoryLength));
  }
  return id;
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
  const SessionId id = allocate_id();
  Session& session = sessions_[id];
  session.record.mutable_session()->set_id(id);
  session.record.mutable_session()->set_creation_revision(state_.get_next_revision());
  session.record.set_node_name(open.node_name().substr(0, kMaxNodeNameBytes));
  session.record.set_process_id(open.process_id());
  session.record.set_open_nonce(open.nonce());
  session.record.mutable_session()->set_is_read_only(request.peer.certificate.is_read_only);
  set_peer(request.peer, session.record);
  session.record.set_timeout_ms(state_.context.options.session_timeout / 1ms);
  session.record.mutable_session()->set_timeout_ms(session.record.timeout_ms());
  session.are_open_files_known = true;
  if (open.nonce() != 0) session_by_nonce_[open.nonce()] = id;
  save_session(session, wire::Session::ACTIVE);
  grant_session(session, request, /*is_urgent=*/true);
  return {};
}

Status SessionTable::renew_session(const Request& request) {
  const auto session = sessions_.find(request.message.session());
  const bool is_new_connection = session != sessions_.end() &&
                                 session->second.connection_sequence != request.connection_sequence;
  SEAMFS_RETURN_IF_ERROR(check_request(request));
  session->second.activity = request.message.renew_session().activity();
  session->second.activity_time = state_.context.runtime.get_time();
  if (request.message.renew_session().has_data_path()) {
    handle_data_path_report(session->second, request.message.renew_session().data_path());
  }
  grant_session(session->second, request, is_new_connection);
  return {};
}

void SessionTable::close_session(SessionId id) {
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return;
  if (is_active(id) && has_pending_truncation_(id) && SEAMFS_RULE("L12.disconnect")) {
    start_expiry(session->second, "its client has closed it during a truncation");
  }
  if (!is_active(id) && must_keep_locks(session->second))
    return;  // check_timeouts() ends it later.
  save_session(session->second, wire::Session::ENDED);
  const auto nonce = session_by_nonce_.find(session->second.record.open_nonce());
  if (nonce != session_by_nonce_.end() && nonce->second == id) session_by_nonce_.erase(nonce);
  sessions_.erase(session);
  reachability_.erase_session(id);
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

Result<wire::SessionList> SessionTable::list_sessions(const wire::ListSessions& request) {
  if (request.sessions_size() > kMaxListedSessions) {
    return make_error(E2BIG, "session_count={} exceeds {}", request.sessions_size(),
                      kMaxListedSessions);
  }
  wire::SessionList list;
  if (request.sessions().empty()) {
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

Status SessionTable::declare_files(const Request& request) {
  SEAMFS_RETURN_IF_ERROR(check_request(request));
  const SessionId id = request.message.session();
  Session& session = sessions_.at(id);
  const wire::DeclareFiles& files = request.message.declare_files();
  erase_saved_files(session);
  if (files.is_first_page()) {
    session.open_files.clear();
    session.unsaved_files.clear();
    session.are_open_files_known = false;
  }
  for (const InodeId inode : files.closed_inodes()) {
    session.open_files.erase(inode);
    session.unsaved_files.erase(inode);
  }
  for (const InodeId inode : files.unsaved_inodes()) {
    if (session.open_files.contains(inode)) session.unsaved_files.insert(inode);
  }
  for (const InodeId inode : files.opened_inodes()) session.unsaved_files.erase(inode);
  const bool is_single_open = !files.is_last_page() && files.opened_inodes_size() == 1;
  if (is_single_open && state_.map.is_deleted(files.opened_inodes(0))) {
    return make_error(ESTALE, "inode={} was deleted", files.opened_inodes(0));
  }
  if (session.open_files.size() + files.opened_inodes_size() > kMaxOpenFileCount) {
    return make_error(EMFILE, "session={} has reached the limit of {} open files", id,
                      kMaxOpenFileCount);
  }
  session.open_files.insert(files.opened_inodes().begin(), files.opened_inodes().end());
  if (files.is_last_page()) session.are_open_files_known = true;
  return {};
}

bool SessionTable::try_declare_file(SessionId id, InodeId inode) {
  Session& session = sessions_.at(id);
  if (session.open_files.size() >= kMaxOpenFileCount) return false;
  erase_saved_files(session);
  session.open_files.insert(inode);
  return true;
}

// The next leader trusts a saved set, so it is erased in the transaction of any declaration.
void SessionTable::erase_saved_files(Session& session) {
  if (!session.record.has_open_files()) return;
  session.record.clear_open_files();
  state_.put_record(keys::make_key(keys::kSession, session.record.session().id()), session.record);
}

bool SessionTable::may_be_open(InodeId inode, SessionId ignored_session) const {
  return std::ranges::any_of(sessions_, [=](const auto& entry) {
    return entry.first != ignored_session && entry.second.may_have_open(inode);
  });
}

bool SessionTable::may_have_handle(InodeId inode, SessionId ignored_session) const {
  return std::ranges::any_of(sessions_, [=](const auto& entry) {
    return entry.first != ignored_session && entry.second.may_have_open(inode) &&
           !entry.second.unsaved_files.contains(inode);
  });
}

void SessionTable::handle_keepalives(const wire::SessionReport& report) {
  for (const SessionId id : report.live_sessions()) {
    if (!is_active(id) || !SEAMFS_RULE("L10.relay")) continue;
    SEAMFS_COVER("manager.keepalive_relayed");
    const TimePoint now = state_.get_active_time();
    const bool is_isolated = std::ranges::count(report.isolated_sessions(), id) > 0;
    reachability_.add_client_report(id, is_isolated, {}, now);
    record_contact(sessions_.at(id));
    const Duration interval = now - std::exchange(last_relay_time_, now);
    relay_duration_ = interval <= kMaxRelayInterval ? relay_duration_ + interval : Duration::zero();
  }
}

bool SessionTable::is_unreachable_for_clients() const {
  return relay_duration_ > kMaxRelayDuration &&
         state_.get_active_time() - last_relay_time_ <= kMaxRelayInterval;
}

void SessionTable::handle_report(const Request& request) {
  const wire::SessionReport& report = request.message.session_report();
  for (const SessionId id : report.blocking_sessions()) {
    if (!is_active(id) || state_.is_batch_full()) continue;
    Session& session = sessions_.at(id);
    const Duration isolation = reachability_.get_isolation_duration(id, state_.get_active_time());
    if (std::max(get_silence(session), isolation) <= get_timeout(session.record)) continue;
    if (!servers_.is_in_contact_with_most_servers()) break;
    SEAMFS_COVER("manager.silent_session_needed");
    start_expiry(
        session,
        "it is silent or misses most servers, and another client needs its bytes or locks");
  }
  for (const SessionId id : report.overdue_sessions()) {
    if (!is_active(id) || state_.is_batch_full() || !servers_.is_in_contact_with_most_servers())
      continue;
    // If the manager does not hear the client either, the session timeout decides.
    if (Session& session = sessions_.at(id); get_silence(session) < kMinSavedSilence) {
      handle_overdue_session(session, get_server_id(servers_.find_sender(request).value()));
    }
  }
  for (const auto& file : report.possibly_locked_files())
    revoke_locks(file.session(), file.inode());
  for (const wire::SessionReport::Fence& fence : report.fences()) {
    const auto session = sessions_.find(fence.session());
    if (session == sessions_.end() ||
        session->second.record.session().suspension_revision() != fence.suspension_revision()) {
      continue;
    }
    session->second.fence.add_report(fence, state_.context.runtime.get_time());
  }
  send_open_files(request);
}

void SessionTable::send_open_files(const Request& request) {
  wire::ManagerResponse response;
  wire::OpenFileList& list = *response.mutable_open_files();
  // A client receives the map of this revision before the response to any later declaration.
  list.set_revision(state_.head.revision());
  size_t file_count = 0;
  for (const SessionId id : request.message.session_report().unreported_sessions()) {
    const auto session = sessions_.find(id);
    if (session == sessions_.end() || !session->second.are_open_files_known) continue;
    const std::set<InodeId>& files = session->second.open_files;
    if (files.size() > kMaxListedFilesPerSession) continue;
    file_count += files.size();
    if (file_count > kMaxListedFilesPerResponse) break;
    wire::OpenFileList::Entry& entry = *list.add_entries();
    entry.set_session(id);
    if (SEAMFS_RULE("L7.declare")) entry.mutable_inodes()->Add(files.begin(), files.end());
  }
  if (list.entries().empty()) return;
  state_.context.connections.send(request.connection, std::move(response));
}

Status SessionTable::check_request(const Request& request) {
  const SessionId id = request.message.session();
  SEAMFS_RETURN_IF_ERROR(check_active(id));
  Session& session = sessions_.at(id);
  if (request.connection_sequence < session.connection_sequence) {
    SEAMFS_COVER("manager.request_on_old_connection");
    return make_error(ECONNRESET, "session={} has a newer connection to the manager", id);
  }
  const bool is_renewed = session.record.certificate_serial() != request.peer.certificate.serial;
  if (is_renewed || request.connection_sequence > session.connection_sequence) {
    set_peer(request.peer, session.record);
    // The next leader must not end the session if the previous certificate is revoked.
    if (is_renewed) state_.put_record(keys::make_key(keys::kSession, id), session.record);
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

Duration SessionTable::get_silence(const Session& session) const {
  return state_.get_active_time() - session.contact_time;
}

Duration SessionTable::get_hard_timeout(const Session& session) const {
  return std::max(state_.context.options.session_hard_timeout, get_timeout(session.record));
}

bool SessionTable::is_fenced(const Session& session) const {
  return session.record.session().is_suspended() ||
         session.fence.is_complete(state_.map.groups.size(),
                                   add_drift_margin(get_timeout(session.record)),
                                   state_.context.runtime.get_time());
}

void SessionTable::check_timeouts() {
  // The first check of a term follows the wait for the servers' revisions, which may be long.
  const TimePoint now = state_.get_active_time();
  const bool was_waiting = now - std::exchange(last_check_time_, now) > kMaxCheckInterval;
  // Keepalives could not have been relayed (L11).
  if (was_waiting || !servers_.is_in_contact_with_most_servers()) {
    for (auto& [id, session] : sessions_) session.contact_time = now;
  }
  for (auto next = sessions_.begin(); next != sessions_.end() && !state_.is_batch_full();) {
    auto& [id, session] = *next++;  // close_session() erases it.
    if (is_active(id)) {
      const wire::Session& entry = session.record.session();
      if (entry.suspension_revision() != 0 && !entry.is_suspended() &&
          (is_fenced(session) || !SEAMFS_RULE("L12.fence"))) {
        complete_suspension(session);
      } else {
        check_silence(session);
      }
    } else if (is_fenced(session) || !SEAMFS_RULE("L5")) {
      if (!must_keep_locks(session)) {
        SEAMFS_COVER("manager.session_expired");
        close_session(id);
      } else if (!session.record.session().is_suspended()) {
        complete_suspension(session);
      }
    }
  }
  update_unreachable_servers();
}

void SessionTable::check_silence(Session& session) {
  save_silence(session);
  const Duration silence = get_silence(session);
  if (silence <= add_drift_margin(get_timeout(session.record))) return;
  if (silence > get_hard_timeout(session) || !SEAMFS_RULE("L10.conflict")) {
    start_expiry(session, "it has been silent for the hard timeout");
  } else if (session.record.session().silent_revision() == 0) {
    spdlog::warn("session {} is silent: node_name={} process_id={}", session.record.session().id(),
                 quote_bytes(session.record.node_name()), session.record.process_id());
    session.record.mutable_session()->set_silent_revision(state_.get_next_revision());
    save_session(session, wire::Session::ACTIVE);
    if (can_suspend()) start_suspension(session);
  }
}

void SessionTable::record_contact(Session& session) {
  session.contact_time = state_.get_active_time();
  if (state_.is_batch_full()) return;  // The next contact saves it.
  save_silence(session);
  end_suspension(session);
  if (session.record.session().silent_revision() == 0) return;
  SEAMFS_COVER("manager.silent_session_returned");
  spdlog::info("session {} is in contact again", session.record.session().id());
  session.record.mutable_session()->clear_silent_revision();
  save_session(session, wire::Session::ACTIVE);
}

void SessionTable::grant_session(Session& session, const Request& request, bool is_urgent) {
  record_contact(session);  // Commits before the grant is sent.
  relay_duration_ = {};
  session.connection_sequence = std::max(session.connection_sequence, request.connection_sequence);
  wire::ManagerResponse response;
  wire::SessionGrant& grant = *response.mutable_session();
  grant.set_session(session.record.session().id());
  grant.set_creation_revision(session.record.session().creation_revision());
  grant.set_timeout_ms(session.record.timeout_ms());
  const auto [smaller_set, larger_set] =
      std::ranges::minmax(session.open_files, state_.map.reserved_inodes, {}, std::ranges::size);
  for (const InodeId inode : smaller_set) {
    if (larger_set.contains(inode)) grant.add_reserved_inodes(inode);
  }
  state_.respond_with_grant(request.get_caller(), std::move(response), is_urgent);
}

void SessionTable::start_expiry(Session& session, std::string_view reason) {
  spdlog::warn("session {} is expiring because {}: node_name={} process_id={}",
               session.record.session().id(), reason, quote_bytes(session.record.node_name()),
               session.record.process_id());
  wire::Session& entry = *session.record.mutable_session();
  entry.clear_suspension_revision();
  session.fence = {};
  save_session(session, wire::Session::EXPIRING);
  wire::ManagerStatistics& statistics = state_.context.statistics;
  statistics.set_expired_sessions_total(statistics.expired_sessions_total() + 1);
}

// Rounds down to seconds, which bounds the rate of writes.
void SessionTable::save_silence(Session& session) {
  const Duration silence = get_silence(session);
  const uint32_t silence_ms =
      silence < kMinSavedSilence ? 0 : std::chrono::floor<std::chrono::seconds>(silence) / 1ms;
  if (silence_ms == session.record.silence_ms()) return;
  session.record.set_silence_ms(silence_ms);
  // A dead client cannot tell the next leader its files.
  if (silence_ms != 0 && session.are_open_files_known &&
      session.open_files.size() <= kMaxSavedFileCount) {
    session.record.mutable_open_files()->mutable_inodes()->Assign(session.open_files.begin(),
                                                                  session.open_files.end());
  }
  state_.put_record(keys::make_key(keys::kSession, session.record.session().id()), session.record);
}

void SessionTable::save_session(Session& session, wire::Session::State state) {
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

}  // namespace seamfs
