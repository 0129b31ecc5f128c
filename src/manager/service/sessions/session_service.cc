#include "manager/service/sessions/session_service.h"

#include <spdlog/spdlog.h>

#include "shared/cluster/file_layout.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Longer than the interval of a live client's renewals, which therefore cause no write.
constexpr Duration kMinSavedSilence = 2s;
constexpr Duration kMaxCheckInterval = 1s;
constexpr size_t kMaxForwardedAddressCount = 16;
constexpr size_t kMaxAddressBytes = 300;
constexpr int kMaxSavedWriterCount = 16;

}  // namespace

Status SessionService::open_session(const Request& request) {
  if (SessionState* session = table_.find_opened_session(request.message.open_session().nonce())) {
    SEAMFS_COVER("manager.open_session_resent");
    grant_session(*session, request, /*is_urgent=*/true);
    return {};
  }
  const auto session = table_.create_session(request);
  SEAMFS_RETURN_IF_ERROR(session);
  open_files_.add_session((*session)->get_id());
  grant_session(**session, request, /*is_urgent=*/true);
  return {};
}

Status SessionService::renew_session(const Request& request) {
  const auto session = table_.get_sessions().find(request.message.session());
  const bool is_new_connection = session != table_.get_sessions().end() &&
                                 session->second.connection_sequence != request.connection_sequence;
  SEAMFS_RETURN_IF_ERROR(table_.check_request(request));
  session->second.activity = request.message.renew_session().activity();
  session->second.activity_time = state_.context.runtime.get_time();
  if (request.message.renew_session().has_data_path()) {
    handle_data_path_report(session->second, request.message.renew_session().data_path());
  }
  grant_session(session->second, request, is_new_connection);
  return {};
}

void SessionService::close_session(SessionId id) {
  const auto session = table_.get_sessions().find(id);
  if (session == table_.get_sessions().end()) return;
  if (table_.is_active(id) && suspensions_.has_pending_truncation(id) &&
      SEAMFS_RULE("L12.disconnect")) {
    table_.start_expiry(session->second, "its client has closed it during a truncation");
  }
  if (!table_.is_active(id) && suspensions_.must_keep_locks(session->second))
    return;  // check_timeouts() ends it later.
  table_.end_session(session->second);
  open_files_.erase_session(id);
}

void SessionService::handle_keepalives(const wire::SessionReport& report) {
  for (const SessionId id : report.live_sessions()) {
    if (!table_.is_active(id) || !SEAMFS_RULE("L10.relay")) continue;
    SEAMFS_COVER("manager.keepalive_relayed");
    SessionState& session = table_.get_sessions().at(id);
    session.isolation.record_client_report(/*is_isolated=*/false, state_.get_active_time());
    record_contact(session);
  }
}

void SessionService::handle_report(const Request& request) {
  const wire::SessionReport& report = request.message.session_report();
  for (const SessionId id : report.blocking_sessions()) {
    if (!table_.is_active(id) || state_.is_batch_full()) continue;
    SessionState& session = table_.get_sessions().at(id);
    const Duration isolation = session.isolation.get_duration(state_.get_active_time());
    if (std::max(table_.get_silence(session), isolation) <= session.get_timeout()) continue;
    if (!isolation_.is_in_contact_with_most_servers()) break;
    SEAMFS_COVER("manager.silent_session_needed");
    table_.start_expiry(
        session, "it is silent or reaches no server, and another client needs its bytes or locks");
  }
  for (const SessionId id : report.overdue_sessions()) {
    if (!table_.is_active(id) || state_.is_batch_full() ||
        !isolation_.is_in_contact_with_most_servers())
      continue;
    // If the manager does not hear the client either, the session timeout decides.
    if (SessionState& session = table_.get_sessions().at(id);
        table_.get_silence(session) < kMinSavedSilence) {
      handle_overdue_session(session, servers_.find_sender(request).value());
    }
  }
  for (const auto& file : report.possibly_locked_files())
    suspensions_.revoke_locks(file.session(), file.inode());
  for (const wire::SessionReport::Fence& fence : report.fences()) {
    const auto session = table_.get_sessions().find(fence.session());
    if (session == table_.get_sessions().end() ||
        session->second.record.session().suspension_revision() != fence.suspension_revision()) {
      continue;
    }
    session->second.fence.add_report(fence, state_.context.runtime.get_time());
  }
  open_files_.send_open_files(request);
}

void SessionService::check_timeouts() {
  // The first check of a term follows the wait for the servers' revisions, which may be long.
  const TimePoint now = state_.get_active_time();
  const bool was_waiting = now - std::exchange(last_check_time_, now) > kMaxCheckInterval;
  // Keepalives could not have been relayed (L11).
  if (was_waiting || !isolation_.is_in_contact_with_most_servers()) {
    for (auto& [id, session] : table_.get_sessions()) session.contact_time = now;
  }
  for (auto next = table_.get_sessions().begin();
       next != table_.get_sessions().end() && !state_.is_batch_full();) {
    auto& [id, session] = *next++;  // close_session() erases it.
    if (table_.is_active(id)) {
      const wire::Session& entry = session.record.session();
      if (entry.suspension_revision() != 0 && !entry.is_suspended() &&
          (is_fenced(session) || !SEAMFS_RULE("L12.fence"))) {
        suspensions_.complete_suspension(session);
      } else {
        check_silence(session);
      }
    } else if (is_fenced(session) || !SEAMFS_RULE("L5")) {
      if (!suspensions_.must_keep_locks(session)) {
        SEAMFS_COVER("manager.session_expired");
        close_session(id);
      } else if (!session.record.session().is_suspended()) {
        suspensions_.complete_suspension(session);
      }
    }
  }
}

void SessionService::fill_status(wire::ClusterStatus& status) const {
  suspensions_.fill_status(status);
  std::map<std::string, std::vector<std::string>> node_names_by_address;
  for (const auto& [id, session] : table_.get_sessions()) {
    if (table_.get_silence(session) >= kMinSavedSilence) continue;
    for (const std::string& address : session.forwarded_addresses) {
      node_names_by_address[address].push_back(session.record.node_name());
    }
  }
  for (const auto& [address, names] : node_names_by_address) {
    status.add_problems(fmt::format(
        "client {}{} can reach {} only through another node: check the network between them",
        quote_bytes(names.front()),
        names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "",
        quote_bytes(address)));
  }
}

bool SessionService::is_fenced(const SessionState& session) const {
  return session.record.session().is_suspended() ||
         session.fence.is_complete(state_.map.groups.size(),
                                   add_drift_margin(session.get_timeout()),
                                   state_.context.runtime.get_time());
}

void SessionService::check_silence(SessionState& session) {
  save_silence(session);
  const Duration silence = table_.get_silence(session);
  if (silence <= add_drift_margin(session.get_timeout())) return;
  if (silence > table_.get_hard_timeout(session) || !SEAMFS_RULE("L10.conflict")) {
    table_.start_expiry(session, "it has been silent for the hard timeout");
  } else if (session.record.session().silent_revision() == 0) {
    spdlog::warn("session {} is silent: node_name={} process_id={}", session.get_id(),
                 quote_bytes(session.record.node_name()), session.record.process_id());
    session.record.mutable_session()->set_silent_revision(state_.get_next_revision());
    table_.save_session(session, wire::Session::ACTIVE);
    if (suspensions_.can_suspend()) suspensions_.start_suspension(session);
  }
}

void SessionService::record_contact(SessionState& session) {
  session.contact_time = state_.get_active_time();
  if (state_.is_batch_full()) return;  // The next contact saves it.
  save_silence(session);
  if (!session.isolation.is_unresponsive(state_.get_active_time())) {
    suspensions_.end_suspension(session);
  }
  if (session.record.session().silent_revision() == 0) return;
  SEAMFS_COVER("manager.silent_session_returned");
  spdlog::info("session {} is in contact again", session.get_id());
  session.record.mutable_session()->clear_silent_revision();
  table_.save_session(session, wire::Session::ACTIVE);
}

void SessionService::grant_session(SessionState& session, const Request& request, bool is_urgent) {
  record_contact(session);  // Commits before the grant is sent.
  save_silence(session);    // Even in a full batch, for list_renewed_sessions().
  session.connection_sequence = std::max(session.connection_sequence, request.connection_sequence);
  wire::ManagerResponse response;
  wire::SessionGrant& grant = *response.mutable_session();
  grant.set_session(session.get_id());
  grant.set_creation_revision(session.record.session().creation_revision());
  grant.set_timeout_ms(session.record.timeout_ms());
  grant.set_signature(
      sign_session(state_.head.revision_key(), grant.session(), grant.creation_revision()));
  for (const TargetId target : session.isolation.take_waiting_targets()) {
    if (SEAMFS_RULE("L14.waiting")) grant.add_waiting_targets(target);
  }
  const auto [smaller_set, larger_set] =
      std::ranges::minmax(open_files_.get_declared_files(session.get_id()),
                          state_.map.reserved_inodes, {}, std::ranges::size);
  for (const InodeId inode : smaller_set) {
    if (larger_set.contains(inode)) grant.add_reserved_inodes(inode);
  }
  state_.respond_with_grant(request.get_caller(), std::move(response), is_urgent);
}

// Rounds down to seconds, which bounds the rate of writes.
void SessionService::save_silence(SessionState& session) {
  const Duration silence = table_.get_silence(session);
  const uint32_t silence_ms =
      silence < kMinSavedSilence ? 0 : std::chrono::floor<std::chrono::seconds>(silence) / 1ms;
  if (silence_ms == session.record.silence_ms()) return;
  session.record.set_silence_ms(silence_ms);
  session.record.clear_writes();
  if (silence_ms != 0) {
    open_files_.copy_to_record(session);
    for (const wire::WriteProgress& progress : session.writes) {
      if (session.record.writes_size() == kMaxSavedWriterCount) break;
      *session.record.add_writes() = progress;
    }
  }
  table_.save_record(session);
}

void SessionService::handle_data_path_report(SessionState& session,
                                             const wire::DataPathReport& report) {
  session.isolation.record_client_report(report.is_isolated(), state_.get_active_time());
  session.forwarded_addresses.clear();
  for (const std::string& address : report.forwarded_addresses()) {
    if (session.forwarded_addresses.size() == kMaxForwardedAddressCount) break;
    session.forwarded_addresses.push_back(address.substr(0, kMaxAddressBytes));
  }
  suspensions_.record_reclaim(session, report);
}

void SessionService::handle_overdue_session(SessionState& session, TargetId target) {
  session.isolation.record_overdue_report(target, state_.get_active_time());
  if (!session.isolation.is_unresponsive(state_.get_active_time())) return;
  SEAMFS_COVER("manager.session_unresponsive");
  if (suspensions_.can_suspend()) return suspensions_.start_suspension(session);
  table_.start_expiry(session, "it reaches no server, and another client waits for it");
}

}  // namespace seamfs
