#pragma once

#include <deque>

#include "server/service/lock_service.h"
#include "server/service/read_service.h"
#include "server/service/truncation_service.h"

namespace seamfs::server {

// One group that this server leads at one lease epoch. It takes the reports (L7, L8), checks and
// orders the flushes (L4), and passes the other requests to its services in order of arrival.
// Destroying it drops all its requests, which their clients resend to the next primary.
class PrimaryGroup final : public GroupContext {
 public:
  // The map must have reached `epoch`.
  PrimaryGroup(ServerContext& server_context, GroupId group, uint64_t epoch,
               TruncationService::ProgressHandler handle_truncation_progress);

  void handle_request(Request request);
  void handle_disconnect(ConnectionId connection);
  void handle_map_change(const MapChange& change);
  // To be called once per heartbeat interval.
  void check_timeouts(std::set<SessionId>& unresponsive_sessions);

  [[nodiscard]] bool is_in_grace_period() const override;
  void schedule_advance() override;

 private:
  void advance();
  void process_request(Request request);
  Status accept_report(const Request& request);
  // Returns false if the request must wait for the store, which then calls advance().
  bool load_index(const Request& request);
  void submit_flush(Request request);
  void end_session(SessionId session);
  void stop_awaiting_report(SessionId session);
  void wake_all_waiters();

  CallbackTracker callbacks_;
  LeaseService leases_;
  LockService locks_;
  ReadService reads_;
  TruncationService truncations_;
  std::map<SessionId, ReplyTimeout> missing_reports_;
  std::deque<Request> queue_;  // Requests that arrived while can_serve() was false.
  bool is_advance_scheduled_ = false;
  bool is_loading_index_ = false;
};

}  // namespace seamfs::server
