#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "client/filesystem/client.h"
#include "manager/service/manager.h"
#include "server/service/storage_server.h"
#include "shared/cluster/cluster_map.h"
#include "simulation/cluster/file_state_observer.h"
#include "simulation/cluster/simulated_target.h"
#include "simulation/metadata/simulated_metadata.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {

inline constexpr size_t kManagerCount = 3;  // The default of ClusterOptions::manager_count.

// The cluster fills in the addresses and identifiers of the nested options.
struct ClusterOptions {
  uint64_t seed = 1;
  size_t server_count = 3;
  size_t client_count = 3;
  size_t manager_count = kManagerCount;
  // Server i is in failure domain failure_domains[i % size]. If empty, each server is its own.
  std::vector<std::string> failure_domains;
  // Server i has disk_counts[i % size] disks.
  std::vector<uint32_t> disk_counts{1};
  int64_t max_drift_ppm = 0;
  Duration max_output_delay{};
  NetworkOptions network;
  ManagerOptions manager{.group_count = 4};
  ServerOptions server;
  ClientOptions client;
  SimulatedDiskOptions disk;
  std::optional<size_t> admin_client_index;  // This client has the admin role, so it opens no file.
};

// Node names, which are also their addresses.
inline std::string get_manager_name(size_t index) { return fmt::format("manager-{}", index); }
inline std::string get_server_name(size_t index) { return fmt::format("server-{}", index); }
inline std::string get_client_name(size_t index) { return fmt::format("client-{}", index); }

// In both modes, the disk writes in progress are lost, torn or completed.
enum class StopMode {
  kCrash,      // SIGKILL: peers get resets.
  kPowerLoss,  // Peers get nothing.
};

// The production managers, storage servers and clients on a simulated network, disks and
// metadata store. See scripted_file.h for blocking calls.
class SimulatedCluster : public Simulation {
 public:
  // Starts all managers and servers. No simulated time passes.
  explicit SimulatedCluster(ClusterOptions options);
  ~SimulatedCluster();

  // Waits for full replication, then connects `client_count` clients.
  Status connect_clients();
  // Returns false after `timeout`.
  [[nodiscard]] bool wait_for_full_replication(Duration timeout = std::chrono::seconds(120));
  // True if every group is in sync on exactly its targets, every stripe set is repaired, and all
  // their members are running.
  [[nodiscard]] bool is_fully_replicated() const;

  // A start function replaces a running process as after a crash. An index equal to the current
  // count adds a server or client. A stop function ignores a process that is not running.
  void start_manager(size_t index);
  void start_server(size_t index);
  void start_client(size_t index, Callback<void> on_connected);
  // As start_client(), and waits for the session.
  Status connect_client(size_t index);
  void stop_manager(size_t index, StopMode mode = StopMode::kCrash);
  void stop_server(size_t index, StopMode mode = StopMode::kCrash);
  void stop_client(size_t index, StopMode mode = StopMode::kCrash);
  // Sends `request` to the leading manager from a node with the admin role. May lose it.
  void send_admin_request(wire::ManagerRequest request);

  [[nodiscard]] size_t get_manager_count() const { return managers_.size(); }
  // These return the newest node of a process, which may have crashed.
  SimulatedNode& get_manager_node(size_t index) { return *managers_.at(index).node; }
  SimulatedNode& get_server_node(size_t index) { return *servers_.at(index).node; }
  SimulatedNode& get_client_node(size_t index) { return *clients_.at(index).node; }
  // These require a running process, and calls to the result require its runtime lock.
  StorageServer& get_server(size_t index) { return *servers_.at(index).server; }
  SimulatedTarget& get_target(TargetId id) {
    return servers_.at(get_server_id(id)).targets.at(get_disk_index(id));
  }
  Store& get_store(TargetId id) { return *get_target(id).store; }
  Client& get_client(size_t index) { return *clients_.at(index).client; }

  // True if the target's server is running, and has opened the store, which has not failed.
  [[nodiscard]] bool is_target_ready(TargetId id) const;
  // True if the server is running without one of its disks.
  [[nodiscard]] bool has_failed_target(size_t index) const;
  // Returns why the server's newest process exited by itself, if it did.
  [[nodiscard]] const std::optional<Error>& get_server_error(size_t index) const {
    return servers_.at(index).error;
  }
  // A server's first disk has the server's index as its ID.
  SimulatedDisk& get_disk(TargetId id) {
    return servers_.at(get_server_id(id)).disks.at(get_disk_index(id));
  }
  [[nodiscard]] uint32_t get_disk_count(size_t index) const {
    return servers_.at(index).disks.size();
  }
  // The server uses the disk from its next start on.
  void add_disk(size_t index);
  // Removes the manager's backup from every disk. The next term writes a new one.
  void remove_backups();
  SimulatedMetadata& get_metadata() { return metadata_; }
  [[nodiscard]] size_t get_server_count() const { return servers_.size(); }
  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  [[nodiscard]] std::string get_failure_domain(size_t server) const;
  // A server uses its entry of `domains` from its next start on.
  void set_failure_domains(std::vector<std::string> domains) {
    options_.failure_domains = std::move(domains);
  }
  // A manager uses `timeout` from its next start on.
  void set_session_timeout(Duration timeout) { options_.manager.session_timeout = timeout; }
  // Returns the newest map that a manager has sent to a server.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // For a new installation, whose revisions may be lower.
  void forget_map() { map_ = {}; }
  [[nodiscard]] std::optional<size_t> find_leader() const;

  // Returns the layout of `file`, with the bands by which clients have routed requests so far.
  [[nodiscard]] FileLayout get_layout(const wire::Inode& file);
  // Use this in place of Fabric::set_observer(). get_map() includes the observed message.
  // The observer is called until the simulation stops running.
  void add_message_observer(std::function<void(const MessageView&)> observer) {
    observers_.push_back(std::move(observer));
  }

 private:
  class Administrator;
  struct ManagerProcess {
    SimulatedNode* node = nullptr;
    std::unique_ptr<MetadataStore> store;
    std::unique_ptr<Manager> manager;
  };
  struct ServerProcess {
    SimulatedNode* node = nullptr;
    std::deque<SimulatedDisk> disks;
    std::deque<SimulatedTarget> targets;
    std::unique_ptr<StorageServer> server;
    std::optional<Error> error;
    uint64_t incarnation = 0;  // 0 until a manager has granted one to this process.
  };
  struct ClientProcess {
    SimulatedNode* node = nullptr;
    std::unique_ptr<Client> client;
  };

  SimulatedNode& add_process_node(std::string name, Role role);
  void exit_server(size_t index, const Error& error);
  void observe_message(const MessageView& message);
  void record_bands(const wire::FileLayout& layout);

  ClusterOptions options_;
  ClusterMap map_;
  FileStateObserver file_observer_;
  std::map<uint64_t, wire::MapUpdate> placements_;  // All that `map_` has had, by their hash.
  std::map<std::string, uint64_t> offered_hashes_;  // Of the placement that each node has.
  std::vector<std::function<void(const MessageView&)>> observers_;
  std::map<InodeId, std::shared_ptr<BandStrides>> band_strides_;
  SimulatedMetadata metadata_;
  std::deque<ManagerProcess> managers_;
  std::deque<ServerProcess> servers_;
  std::deque<ClientProcess> clients_;
  std::unique_ptr<Administrator> administrator_;
};

}  // namespace seamfs::simulation
