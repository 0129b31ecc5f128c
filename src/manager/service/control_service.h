#pragma once

#include "manager/service/files/directory_tree.h"
#include "manager/service/files/inode_leases.h"
#include "manager/service/files/loss_table.h"
#include "manager/service/files/trash_measurer.h"
#include "manager/service/files/trash_purger.h"
#include "manager/service/files/truncation_table.h"
#include "manager/service/servers/stripe_repair_table.h"

namespace seamfs {

// Executes requests against a leader's state. Methods other than the const ones require that no
// transaction is in flight.
class ControlService {
 public:
  ControlService(ControlState& state, DiskClient& disks)
      : state_(state),
        reservations_(state, disks, servers_, sessions_, inodes_),
        trash_measurer_(state, disks, sessions_, trash_),
        truncations_(state, disks, inodes_, results_, sessions_, reservations_) {}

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

  [[nodiscard]] const ServerRegistry& get_servers() const { return servers_; }
  [[nodiscard]] const SessionTable& get_sessions() const { return sessions_; }
  [[nodiscard]] const LossTable& get_losses() const { return losses_; }
  [[nodiscard]] const ReservationTable& get_reservations() const { return reservations_; }
  [[nodiscard]] const StripeRepairTable& get_stripe_repairs() const { return stripe_repairs_; }

 private:
  Status revoke_certificate(const Request& request);
  void execute_server_report(const Request& request);
  Status execute_admin_request(const wire::ManagerRequest& message);
  Status execute_namespace_request(const Request& request);
  Status declare_files(const Request& request);
  // Adds the parts of a reply that hold only now, and so must not be saved with its result.
  void extend_reply(SessionId session, const wire::NamespaceRequest& call,
                    wire::NamespaceReply& reply);
  Result<wire::NamespaceReply> execute_namespace_call(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> execute_inode_call(const wire::NamespaceRequest& call);
  Status set_protection(const wire::NamespaceRequest& call, metadata::InodeRecord& record);

  ControlState& state_;
  ServerRegistry servers_{state_};
  SessionTable sessions_{state_, servers_,
                         [this](SessionId id) { return truncations_.has_pending_call(id); }};
  LossTable losses_{state_};
  StripeRepairTable stripe_repairs_{state_};
  ResultTable results_{state_};
  InodeLeases inode_leases_{state_.context.runtime};
  InodeTable inodes_{state_, sessions_};
  ReservationTable reservations_;
  TrashTable trash_{state_, inodes_};
  TrashMeasurer trash_measurer_;
  TrashPurger trash_purger_{state_, servers_, sessions_, reservations_, trash_};
  DirectoryTree directories_{state_, inodes_, trash_, sessions_, reservations_};
  TruncationTable truncations_;
};

}  // namespace seamfs
