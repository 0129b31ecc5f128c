#pragma once

#include "shared/cluster/manager_link.h"
#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// Sends the requests of `seamfs recover`, from a node of its own.
class RecoveryCommand : private ManagerLink::Listener {
 public:
  struct Options {
    std::string backup_file;  // Its contents. Empty for the servers' backup.
    bool accepts_loss = false;
  };

  explicit RecoveryCommand(SimulatedCluster& cluster);
  ~RecoveryCommand() override { node_.crash(); }

  // Replaces the run in progress, if any.
  void start(Options options, Callback<wire::RecoveryReport> callback);

 private:
  void send_request();
  void handle_manager_connect() override {}
  void handle_manager_response(wire::ManagerResponse response) override;

  SimulatedNode& node_;
  ManagerLink link_;
  Timer poll_timer_;
  Options options_;
  Callback<wire::RecoveryReport> callback_;
  uint64_t nonce_ = 0;  // Also the ID of all requests of a run.
  bool is_uploaded_ = false;
};

}  // namespace seamfs::simulation
