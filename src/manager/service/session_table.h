#pragma once

#include <map>

#include "manager/service/control_state.h"
#include "manager/service/server_registry.h"

namespace seamfs {

// The client sessions (L5).
class SessionTable {
 public:
  SessionTable(ControlState& state, const ServerRegistry& servers)
      : state_(state), servers_(servers) {}

  void load_session(const metadata::SessionRecord& record);
  // Counts the silence that earlier leaders have recorded. Otherwise the timers start anew.
  void resume_timers();

  Status open_session(const Request& request);
  Status renew_session(const Request& request);
  void close_session(SessionId id);
  // Makes servers refuse the session now. It ends when its last renewal has run out.
  Status evict_session(SessionId id, std::string_view reason);
  Result<wire::SessionList> list_sessions(const wire::ListSessions& request);

  // As check_active(). Also fails with ECONNRESET if the client has moved to a newer connection,
  // on which it resends the request.
  Status check_request(const Request& request);
  // Fails with ESHUTDOWN unless the session is active.
  Status check_active(SessionId id) const;

  // Performs both steps of expiry. Called periodically.
  void check_timeouts();

 private:
  struct Session {
    metadata::SessionRecord record;
    TimePoint grant_time;  // Active time. Negative if earlier terms count.
    Revision expiring_revision = 0;
    uint64_t connection_sequence = 0;
  };

  [[nodiscard]] bool is_active(SessionId id) const;
  void grant_session(Session& session, const Request& request, bool is_urgent);
  void start_expiry(Session& session, std::string_view reason);
  void save_silence(Session& session);
  void save_session(Session& session, wire::Session::State state);

  ControlState& state_;
  const ServerRegistry& servers_;
  std::map<SessionId, Session> sessions_;
  std::map<uint64_t, SessionId> session_by_nonce_;
};

}  // namespace seamfs
