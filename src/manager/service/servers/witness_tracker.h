#pragma once

#include "manager/service/control_state.h"

namespace seamfs {

// Decides whether the state is proven to be the newest one (M9). Two servers have seen each change
// (M7), so after a cold start that takes the revisions of all servers but one. The head keeps the
// progress, which a warm takeover continues.
class WitnessTracker {
 public:
  explicit WitnessTracker(ControlState& state) : state_(state) {}

  void handle_cold_start();
  // Takes a heartbeat that has passed the revision check, before the map gets its disk IDs.
  void record_heartbeat(const wire::ServerHeartbeat& heartbeat);
  // Called periodically.
  void update_witnesses();

  [[nodiscard]] bool is_state_confirmed() const { return state_.head.unchecked_servers().empty(); }
  void fill_status(wire::ClusterStatus& status) const;

 private:
  // Returns the servers with a disk that no operator has retired.
  [[nodiscard]] std::set<ServerId> list_expected_servers() const;

  ControlState& state_;
};

}  // namespace seamfs
