#pragma once

#include <deque>
#include <optional>

#include "server/service/files/band_service.h"
#include "server/service/files/flush_combiner.h"
#include "server/service/files/read_service.h"
#include "server/service/files/reference_service.h"
#include "server/service/files/space_service.h"
#include "server/service/files/truncation_service.h"
#include "server/service/leases/grace_period.h"
#include "server/service/leases/lock_service.h"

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
  void check_timeouts(BlockingSessions& blocking_sessions);
  void handle_open_files(const wire::OpenFileList& list);
  void handle_restored_chunk(ChunkId chunk) { reads_.handle_flush(chunk.inode, chunk.get_range()); }

  ReferenceService& get_references() { return references_; }
  [[nodiscard]] const LeaseTable& get_leases() const { return leases_.get_table(); }
  FlushRounds& get_size_flush_rounds() { return size_flush_rounds_; }
  [[nodiscard]] const GracePeriod& get_grace_period() const { return grace_period_; }
  // True if a renewal by this primary or an earlier one may still be valid (L6).
  [[nodiscard]] bool may_have_renewal(SessionId session) const;
  [[nodiscard]] bool is_in_grace_period(InodeId inode) const override {
    return grace_period_.covers_file(inode);
  }
  [[nodiscard]] bool must_reads_await_report(InodeId inode) const override {
    return grace_period_.has_holder_in_contact(inode);
  }
  [[nodiscard]] bool must_locks_await_report(InodeId inode) const override {
    return grace_period_.covers_locks(inode);
  }
  [[nodiscard]] bool is_lock_report_overdue(InodeId inode) const override {
    return grace_period_.is_lock_report_overdue(inode);
  }
  [[nodiscard]] bool is_out_of_contact(SessionId session) const override;
  void schedule_advance() override;

 private:
  void process_waiters();
  void process_request(Request request);
  Status accept_report(const Request& request);
  // Returns false if the request must wait for the store, which then calls process_waiters().
  bool load_index(const Request& request);
  void renew_session(const Request& request);
  void submit_flush(Request request);
  void resume_flush(Request request);
  void drop_leases(SessionId session);
  void end_session(SessionId session);
  void stop_awaiting_report(SessionId session);
  void wake_all_waiters();

  CallbackTracker callbacks_;
  LeaseService leases_;
  LockService locks_;
  ReadService reads_;
  TruncationService truncations_;
  GracePeriod grace_period_;
  ReferenceService references_{*this};
  SpaceService space_{*this};
  FlushCombiner combiner_{*this, references_, std::bind_front(&PrimaryGroup::resume_flush, this)};
  BandService bands_{*this, std::bind_front(&PrimaryGroup::handle_request, this)};
  FlushRounds size_flush_rounds_{*this, callbacks_, FlushRounds::Purpose::kSize};
  std::optional<TimePoint> service_start_time_;  // No earlier primary has served since (R3).
  std::deque<Request> queue_;  // Requests that arrived while can_serve() was false.
  bool is_advance_scheduled_ = false;
  bool is_loading_index_ = false;
  bool is_first_update_ = true;  // Until it has handled the map update that created it.
};

}  // namespace seamfs::server
