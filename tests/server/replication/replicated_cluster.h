#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "server/replication/replicator.h"
#include "shared/placement/surplus_copy_tracker.h"
#include "simulation/disk/simulated_disk.h"
#include "simulation/runtime/simulation.h"

namespace seamfs {

// Replicators and stores on simulated nodes, under a minimal manager that runs the real planner.
class ReplicatedCluster {
 public:
  struct Options {
    uint64_t seed = 1;
    uint32_t server_count = 3;
    uint32_t group_count = 1;
    Duration replacement_timeout = std::chrono::seconds(60);
    Duration max_map_delay = std::chrono::milliseconds(5);
    simulation::NetworkOptions network;
    TailLimits tail_limits;
  };

  // One run of a server.
  struct Process : ConnectionHandler {
    explicit Process(simulation::SimulatedNode& process_node) : node(process_node) {}
    void handle_message(ReceivedMessage message) override;
    void handle_close(ConnectionId connection, const Error& reason) override;

    simulation::SimulatedNode& node;
    ClusterMap map;
    std::unique_ptr<Store> store;
    SpaceLedger ledger{[this] { return store->get_space(); }};
    std::unique_ptr<Replicator> replicator;
    bool is_registered = false;
    bool is_paused = false;
  };

  struct Server {
    explicit Server(uint64_t seed) : disk(seed) {}

    SimulatedDisk disk;
    std::unique_ptr<Process> process;
    bool reaches_manager = true;
    Duration last_contact_time{};
    Duration last_up_time{};
    std::map<ServerId, Duration> report_times;  // By the reporter.
    wire::GroupReport group_report;
  };

  explicit ReplicatedCluster(const Options& options);

  void start_server(ServerId server);
  void stop_server(ServerId server, bool is_power_loss = false);
  void set_paused(ServerId server, bool is_paused);
  // Applies `change` and the planner's reaction as one revision.
  void change_map(const std::function<void(ClusterMap&)>& change);
  // As `seamfs accept-loss`. Returns false unless the group waits and no loss would be recorded.
  bool accept_complete_copy(GroupId group);

  // Returns the running servers whose is_serving() is true.
  std::vector<ServerId> list_serving(GroupId group);
  // True if all groups serve from their preferred primary and are stored on their targets only.
  bool is_converged();
  // Runs `task` under the server's runtime lock.
  void run_on_server(ServerId server, const std::function<void(Process&)>& task);
  // Returns a text with all files, chunks and bytes that the server stores for the group.
  std::string dump_group(ServerId server, GroupId group);

  static std::string get_name(ServerId server) { return fmt::format("server-{}", server); }
  Server& get_server(ServerId server) { return servers_.at(server); }
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }

  simulation::Simulation simulation;

 private:
  void create_replicator(ServerId server, Process& process);
  void handle_manager_request(ServerId sender, const wire::ManagerRequest& request);
  void check_servers();
  void check_server(ServerId id);
  void push_map(ServerId server);
  [[nodiscard]] bool is_in_contact(ServerId server) const;

  const Options options_;
  ClusterMap map_;
  SurplusCopyTracker surplus_copies_;
  std::deque<Server> servers_;
};

// Returns a write of `length` bytes, a multiple of 8, that repeat `value`.
Mutation make_write(ChunkId chunk, uint64_t offset_in_chunk, uint64_t length, uint64_t value);
// Returns the value of the first 8 bytes, or 0 for a hole.
uint64_t get_first_value(const ChunkData& data);

}  // namespace seamfs
