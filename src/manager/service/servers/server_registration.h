#pragma once

#include "manager/service/servers/failure_controller.h"
#include "manager/service/servers/placement_controller.h"

namespace seamfs {

// Registers server processes and their disks from heartbeats.
class ServerRegistration {
 public:
  ServerRegistration(ControlState& state, ServerRegistry& registry, FailureController& failures,
                     PlacementController& placement)
      : state_(state), registry_(registry), failures_(failures), placement_(placement) {}

  Status handle_heartbeat(const Request& request);
  // True if another process than the sender is registered for its server.
  [[nodiscard]] bool has_other_process(const wire::ServerHeartbeat& heartbeat) const;

 private:
  Status admit_process(RegisteredServer& server, const Request& request);
  void start_incarnation(RegisteredServer& server, const wire::ServerHeartbeat& heartbeat);
  void update_targets(RegisteredServer& server, const wire::ServerHeartbeat& heartbeat,
                      bool is_new_process);
  void apply_report(RegisteredTarget& target, const wire::TargetReport& report,
                    bool is_new_process);

  ControlState& state_;
  ServerRegistry& registry_;
  FailureController& failures_;
  PlacementController& placement_;
};

}  // namespace seamfs
