#include "shared/placement/group_planner.h"

#include <gmock/gmock.h>

#include <functional>
#include <ranges>
#include <set>

#include "shared/placement/membership.h"
#include "shared/placement/plan_all_groups.h"

namespace seamfs {
namespace {

using ::testing::IsEmpty;

constexpr int kMaxRoundCount = 30;

// A map with the planner's decisions applied.
class PlannedCluster {
 public:
  PlannedCluster(uint32_t server_count, uint32_t host_count, uint32_t group_count)
      : group_count_(group_count) {
    for (ServerId id = 0; id < server_count; ++id) add_server(id, id % host_count);
    apply_plan();
  }

  void add_server(ServerId id, uint32_t host) {
    wire::Target& server = map.targets[id];
    server.set_id(id);
    server.set_host(std::to_string(host));
    server.set_incarnation(1);
    server.set_is_up(true);
  }

  std::vector<wire::Group> apply_plan() {
    auto changes = plan_all_groups(map, group_count_, ++map.revision);
    for (const wire::Group& group : changes) map.groups[group.id()] = group;
    return changes;
  }

  [[nodiscard]] wire::InSyncRequest make_request(GroupId group,
                                                 const std::set<ServerId>& servers) const {
    wire::InSyncRequest request;
    request.set_group(group);
    request.set_epoch(map.groups.at(group).epoch());
    for (const ServerId server : servers) {
      wire::Member& member = *request.add_members();
      member.set_target(server);
      member.set_incarnation(map.targets.at(server).incarnation());
    }
    return request;
  }

  // Plans, then acts as primaries that finish every resync. Returns the number of replicas moved.
  int converge() {
    const auto old_groups = map.groups;
    apply_plan();
    for (int round = 0, idle_count = 0; round < kMaxRoundCount && idle_count < 2; ++round) {
      for (auto& [id, group] : map.groups) {
        std::set<ServerId> servers(group.targets().begin(), group.targets().end());
        servers.insert(group.primary());
        group =
            apply_in_sync_request(map, group.primary(), make_request(id, servers), ++map.revision)
                .value();
      }
      idle_count = apply_plan().empty() ? idle_count + 1 : 0;
    }
    EXPECT_THAT(apply_plan(), IsEmpty());
    int moved_count = 0;
    for (const auto& [id, group] : map.groups) {
      for (const ServerId server : group.targets()) {
        moved_count += std::ranges::count(old_groups.at(id).targets(), server) == 0 ? 1 : 0;
      }
    }
    return moved_count;
  }

  ClusterMap map;

 private:
  uint32_t group_count_;
};

int get_spread(const std::map<ServerId, int>& counts) {
  const auto [lowest, highest] = std::ranges::minmax(counts | std::views::values);
  return highest - lowest;
}

void expect_valid_placement(const ClusterMap& map) {
  std::set<std::string> usable_hosts;
  size_t server_count = 0;
  for (const auto& [id, server] : map.targets) {
    if (server.is_out() || server.is_draining()) continue;
    usable_hosts.insert(server.host());
    ++server_count;
  }
  for (const auto& [id, group] : map.groups) {
    std::set<std::string> hosts;
    for (const ServerId server : group.targets()) hosts.insert(map.targets.at(server).host());
    EXPECT_EQ(hosts.size(), group.targets_size()) << "group=" << id;
    EXPECT_EQ(hosts.size(), usable_hosts.size() >= 4 && server_count >= 6 ? 4 : 3)
        << "group=" << id;
    EXPECT_TRUE(map.is_fully_replicated(group)) << "group=" << id;
    EXPECT_EQ(group.primary(), group.targets(0)) << "group=" << id;
    if (id > 0) {
      EXPECT_NE(group.primary(), map.groups.at(id - 1).primary()) << "group=" << id;
    }
  }
}

void expect_balanced_placement(const ClusterMap& map) {
  expect_valid_placement(map);
  std::map<ServerId, int> replica_counts;
  std::map<ServerId, int> primary_counts;
  std::map<ServerId, std::set<ServerId>> peers;
  for (const auto& [id, server] : map.targets) {
    if (!server.is_out() && !server.is_draining()) replica_counts[id] = primary_counts[id] = 0;
  }
  for (const auto& [id, group] : map.groups) {
    ++primary_counts.at(group.primary());
    for (const ServerId server : group.targets()) {
      ++replica_counts.at(server);
      peers[server].insert(group.targets().begin(), group.targets().end());
    }
  }
  EXPECT_LE(get_spread(replica_counts), 1);
  EXPECT_LE(get_spread(primary_counts), 1);
  const size_t max_peer_count = 12 * (map.groups.at(0).targets().size() - 1);
  for (const auto& [server, members] : peers)
    EXPECT_LE(members.size() - 1, max_peer_count) << server;
}

class PlacementTest : public ::testing::TestWithParam<std::tuple<uint32_t, uint32_t>> {};

TEST_P(PlacementTest, StaysBalancedWithFewMovesThroughAddDrainReplaceAndReturn) {
  const auto [server_count, group_count] = GetParam();
  const int max_move_count =
      static_cast<int>(get_group_size(server_count, server_count)) * group_count / server_count + 2;
  PlannedCluster cluster(server_count, server_count, group_count);
  EXPECT_EQ(cluster.converge(), 0);
  expect_balanced_placement(cluster.map);

  const std::vector<std::function<void()>> changes = {
      [&] { cluster.add_server(cluster.map.targets.size(), cluster.map.targets.size()); },
      [&] { cluster.map.targets[1].set_is_draining(true); },
      [&] { cluster.map.targets[1].set_is_draining(false); },
      [&] {
        cluster.map.targets[2].set_is_up(false);
        cluster.map.targets[2].set_is_out(true);
      },
      [&] {
        cluster.map.targets[2].set_is_up(true);
        cluster.map.targets[2].set_is_out(false);
      }};
  for (size_t index = 0; index < changes.size(); ++index) {
    SCOPED_TRACE(index);
    changes[index]();
    EXPECT_LE(cluster.converge(), max_move_count);
    expect_balanced_placement(cluster.map);
  }
}

TEST_P(PlacementTest, GivesATargetOfANewClusterAtMostEightPeers) {
  const auto [server_count, group_count] = GetParam();
  PlannedCluster cluster(server_count, server_count, group_count);
  cluster.converge();
  std::map<ServerId, std::set<ServerId>> peers;
  for (const auto& [id, group] : cluster.map.groups) {
    for (const ServerId server : group.targets()) {
      peers[server].insert(group.targets().begin(), group.targets().end());
    }
  }
  for (const auto& [server, members] : peers) EXPECT_LE(members.size() - 1, 8) << server;
}

INSTANTIATE_TEST_SUITE_P(Sizes, PlacementTest,
                         ::testing::Values(std::tuple(3, 24), std::tuple(4, 48), std::tuple(6, 48),
                                           std::tuple(6, 96), std::tuple(7, 100),
                                           std::tuple(40, 640), std::tuple(300, 2400)));

TEST(GroupPlannerTest, SeparatesHostsThatHaveSeveralServers) {
  for (const uint32_t host_count : {3, 4, 6}) {
    PlannedCluster even(12, host_count, 96);
    even.converge();
    expect_balanced_placement(even.map);
    PlannedCluster uneven(7, host_count, 56);
    uneven.converge();
    expect_valid_placement(uneven.map);
  }
}

size_t count_copies(const ClusterMap& map) {
  size_t copy_count = 0;
  for (const auto& [id, group] : map.groups) {
    for (const TargetId target : group.targets()) copy_count += is_in_sync(group, target) ? 0 : 1;
  }
  return copy_count;
}

TEST(GroupPlannerTest, BalancesManyNewTargetsInBoundedSteps) {
  PlannedCluster cluster(400, 50, 1600);
  for (ServerId id = 400; id < 560; ++id) cluster.add_server(id, 50 + id % 20);
  cluster.apply_plan();
  EXPECT_EQ(count_copies(cluster.map), kMaxCopyCount);
  EXPECT_THAT(cluster.apply_plan(), IsEmpty());
  cluster.converge();
  expect_balanced_placement(cluster.map);
}

TEST(GroupPlannerTest, ExtendsShortGroupsInBoundedSteps) {
  PlannedCluster cluster(8, 8, 200);
  const int group_size = cluster.map.groups.at(0).targets_size();
  for (auto& [id, group] : cluster.map.groups) {
    group.mutable_targets()->RemoveLast();
    group.mutable_in_sync()->RemoveLast();
    group.clear_max_lagging_count();
  }
  cluster.apply_plan();
  EXPECT_EQ(count_copies(cluster.map), 8 * kMaxCopiesPerTarget);
  cluster.converge();
  for (const auto& [id, group] : cluster.map.groups) EXPECT_EQ(group.targets_size(), group_size);
  expect_balanced_placement(cluster.map);
}

TEST(GroupPlannerTest, BalancesWithTheGroupsThatAreNotPinned) {
  PlannedCluster cluster(12, 12, 96);
  cluster.add_server(12, 12);
  const TargetPlan plan = plan_targets(cluster.map, 96, {}, {11});
  EXPECT_FALSE(plan.empty());
  for (const auto& [id, targets] : plan) EXPECT_FALSE(is_assigned(cluster.map.groups.at(id), 11));
}

TEST(GroupPlannerTest, RemovesTheStaleChangesOfAPlan) {
  PlannedCluster cluster(12, 12, 96);
  cluster.map.targets.at(0).set_is_draining(true);
  const TargetPlan plan = plan_targets(cluster.map, 100);
  const auto validate_plan = [&](const std::set<TargetId>& changed_targets,
                                 const std::set<TargetId>& pinned_targets) {
    TargetPlan result = plan;
    remove_stale_changes(cluster.map, cluster.map.revision, changed_targets, pinned_targets,
                         result);
    return result;
  };
  EXPECT_EQ(validate_plan({}, {}), plan);
  const auto& [id, targets] = *plan.begin();
  EXPECT_FALSE(validate_plan({targets.back()}, {}).contains(id));
  EXPECT_FALSE(validate_plan({0}, {}).contains(id));
  EXPECT_FALSE(validate_plan({}, {0}).contains(id));
  EXPECT_TRUE(plan.contains(99));
  EXPECT_FALSE(validate_plan({0}, {}).contains(99));
  cluster.map.groups.at(id).set_epoch(cluster.map.revision + 1);
  EXPECT_EQ(validate_plan({}, {}).size(), plan.size() - 1);
}

TEST(GroupPlannerTest, ExtendsGroupsOfThreeOnceThereAreSixServers) {
  PlannedCluster cluster(5, 5, 40);
  cluster.converge();
  expect_balanced_placement(cluster.map);
  cluster.add_server(5, 5);
  EXPECT_LE(cluster.converge(), 42);
  expect_balanced_placement(cluster.map);
}

TEST(GroupPlannerTest, CreatesNoGroupBelowThreeHosts) {
  EXPECT_THAT(PlannedCluster(6, 2, 48).map.groups, IsEmpty());
}

TEST(GroupPlannerTest, MovesNoReplicaWhileAGroupWaitsForItsDisks) {
  PlannedCluster cluster(6, 6, 48);
  cluster.add_server(6, 6);
  for (const TargetId target : {0, 1}) cluster.map.targets[target].set_disk_id(2);
  EXPECT_TRUE(cluster.apply_plan().empty());
  cluster.map.targets[0].set_disk_id(0);
  EXPECT_FALSE(cluster.apply_plan().empty());
}

TEST(GroupPlannerTest, KeepsDrainingServerThatHasNoReplacement) {
  PlannedCluster cluster(3, 3, 6);
  cluster.map.targets[0].set_is_draining(true);
  EXPECT_EQ(cluster.converge(), 0);
}

TEST(GroupPlannerTest, DrainedServerTakesSecondCopyIfNoOtherCan) {
  PlannedCluster cluster(4, 4, 8);
  cluster.map.targets[1].set_is_draining(true);
  cluster.converge();
  for (const TargetId lost_target : {2, 3}) {
    cluster.map.targets[lost_target].set_is_up(false);
    cluster.map.targets[lost_target].set_is_out(true);
    cluster.apply_plan();
    for (const auto& [id, group] : cluster.map.groups) {
      EXPECT_EQ(std::ranges::count(group.targets(), 1), lost_target == 3 ? 1 : 0);
    }
  }
}

TEST(GroupPlannerTest, DrainedServerTakesSecondCopyOnlyWhileTwoHoldersAreDown) {
  PlannedCluster cluster(4, 4, 8);
  cluster.map.targets[1].set_is_draining(true);
  cluster.converge();
  for (const bool is_up : {false, false, true}) {
    for (const TargetId target : {2, 3}) cluster.map.targets[target].set_is_up(is_up);
    cluster.apply_plan();
    for (const auto& [id, group] : cluster.map.groups) {
      EXPECT_EQ(std::ranges::count(group.targets(), 0), 1);
      EXPECT_EQ(std::ranges::count(group.targets(), 1), is_up ? 0 : 1);
    }
  }
}

TEST(GroupPlannerTest, FailoverChangesOnlyThePrimariesOfTheFailedServer) {
  PlannedCluster cluster(6, 6, 48);
  const auto old_groups = cluster.map.groups;
  cluster.map.targets[0].set_is_up(false);
  std::set<ServerId> successors;
  const auto changes = cluster.apply_plan();
  EXPECT_EQ(changes.size(), 8);
  for (const wire::Group& group : changes) {
    EXPECT_EQ(old_groups.at(group.id()).primary(), 0);
    EXPECT_EQ(group.lease_epoch(), cluster.map.revision);
    EXPECT_EQ(group.in_sync_size(), 4);
    successors.insert(group.primary());
  }
  EXPECT_THAT(successors, ::testing::ElementsAre(1, 2, 3, 4, 5));
}

TEST(GroupPlannerTest, PrefersSurvivorAndNeverElectsRestartedServerAlone) {
  PlannedCluster cluster(3, 3, 1);
  const wire::Group& group = cluster.map.groups.at(0);
  cluster.map.targets[0].set_incarnation(2);
  cluster.map.targets[1].set_is_up(false);
  cluster.apply_plan();
  EXPECT_EQ(group.primary(), 2);

  cluster.map.targets[2].set_is_up(false);
  cluster.apply_plan();
  EXPECT_EQ(group.lease_epoch(), 0);

  cluster.map.targets[1].set_is_up(true);
  cluster.map.targets[1].set_incarnation(2);
  cluster.apply_plan();
  EXPECT_EQ(group.lease_epoch(), cluster.map.revision);
  EXPECT_EQ(group.primary(), 0);
  EXPECT_EQ(group.primary_incarnation(), 2);
}

TEST(InSyncRequestTest, ChangesEpochAndKeepsLeaseEpoch) {
  PlannedCluster cluster(3, 3, 1);
  const auto group = apply_in_sync_request(cluster.map, 0, cluster.make_request(0, {0, 1}), 9);
  ASSERT_TRUE(group);
  EXPECT_EQ(group->in_sync_size(), 2);
  EXPECT_EQ(group->epoch(), 9);
  EXPECT_EQ(group->lease_epoch(), cluster.map.groups.at(0).lease_epoch());
}

TEST(InSyncRequestTest, GapNamesOnlyTheDisksThatItsRecoveryLacked) {
  PlannedCluster cluster(3, 3, 1);
  wire::Group& group = cluster.map.groups.at(0);
  for (wire::Member& member : *group.mutable_in_sync()) {
    member.set_disk_id(100 + member.target());
    cluster.map.targets.at(member.target()).set_disk_id(member.disk_id());
  }
  const auto apply_request = [&](const std::set<ServerId>& servers, uint64_t lease_epoch) {
    wire::InSyncRequest request = cluster.make_request(0, servers);
    request.mutable_gap()->set_lease_epoch(lease_epoch);
    group = apply_in_sync_request(cluster.map, 0, request, ++cluster.map.revision).value();
    return group.gaps().rbegin()->absent_disks();
  };
  EXPECT_THAT(apply_request({0, 1, 2}, 1), IsEmpty());
  EXPECT_THAT(apply_request({0, 1}, 1), IsEmpty());
  EXPECT_THAT(apply_request({0, 2}, 2), testing::ElementsAre(101));
  EXPECT_THAT(apply_request({0, 1}, 2), testing::ElementsAre(101));
}

TEST(InSyncRequestTest, RefusesRequestsThatBreakARule) {
  PlannedCluster cluster(3, 3, 1);
  cluster.add_server(3, 3);
  const auto is_accepted = [&](ServerId sender, const wire::InSyncRequest& request) {
    return apply_in_sync_request(cluster.map, sender, request, 9).has_value();
  };
  EXPECT_FALSE(is_accepted(1, cluster.make_request(0, {0, 1})));
  EXPECT_FALSE(is_accepted(0, cluster.make_request(0, {0})));
  EXPECT_FALSE(is_accepted(0, cluster.make_request(0, {1, 2})));
  EXPECT_FALSE(is_accepted(0, cluster.make_request(0, {0, 3})));

  wire::InSyncRequest request = cluster.make_request(0, {0, 1});
  *request.mutable_successor() = cluster.make_request(0, {3}).members(0);
  EXPECT_FALSE(is_accepted(0, request));
  request.mutable_successor()->set_target(1);
  EXPECT_TRUE(is_accepted(0, request));
  request.set_epoch(request.epoch() - 1);
  EXPECT_FALSE(is_accepted(0, request));
}

TEST(GroupPlannerTest, ReplacesOneMemberOfStalledGroupAndCancelsCopyWhenItReturns) {
  PlannedCluster cluster(5, 5, 24);
  cluster.converge();
  const auto old_groups = cluster.map.groups;
  const std::set<ServerId> failed{old_groups.at(0).targets(0), old_groups.at(0).targets(1)};
  const auto count_new_targets = [&](GroupId id) {
    return std::ranges::count_if(cluster.map.groups.at(id).targets(), [&](ServerId server) {
      return std::ranges::count(old_groups.at(id).targets(), server) == 0;
    });
  };
  for (const ServerId server : failed) cluster.map.targets.at(server).set_is_up(false);
  cluster.apply_plan();
  EXPECT_THAT(cluster.apply_plan(), IsEmpty());
  for (const auto& [id, group] : old_groups) {
    const auto failed_count = std::ranges::count_if(
        group.targets(), [&](ServerId server) { return failed.contains(server); });
    EXPECT_EQ(count_new_targets(id), failed_count == 2 ? 1 : 0) << "group=" << id;
  }

  for (const ServerId server : failed) cluster.map.targets.at(server).set_is_up(true);
  cluster.apply_plan();
  for (const auto& [id, group] : old_groups) EXPECT_EQ(count_new_targets(id), 0) << "group=" << id;
}

}  // namespace
}  // namespace seamfs
