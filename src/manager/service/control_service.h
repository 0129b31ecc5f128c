#pragma once

#include "manager/service/files/access_control.h"
#include "manager/service/files/authorization_table.h"
#include "manager/service/files/directory_tree.h"
#include "manager/service/files/inode_leases.h"
#include "manager/service/files/loss_table.h"
#include "manager/service/files/overwrite_auditor.h"
#include "manager/service/files/quota_service.h"
#include "manager/service/files/trash_measurer.h"
#include "manager/service/files/trash_purger.h"
#include "manager/service/files/truncation_table.h"
#include "manager/service/servers/server_registration.h"
#include "manager/service/servers/status_reporter.h"
#include "manager/service/servers/stripe_repair_table.h"
#include "manager/service/servers/witness_tracker.h"
#include "manager/service/sessions/session_service.h"
#include "manager/service/sessions/writer_table.h"
#include "manager/service/storage/skipped_revision_archive.h"

namespace seamfs {

// Executes requests against a leader's state. Methods other than the const ones require that no
// transaction is in flight.
class ControlService {
 public:
  ControlService(ControlState& state, DiskClient& disks)
      : state_(state),
        reservations_(state, disks, servers_, open_files_, inodes_),
        trash_measurer_(state, disks, open_files_, trash_),
        empty_files_(state, disks),
        truncations_(state, disks, inodes_, results_, sessions_, suspensions_, reservations_),
        quota_meter_(state, disks, open_files_, inodes_, reservations_, truncations_) {}

  // Takes one record of the keys that a leader loads at the start.
  Status load_record(const KeyValue& record);
  // `is_warm`: the state is known to include the previous leader's last commit.
  void start(bool is_warm);

  // Responds, now or later, unless it fails. May fail with kCacheMiss.
  Status execute_request(const Request& request);
  // Called periodically.
  void check_timeouts();
  // Adds the changes that follow from those in the batch.
  void complete_batch();

  // True if a request that failed with kLeaseConflict may succeed now.
  [[nodiscard]] bool take_lease_progress() { return inode_leases_.take_progress(); }

  [[nodiscard]] const SkippedRevisionArchive& get_revision_archive() const {
    return revision_archive_;
  }
  [[nodiscard]] const IsolationDetector& get_isolation() const { return isolation_; }
  [[nodiscard]] const WitnessTracker& get_witnesses() const { return witnesses_; }
  [[nodiscard]] const ServerRegistration& get_registration() const { return registration_; }
  [[nodiscard]] const StatusReporter& get_status_reporter() const { return status_reporter_; }
  [[nodiscard]] const SessionService& get_sessions() const { return session_service_; }
  [[nodiscard]] const WriterTable& get_writers() const { return writers_; }
  [[nodiscard]] const LossTable& get_losses() const { return losses_; }
  [[nodiscard]] const ReservationTable& get_reservations() const { return reservations_; }
  [[nodiscard]] const QuotaService& get_quotas() const { return quotas_; }
  [[nodiscard]] const StripeRepairTable& get_stripe_repairs() const { return stripe_repairs_; }

 private:
  Status revoke_certificate(const Request& request);
  void execute_server_report(const Request& request);
  Status execute_admin_request(const wire::ManagerRequest& message);
  Status execute_namespace_request(const Request& request);
  Status declare_files(const Request& request);
  void handle_declaration(InodeId inode);
  Result<wire::SessionList> list_sessions(const Request& request);
  // Returns false if the call is no listing of which the sender may see only a part.
  Result<bool> try_restricted_listing(const Request& request);
  // Adds the parts of a reply that hold only now, and so must not be saved with its result.
  void extend_reply(const Request& request, wire::NamespaceReply& reply);
  wire::InodeLease grant_lease(const Request& request, const metadata::InodeRecord& record,
                               LeaseLevel requested_level);
  Result<wire::NamespaceReply> execute_namespace_call(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> execute_inode_call(const wire::NamespaceRequest& call);

  ControlState& state_;
  SkippedRevisionArchive revision_archive_{state_};
  ServerRegistry servers_{state_};
  IsolationDetector isolation_{state_, servers_};
  WitnessTracker witnesses_{state_};
  FailureController failures_{state_, servers_, isolation_};
  PlacementController placement_{state_, servers_, failures_.get_detector()};
  ServerRegistration registration_{state_, servers_, failures_, placement_};
  StatusReporter status_reporter_{state_, servers_, isolation_, placement_};
  SessionTable sessions_{state_};
  OpenFileTable open_files_{state_, sessions_};
  SuspensionTable suspensions_{state_, sessions_, open_files_,
                               [this](SessionId id) { return truncations_.has_pending_call(id); }};
  SessionService session_service_{state_,       sessions_, open_files_,
                                  suspensions_, servers_,  isolation_};
  WriterTable writers_{state_, sessions_, open_files_};
  LossTable losses_{state_};
  StripeRepairTable stripe_repairs_{state_};
  ResultTable results_{state_};
  InodeLeases inode_leases_{state_};
  InodeTable inodes_{state_, open_files_};
  ReservationTable reservations_;
  TrashTable trash_{state_, inodes_};
  TrashMeasurer trash_measurer_;
  TrashPurger trash_purger_{state_, servers_, stripe_repairs_, open_files_, reservations_, trash_};
  EmptyFileChecker empty_files_;
  DirectoryTree directories_{state_, inodes_, trash_, open_files_, reservations_, empty_files_};
  TruncationTable truncations_;
  QuotaMeter quota_meter_;
  QuotaService quotas_{state_, inodes_, reservations_, quota_meter_};
  OverwriteAuditor overwrite_auditor_{state_, inodes_, sessions_};
  AuthorizationTable authorizations_{state_, inodes_, sessions_};
  AccessControl access_{state_, inodes_, trash_};
};

}  // namespace seamfs
