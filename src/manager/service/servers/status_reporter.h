#pragma once

#include "manager/service/servers/isolation_detector.h"
#include "manager/service/servers/placement_controller.h"

namespace seamfs {

// Describes the servers to operators.
class StatusReporter {
 public:
  StatusReporter(const ControlState& state, const ServerRegistry& registry,
                 const IsolationDetector& isolation, const PlacementController& placement)
      : state_(state), registry_(registry), isolation_(isolation), placement_(placement) {}

  void fill_status(wire::ClusterStatus& status) const;
  // Withdraws the advice to accept a loss wherever a missing disk still runs (P9).
  void remove_premature_losses(wire::ClusterStatus& status) const;
  // EAGAIN: a disk is down although it runs, so its data must not be given up.
  [[nodiscard]] Status check_loss_acceptance() const;

 private:
  // True if the target runs, and the reports of groups and stripe sets do not include it yet.
  [[nodiscard]] bool may_undo_loss(TargetId id) const;
  void fill_disk_status(const RegisteredServer& server, wire::ClusterStatus& status) const;

  const ControlState& state_;
  const ServerRegistry& registry_;
  const IsolationDetector& isolation_;
  const PlacementController& placement_;
};

}  // namespace seamfs
