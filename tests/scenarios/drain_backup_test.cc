// A drain also moves the metadata backup (M5).

#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"
#include "tools/admin/maintenance.h"

namespace seamfs::simulation {
namespace {

TEST_F(MetadataRecoveryTest, FilesSurviveTheLossOfEtcdAndOfAllDrainedServers) {
  save_file("survey");
  for (size_t server = 3; server < 6; ++server) cluster.start_server(server);
  cluster.run_for(5s);
  for (ServerId server = 0; server < 3; ++server) {
    wire::ManagerRequest request;
    request.mutable_set_draining()->set_server(server);
    request.mutable_set_draining()->set_is_draining(true);
    cluster.send_admin_request(request);
  }
  ClusterOperator administrator(cluster);
  const auto is_drained = [](const wire::ClusterStatus& status) {
    return is_drain_complete(assess_health(status), {0, 1, 2}).value_or(false);
  };
  wire::ClusterStatus status;
  for (int attempt = 0; attempt < 300 && !is_drained(status); ++attempt) {
    cluster.run_for(1s);
    status = administrator.get_status();
  }
  ASSERT_TRUE(is_drained(status));
  for (const TargetId target : {3, 4, 5}) {
    wire::ClusterStatus incomplete_status = status;
    std::ranges::replace(*incomplete_status.mutable_backup_targets(), target, 0);
    const Health health = assess_health(incomplete_status);
    EXPECT_FALSE(is_drained(incomplete_status));
    EXPECT_EQ(health.servers.at(0).state, "draining");
  }

  for (size_t server = 0; server < 3; ++server) cluster.stop_server(server, StopMode::kPowerLoss);
  lose_store();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey"));
}

}  // namespace
}  // namespace seamfs::simulation
