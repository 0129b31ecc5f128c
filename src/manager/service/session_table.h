#pragma once

#include <map>
#include <set>

#include "manager/service/control_state.h"
#include "manager/service/server_registry.h"

namespace seamfs {

// The client sessions: their two time limits (L10), their open files (L7) and their end (L5).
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
  // Makes servers refuse the session now. It ends when every group has fenced it.
  Status evict_session(SessionId id, std::string_view reason);
  Result<wire::SessionList> list_sessions(const wire::ListSessions& request);
  Status declare_files(const Request& request);
  void handle_keepalives(const wire::SessionReport& report);
  // Handles the rest of a SessionReport, which must come from a target that is up.
  void handle_report(const Request& request);
  // True if a session has declared the file, or has not yet told this leader its files.
  [[nodiscard]] bool may_be_open(InodeId inode) const;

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
    TimePoint contact_time;  // Active time. Negative if earlier terms count.
    uint64_t connection_sequence = 0;
    std::set<InodeId> open_files;
    bool are_open_files_known = false;
    RangeSet fenced_groups;
  };

  [[nodiscard]] bool is_active(SessionId id) const;
  [[nodiscard]] Duration get_silence(const Session& session) const;
  [[nodiscard]] Duration get_hard_timeout(const Session& session) const;
  [[nodiscard]] bool is_fenced(const Session& session) const;
  void check_silence(Session& session);
  void record_contact(Session& session);
  void send_open_files(const Request& request);
  void grant_session(Session& session, const Request& request, bool is_urgent);
  void start_expiry(Session& session, std::string_view reason);
  void save_silence(Session& session);
  void save_session(Session& session, wire::Session::State state);

  ControlState& state_;
  const ServerRegistry& servers_;
  std::map<SessionId, Session> sessions_;
  std::map<uint64_t, SessionId> session_by_nonce_;
  TimePoint last_check_time_;
};

}  // namespace seamfs
