#include <gmock/gmock.h>

#include "manager/service/manager_fixture.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ServerTest : public ManagerTest {
 protected:
  // Lists the servers that any published update has shown as down.
  void SetUp() override {
    ManagerTest::SetUp();
    simulation.get_fabric().set_observer([this](const MessageView& message) {
      const wire::MapUpdate& update = message.header.manager_response().map_update();
      for (const wire::Target& server : update.targets()) {
        if (server.is_up()) continue;
        failed_servers.insert(server.id());
        if (message.destination == "client") ++down_update_count;
      }
    });
  }

  void add_report(ServerId reporter, ServerId suspect) {
    wire::Member& member = *servers[reporter]->failure_reports.emplace_back().mutable_suspect();
    member.set_target(suspect);
    member.set_incarnation(get_server(suspect).incarnation());
  }
  void break_link(ServerId first, ServerId second) {
    add_report(first, second);
    add_report(second, first);
  }
  const wire::Target& get_server(ServerId id) { return client->map.targets.at(id); }

  std::set<ServerId> failed_servers;
  int down_update_count = 0;
};

TEST_F(ServerTest, OneReportAndResetConnectionMovePrimariesInSameUpdate) {
  servers[2]->node.crash();
  add_report(0, 2);
  ASSERT_TRUE(simulation.run_until([&] { return !get_server(2).is_up(); }, 600ms));
  for (const auto& [id, group] : client->map.groups) {
    EXPECT_TRUE(group.lease_epoch() == 0 || group.primary() != 2) << "group=" << id;
  }
}

TEST_F(ServerTest, TwoReportsOutweighHeartbeats) {
  add_report(0, 2);
  add_report(1, 2);
  simulation.run_for(800ms);
  EXPECT_THAT(failed_servers, ElementsAre(2));
  simulation.run_for(10s);
  EXPECT_EQ(down_update_count, 1);
  EXPECT_TRUE(has_problem("server 2 reaches the manager"));

  servers[0]->failure_reports.clear();
  servers[1]->failure_reports.clear();
  EXPECT_TRUE(simulation.run_until([&] { return get_server(2).is_up(); }));
}

TEST_F(ServerTest, ServersCutOffFromPeersTakeNoHealthyOneDown) {
  for (const ServerId healthy : {2, 3, 4, 5}) {
    break_link(0, healthy);
    break_link(1, healthy);
  }
  simulation.run_for(30s);
  EXPECT_THAT(failed_servers, ElementsAre(0, 1));
}

TEST_F(ServerTest, BrokenLinkTakesOneEndDownAndFlapsSlowly) {
  break_link(1, 4);
  simulation.run_for(120s);
  EXPECT_THAT(failed_servers, ElementsAre(4));
  EXPECT_LE(down_update_count, 13);
  EXPECT_TRUE(get_server(4).is_out());
}

TEST_F(ServerTest, FirstGrantHasIncarnation) {
  const TestPeer& server = add_server(6);
  ASSERT_TRUE(simulation.run_until([&] { return server.server_grant.revision_key() != 0; }));
  EXPECT_EQ(server.server_grant.incarnation(), 1);
  EXPECT_EQ(server.map.targets.at(6).incarnation(), 1);
}

TEST_F(ServerTest, SilentServerGoesDownThenOutAndReturnsWithNewIncarnation) {
  servers[5]->node.lose_power();
  ASSERT_TRUE(simulation.run_until([&] { return !get_server(5).is_up(); }));
  EXPECT_FALSE(get_server(5).is_out());
  ASSERT_TRUE(simulation.run_until([&] { return get_server(5).is_out(); }, 70s));

  add_server(5);
  ASSERT_TRUE(simulation.run_until([&] { return get_server(5).is_up(); }));
  EXPECT_EQ(get_server(5).incarnation(), 2);
  EXPECT_FALSE(get_server(5).is_out());
}

TEST_F(ServerTest, PauseOfAllManagersAccusesNobody) {
  for (const auto& process : managers) process.node->pause();
  simulation.run_for(30s);
  for (const auto& process : managers) process.node->resume();
  simulation.run_for(20s);
  EXPECT_THAT(failed_servers, IsEmpty());
  EXPECT_EQ(client->last_error_code, 0);
}

TEST_F(ServerTest, LeaderCutOffFromPeersResignsAndAccusesNobody) {
  const uint32_t old_leader = wait_for_leader();
  simulation.get_fabric().isolate_node(managers[old_leader].node->get_name());
  simulation.run_for(30s);
  EXPECT_NE(wait_for_leader(), old_leader);
  EXPECT_THAT(failed_servers, IsEmpty());
  EXPECT_FALSE(servers[0]->has_lease_lapsed);
}

TEST_F(ServerTest, LeaderCutOffResignsAlsoAfterItHasMarkedAllServersDown) {
  auto& fabric = simulation.get_fabric();
  for (const auto& manager : managers) fabric.isolate_node(manager.node->get_name());
  simulation.run_for(120s);
  const uint32_t old_leader = wait_for_leader();
  fabric.heal_partitions();
  fabric.isolate_node(managers[old_leader].node->get_name());
  simulation.run_for(60s);
  EXPECT_NE(wait_for_leader(), old_leader);
}

TEST_F(ServerTest, SecondProcessWithSameIdIsRefusedAndReported) {
  TestPeer& duplicate = add_server(3, "duplicate");
  simulation.run_for(10s);
  EXPECT_EQ(duplicate.last_error_code, EAGAIN);
  EXPECT_EQ(get_server(3).incarnation(), 1);
  EXPECT_TRUE(has_problem("both use server ID 3"));

  servers[3]->node.pause();
  ASSERT_TRUE(simulation.run_until([&] { return get_server(3).address() == "duplicate"; }));
  servers[3]->node.resume();
  restart_leader();
  simulation.run_for(10s);
  EXPECT_EQ(servers[3]->last_error_code, EEXIST);
  EXPECT_EQ(get_server(3).incarnation(), 2);
}

TEST(DiskCommandTest, SecondProcessWithSameIdGetsNoDiskCommand) {
  ManagerCluster cluster;
  cluster.options.trash_retention = 24h;
  cluster.start_cluster();
  cluster.add_server(3, "duplicate");
  cluster.simulation.run_for(2s);
  std::set<std::string> recipients;
  cluster.simulation.get_fabric().set_observer([&recipients](const MessageView& message) {
    if (message.header.manager_response().disk_command().has_measure_files()) {
      recipients.emplace(message.destination);
    }
  });
  cluster.create_inode(kRootInode, "file");
  ASSERT_EQ(cluster.get_error_code(make_remove(kRootInode, "file")), 0);
  cluster.simulation.run_for(10s);
  EXPECT_TRUE(recipients.contains("server-3"));
  EXPECT_FALSE(recipients.contains("duplicate"));
}

TEST_F(ServerTest, SecondProcessWithSameIdReplacesNoServerAtAFailover) {
  add_server(3, "duplicate");
  for (int count = 0; count < 10; ++count) {
    restart_leader();
    simulation.run_for(5s);
    ASSERT_EQ(get_server(3).address(), "server-3");
  }
}

TEST_F(ServerTest, NewDiskAtTheIndexOfARemovedOneIsNotDrained) {
  auto& reports = *servers[3]->heartbeat->mutable_targets();
  const auto add_disk = [&](uint64_t disk_id) {
    wire::TargetReport& report = *reports.Add();
    report.set_disk_index(1);
    report.set_disk_id(disk_id);
    simulation.run_for(20s);
  };
  const auto remove_disk = [&] {
    reports.RemoveLast();
    simulation.run_for(5s);
    wire::ManagerRequest request;
    request.mutable_remove_server()->set_server(3);
    EXPECT_FALSE(call_manager(*admin, request).has_error());
  };
  const auto get_disk = [&] { return client->map.targets.at(make_target_id(3, 1)); };
  add_disk(1);
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(3);
  request.mutable_set_draining()->set_disk_index(1);
  request.mutable_set_draining()->set_is_draining(true);
  ASSERT_FALSE(call_manager(*admin, request).has_error());
  remove_disk();
  add_disk(1);
  EXPECT_TRUE(get_disk().is_draining());
  remove_disk();
  add_disk(2);
  ASSERT_TRUE(get_disk().is_up());
  EXPECT_FALSE(get_disk().is_draining());
}

TEST_F(ServerTest, NewLeaderDoesNotRefuseToRemoveADeadServer) {
  for (ServerId id = 1; id < servers.size(); ++id) servers[id]->node.crash();
  simulation.run_for(3600ms);  // The leader has resigned after 3 s without most servers.
  wire::ManagerRequest request;
  request.mutable_remove_server()->set_server(1);
  int error_code = EAGAIN;
  for (int attempt = 0; attempt < 100 && error_code == EAGAIN; ++attempt) {
    error_code = call_manager(*admin, request).error().code();
    simulation.run_for(200ms);
  }
  EXPECT_EQ(error_code, 0);
}

TEST_F(ServerTest, GroupWithDifferingReplicasKeepsItsTargets) {
  simulation.run_for(2s);
  const wire::Group group = client->map.groups.at(0);
  const auto has_moved = [&] {
    return !std::ranges::equal(client->map.groups.at(0).targets(), group.targets());
  };
  wire::TargetReport& report = *servers[group.primary()]->heartbeat->mutable_targets(0);
  report.add_inconsistent_inodes(create_inode(kRootInode, "file"));
  simulation.run_for(2s);
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(group.targets(1));
  request.mutable_set_draining()->set_is_draining(true);
  ASSERT_FALSE(call_manager(*admin, request).has_error());
  add_server(6);
  ASSERT_FALSE(simulation.run_until(has_moved, 15s));
  restart_leader();
  ASSERT_FALSE(simulation.run_until(has_moved, 15s));
  report.clear_inconsistent_inodes();
  EXPECT_TRUE(simulation.run_until(has_moved, 15s));
}

// Servers 0 to 2 of five share a failure domain.
class LargeDomainTest : public ManagerTest {
 protected:
  void SetUp() override {
    options.initial_server_count = 5;
    for (uint32_t index = 0; index < managers.size(); ++index) start_manager(index);
    for (const ServerId id : {0, 1, 2}) add_server(id).heartbeat->set_host("rack");
    for (const ServerId id : {3, 4}) add_server(id);
    client = &add_client("client");
    simulation.run_for(15s);
  }

  size_t count_down_targets() {
    return std::ranges::count_if(client->map.targets,
                                 [](const auto& entry) { return !entry.second.is_up(); });
  }
};

TEST_F(LargeDomainTest, ServersOfOneSilentDomainAreMarkedDown) {
  const uint32_t leader = wait_for_leader();
  for (const ServerId id : {0, 1, 2}) servers[id]->node.pause();
  simulation.run_for(8s);
  EXPECT_EQ(count_down_targets(), 3);
  EXPECT_EQ(wait_for_leader(), leader);
}

TEST_F(LargeDomainTest, ManagerThatHearsOneSmallDomainMarksNoServerDown) {
  for (const ServerId id : {0, 1, 2, 3}) servers[id]->node.pause();
  simulation.run_for(30s);
  EXPECT_EQ(count_down_targets(), 0);
}

TEST_F(LargeDomainTest, SilentDomainIsMarkedDownBesideAnotherSilentServer) {
  add_server(5).heartbeat->set_host("rack");
  add_server(6);
  simulation.run_for(15s);
  for (const ServerId id : {0, 1, 2, 5, 6}) servers[id]->node.pause();
  simulation.run_for(30s);
  EXPECT_EQ(count_down_targets(), 5);
}

TEST_F(LargeDomainTest, ManagerThatMissesMostServersOfOtherDomainsMarksNoServerDown) {
  for (const ServerId id : {5, 6}) add_server(id);
  simulation.run_for(15s);
  for (const ServerId id : {0, 1, 2, 5, 6}) servers[id]->node.pause();
  simulation.run_for(30s);
  EXPECT_EQ(count_down_targets(), 0);
}

TEST_F(ServerTest, AdminSettingsSurviveFailover) {
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(1);
  request.mutable_set_draining()->set_is_draining(true);
  EXPECT_FALSE(call_manager(*admin, request).has_error());
  request.mutable_start_scrub();
  EXPECT_FALSE(call_manager(*admin, request).has_error());
  request.mutable_remove_server()->set_server(1);
  EXPECT_EQ(call_manager(*admin, request).error().code(), EBUSY);
  request.mutable_remove_server()->set_server(99);
  EXPECT_EQ(call_manager(*admin, request).error().code(), ENOENT);

  restart_leader();
  simulation.run_for(5s);
  EXPECT_TRUE(get_server(1).is_draining());
  EXPECT_EQ(servers[0]->server_grant.scrub_generation(), 1);
}

}  // namespace
}  // namespace seamfs::simulation
