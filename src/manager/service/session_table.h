#pragma once

#include <functional>
#include <map>
#include <set>

#include "manager/service/control_state.h"
#include "manager/service/servers/reachability_table.h"
#include "manager/service/servers/server_registry.h"
#include "manager/service/session_fence.h"

namespace seamfs {

// The client sessions: their two time limits (L10), their open files (L7), their suspension (L12)
// and their end (L5).
class SessionTable {
 public:
  SessionTable(ControlState& state, ServerRegistry& servers,
               std::function<bool(SessionId)> has_pending_truncation)
      : state_(state),
        servers_(servers),
        has_pending_truncation_(std::move(has_pending_truncation)) {}

  void load_session(const metadata::SessionRecord& record);
  // Counts the silence that earlier leaders have recorded. Otherwise the timers start anew.
  void resume_timers();

  Status open_session(const Request& request);
  Status renew_session(const Request& request);
  void close_session(SessionId id);
  // Makes servers refuse the session now. It ends when every group has fenced it.
  Status evict_session(SessionId id, std::string_view reason);
  Result<wire::SessionList> list_sessions(const wire::ListSessions& request);
  // Does not respond.
  Status declare_files(const Request& request);
  // Requires an active session. Returns false at its limit of open files.
  [[nodiscard]] bool try_declare_file(SessionId id, InodeId inode);
  void handle_keepalives(const wire::SessionReport& report);
  // Handles the rest of a SessionReport, which must come from a target that is up.
  void evict_certificate(uint64_t serial);
  void handle_report(const Request& request);
  // Notes a truncation for the sessions that have writes to reclaim (L13). Returns false if the
  // batch has reached `operation_limit` first. The caller then repeats the call.
  [[nodiscard]] bool record_truncation(InodeId inode, uint64_t size, size_t operation_limit);
  // True from the revocation of a suspended session's locks until its client has reclaimed.
  [[nodiscard]] bool has_revoked_locks(SessionId id) const;
  // True if a session has declared the file, or has not yet told this leader its files.
  [[nodiscard]] bool may_be_open(InodeId inode, SessionId ignored_session = 0) const;
  // As may_be_open(), but ignores the sessions that have only unsaved bytes of the file.
  [[nodiscard]] bool may_have_handle(InodeId inode, SessionId ignored_session = 0) const;

  // As check_active(). Also fails with ECONNRESET if the client has moved to a newer connection,
  // on which it resends the request.
  Status check_request(const Request& request);
  // Fails with ESHUTDOWN unless the session is active.
  Status check_active(SessionId id) const;

  // True if clients have long been heard only through servers, and none directly.
  [[nodiscard]] bool is_unreachable_for_clients() const;

  // Performs both steps of expiry and of suspension. Called periodically.
  void check_timeouts();

 private:
  struct Session {
    metadata::SessionRecord record;
    wire::ClientActivity activity;
    TimePoint activity_time;  // When `activity` arrived.
    TimePoint contact_time;   // Active time. Negative if earlier terms count.
    uint64_t connection_sequence = 0;
    std::set<InodeId> open_files;
    std::set<InodeId> unsaved_files;  // Those of `open_files` without a handle.
    bool are_open_files_known = false;
    SessionFence fence;

    [[nodiscard]] bool may_have_open(InodeId inode) const {
      return !are_open_files_known || open_files.contains(inode);
    }
  };

  [[nodiscard]] bool is_active(SessionId id) const;
  [[nodiscard]] Duration get_silence(const Session& session) const;
  [[nodiscard]] Duration get_hard_timeout(const Session& session) const;
  [[nodiscard]] bool is_fenced(const Session& session) const;
  uint64_t allocate_id();
  void check_silence(Session& session);
  void record_contact(Session& session);
  void send_open_files(const Request& request);
  void grant_session(Session& session, const Request& request, bool is_urgent);
  void start_expiry(Session& session, std::string_view reason);
  void save_silence(Session& session);
  void erase_saved_files(Session& session);
  void save_session(Session& session, wire::Session::State state);

  // In session_suspension.cc.
  [[nodiscard]] bool can_suspend() const;
  // True while a truncation of the session could erase the writes of a lock's next holder.
  [[nodiscard]] bool must_keep_locks(const Session& session) const;
  void start_suspension(Session& session);
  void complete_suspension(Session& session);
  void end_suspension(Session& session);
  void save_suspensions(Session& session);
  void revoke_locks(SessionId id, InodeId inode);
  void handle_data_path_report(Session& session, const wire::DataPathReport& report);
  void handle_overdue_session(Session& session, ServerId server);
  void update_unreachable_servers();

  ControlState& state_;
  ServerRegistry& servers_;
  const std::function<bool(SessionId)> has_pending_truncation_;
  ReachabilityTable reachability_;
  std::map<SessionId, Session> sessions_;
  std::map<uint64_t, SessionId> session_by_nonce_;
  TimePoint last_check_time_;
  TimePoint last_relay_time_;
  Duration relay_duration_{};  // Covered by relayed keepalives since the last direct renewal.
};

}  // namespace seamfs
