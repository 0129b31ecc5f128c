// A server that returns after more terms than the head has ranges of skipped revisions (M3).

#include <gmock/gmock.h>

#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

class LateWitnessTest : public MetadataRecoveryTest {
 protected:
  void run_terms() {
    for (int term = 0; term < 40; ++term) {
      for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
      cluster.run_for(6s);
    }
    const auto head = decode_head(cluster.get_metadata().get_contents().at(keys::kHead));
    ASSERT_EQ(head->skipped_revisions_size(), 32);
  }
  wire::ClusterStatus start_server_and_get_status() {
    cluster.start_server(2);
    cluster.run_for(10s);
    return ClusterOperator(cluster).get_status();
  }
};

TEST_F(LateWitnessTest, LostRevisionIsRecognized) {
  save_file("survey");
  cluster.run_for(3s);
  const RecordMap old_store = cluster.get_metadata().get_contents();
  for (const size_t server : {0, 1}) cluster.stop_server(server);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  cluster.run_for(15s);  // Only server 2 sees this term's revisions.
  cluster.stop_server(2);
  cluster.get_metadata().restore(old_store);
  for (const size_t server : {0, 1}) cluster.start_server(server);
  run_terms();

  EXPECT_THAT(start_server_and_get_status().problems(),
              testing::Contains(testing::HasSubstr("which server 2 has seen")));
  ASSERT_OK(recover_and_reconnect({.accepts_loss = true}));
  restart_servers();
  cluster.run_for(10s);
  EXPECT_THAT(ClusterOperator(cluster).get_status().problems(), testing::IsEmpty());
  ASSERT_OK(verify_file("survey"));
}

TEST_F(LateWitnessTest, ValidRevisionIsAccepted) {
  cluster.stop_server(2);
  run_terms();
  EXPECT_THAT(start_server_and_get_status().problems(), testing::IsEmpty());
}

}  // namespace
}  // namespace seamfs::simulation
