#pragma once

#include "scenarios/scenario.h"
#include "simulation/cluster/recovery_command.h"

namespace seamfs::simulation {

// A cluster with stripes and a trash, two clients and an admin.
struct AdminScenario {
  using Call = wire::NamespaceRequest;
  static constexpr size_t kAdmin = 2;

  explicit AdminScenario(uint64_t seed = 1)
      : cluster({.seed = seed,
                 .server_count = 6,
                 .manager = {.group_count = 4, .trash_retention = 1h},
                 .admin_client_index = kAdmin}) {
    SEAMFS_CHECK(cluster.connect_clients().has_value());
  }

  static Call make_call(InodeId inode, const std::string& name = "") {
    Call call;
    call.set_inode(inode);
    call.set_name(name);
    return call;
  }
  int get_error(const Call& call, size_t node = 0) {
    return get_error_code(execute_call(cluster, node, call));
  }
  Result<wire::Inode> create_entry(InodeId directory, const std::string& name, uint32_t type) {
    Call call = make_call(directory, name);
    call.mutable_create()->set_mode(type | 0777);
    const auto reply = execute_call(cluster, 0, call);
    SEAMFS_RETURN_IF_ERROR(reply);
    return reply->inode();
  }
  std::vector<wire::AuditEvent> list_events(const std::string& action) {
    Call call;
    call.mutable_list_events();
    const wire::NamespaceReply reply = execute_call(cluster, kAdmin, call).value();
    std::vector<wire::AuditEvent> events;
    for (const wire::AuditEvent& event : reply.events()) {
      if (event.action() == action) events.push_back(event);
    }
    return events;
  }

  void restart_managers() {
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  }
  // Replaces all processes.
  void restart_cluster() {
    for (size_t index = 0; index < cluster.get_server_count(); ++index) {
      cluster.stop_server(index, StopMode::kPowerLoss);
    }
    restart_managers();
    for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.start_server(index);
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.connect_clients());
  }
  std::string read_backup() {
    cluster.run_for(1s);
    for (TargetId target = 0;; ++target) {
      const auto& files = cluster.get_disk(target).get_image().metadata_files;
      if (files.contains("backup")) return files.at("backup");
    }
  }
  // Loses etcd and the disks' backups. Replaces the clients.
  void recover_from_file(const std::string& backup) {
    cluster.get_metadata().restore({});
    cluster.run_for(1s);
    cluster.remove_backups();
    const PendingCall<wire::RecoveryReport> recovery(cluster);
    command.emplace(cluster).start({backup}, recovery.make_callback());
    EXPECT_TRUE(recovery.wait_for_result());
    EXPECT_TRUE(cluster.connect_clients());
  }

  SimulatedCluster cluster;
  std::optional<RecoveryCommand> command;
};

}  // namespace seamfs::simulation
