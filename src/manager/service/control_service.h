#pragma once

#include "manager/service/directory_tree.h"
#include "manager/service/loss_table.h"
#include "manager/service/stripe_repair_table.h"
#include "manager/service/truncation_table.h"

namespace seamfs {

// Executes requests against a leader's state. Methods other than the const ones require that no
// transaction is in flight.
class ControlService {
 public:
  explicit ControlService(ControlState& state) : state_(state) {}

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
  [[nodiscard]] const LossTable& get_losses() const { return losses_; }
  [[nodiscard]] const StripeRepairTable& get_stripe_repairs() const { return stripe_repairs_; }

 private:
  void execute_server_report(const Request& request);
  Status execute_admin_request(const wire::ManagerRequest& message);
  Status execute_namespace_request(const Request& request);
  Result<wire::NamespaceReply> execute_namespace_call(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> execute_inode_call(const wire::NamespaceRequest& call);

  ControlState& state_;
  ServerRegistry servers_{state_};
  SessionTable sessions_{state_, servers_};
  LossTable losses_{state_};
  StripeRepairTable stripe_repairs_{state_};
  ResultTable results_{state_};
  InodeTable inodes_{state_, sessions_};
  DirectoryTree directories_{state_, inodes_};
  TruncationTable truncations_{state_, inodes_, results_, sessions_};
};

}  // namespace seamfs
