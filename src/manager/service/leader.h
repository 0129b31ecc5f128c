#pragma once

#include <optional>

#include "manager/service/control_service.h"
#include "manager/service/election.h"
#include "manager/service/recovery/metadata_backup_service.h"
#include "manager/service/recovery/recovery_service.h"
#include "manager/service/storage/record_scrubber.h"
#include "manager/service/storage/revision_check.h"

namespace seamfs {

// One term of a manager. Loads the state, checks it against the servers, and then runs the
// pipeline: execute all waiting requests, commit them as one transaction, respond, repeat.
class Leader {
 public:
  // After `handle_loss` the leader does nothing, and may be destroyed by a later task.
  Leader(const ManagerContext& context, const ElectionResult& election,
         Committer::LossHandler handle_loss);

  // Takes a request that the peer's role permits.
  [[nodiscard]] bool is_revoked(uint64_t certificate_serial) const {
    return state_.map.revoked_certificates.contains(certificate_serial);
  }
  void enqueue_request(Request request);
  void handle_accept();

  // True if the servers do not reach this manager, so another one should be tried.
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] const metadata::Head& get_committed_head() const {
    return committer_.get_committed_head();
  }
  [[nodiscard]] wire::ManagerStatistics get_statistics() const;
  [[nodiscard]] std::vector<wire::WriterStatus> list_stalled_writers() const {
    return service_.get_writers().list_stalled_writers();
  }

 private:
  void load_page(std::string first_key);
  void handle_page(std::vector<KeyValue>& records);
  void handle_tick();
  void schedule_step();
  void run_step();
  void update_service_state();
  void skip_revisions();
  void execute_queue(RequestQueue& queue);
  void execute_request(Request request);
  Status dispatch_request(const Request& request);
  void check_heartbeat(const wire::ServerHeartbeat& heartbeat);
  void refuse_service(const Status& status);
  void respond_with_status(Caller caller);
  void requeue_requests(std::vector<Request>& requests);
  void drop_abandoned_requests(RequestQueue& queue) const;
  [[nodiscard]] std::optional<std::string> find_reason_to_wait() const;

  const ManagerContext context_;
  Committer committer_;
  ControlState state_;
  DiskClient disks_{state_};
  ControlService service_;
  MetadataBackupService backup_{state_, disks_};
  RecordScrubber scrubber_{state_};
  RecoveryService recovery_{state_, disks_, service_.get_revision_archive()};
  RevisionCheck revision_check_;
  std::optional<Error> refusal_;

  RequestQueue control_queue_;    // Executed first, so namespace load delays no renewal.
  RequestQueue client_queue_;     // Namespace calls and new sessions.
  RequestQueue held_queue_;       // Control requests that wait for the revision check.
  std::vector<Request> retries_;  // After a cache miss.
  std::vector<Request> conflicting_requests_;  // They wait for inode leases.

  bool is_step_scheduled_ = false;
  bool is_tick_due_ = false;
  bool has_ungreeted_connections_ = true;
  Timer tick_timer_;
  CallbackScope scope_;
};

}  // namespace seamfs
