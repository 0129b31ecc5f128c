// When the manager acknowledges an operator's change (M7).
#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kSerial = 77;

class AdminChangeTest : public MetadataRecoveryTest {
 protected:
  using MetadataRecoveryTest::MetadataRecoveryTest;

  // Returns a flag that the response sets.
  std::shared_ptr<bool> start_request(const wire::ManagerRequest& request) {
    ClusterOperator(cluster).get_status();  // Finds the leader.
    auto is_answered = std::make_shared<bool>();
    auto request_id = std::make_shared<uint64_t>();
    auto sender = std::make_shared<std::string>();
    cluster.add_message_observer([=](const MessageView& message) {
      const wire::ManagerResponse& response = message.header.manager_response();
      if (message.header.manager_request().body_case() == request.body_case()) {
        *request_id = message.header.manager_request().request_id();
        *sender = message.source;
      } else if (message.destination == *sender && response.request_id() == *request_id) {
        EXPECT_FALSE(response.has_error()) << response.error().message();
        *is_answered = true;
      }
    });
    cluster.send_admin_request(request);
    return is_answered;
  }

  std::shared_ptr<bool> start_revocation() {
    wire::ManagerRequest request;
    request.set_revoke_certificate(kSerial);
    return start_request(request);
  }
};

// The changes that are also acknowledged while only one server runs.
class RepairChangeTest : public AdminChangeTest,
                         public testing::WithParamInterface<wire::ManagerRequest::BodyCase> {
 protected:
  static constexpr ServerId kStoppedServer = 0;

  RepairChangeTest() : AdminChangeTest({.server_count = 4, .client_count = 1}) {}

  void SetUp() override {
    AdminChangeTest::SetUp();
    save_file("survey");
    cluster.stop_server(kStoppedServer);
    cluster.run_for(10s);
  }

  std::shared_ptr<bool> start_change() {
    wire::ManagerRequest request;
    if (GetParam() == wire::ManagerRequest::kAcceptLoss) {
      request.mutable_accept_loss();
    } else if (GetParam() == wire::ManagerRequest::kRemoveServer) {
      request.mutable_remove_server()->set_server(kStoppedServer);
    } else if (GetParam() == wire::ManagerRequest::kSetMaintenance) {
      request.mutable_set_maintenance()->add_servers(kStoppedServer);
      request.mutable_set_maintenance()->set_duration_s(600);
    } else {
      request.mutable_evict_session()->set_session(cluster.get_map().sessions.begin()->first);
    }
    return start_request(request);
  }

  bool has_change() {
    if (GetParam() == wire::ManagerRequest::kSetMaintenance) {
      return cluster.get_map().targets.at(kStoppedServer).maintenance_end_s() != 0;
    }
    return cluster.get_metadata().get_contents().contains(keys::make_key(keys::kAudit, 1));
  }

  HoldId hold_messages_to_servers() {
    return cluster.get_fabric().hold_messages([](const MessageView& message) {
      return message.source.starts_with("manager") && message.destination.starts_with("server");
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Commands, RepairChangeTest,
                         testing::Values(wire::ManagerRequest::kAcceptLoss,
                                         wire::ManagerRequest::kRemoveServer,
                                         wire::ManagerRequest::kSetMaintenance,
                                         wire::ManagerRequest::kEvictSession));

TEST_P(RepairChangeTest, IsNotAcknowledgedBeforeAServerHasStoredIt) {
  const HoldId hold = hold_messages_to_servers();
  const auto is_answered = start_change();
  cluster.run_for(300ms);
  EXPECT_FALSE(*is_answered);
  cluster.get_fabric().release_messages(hold);
  EXPECT_TRUE(cluster.run_until([&] { return *is_answered; }, 1s));
}

TEST_P(RepairChangeTest, SurvivesTheLossOfEtcdAndOfPower) {
  const auto is_answered = start_change();
  ASSERT_TRUE(cluster.run_until([&] { return *is_answered; }));
  ASSERT_TRUE(has_change());
  for (const size_t index : {1, 2, 3}) cluster.stop_server(index, StopMode::kPowerLoss);
  lose_store();
  for (const size_t index : {1, 2, 3}) cluster.start_server(index);
  const auto report = run_recovery();
  ASSERT_OK(report);
  EXPECT_TRUE(report->is_exact());
  cluster.run_for(3s);
  EXPECT_TRUE(has_change());
}

TEST_P(RepairChangeTest, IsAcknowledgedOnceTheLastServerHasStoredIt) {
  for (const size_t index : {1, 2}) {
    cluster.stop_server(index);
    cluster.run_for(3s);
  }
  const HoldId hold = hold_messages_to_servers();
  const auto is_answered = start_change();
  cluster.run_for(300ms);
  EXPECT_FALSE(*is_answered);
  cluster.get_fabric().release_messages(hold);
  EXPECT_TRUE(cluster.run_until([&] { return *is_answered; }, 1s));
}

TEST_F(AdminChangeTest, RevocationWaitsForTheServers) {
  const HoldId hold = cluster.get_fabric().hold_messages(
      [](const MessageView& message) { return message.destination.starts_with("server"); });
  const auto is_answered = start_revocation();
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.get_metadata().get_contents().contains(keys::make_key(keys::kAudit, 1)));
  EXPECT_FALSE(*is_answered);
  cluster.get_fabric().release_messages(hold);
  EXPECT_TRUE(cluster.run_until([&] { return *is_answered; }));
}

TEST_F(AdminChangeTest, RevocationSurvivesARecoveryFromAnOlderFile) {
  save_file("survey");
  const std::string backup = get_backup();
  const auto is_answered = start_revocation();
  ASSERT_TRUE(cluster.run_until([&] { return *is_answered; }));
  cluster.run_for(100ms);
  lose_store();
  restart_servers();
  ASSERT_OK(recover_from_file(backup));
  EXPECT_TRUE(cluster.get_map().revoked_certificates.contains(kSerial));
}

}  // namespace
}  // namespace seamfs::simulation
