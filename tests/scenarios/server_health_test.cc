// What the manager decides and advises about servers that flap, are cut off or are dead.
#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "scenarios/scenario.h"
#include "shared/cluster/stripe_set_loss.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 8;
constexpr ByteRange kSurveyRange{0, 8 * kRecordBytes};

// The parameter tells whether the rule under test is enabled.
class ServerHealthTest : public testing::TestWithParam<bool> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = kServerCount, .client_count = 1};
    options.manager.group_count = 24;
    options.manager.replacement_timeout = 8s;
    options.manager.stripes.is_enabled = true;
    options.manager.stripes.parity_count = 2;
    return options;
  }

  void SetUp() override { ASSERT_OK(save_range(file, kSurveyRange)); }

  // The manager still hears these servers.
  void cut_from_peers(const std::vector<ServerId>& servers) {
    for (const ServerId server : servers) {
      for (ServerId peer = 0; peer < kServerCount; ++peer) {
        if (peer == server) continue;
        cluster.get_fabric().partition_nodes(get_server_name(server), get_server_name(peer));
      }
    }
  }

  [[nodiscard]] int64_t count_targets(bool (wire::Target::*has_state)() const) const {
    return std::ranges::count_if(std::views::values(cluster.get_map().targets), has_state);
  }

  // Returns the most targets that were out at a time.
  int64_t flap_servers(const std::vector<ServerId>& servers) {
    int64_t max_out_count = 0;
    const auto wait_for_up_count = [&](int64_t up_count) {
      EXPECT_TRUE(cluster.run_until([&] {
        max_out_count = std::max(max_out_count, count_targets(&wire::Target::is_out));
        return count_targets(&wire::Target::is_up) == up_count;
      }));
    };
    for (int round = 0; round < 7; ++round) {
      cut_from_peers(servers);
      wait_for_up_count(int64_t{kServerCount} - std::ssize(servers));
      cluster.get_fabric().heal_partitions();
      wait_for_up_count(kServerCount);
      if (max_out_count > 0) break;
      cluster.run_for(2s);
    }
    return max_out_count;
  }

  // Most pauses are below the silence timeout of peers. After 10 s, some exceed it.
  void starve_server(ServerId server, Duration start_time) {
    Random& random = cluster.get_random();
    const bool is_long = cluster.get_time() > start_time + 10s && random.draw_boolean(0.05);
    const Duration pause = is_long ? 1500ms : random.draw_duration(200ms, 700ms);
    cluster.get_server_node(server).pause();
    cluster.schedule(pause, [=, this] { cluster.get_server_node(server).resume(); });
    cluster.schedule(pause + 1s, [=, this] { starve_server(server, start_time); });
  }

  bool is_loss_offered() {
    const wire::ClusterStatus status = administrator.get_status();
    return !status.waiting_groups().empty() ||
           std::ranges::any_of(status.degraded_stripe_sets(), &wire::DegradedStripeSet::has_loss);
  }

  bool is_client_network_blamed() {
    return std::ranges::any_of(administrator.get_status().problems(), [](const auto& text) {
      return text.contains("only through another node");
    });
  }

  SimulatedCluster cluster{make_options()};
  ClusterOperator administrator{cluster};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
};

INSTANTIATE_TEST_SUITE_P(Rule, ServerHealthTest, testing::Bool());

TEST_F(ServerHealthTest, OnlyServerThatFlapsIsReplaced) { EXPECT_EQ(flap_servers({1}), 1); }

TEST_P(ServerHealthTest, ServersThatFlapTogetherAreNotReplaced) {
  const DisabledRule rule(GetParam() ? "" : "L11.flapping");
  EXPECT_EQ(flap_servers({1, 2, 3}) == 0, GetParam());
  EXPECT_FALSE(is_loss_offered());
  ASSERT_OK(verify_range(file, kSurveyRange));
  EXPECT_TRUE(cluster.wait_for_full_replication());
}

TEST_P(ServerHealthTest, ServersThatAllLackCpuTimeKeepTheirGroups) {
  const DisabledRule rule(GetParam() ? "" : "R2.overload");
  for (ServerId server = 0; server < kServerCount; ++server) {
    starve_server(server, cluster.get_time());
  }
  const auto is_degraded = [this] {
    return !cluster.is_fully_replicated() || count_targets(&wire::Target::is_slow) > 0;
  };
  EXPECT_EQ(cluster.run_until(is_degraded, 60s), !GetParam());
}

TEST_F(ServerHealthTest, MembersThatAreOutButUpAreNotMissing) {
  ClusterMap map = cluster.get_map();
  const wire::StripeSet& set = map.stripe_sets.begin()->second;
  for (const TargetId id : {1, 2, 3}) map.targets.at(id).set_is_out(true);
  EXPECT_FALSE(may_hide_stripes(map, set));
  for (const TargetId id : {1, 2, 3}) map.targets.at(id).set_is_up(false);
  EXPECT_TRUE(has_more_losses_than_parity(map, set));
}

TEST_P(ServerHealthTest, LossOfRunningServersIsNeitherOfferedNorAccepted) {
  const DisabledRule rule(GetParam() ? "" : "R7.running");
  const auto& targets = file.get_group(0).targets();
  const std::vector<ServerId> servers(targets.begin(), targets.end());
  cut_from_peers(servers);
  ASSERT_TRUE(cluster.run_until(
      [&] { return count_targets(&wire::Target::is_out) == std::ssize(servers); }));
  cluster.run_for(5s);
  EXPECT_EQ(is_loss_offered(), !GetParam());
  if (!GetParam()) return;
  EXPECT_FALSE(administrator.accept_loss());
  for (const ServerId server : servers) cluster.stop_server(server);
  cluster.run_for(5s);
  EXPECT_TRUE(is_loss_offered());
  EXPECT_TRUE(administrator.accept_loss());
}

TEST_F(ServerHealthTest, DeadServerIsNotBlamedOnTheNetworkOfClients) {
  const ServerId server = get_server_id(file.get_group(0).primary());
  cluster.get_fabric().partition_nodes(get_client_name(0), get_server_name(server));
  ASSERT_OK(save_range(file, get_record_range(0)));
  cluster.run_for(2s);
  ASSERT_TRUE(is_client_network_blamed());
  cluster.stop_server(server);
  cluster.get_fabric().heal_partitions();
  cluster.run_for(5s);
  EXPECT_FALSE(is_client_network_blamed());
  cluster.start_server(server);
  cluster.run_for(2s);
  EXPECT_FALSE(is_client_network_blamed());
}

TEST_F(ServerHealthTest, ForwardedPathSurvivesEachRelayAndEndsWithThePartition) {
  const ServerId primary = get_server_id(file.get_group(0).primary());
  cluster.get_fabric().partition_nodes(get_client_name(0), get_server_name(primary));
  for (ServerId server = 0; server < kServerCount; ++server) {
    if (server == primary) continue;
    cluster.get_fabric().partition_nodes(get_client_name(0), get_server_name(server));
    ASSERT_OK(file.start_read(get_record_range(0)).wait_for_result(30s));
    cluster.get_fabric().reconnect_nodes(get_client_name(0), get_server_name(server));
    cluster.run_for(20s);
  }
  EXPECT_TRUE(is_client_network_blamed());
  cluster.get_fabric().heal_partitions();
  cluster.run_for(8s);
  EXPECT_FALSE(is_client_network_blamed());
  cluster.get_fabric().block_forwarding();
  ASSERT_OK(file.start_read(kSurveyRange).wait_for_result(1s));
}

TEST_F(ServerHealthTest, DrainedServersThatStopTogetherAreMarkedDown) {
  const std::vector<ServerId> servers{0, 1, 2, 3};
  for (const ServerId server : servers) {
    wire::ManagerRequest request;
    request.mutable_set_draining()->set_server(server);
    request.mutable_set_draining()->set_is_draining(true);
    cluster.send_admin_request(request);
    cluster.run_for(30s);
  }
  for (const ServerId server : servers) cluster.stop_server(server);
  EXPECT_TRUE(cluster.run_until([this] { return count_targets(&wire::Target::is_up) == 4; }, 7s));
  // The four that remain are the whole cluster, so three of them are a majority.
  cluster.stop_server(4);
  EXPECT_TRUE(cluster.run_until([this] { return cluster.get_map().targets.at(4).is_out(); }, 30s));
  ASSERT_OK(verify_range(file, kSurveyRange));
}

TEST_F(ServerHealthTest, ConnectIsRefusedOnlyIfEveryManagerRefuses) {
  const auto get_connect_error = [this](size_t client) {
    const Status status = cluster.connect_client(client);
    return status ? 0 : status.error().code;
  };
  cluster.get_manager_node(0).pause();
  cluster.stop_manager(1);
  cluster.stop_manager(2);
  EXPECT_EQ(get_connect_error(1), ETIMEDOUT);
  cluster.stop_manager(0);
  EXPECT_EQ(get_connect_error(2), ECONNREFUSED);
}

}  // namespace
}  // namespace seamfs::simulation
