// When the manager acknowledges an operator's change (M7).
#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kSerial = 77;

class AdminChangeTest : public MetadataRecoveryTest {
 protected:
  // Returns a flag that the response sets.
  std::shared_ptr<bool> start_revocation() {
    ClusterOperator(cluster).get_status();  // Finds the leader.
    auto is_answered = std::make_shared<bool>();
    auto request_id = std::make_shared<uint64_t>();
    auto sender = std::make_shared<std::string>();
    cluster.add_message_observer([=](const MessageView& message) {
      if (message.header.manager_request().has_revoke_certificate()) {
        *request_id = message.header.manager_request().request_id();
        *sender = message.source;
      } else if (message.destination == *sender) {
        *is_answered |= message.header.manager_response().request_id() == *request_id;
      }
    });
    wire::ManagerRequest request;
    request.set_revoke_certificate(kSerial);
    cluster.send_admin_request(request);
    return is_answered;
  }
};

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
