#include <gmock/gmock.h>

#include "manager/service/manager_fixture.h"
#include "manager/service/storage/keys.h"

namespace seamfs::simulation {
namespace {

class TruncationTest : public ManagerTest {
 protected:
  void SetUp() override {
    ManagerTest::SetUp();
    file = create_inode(kRootInode, "file");
    simulation.get_fabric().set_observer([this](const MessageView& message) {
      const wire::MapUpdate& update = message.header.manager_response().map_update();
      if (message.destination != "server-0" || update.is_snapshot()) return;
      for (const wire::Truncation& truncation : update.truncations()) {
        if (truncation.phase() == wire::Truncation::APPLYING) {
          applied_sizes.push_back(truncation.size());
        }
      }
    });
  }

  InodeId file = 0;
  std::vector<uint64_t> applied_sizes;
};

TEST_F(TruncationTest, RunsQueuedCallsInOrderAndMergesEqualOnes) {
  std::vector<uint64_t> request_ids;
  for (const uint64_t size : {10, 20, 20, 20, 30}) {
    request_ids.push_back(send_call(*client, make_truncate(file, size)));
  }
  for (const uint64_t id : request_ids) EXPECT_FALSE(wait_for_response(*client, id).has_error());
  EXPECT_THAT(applied_sizes, testing::ElementsAre(10, 20, 30));
  EXPECT_EQ(count_keys(keys::kTruncation), 0);
}

TEST_F(TruncationTest, WaitsForEveryGroupAndResumesAfterFailover) {
  servers[3]->completes_truncations = false;
  const uint64_t request_id = send_call(*client, make_truncate(file, 7));
  simulation.run_for(1s);
  restart_leader();
  simulation.run_for(5s);
  EXPECT_FALSE(client->has_response(request_id));
  EXPECT_EQ(servers[0]->map.truncations.at(file).phase(), wire::Truncation::FREEZING);

  servers[3]->completes_truncations = true;
  EXPECT_FALSE(wait_for_response(*client, request_id).has_error());
  simulation.run_for(1s);
  EXPECT_THAT(applied_sizes, testing::ElementsAre(7));
}

TEST_F(TruncationTest, DropsQueuedCallOfExpiredSession) {
  servers[3]->completes_truncations = false;
  TestPeer& other = add_client("other");
  const uint64_t request_id = send_call(*client, make_truncate(file, 1));
  simulation.run_for(1s);
  send_call(other, make_truncate(file, 2));
  simulation.run_for(1s);
  other.node.crash();
  simulation.run_for(ManagerOptions().session_hard_timeout + 5s);

  servers[3]->completes_truncations = true;
  EXPECT_FALSE(wait_for_response(*client, request_id).has_error());
  simulation.run_for(1s);
  EXPECT_THAT(applied_sizes, testing::ElementsAre(1));
}

}  // namespace
}  // namespace seamfs::simulation
