#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "simulation/runner/workload.h"

namespace seamfs::simulation {

// Injects a random mix of overlapping faults. It stays inside the fault model: every process
// returns in the end, and stored data is damaged on one server at a time.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload);

  // Draws the kinds of faults for this run from those whose names contain `name_filter`.
  void start_faults(std::string_view name_filter, int rate_factor);
  // Injects no further faults. Those in progress continue.
  void stop_injection() { has_ended_ = true; }
  [[nodiscard]] bool has_active_faults() const { return !recoveries_.empty(); }
  // Ends every fault and restarts every process.
  void end_faults();
  // Disables one manager, one server or both until end_faults(), and two servers if every group has
  // four members. Requires full replication.
  void inject_lasting_faults();
  // Acts as the operator in the one case that needs one (docs/internals/replication.md, Limits):
  // the in-sync set has two servers, both have restarted, and one is the damaged one. No loss is
  // recorded.
  void give_up_damaged_copies();
  // Cancels every drain, also those that end_faults() leaves in effect.
  void cancel_drains();
  // After a power loss, up to `count` servers stay down or have blank disks, and each group keeps
  // a member of every quorum. The operator restarts the groups that wait. Fails if that would lose
  // data.
  Status destroy_servers(size_t count);
  // A DiskSwapper stops servers and damages their data, so this object damages none.
  void allow_disk_swaps() {
    may_damage_data_ = false;
    has_data_path_faults_ = true;
    record_fault();
  }
  // Stops every process at once, and restarts all but the clients and the failure domain of
  // `missing_server`.
  void restart_cluster(std::optional<size_t> missing_server);
  // Restarts the managers on `contents`, and returns the contents that it replaced.
  SimulatedMetadata::Contents replace_metadata(SimulatedMetadata::Contents contents);
  // Fails if a server exited without a disk fault, or a call on an open file needed a manager.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  using NodeNames = std::set<std::string>;
  struct FaultKind {
    std::string_view name;
    void (FaultInjector::*inject)();
    bool damages_data = false;
    bool needs_racks = false;
  };
  static const std::vector<FaultKind>& list_fault_kinds();

  void schedule_next_fault();
  // Runs `recovery` after `delay`, or in end_faults() if that is earlier.
  void schedule_recovery(Duration delay, Task recovery);
  void schedule_recovery(Task recovery) { schedule_recovery(draw_duration(), std::move(recovery)); }
  void restart_exited_servers();
  void record_fault();

  Duration draw_duration();
  // Exceeds the session timeout, and often the hard timeout.
  Duration draw_long_duration();
  StopMode draw_stop_mode();
  size_t draw_server();
  size_t draw_manager();
  size_t draw_client();
  std::string draw_node_name();
  [[nodiscard]] bool may_have_disk_error(size_t server) const;
  // Records it for each client that thereby loses a server. An empty name stands for all nodes.
  void record_contact_loss(const std::string& first, const std::string& second, Duration duration);
  void record_manager_partition(size_t server, const std::string& client_name, Duration duration);
  void record_relay_losses();
  void check_open_files_progress();
  // Returns a server whose data may be damaged now.
  size_t choose_damaged_server();
  void restart_server(size_t index);
  void restart_manager(size_t index);
  void pause_node(SimulatedNode& node);
  void block_traffic(const std::string& first, const std::string& second);
  void partition_nodes(const std::string& first, const std::string& second, Duration duration);
  // Blocks all that `first_side` sends to `second_side`, and perhaps the other direction.
  void block_links(const NodeNames& first_side, const NodeNames& second_side, Duration duration);
  void disrupt_node(const std::string& name, const std::string& peer_name);
  void crash_server(size_t index);
  // Returns two servers, which mostly share a group and often include its primary. Slows down a
  // third member, so that it lags.
  std::set<size_t> prepare_double_failure();
  [[nodiscard]] bool can_lose_two_servers() const;
  // They return with their disks, with old copies of them or with blank ones.
  void lose_two_servers();
  void crash_manager(size_t index);
  void crash_client(size_t index);
  void stall_traffic(const std::string& source, const std::string& destination);
  void check_trigger(const MessageView& message);
  void stop_servers_and_managers();
  void drain_server(size_t index);
  void set_draining(size_t server, bool is_draining);
  TargetId draw_target(size_t server);
  // Runs `after_failure` when the disk works again.
  void fail_disk(TargetId target, Task after_failure);
  void restart_failed_targets(size_t index);

  void inject_server_crash();
  void inject_two_server_crashes();
  void inject_server_pause();
  void inject_server_isolation();
  void inject_all_servers_crash();
  void inject_cluster_power_loss();
  void inject_partition();
  void inject_split();
  void inject_partial_partition();
  void inject_unreachable_server();
  void inject_manager_minority();
  void inject_stale_primary();
  void inject_stale_manager();
  void inject_connection_stall();
  void inject_triggered_fault();
  void inject_connection_reset();
  void inject_slow_network();
  void inject_old_disk();
  void inject_empty_disk();
  void inject_bit_rot();
  void inject_failed_disk();
  void inject_hung_disk();
  void inject_slow_disk();
  void inject_slow_server();
  void inject_full_disk();
  void inject_disk_loss();
  void inject_disk_addition();
  void inject_crash_loop();
  void inject_manager_crash();
  void inject_manager_pause();
  void inject_manager_isolation();
  void inject_manager_absence();
  void inject_client_manager_partition();
  void inject_metadata_outage();
  void inject_metadata_cut();
  void inject_metadata_timeouts();
  void inject_client_crash();
  void inject_client_disconnect();
  void inject_client_pause();
  void inject_client_eviction();
  void inject_client_isolation();
  void inject_long_client_isolation();
  void inject_client_server_partition();
  void inject_server_addition();
  void inject_server_drain();
  void inject_rack_outage();

  SimulatedCluster& cluster_;
  Workload& workload_;
  Random& random_;
  std::vector<FaultKind> enabled_kinds_;
  Duration mean_gap_{};
  std::map<uint64_t, Task> recoveries_;
  uint64_t next_recovery_id_ = 0;
  MessageFilter trigger_;  // The next message that it matches causes a fault.
  bool has_ended_ = false;
  bool is_single_fault_ = false;  // The run has one partition, which permits stricter checks.
  bool has_data_path_faults_ = false;
  bool may_damage_data_ = true;
  bool are_faults_lasting_ = false;
  std::optional<size_t> damaged_server_;
  bool has_bit_rot_ = false;  // It may be latent, so no other server is damaged afterwards.
  std::map<size_t, Duration> disk_repair_times_;  // By server.
  Duration stall_end_time_{};                     // end_faults() does not end a stall.
  std::set<TargetId> failed_disks_;
  std::set<size_t> draining_servers_;
  std::map<size_t, Duration> server_addition_times_;
  // The partitions from all managers that inject_stale_primary() has caused.
  std::map<size_t, Duration> server_partition_end_times_;
  std::map<std::string, TimeInterval> client_partitions_;
  Status status_;
};

}  // namespace seamfs::simulation
