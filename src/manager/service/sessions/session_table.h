#pragma once

#include <map>
#include <set>

#include "manager/service/control_state.h"
#include "manager/service/sessions/session_fence.h"
#include "manager/service/sessions/session_isolation.h"

namespace seamfs {

struct SessionState {
  metadata::SessionRecord record;
  wire::ClientActivity activity;
  TimePoint activity_time;  // When `activity` arrived.
  TimePoint contact_time;   // Active time. Negative if earlier terms count.
  uint64_t connection_sequence = 0;
  SessionFence fence;
  SessionIsolation isolation;
  std::vector<std::string> forwarded_addresses;  // Of its last DataPathReport.
  std::vector<wire::WriteProgress> writes;       // Likewise, or of its record.
  uint64_t write_report_count = 0;

  [[nodiscard]] SessionId get_id() const { return record.session().id(); }
  [[nodiscard]] Duration get_timeout() const {
    return std::chrono::milliseconds(record.timeout_ms());
  }
};

// The client sessions, and their records in etcd and in the map. SessionService decides when they
// begin and end.
class SessionTable {
 public:
  explicit SessionTable(ControlState& state) : state_(state) {}

  void load_session(const metadata::SessionRecord& record);
  // Counts the silence that earlier leaders have recorded. Otherwise the timers start anew.
  void resume_timers();
  // Returns the active session that an earlier copy of the request with `nonce` has opened, if any.
  SessionState* find_opened_session(uint64_t nonce);
  // Fails with EUSERS at the limit of sessions.
  Result<SessionState*> create_session(const Request& request);
  // Makes servers refuse the session now. It ends when every group has fenced it.
  void start_expiry(SessionState& session, std::string_view reason);
  // As start_expiry(), unless the session is expiring.
  Status evict_session(SessionId id, std::string_view reason);
  void evict_certificate(uint64_t serial);
  // Returns the number of sessions that begin to expire.
  uint32_t evict_certificate_name(const std::string& name);
  // Destroys `session`.
  void end_session(SessionState& session);
  // Stores and publishes the session.
  void save_session(SessionState& session, wire::Session::State state);
  // Stores a change that the map does not contain.
  void save_record(const SessionState& session);
  // Returns a number for a session or a lease generation.
  uint64_t allocate_id();

  // As check_active(). Also fails with ECONNRESET if the client has moved to a newer connection,
  // on which it resends the request.
  Status check_request(const Request& request);
  // Fails with ESHUTDOWN unless the session is active.
  Status check_active(SessionId id) const;
  Result<wire::SessionList> list_sessions(const wire::ListSessions& request);
  std::map<SessionId, SessionState>& get_sessions() { return sessions_; }
  // Omits the sessions to which no leader has granted a renewal in the last `duration`.
  [[nodiscard]] std::set<SessionId> list_renewed_sessions(Duration duration) const;
  [[nodiscard]] bool is_active(SessionId id) const;
  // True if the client has missed several renewals. Only for reports: it may return.
  [[nodiscard]] bool is_dead(const SessionState& session) const;
  [[nodiscard]] Duration get_silence(const SessionState& session) const;
  [[nodiscard]] Duration get_hard_timeout(const SessionState& session) const;

 private:
  ControlState& state_;
  std::map<SessionId, SessionState> sessions_;
  std::map<uint64_t, SessionId> session_by_nonce_;
};

}  // namespace seamfs
