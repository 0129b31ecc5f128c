#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// Runs `seamfs status` and `seamfs accept-loss`. The methods run the simulation.
class ClusterOperator {
 public:
  explicit ClusterOperator(SimulatedCluster& cluster);

  // Both results are empty if no manager answers.
  wire::ClusterStatus get_status();
  std::vector<wire::WaitingGroup> list_waiting_groups();
  // Repeats the request until a manager has executed it. Returns false after 30 attempts.
  bool accept_loss();
  // Runs `seamfs salvage`, on all files by default, and waits until the servers know of it.
  void salvage_files(const std::vector<InodeId>& inodes = {});

 private:
  wire::ManagerResponse call_manager(wire::ManagerRequest request);

  SimulatedCluster& cluster_;
  std::shared_ptr<std::optional<wire::ManagerResponse>> response_;
};

}  // namespace seamfs::simulation
