#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <array>
#include <deque>

#include "manager/service/manager.h"
#include "manager/service/test_peer.h"
#include "simulation/metadata/simulated_metadata.h"

namespace seamfs::simulation {

using namespace std::chrono_literals;

wire::NamespaceRequest make_create(InodeId parent, const std::string& name,
                                   uint32_t mode = S_IFREG | 0644, bool is_exclusive = true);
wire::NamespaceRequest make_lookup(InodeId parent, const std::string& name);
wire::NamespaceRequest make_get_inode(InodeId inode);
wire::NamespaceRequest make_remove(InodeId parent, const std::string& name,
                                   bool is_directory = false);
wire::NamespaceRequest make_rename(InodeId parent, const std::string& name, InodeId new_parent,
                                   const std::string& new_name);
wire::NamespaceRequest make_truncate(InodeId inode, uint64_t size);
uint64_t send_call(TestPeer& peer, const wire::NamespaceRequest& call);

// Three managers, a simulated metadata store and TestPeers.
class ManagerCluster {
 public:
  explicit ManagerCluster(uint64_t seed = 1);

  // Starts the managers, the servers, `admin` and `client`, and waits until they are served.
  void start_cluster(uint32_t server_count = 6);
  void start_manager(uint32_t index);
  void crash_manager(uint32_t index);
  // Waits until exactly one running manager leads, and returns its index.
  uint32_t wait_for_leader();
  // Crashes the leader and starts it again.
  void restart_leader();

  TestPeer& add_peer(const std::string& name, Role role);
  TestPeer& add_server(ServerId id, const std::string& name = "");
  TestPeer& add_client(const std::string& name);

  wire::ManagerResponse wait_for_response(TestPeer& peer, uint64_t request_id);
  wire::ManagerResponse call_manager(TestPeer& peer, const wire::ManagerRequest& request) {
    return wait_for_response(peer, peer.send_request(request));
  }
  // These use `client`.
  wire::NamespaceReply call_namespace(const wire::NamespaceRequest& call);
  int get_error_code(const wire::NamespaceRequest& call);
  InodeId create_inode(InodeId parent, const std::string& name, uint32_t mode = S_IFREG | 0644) {
    return call_namespace(make_create(parent, name, mode)).inode().id();
  }
  std::vector<std::string> list_directory(InodeId directory);

  wire::ClusterStatus get_status();
  [[nodiscard]] bool has_problem(std::string_view text);
  [[nodiscard]] size_t count_keys(std::string_view prefix) const;

  struct ManagerProcess {
    SimulatedNode* node = nullptr;
    std::unique_ptr<MetadataStore> store;
    std::unique_ptr<Manager> manager;
  };

  Simulation simulation;
  SimulatedMetadata metadata;
  ManagerOptions options{.cluster_id = "test", .group_count = 12};
  std::array<ManagerProcess, 3> managers;
  std::deque<TestPeer> peers;
  std::map<ServerId, TestPeer*> servers;
  TestPeer* admin = nullptr;
  TestPeer* client = nullptr;
};

class ManagerTest : public testing::Test, public ManagerCluster {
 protected:
  void SetUp() override { start_cluster(); }
};

}  // namespace seamfs::simulation
