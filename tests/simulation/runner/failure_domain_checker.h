#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// Checks that no map lets a group commit within one failure domain (R1). It takes the domains from
// the cluster's options, not from the map.
class FailureDomainChecker {
 public:
  explicit FailureDomainChecker(SimulatedCluster& cluster);

  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  void check_group(const wire::Group& group);

  SimulatedCluster& cluster_;
  Revision checked_revision_ = 0;
  Status status_;
};

}  // namespace seamfs::simulation
