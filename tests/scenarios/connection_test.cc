// The connections and map transfers that a large cluster cannot afford for every node.

#include <set>

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

class ConnectionTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(cluster.connect_clients()); }

  std::set<std::string> contacted_servers;
  std::set<std::pair<std::string, uint64_t>> heartbeat_connections;  // Sender and generation.
  size_t report_count = 0;
  size_t snapshot_count = 0;
  size_t sent_group_count = 0;
  SimulatedCluster cluster{
      {.server_count = 8,
       .client_count = 1,
       .manager = {.group_count = 8, .stripes = {.is_enabled = true, .max_file_group_count = 2}}}};
};

TEST_F(ConnectionTest, ClientStaysConnectedOnlyToPrimariesOfItsFiles) {
  cluster.add_message_observer([this](const MessageView& message) {
    if (message.header.has_client_batch()) contacted_servers.emplace(message.destination);
  });
  ASSERT_OK(cluster.connect_client(0));
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, {0, 8 * kChunkBytes}));
  cluster.run_for(10s);
  const std::set<std::string> primaries = contacted_servers;
  EXPECT_EQ(primaries.size(), 2);

  // The new primary of another group gets no message.
  size_t other_server = 0;
  while (primaries.contains(get_server_name(other_server))) ++other_server;
  cluster.start_server(other_server);
  cluster.run_for(20s);
  EXPECT_EQ(contacted_servers, primaries);
}

// The pause stands for handshakes that are queued behind those of many clients.
TEST_F(ConnectionTest, PeersWaitForARestartedServerThatAcceptsThemLate) {
  ASSERT_TRUE(cluster.wait_for_full_replication());
  const uint64_t incarnation = cluster.get_map().targets.at(0).incarnation() + 1;
  cluster.add_message_observer([=, this](const MessageView& message) {
    const wire::PeerMessage& peer_message = message.header.peer_message();
    if (peer_message.has_heartbeat() && peer_message.receiver().incarnation() == incarnation) {
      if (heartbeat_connections.empty()) cluster.get_server_node(0).pause();
      heartbeat_connections.emplace(message.source, peer_message.connection_generation());
    }
    const auto& suspect = message.header.manager_request().failure_report().suspect();
    if (suspect.incarnation() == incarnation) ++report_count;
  });
  cluster.stop_server(0);
  cluster.start_server(0);
  ASSERT_TRUE(cluster.run_until([&] { return !heartbeat_connections.empty(); }));
  cluster.run_for(1s);
  const size_t connection_count = heartbeat_connections.size();
  cluster.run_for(12s);
  EXPECT_EQ(heartbeat_connections.size(), connection_count);
  EXPECT_EQ(report_count, 0);
  cluster.run_for(3s);
  EXPECT_GT(report_count, 0);
}

TEST_F(ConnectionTest, ManagerFailoverResendsNoGroups) {
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, {0, kChunkBytes}));
  cluster.run_for(10s);
  cluster.add_message_observer([this](const MessageView& message) {
    const wire::MapUpdate& update = message.header.manager_response().map_update();
    if (update.is_snapshot()) ++snapshot_count;
    sent_group_count += update.groups_size();
  });
  cluster.stop_manager(cluster.find_leader().value());
  cluster.run_for(10s);
  EXPECT_EQ(snapshot_count, 9);
  EXPECT_EQ(sent_group_count, 0);
  ASSERT_OK(save_range(file, {0, 2 * kChunkBytes}, 2));
}

}  // namespace
}  // namespace seamfs::simulation
