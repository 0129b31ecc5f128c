// A client reports only to the groups of its open files (L7).

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord = get_record_range(0);

class ReportScopeTest : public testing::Test {
 protected:
  // Includes the one to the manager.
  size_t count_connections(size_t client) {
    return cluster.get_client_node(client).get_network().get_connection_count();
  }

  void stop_primary(ScriptedFile& file) {
    cluster.stop_server(get_server_id(file.get_group(0).primary()));
  }

  SimulatedCluster cluster{{.server_count = 6, .client_count = 2}};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile peer{cluster, 1, "survey"};
};

TEST_F(ReportScopeTest, ClientWithoutFilesSendsNothingToNewPrimaries) {
  int message_count = 0;
  cluster.add_message_observer([&](const MessageView& message) {
    if (message.source == get_client_name(0) && message.header.has_client_batch()) ++message_count;
  });
  stop_primary(peer);
  ASSERT_OK(peer.start_write(0, "abc").wait_for_result(2s));
  cluster.run_for(30s);
  EXPECT_EQ(message_count, 0);
}

TEST_F(ReportScopeTest, LinksOfAClosedFileAreClosed) {
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, kRecord));
  EXPECT_GT(count_connections(0), 1);
  ASSERT_OK(file.close());
  cluster.run_for(70s);
  EXPECT_EQ(count_connections(0), 1);
  ScriptedFile reopened(cluster, 0, "survey");
  ASSERT_OK(save_range(reopened, kRecord, 2));
  ASSERT_OK(verify_range(peer, kRecord, 2));
}

TEST_F(ReportScopeTest, LockOnAClosedFileSurvivesAFailover) {
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(file.lock(wire::FileLock::EXCLUSIVE, kRecord));
  ASSERT_OK(file.close());
  cluster.run_for(70s);
  stop_primary(peer);
  const auto lock = peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord, false);
  EXPECT_EQ(get_error_code(lock.wait_for_result(2s)), EAGAIN);
}

// A closed connection loses a random number of its messages, so the seeds vary.
TEST(ReportReleaseTest, LinkStaysUntilItsReleasesHaveArrived) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SimulatedCluster cluster({.seed = seed, .server_count = 6, .client_count = 2});
    ASSERT_OK(cluster.connect_clients());
    ScriptedFile peer(cluster, 1, "survey");
    ScriptedFile file(cluster, 0, "survey");
    ASSERT_OK(save_range(file, kRecord));
    Fabric& fabric = cluster.get_fabric();
    fabric.get_options().tail_loss_probability = 1;
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return message.source == get_client_name(0) && message.header.has_client_batch();
    });
    ASSERT_OK(file.close());
    cluster.run_for(20s);
    fabric.reset_connections(get_client_name(0));
    fabric.release_messages(hold);
    ASSERT_OK(peer.start_write(0, "abc").wait_for_result(5s));
  }
}

// A keepalive goes to random targets, and reaches the primary with few of the seeds.
TEST(ReportFallbackTest, ClientReportsToAPrimaryThatGetsNoListOfOpenFiles) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SimulatedCluster cluster(
        {.seed = seed, .server_count = 6, .client_count = 2, .disk_counts = {16}});
    ASSERT_OK(cluster.connect_clients());
    ScriptedFile peer(cluster, 1, "survey");
    Fabric& fabric = cluster.get_fabric();
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return !message.header.manager_request().session_report().unreported_sessions().empty();
    });
    cluster.stop_server(get_server_id(peer.get_group(0).primary()));
    ASSERT_TRUE(cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
    for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
    ASSERT_OK(peer.start_write(0, "abc").wait_for_result(2500ms));
  }
}

TEST_F(ReportScopeTest, PrimaryThatIsBusyForSecondsGetsNoSecondHello) {
  ASSERT_OK(save_range(peer, kRecord));
  int hello_count = 0;
  cluster.add_message_observer([&](const MessageView& message) {
    if (message.header.client_batch().hello().generation() > 1) ++hello_count;
  });
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    cluster.get_server_node(index).pause();
  }
  const auto read = peer.start_read(kRecord);
  cluster.run_for(9s);
  EXPECT_EQ(hello_count, 0);
}

}  // namespace
}  // namespace seamfs::simulation
