#pragma once

#include <gtest/gtest.h>

#include "server/service/protocol_client.h"
#include "server/service/scripted_manager.h"
#include "server/service/storage_server.h"
#include "shared/common/byte_model.h"
#include "simulation/cluster/simulated_target.h"

namespace seamfs::server {

using namespace std::chrono_literals;
using Windows = std::vector<ByteRange>;

// Three storage servers and a scripted manager. By default one group holds every chunk.
class ServerFixture : public testing::Test {
 protected:
  static constexpr uint64_t kMaxPendingBytes = 4 * kMiB;

  explicit ServerFixture(uint32_t group_count = 1)
      : manager(simulation.add_node("manager", Role::kManager), group_count) {
    for (ServerId id = 0; id < kReplicaCount; ++id) start_server(id);
    simulation.run_for(3s);
  }

  ProtocolClient& add_client(GroupId group = 0, Role role = Role::kClient) {
    const SessionId session = clients.size() + 1;
    manager.set_session_state(session, wire::Session::ACTIVE);
    return clients.emplace_back(simulation, manager.get_map(), session, group, role);
  }
  ProtocolClient& connect_client(GroupId group = 0) {
    ProtocolClient& client = add_client(group);
    client.connect();
    client.send_report();
    return client;
  }

  void set_session_state(const ProtocolClient& client, wire::Session::State state) {
    manager.set_session_state(client.session, state);
    simulation.run_for(50ms);
  }
  // Kills the primary of group 0 and waits until its successor serves.
  void replace_primary() {
    const ServerId primary = get_primary();
    servers.at(primary).node->crash();
    manager.mark_server_down(primary);
    simulation.run_for(2s);
  }
  // While this is set, no mutation of group 0 commits.
  void set_backup_disk_hung(bool is_hung) {
    disks.at((get_primary() + 1) % kReplicaCount).set_hung(is_hung);
    simulation.run_for(100ms);
  }
  [[nodiscard]] ServerId get_primary() const { return manager.get_map().groups.at(0).primary(); }

  struct ServerProcess {
    simulation::SimulatedNode* node = nullptr;
    std::optional<simulation::SimulatedTarget> target;
    std::unique_ptr<StorageServer> server;
    std::optional<Error> fatal_error;
  };

  std::deque<SimulatedDisk> disks;
  simulation::Simulation simulation;
  ScriptedManager manager;
  std::deque<ServerProcess> servers;
  std::deque<ProtocolClient> clients;

 private:
  void start_server(ServerId id) {
    const std::string name = fmt::format("server-{}", id);
    ServerProcess& process = servers.emplace_back();
    process.node = &simulation.add_node(name, Role::kServer);
    Runtime& runtime = process.node->get_runtime();
    const Disk disk =
        process.target.emplace(*process.node, disks.emplace_back(id)).describe_disk(0);
    process.server = std::make_unique<StorageServer>(
        runtime, process.node->get_network(), std::vector{disk},
        ServerOptions{id, name, name, name, {"manager"}, kMaxPendingBytes},
        [&process](const Error& error) { process.fatal_error = error; });
    runtime.run_exclusive([&] { process.server->start(); });
  }
};

// Adds three sessions that have reported to the primary.
class ThreeSessionFixture : public ServerFixture {
 protected:
  ProtocolClient& first = connect_client();
  ProtocolClient& second = connect_client();
  ProtocolClient& third = connect_client();
};

}  // namespace seamfs::server
