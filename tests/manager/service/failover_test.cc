#include "manager/service/manager_fixture.h"
#include "manager/service/storage/keys.h"
#include "shared/cluster/file_layout.h"

namespace seamfs::simulation {
namespace {

class FailoverTest : public ManagerTest {
 protected:
  Revision create_file_and_get_revision(const std::string& name) {
    return call_namespace(make_create(kRootInode, name)).inode().layout().creation_revision();
  }
  // Restarts all managers on `contents`, and all servers but the last `missing_count`.
  void start_cold(SimulatedMetadata::Contents contents, uint32_t missing_count) {
    for (uint32_t index = 0; index < managers.size(); ++index) crash_manager(index);
    metadata.restore(std::move(contents));
    for (uint32_t index = 0; index < managers.size(); ++index) start_manager(index);
    for (auto& [id, server] : servers) {
      const Revision seen_revision = server->map.revision;
      server->node.crash();
      if (id + missing_count >= servers.size()) continue;
      add_server(id).heartbeat->set_newest_seen_revision(seen_revision);
    }
  }
};

TEST_F(FailoverTest, LeasesOutlastLossOfLeader) {
  simulation.run_for(3s);
  const uint32_t paused_leader = wait_for_leader();
  managers[paused_leader].node->pause();
  create_inode(kRootInode, "first");
  managers[paused_leader].node->resume();
  simulation.run_for(3s);
  restart_leader();
  create_inode(kRootInode, "second");
  simulation.run_for(15s);

  for (const TestPeer& peer : peers) EXPECT_FALSE(peer.has_lease_lapsed) << peer.node.get_name();
  EXPECT_EQ(get_status().manager_statistics().term(), 3);
}

TEST_F(FailoverTest, ServersCanVerifyCreationSignatureAfterColdStart) {
  const wire::Inode file = call_namespace(make_create(kRootInode, "file")).inode();
  start_cold(metadata.get_contents(), 0);
  simulation.run_for(5s);
  const uint64_t key = servers[0]->server_grant.revision_key();
  EXPECT_NE(key, 0);
  EXPECT_EQ(file.layout().signature(), sign_layout(key, decode_layout(file.layout())).signature);
}

TEST_F(FailoverTest, ColdStartDoesNotWaitForMissingServer) {
  const InodeId file = create_inode(kRootInode, "file");
  start_cold(metadata.get_contents(), 1);
  EXPECT_EQ(call_namespace(make_lookup(kRootInode, "file")).inode().id(), file);
}

TEST_F(FailoverTest, ColdStartWithoutServersWaitsAndSaysSo) {
  start_cold(metadata.get_contents(), 6);
  EXPECT_TRUE(has_problem("0 of 6 servers"));
}

TEST_F(FailoverTest, RefusesStateOlderThanServersHaveSeen) {
  const SimulatedMetadata::Contents old_contents = metadata.get_contents();
  create_inode(kRootInode, "lost");
  simulation.run_for(1s);
  start_cold(old_contents, 1);
  simulation.run_for(30s);

  EXPECT_TRUE(has_problem("refuses to serve"));
  EXPECT_EQ(get_error_code(make_create(kRootInode, "new")), ENOTRECOVERABLE);
  SimulatedMetadata::Contents contents = metadata.get_contents();
  contents[keys::kHead] = old_contents.at(keys::kHead);
  EXPECT_EQ(contents, old_contents);
}

TEST_F(FailoverTest, LateReportOfLostRevisionEndsService) {
  const SimulatedMetadata::Contents old_contents = metadata.get_contents();
  const Revision lost_revision = create_file_and_get_revision("lost");
  start_cold(old_contents, 1);
  for (int index = 0; index < 10; ++index) create_inode(kRootInode, std::to_string(index));
  ASSERT_GT(create_file_and_get_revision("last"), lost_revision);
  restart_leader();
  create_inode(kRootInode, "after-takeover");

  TestPeer& late_server = add_server(servers.size() - 1);
  late_server.heartbeat->set_newest_seen_revision(lost_revision);
  simulation.run_for(5s);
  EXPECT_EQ(get_error_code(make_create(kRootInode, "new")), ENOTRECOVERABLE);
  EXPECT_EQ(late_server.map.revision, 0);
}

TEST_F(FailoverTest, LateReportOfKeptRevisionIsAccepted) {
  const Revision kept_revision = create_file_and_get_revision("kept");
  start_cold(metadata.get_contents(), 1);
  create_inode(kRootInode, "first");
  TestPeer& late_server = add_server(servers.size() - 1);
  late_server.heartbeat->set_newest_seen_revision(kept_revision);
  simulation.run_for(5s);
  EXPECT_EQ(get_error_code(make_create(kRootInode, "second")), 0);
  EXPECT_GT(late_server.map.revision, kept_revision);
}

TEST_F(FailoverTest, RefusesEmptyStoreUnderRunningManagers) {
  simulation.run_for(1s);
  metadata.restore({});
  simulation.run_for(10s);
  EXPECT_TRUE(has_problem("refuses to serve"));
  EXPECT_EQ(metadata.get_contents().size(), 1);
}

TEST_F(FailoverTest, DoesNotClaimStoreOfAnotherCluster) {
  options.cluster_id = "other";
  start_cold(metadata.get_contents(), 0);
  simulation.run_for(1s);
  const uint64_t write_count = metadata.get_write_count();
  simulation.run_for(10s);
  EXPECT_EQ(metadata.get_write_count(), write_count);
}

void inject_fault(ManagerCluster& cluster) {
  const uint64_t draw = cluster.simulation.get_random().generate();
  const uint32_t index = draw / 64 % cluster.managers.size();
  const Duration duration = 1ms * (draw / 256 % 2500);
  Runtime& runtime = cluster.admin->node.get_runtime();
  SimulatedNode* node = cluster.managers[index].node;
  // The fault hits while the call that was just sent is in progress.
  cluster.simulation.run_for(1us * (draw / 1'000'000 % 6000));
  if (draw % 32 == 0) {
    cluster.crash_manager(index);
    cluster.start_manager(index);
  } else if (draw % 32 == 1) {
    node->pause();
    runtime.schedule(duration, [node] { node->resume(); });
  } else if (draw % 32 == 2) {
    cluster.metadata.set_cut_off(index, true);
    runtime.schedule(duration, [&cluster, index] { cluster.metadata.set_cut_off(index, false); });
  } else if (draw % 32 == 3) {
    cluster.simulation.get_fabric().reset_connections("client");
  }
}

// Performs a random call on the root directory, and compares it with `expected_inodes`.
void check_random_call(ManagerCluster& cluster, std::map<std::string, InodeId>& expected_inodes,
                       InodeId& last_inode) {
  const uint64_t draw = cluster.simulation.get_random().generate();
  const std::string name = std::to_string(draw % 5);
  const std::string new_name = std::to_string(draw / 5 % 5);
  const std::array calls = {make_create(kRootInode, name), make_remove(kRootInode, name),
                            make_rename(kRootInode, name, kRootInode, new_name),
                            make_lookup(kRootInode, name)};
  const wire::NamespaceRequest& call = calls.at(draw / 25 % calls.size());
  const uint64_t request_id = send_call(*cluster.client, call);
  inject_fault(cluster);
  const wire::ManagerResponse response = cluster.wait_for_response(*cluster.client, request_id);

  const bool exists = expected_inodes.contains(name);
  const int expected_code = call.has_create() ? (exists ? EEXIST : 0) : (exists ? 0 : ENOENT);
  ASSERT_EQ(response.error().code(), expected_code) << call.DebugString();
  if (expected_code != 0) return;
  if (call.has_create()) expected_inodes[name] = ++last_inode;
  const InodeId inode = expected_inodes[name];
  ASSERT_EQ(response.namespace_reply().inode().id(), inode);
  if (call.has_remove() || call.has_rename()) expected_inodes.erase(name);
  if (call.has_rename()) expected_inodes[new_name] = inode;
}

TEST(FailoverModelTest, CallsTakeEffectExactlyOnceUnderFaults) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ManagerCluster cluster(seed);
    cluster.options.session_timeout = 60s;
    cluster.options.cache_bytes = seed % 2 == 0 ? kKiB : kMiB;
    cluster.start_cluster(3);
    cluster.metadata.set_faults({.timeout_probability = 0.03, .stale_read_probability = 0.2});
    std::map<std::string, InodeId> expected_inodes;
    InodeId last_inode = kRootInode;
    for (int step = 0; step < 200; ++step) {
      ASSERT_NO_FATAL_FAILURE(check_random_call(cluster, expected_inodes, last_inode));
    }
    EXPECT_EQ(cluster.list_directory(kRootInode).size(), expected_inodes.size());
  }
}

TEST(FleetTest, ThousandClientsCreateOneFileAndSurviveFailover) {
  ManagerCluster cluster;
  cluster.options.group_count = 2400;
  cluster.start_cluster(300);
  std::vector<std::pair<TestPeer*, uint64_t>> calls;
  wire::ManagerRequest open;
  open.mutable_open_session();
  for (int index = 0; index < 1000; ++index) {
    TestPeer& peer = cluster.add_peer(fmt::format("client-{}", index), Role::kClient);
    peer.keeps_map = false;
    calls.emplace_back(&peer, peer.send_request(open));
  }
  for (const auto& [peer, id] : calls) cluster.wait_for_response(*peer, id);
  for (auto& [peer, id] : calls) {
    id = send_call(*peer, make_create(kRootInode, "survey", S_IFREG | 0644, false));
  }
  int created_count = 0;
  for (const auto& [peer, id] : calls) {
    const wire::NamespaceReply reply = cluster.wait_for_response(*peer, id).namespace_reply();
    ASSERT_EQ(reply.inode().id(), kRootInode + 1);
    created_count += reply.is_created() ? 1 : 0;
  }
  EXPECT_EQ(created_count, 1);

  cluster.restart_leader();
  cluster.simulation.run_for(5s);
  const uint64_t write_count = cluster.metadata.get_write_count();
  cluster.simulation.run_for(10s);
  EXPECT_LE(cluster.metadata.get_write_count() - write_count, 45);
  EXPECT_EQ(cluster.get_status().manager_statistics().sessions(), 1001);
  EXPECT_EQ(cluster.get_status().problems_size(), 0);
}

}  // namespace
}  // namespace seamfs::simulation
