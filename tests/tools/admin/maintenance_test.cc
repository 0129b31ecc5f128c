#include "tools/admin/maintenance.h"

#include <gmock/gmock.h>

#include "shared/cluster/stripe_set_loss.h"

namespace seamfs {
namespace {

TEST(MaintenanceTest, DrainIsRefusedWhileReplicasDiffer) {
  Health health;
  for (ServerId id = 0; id < 4; ++id) {
    DiskHealth& disk = health.servers[id].disks.emplace_back();
    disk.target.set_id(id);
    disk.target.set_host(std::to_string(id));
    disk.group_count = 1;
  }
  EXPECT_TRUE(check_drain(health, {1}));
  health.has_differing_replicas = true;
  const Status refusal = check_drain(health, {1});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("replicas of some files differ"));
}

TEST(MaintenanceTest, DrainOfAReplacedDiskIsRefusedWhileStripesAreLost) {
  wire::ClusterStatus status;
  status.mutable_map()->add_stripe_sets()->mutable_accepted_loss()->set_stripe_count(1);
  Health health = assess_health(status);
  wire::Target& target = health.servers[0].disks.emplace_back().target;
  target.set_is_out(true);
  EXPECT_FALSE(check_drain(health, {0}));
  target.set_is_removed(true);
  EXPECT_TRUE(check_drain(health, {0}));
}

TEST(MaintenanceTest, ServerIsReadyWhenEachRunningMemberOfASetIs) {
  ServerHealth server;
  server.disks.resize(2);
  for (DiskHealth& disk : server.disks) {
    disk.target.set_is_up(true);
    disk.stripe_set_count = 1;
  }
  server.disks[0].statistics.set_ready_for_maintenance(1);
  EXPECT_FALSE(is_ready_for_maintenance(server));
  server.disks[1].target.set_is_up(false);
  EXPECT_TRUE(is_ready_for_maintenance(server));
}

TEST(MaintenanceTest, ThirdMissingDomainEndangersRecentStripesAtAnyParity) {
  wire::ClusterStatus status;
  wire::StripeSet& set = *status.mutable_map()->add_stripe_sets();
  set.set_min_parity_count(3);
  wire::DegradedStripeSet& degraded = *status.add_degraded_stripe_sets();
  const auto has_problem = testing::Contains(testing::HasSubstr("may be unreadable"));
  for (TargetId id = 0; id < 3; ++id) {
    wire::Target& target = *status.mutable_map()->add_targets();
    target.set_id(id);
    target.set_server(id);
    target.set_host(std::to_string(id));
    target.set_is_out(true);
    (*status.mutable_target_directories())[id] = "data";
    set.add_members()->set_target(id);
    degraded.add_disks()->set_target(id);
    EXPECT_EQ(testing::Value(assess_health(status).problems, has_problem), id == 2);
    ClusterMap map;
    map.apply_update(status.map());
    EXPECT_EQ(may_have_lost_stripes(map, set), id == 2);
    EXPECT_FALSE(has_more_losses_than_parity(map, set));
  }
}

TEST(MaintenanceTest, ReplacedServerIsAWarning) {
  wire::ClusterStatus status;
  status.mutable_map()->add_targets()->set_is_out(true);
  const auto has_message = testing::Contains(testing::HasSubstr("retire it"));
  EXPECT_THAT(assess_health(status).warnings, has_message);
}

TEST(MaintenanceTest, ScrubIsShownUntilEveryStripeSetHasFinishedIt) {
  wire::ClusterStatus status;
  wire::StripeScrubPosition& scrub = *status.mutable_map()->add_stripe_sets()->mutable_scrub();
  const auto has_note = testing::Contains(testing::HasSubstr("parity of 1 of 1 stripe sets"));
  EXPECT_THAT(assess_health(status).notes, testing::IsEmpty());
  status.mutable_map()->set_scrub_generation(2);
  scrub.set_generation(1);
  scrub.set_is_finished(true);
  EXPECT_THAT(assess_health(status).notes, has_note);
  scrub.set_generation(2);
  EXPECT_THAT(assess_health(status).notes, testing::IsEmpty());
  scrub.set_is_finished(false);
  EXPECT_THAT(assess_health(status).notes, has_note);
}

// As during a move within rack-0, while the assigned member in a third rack is in its resync.
TEST(MaintenanceTest, FailureDomainWithTwoOfThreeReplicasIsNotSafeToStop) {
  wire::ClusterStatus status;
  wire::Group& group = *status.mutable_map()->add_groups();
  group.set_lease_epoch(1);
  const auto add_member = [&](TargetId id, const std::string& failure_domain) {
    wire::Target& target = *status.mutable_map()->add_targets();
    target.set_id(id);
    target.set_host(failure_domain);
    target.set_is_up(true);
    group.add_in_sync()->set_target(id);
  };
  add_member(0, "rack-0");
  add_member(1, "rack-0");
  add_member(2, "rack-1");
  Health health = assess_health(status);
  health.is_serving = true;
  EXPECT_FALSE(health.is_fully_replicated);
  EXPECT_FALSE(check_safe_to_stop(health, "rack-0"));

  add_member(3, "rack-2");
  health = assess_health(status);
  health.is_serving = true;
  EXPECT_TRUE(check_safe_to_stop(health, "rack-0"));
}

TEST(MaintenanceTest, NoServerIsSafeToStopWhileReplicasDiffer) {
  const auto check_status = [](const wire::ClusterStatus& status) {
    Health health = assess_health(status);
    health.is_serving = health.is_fully_replicated = true;
    return check_safe_to_stop(health, "rack-0");
  };
  wire::ClusterStatus status;
  EXPECT_TRUE(check_status(status));
  status.add_inconsistent_inodes(7);
  const Status refusal = check_status(status);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("replicas of some files differ"));
}

}  // namespace
}  // namespace seamfs
