#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/filesystem/activity_meter.h"
#include "client/filesystem/declared_files.h"
#include "client/filesystem/manager_calls.h"
#include "client/filesystem/path_selector.h"
#include "client/filesystem/session.h"
#include "shared/cluster/manager_link.h"

namespace seamfs {

Error make_expiry_error(SessionId session);

// Opens and renews a client's session, replaces it when it expires, follows the cluster map and
// carries calls to the manager. Callbacks run from deferred tasks.
class SessionManager final : private ManagerLink::Listener {
 public:
  SessionManager(Runtime& runtime, Network& network, ClientOptions options);

  // Succeeds when the first session is open.
  void start(Callback<void> callback);
  // Ends the data path and fails all calls. With `is_clean` it then closes the session at the
  // manager, which requires that no flush is in flight. Otherwise the session is left to expire.
  void stop(bool is_clean, Task on_stopped);

  // Null while there is no session.
  [[nodiscard]] Session* get_session() const { return session_.get(); }
  // 0 while there is no session.
  [[nodiscard]] SessionId get_session_id() const { return session_ ? session_->get_id() : 0; }
  // Requires a session.
  [[nodiscard]] DataClient& get_data_client() const { return session_->get_data_client(); }
  [[nodiscard]] bool is_file_in_use(InodeId inode) const {
    return session_ && get_data_client().is_file_in_use(inode);
  }
  // As DataClient::flush_all_files(). The handles of the affected files report a loss (P7).
  void flush_all_files(Callback<void> callback);
  // Waits until there is a session, or fails with ENOTCONN after stop().
  void wait_for_session(Callback<Session*> callback);
  // As wait_for_session(), and as DeclaredFiles::declare_file(). It needs no manager for a file
  // that is open already.
  void declare_file(InodeId inode, uint64_t access_token, Callback<Session*> callback);
  DeclaredFiles& get_declared_files() { return files_; }
  InodeCache& get_inodes() { return inodes_; }
  UnreportedLosses& get_losses() { return losses_; }
  // The file's last handle is closed.
  void release_file(InodeId inode) { files_.release_file(inode); }
  // Calls are held while the session is not valid, so that they survive its expiry.
  void call(wire::ManagerRequest request, CallPolicy policy,
            Callback<wire::ManagerResponse> callback);

  [[nodiscard]] ClientStatistics get_statistics() const;
  [[nodiscard]] const PhaseLatencies& get_latencies() const { return latencies_; }
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] uint64_t get_installation_id() const { return installation_id_; }

 private:
  void handle_manager_connect() override;
  void handle_manager_response(wire::ManagerResponse response) override;
  void handle_probe_response(const wire::ManagerResponse& response);
  void handle_map_update(const wire::MapUpdate& update);
  void handle_grant(const wire::SessionGrant& grant, TimePoint send_time);
  void handle_expiry(SessionId session);

  void send_session_request();
  void handle_renewal_timer();
  void send_keepalives();
  void send_inode_releases(wire::InodeLeaseList releases);
  void check_connect_progress(TimePoint start_time);
  void end_session();
  void resume_waiters();
  void finish_stop();
  [[nodiscard]] bool has_valid_session() const {
    return is_manager_accepted_ && session_ && session_->is_valid();
  }

  Runtime& runtime_;
  ClientOptions options_;
  PathSelector paths_;
  ManagerLink link_;
  InodeCache inodes_;
  ManagerCalls calls_;
  DeclaredFiles files_;
  ClusterMap map_;
  PhaseLatencies latencies_;
  UnreportedLosses losses_;
  ActivityMeter activity_meter_;

  uint64_t installation_id_ = 0;  // Of the first grant. See installation_id.h.
  // False if the manager may belong to another installation. It then receives only probes.
  bool is_manager_accepted_ = true;

  std::unique_ptr<Session> session_;
  std::vector<std::unique_ptr<Session>> ended_sessions_;
  ClientStatistics ended_statistics_;
  uint64_t open_nonce_ = 0;
  std::map<uint64_t, TimePoint> send_time_by_request_id_;  // Unanswered opens and renewals.
  Duration renewal_interval_;
  int unanswered_renewal_count_ = 0;
  std::optional<Error> open_error_;
  Error stop_error_{ENOTCONN, "the client is not connected"};
  std::vector<Callback<Session*>> waiters_;

  Callback<void> start_callback_;
  bool is_running_ = false;
  SessionId closing_session_ = 0;
  wire::CloseSession close_request_;
  Task on_stopped_;

  Timer renewal_timer_;
  Timer keepalive_timer_;
  Timer deadline_timer_;  // For start() and stop().
  Timer cleanup_timer_;
};

}  // namespace seamfs
