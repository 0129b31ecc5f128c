#pragma once

#include "manager/service/servers/isolation_detector.h"
#include "manager/service/servers/server_registry.h"
#include "manager/service/sessions/suspension_table.h"

namespace seamfs {

// Opens and renews sessions, and suspends or ends them on their two time limits (L10), the servers'
// reports (L14) and their fences (L5).
class SessionService {
 public:
  SessionService(ControlState& state, SessionTable& table, OpenFileTable& open_files,
                 SuspensionTable& suspensions, const ServerRegistry& servers,
                 const IsolationDetector& isolation)
      : state_(state),
        table_(table),
        open_files_(open_files),
        suspensions_(suspensions),
        servers_(servers),
        isolation_(isolation) {}

  void load_session(const metadata::SessionRecord& record) {
    table_.load_session(record);
    open_files_.load_files(record);
  }
  Status open_session(const Request& request);
  Status renew_session(const Request& request);
  void close_session(SessionId id);
  void handle_keepalives(const wire::SessionReport& report);
  // Handles the rest of a SessionReport, which must come from a target that is up.
  void handle_report(const Request& request);
  // Performs both steps of expiry and of suspension. Called periodically.
  void check_timeouts();

  // Names the nodes that clients reach only through others, and the clients that others wait for.
  void fill_status(wire::ClusterStatus& status) const;

 private:
  [[nodiscard]] bool is_fenced(const SessionState& session) const;
  void check_silence(SessionState& session);
  void record_contact(SessionState& session);
  void grant_session(SessionState& session, const Request& request, bool is_urgent);
  void save_silence(SessionState& session);
  void handle_data_path_report(SessionState& session, const wire::DataPathReport& report);
  void handle_overdue_session(SessionState& session, TargetId target);

  ControlState& state_;
  SessionTable& table_;
  OpenFileTable& open_files_;
  SuspensionTable& suspensions_;
  const ServerRegistry& servers_;
  const IsolationDetector& isolation_;
  TimePoint last_check_time_;
};

}  // namespace seamfs
