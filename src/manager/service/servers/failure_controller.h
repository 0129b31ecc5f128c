#pragma once

#include "manager/service/servers/failure_detector.h"
#include "manager/service/servers/isolation_detector.h"

namespace seamfs {

// Marks targets up, down and out, from heartbeats, peers' reports, timeouts and operators'
// commands.
class FailureController {
 public:
  FailureController(ControlState& state, ServerRegistry& registry,
                    const IsolationDetector& isolation)
      : state_(state), registry_(registry), isolation_(isolation) {}

  void handle_failure_report(TargetId sender, const wire::FailureReport& report);
  // Marks down the targets that the reports so far agree on.
  void apply_reports();
  // Marks the targets of silent servers down, and absent ones out. Called periodically.
  void check_timeouts();
  // These apply to all targets of the server.
  Status set_maintenance(const wire::SetMaintenance& request);
  Status remove_server(ServerId id);

  // The target is down until its new process runs it. The caller saves it.
  void record_restart(RegisteredTarget& target);
  // `is_recovery`: the same process ran the target when it was marked down.
  void mark_up(RegisteredTarget& target, bool is_recovery);
  void mark_down(RegisteredTarget& target, std::string_view reason);

  [[nodiscard]] const FailureDetector& get_detector() const { return detector_; }

 private:
  [[nodiscard]] bool is_flapping(const RegisteredTarget& target) const;
  [[nodiscard]] bool is_replacement_due(const RegisteredTarget& target) const;
  void mark_down(RegisteredServer& server, std::string_view reason);
  void update_out_state(RegisteredTarget& target);

  ControlState& state_;
  ServerRegistry& registry_;
  const IsolationDetector& isolation_;
  FailureDetector detector_;
  TimePoint timeouts_resume_time_;
};

}  // namespace seamfs
