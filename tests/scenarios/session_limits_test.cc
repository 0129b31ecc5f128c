// Absent managers, and clients that are cut off or dead (L5 to L7, L9 to L11).

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord = get_record_range(0);

class SessionLimitsTest : public ScenarioFixture {
 protected:
  void isolate_node_a() { cluster.get_fabric().isolate_node(get_client_name(kNodeA)); }
  // Leaves version 1 of kRecord saved, and version 2 in A's cache.
  void isolate_node_a_with_unsaved_write() {
    ASSERT_OK(save_range(file_a, kRecord, 1));
    ASSERT_OK(write_range(file_a, kRecord, 2));
    isolate_node_a();
  }
  void cut_from_managers(const std::string& name) {
    for (size_t index = 0; index < kManagerCount; ++index) {
      cluster.get_fabric().partition_nodes(name, get_manager_name(index));
    }
  }
  void kill_primary() { cluster.stop_server(get_server_id(file_b.get_group(0).primary())); }
  [[nodiscard]] bool has_session_a() const {
    return cluster.get_map().sessions.contains(session_a);
  }

  // Makes every kind of call on the open files, once per second. A lock needs a manager (M11).
  void use_open_files(Duration duration) {
    for (uint64_t round = 0; round < static_cast<uint64_t>(duration / 1s); ++round) {
      const Duration start_time = cluster.get_time();
      const ByteRange record = get_record_range(round % 5 * 30);
      ASSERT_OK(write_range(file_a, record, round));
      ASSERT_OK(verify_range(file_b, record, round));
      ASSERT_OK(file_a.lock(wire::FileLock::UNLOCKED, record));
      ASSERT_OK(file_a.sync());
      ASSERT_OK(file_a.append("x"));
      ASSERT_GE(file_c.get_size().value(), record.end);
      ASSERT_LT(cluster.get_time() - start_time, 1s);
      cluster.run_for(1s);
    }
  }

  const SessionId session_a = cluster.get_client(kNodeA).get_session_id();
};

TEST_F(SessionLimitsTest, OpenFilesWorkWhileManagersAreCutOffAndNobodyIsMarkedDown) {
  const uint64_t epoch = file_a.get_group(0).epoch();
  bool was_marked_down = false;
  cluster.add_message_observer([&](const MessageView& message) {
    for (const auto& target : message.header.manager_response().map_update().targets()) {
      was_marked_down |= !target.is_up();
    }
  });
  ASSERT_OK(file_a.lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  cut_from_managers("");
  ASSERT_NO_FATAL_FAILURE(use_open_files(150s));
  EXPECT_EQ(get_error_code(file_b.lock(wire::FileLock::SHARED, kWholeFile, false)), EAGAIN);
  // One server finds the managers later than the others.
  cluster.get_fabric().heal_partitions();
  cut_from_managers(get_server_name(0));
  ASSERT_NO_FATAL_FAILURE(use_open_files(3s));
  cluster.get_fabric().heal_partitions();
  ASSERT_NO_FATAL_FAILURE(use_open_files(15s));
  EXPECT_FALSE(was_marked_down);
  EXPECT_EQ(file_a.get_group(0).epoch(), epoch);
}

TEST_F(SessionLimitsTest, ClientThatReachesOnlyServersKeepsItsSessionAndFollowsFailover) {
  ASSERT_OK(file_a.lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  cut_from_managers(get_client_name(kNodeA));
  cluster.run_for(130s);
  kill_primary();
  cluster.run_for(4s);
  ASSERT_NO_FATAL_FAILURE(use_open_files(15s));
  // The lock has survived the failover, and its unlocks have taken effect.
  EXPECT_EQ(get_error_code(file_b.lock(wire::FileLock::SHARED, kWholeFile, false)), EAGAIN);
  EXPECT_TRUE(file_b.lock(wire::FileLock::EXCLUSIVE, get_record_range(0), false));
  ASSERT_OK(file_a.close());
}

TEST_F(SessionLimitsTest, SizeQueryOfAHandleFailsIfItsSessionEndsMeanwhile) {
  ASSERT_NO_FATAL_FAILURE(isolate_node_a_with_unsaved_write());
  const auto size = file_a.start_get_size();
  cluster.run_for(130s);
  ASSERT_FALSE(has_session_a());
  cluster.get_fabric().heal_partitions();
  EXPECT_EQ(get_error_code(size.wait_for_result()), EIO);
}

TEST(KeepaliveTest, ClientFindsTheServersThatReachTheManager) {
  ClusterOptions options{.server_count = 8, .client_count = 1};
  options.disk_counts = {4, 4, 4, 1, 1, 1, 1, 1};
  SimulatedCluster cluster(options);
  ASSERT_OK(cluster.connect_clients());
  const SessionId session = cluster.get_client(0).get_session_id();
  for (const std::string& name :
       {get_client_name(0), get_server_name(0), get_server_name(1), get_server_name(2)}) {
    for (size_t index = 0; index < kManagerCount; ++index) {
      cluster.get_fabric().partition_nodes(name, get_manager_name(index));
    }
  }
  EXPECT_FALSE(cluster.run_until(
      [&] { return cluster.get_map().sessions.at(session).silent_revision() != 0; }, 120s));
}

TEST(KeepaliveTest, SessionSurvivesTheLossOfThreeRounds) {
  SimulatedCluster cluster({.client_count = 1});
  ASSERT_OK(cluster.connect_clients());
  const SessionId session = cluster.get_client(0).get_session_id();
  Fabric& fabric = cluster.get_fabric();
  for (size_t index = 0; index < kManagerCount; ++index) {
    fabric.partition_nodes(get_client_name(0), get_manager_name(index));
  }
  const auto is_silent = [&] {
    return cluster.get_map().sessions.at(session).silent_revision() != 0;
  };
  for (int round = 0; round < 3; ++round) {
    const HoldId hold = fabric.hold_messages(
        [](const MessageView& message) { return message.header.client_batch().has_keepalive(); });
    ASSERT_TRUE(cluster.run_until(
        [&] { return fabric.get_held_count(hold) == cluster.get_server_count(); }));
    fabric.reset_connections(get_client_name(0));
    fabric.release_messages(hold);
  }
  EXPECT_FALSE(cluster.run_until(is_silent, 20s));
}

TEST_F(SessionLimitsTest, ReadersGetSavedBytesAndReturningClientLosesNothing) {
  ASSERT_OK(file_a.lock(wire::FileLock::EXCLUSIVE, kRecord));
  isolate_node_a_with_unsaved_write();
  const auto read = file_b.start_read(kRecord);
  cluster.run_for(9s);
  EXPECT_FALSE(read.is_finished());
  EXPECT_TRUE(read.wait_for_result(3s) == make_bytes(kRecord, 1));
  const auto late_write = file_a.start_write(0, make_bytes({0, 10}, 2));
  ASSERT_OK(save_range(file_b, get_record_range(1)));
  EXPECT_TRUE(file_c.start_read(kRecord).wait_for_result(100ms) == make_bytes(kRecord, 1));
  cluster.run_for(100s);
  EXPECT_FALSE(late_write.is_finished());

  cluster.get_fabric().heal_partitions();
  ASSERT_OK(late_write.wait_for_result());
  ASSERT_OK(verify_range(file_b, kRecord, 2));
  ASSERT_OK(file_a.sync());
  EXPECT_EQ(get_error_code(file_b.lock(wire::FileLock::SHARED, kRecord, false)), EAGAIN);
}

TEST_F(SessionLimitsTest, HardTimeoutEndsSessionAndNothingIsApplied) {
  isolate_node_a_with_unsaved_write();
  cluster.run_for(118s);
  EXPECT_TRUE(has_session_a());
  cluster.run_for(8s);
  EXPECT_FALSE(has_session_a());
  cluster.get_fabric().heal_partitions();
  EXPECT_EQ(get_error_code(file_a.sync()), EIO);
  ASSERT_OK(verify_range(file_b, kRecord, 1));
}

TEST_F(SessionLimitsTest, ConflictingWriteCostsSilentSessionOnlyThoseBytes) {
  isolate_node_a_with_unsaved_write();
  const auto write = file_b.start_write(0, make_bytes({0, 1}, 1));
  cluster.run_for(9s);
  EXPECT_FALSE(write.is_finished());
  ASSERT_OK(write.wait_for_result(3s));
  cluster.get_fabric().heal_partitions();
  EXPECT_EQ(get_error_code(file_a.sync()), EIO);
  ASSERT_OK(verify_range(file_c, {0, 1}, 1));
  ASSERT_OK(verify_range(file_c, {1, kRecord.end}, 2));
  EXPECT_TRUE(has_session_a());
}

TEST_F(SessionLimitsTest, NonBlockingLockEndsSilentSession) {
  ASSERT_OK(file_a.lock(wire::FileLock::EXCLUSIVE, kRecord));
  isolate_node_a();
  EXPECT_EQ(get_error_code(file_b.lock(wire::FileLock::SHARED, kRecord, false)), EAGAIN);
  cluster.run_for(30s);
  EXPECT_TRUE(has_session_a());
  ASSERT_OK(file_b.start_lock(wire::FileLock::SHARED, kRecord, false).wait_for_result(1s));
  EXPECT_FALSE(has_session_a());
}

TEST_F(SessionLimitsTest, TruncateCostsSilentSessionOnlyTheBytesThatItCutsOff) {
  isolate_node_a_with_unsaved_write();
  cluster.run_for(30s);
  ASSERT_OK(file_b.start_truncate(100).wait_for_result(1s));
  ASSERT_OK(file_b.truncate(200));
  cluster.get_fabric().heal_partitions();
  EXPECT_EQ(file_a.get_size(), 200);
  EXPECT_EQ(get_error_code(file_a.sync()), EIO);
  EXPECT_EQ(file_c.read(kRecord), make_bytes({0, 100}, 2) + std::string(100, '\0'));
  EXPECT_TRUE(has_session_a());
}

TEST_F(SessionLimitsTest, TimeWithoutManagersDoesNotCountAndReadersSkipSilentWriter) {
  isolate_node_a_with_unsaved_write();
  cut_from_managers("");
  cluster.run_for(130s);
  EXPECT_TRUE(file_b.start_read(kRecord).wait_for_result(2s) == make_bytes(kRecord, 1));
  cluster.get_fabric().heal_partitions();
  isolate_node_a();
  cluster.run_for(30s);
  cluster.get_fabric().heal_partitions();
  ASSERT_OK(file_a.sync());
  ASSERT_OK(verify_range(file_b, kRecord, 2));
}

TEST_F(SessionLimitsTest, GracePeriodCoversOnlyTheOpenFilesOfAnAbsentClient) {
  ScriptedFile other_file = open_file(kNodeB, "other");
  ASSERT_OK(open_file(kNodeA, "other").close());
  cluster.run_for(2s);
  isolate_node_a_with_unsaved_write();
  // The next leader learns A's files from etcd.
  cluster.run_for(3s);
  cluster.start_manager(cluster.find_leader().value());
  cluster.run_for(4s);
  kill_primary();
  ASSERT_OK(other_file.start_write(0, make_bytes({0, 4 * kChunkBytes})).wait_for_result(1s));
  EXPECT_TRUE(file_c.start_read(kRecord).wait_for_result(13s) == make_bytes(kRecord, 1));
  cluster.run_for(30s);

  cluster.get_fabric().heal_partitions();
  ASSERT_OK(file_a.sync());
  ASSERT_OK(verify_range(file_c, kRecord, 2));
}

// Each case runs with all rules, and then without the one that keeps B from missing A's write.
class RenewalRuleTest : public testing::Test {
 protected:
  // A server without managers finds a client silent long before its renewal runs out.
  static bool is_write_missed(bool has_failover) {
    ClusterOptions options{.client_count = 2, .server = {.callback_timeout = 2s}};
    options.manager.session_timeout = 30s;
    SimulatedCluster cluster(options);
    EXPECT_TRUE(cluster.connect_clients());
    ScriptedFile writer(cluster, 0, "survey");
    ScriptedFile reader(cluster, 1, "survey");
    EXPECT_TRUE(writer.write(0, "old"));
    cluster.get_fabric().isolate_node(get_client_name(0));
    if (has_failover) cluster.stop_server(get_server_id(writer.get_group(0).primary()));
    cluster.run_for(2s);
    for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
    EXPECT_EQ(reader.read({0, 3}), "");
    return writer.start_write(0, "new").wait_for_result(1s) && reader.read({0, 3}) != "new";
  }

  // The writer reaches only a primary that has been replaced.
  static bool is_write_missed_behind_old_primary() {
    SimulatedCluster cluster({.client_count = 2});
    EXPECT_TRUE(cluster.connect_clients());
    ScriptedFile writer(cluster, 0, "survey");
    ScriptedFile reader(cluster, 1, "survey");
    EXPECT_TRUE(writer.write(0, "old"));
    const ServerId primary = get_server_id(writer.get_group(0).primary());
    for (const std::string& name : {get_client_name(0), get_server_name(primary)}) {
      for (size_t index = 0; index < kManagerCount; ++index) {
        cluster.get_fabric().partition_nodes(name, get_manager_name(index));
        if (index != primary) cluster.get_fabric().partition_nodes(name, get_server_name(index));
      }
    }
    cluster.run_for(15s);
    return writer.start_write(0, "new").wait_for_result(1s) && reader.read({0, 3}) == "";
  }
};

TEST_F(RenewalRuleTest, ReadWaitsUntilTheRenewalHasRunOut) {
  EXPECT_FALSE(is_write_missed(false));
  const DisabledRule rule("L9");
  EXPECT_TRUE(is_write_missed(false));
}

TEST_F(RenewalRuleTest, NewPrimaryWaitsOutItsPredecessorsRenewals) {
  EXPECT_FALSE(is_write_missed(true));
  const DisabledRule rule("L9.inherit");
  EXPECT_TRUE(is_write_missed(true));
}

TEST_F(RenewalRuleTest, ReplacedPrimaryRenewsNothing) {
  EXPECT_FALSE(is_write_missed_behind_old_primary());
  const DisabledRule rule("L6.server");
  EXPECT_TRUE(is_write_missed_behind_old_primary());
}

// The session of a lock holder ends during its truncate, and the next holder writes the file.
bool is_write_of_next_holder_kept(bool is_closed) {
  SCOPED_TRACE(is_closed ? "CloseSession" : "EvictSession");
  constexpr ByteRange kRange{0, 1000};
  bool sends_close = false;
  SimulatedCluster cluster({.server = {.callback_timeout = 100s}});
  // Turns a renewal into a CloseSession.
  cluster.add_message_observer([&sends_close](const MessageView& message) {
    if (message.source != get_client_name(0) || !message.header.has_manager_request()) return;
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
    auto& request = const_cast<wire::ManagerRequest&>(message.header.manager_request());
    if (request.has_renew_session() && std::exchange(sends_close, false))
      request.mutable_close_session();
  });
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile holder(cluster, 0, "survey");
  ScriptedFile peer(cluster, 1, "survey");
  std::string guard_name = "guard";
  while (ScriptedFile(cluster, 0, guard_name).get_group(0).primary() ==
         peer.get_group(0).primary()) {
    guard_name += '+';
  }
  ScriptedFile holder_guard(cluster, 0, guard_name);
  ScriptedFile peer_guard(cluster, 1, guard_name);
  EXPECT_TRUE(holder_guard.lock(wire::FileLock::EXCLUSIVE, kRange));
  EXPECT_TRUE(write_range(peer, kRange, 1));
  Fabric& fabric = cluster.get_fabric();
  const HoldId hold = fabric.hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.server_batch().responses(),
                               &wire::DataResponse::has_callback);
  });
  holder.start_truncate(0);
  EXPECT_TRUE(cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
  if (is_closed) {
    sends_close = true;
    EXPECT_TRUE(cluster.run_until([&] { return !sends_close; }));
  } else {
    wire::ManagerRequest request;
    request.mutable_evict_session()->set_session(cluster.get_client(0).get_session_id());
    cluster.send_admin_request(std::move(request));
  }
  const auto lock = peer_guard.start_lock(wire::FileLock::EXCLUSIVE, kRange);
  if (!lock.wait_for_result(3s)) fabric.release_messages(hold);
  EXPECT_TRUE(lock.wait_for_result(3s));
  EXPECT_TRUE(write_range(peer, kRange, 2));
  fabric.release_messages(hold);
  EXPECT_TRUE(peer.sync());
  cluster.run_for(3s);
  return verify_range(peer, kRange, 2).has_value();
}

TEST(EndedSessionTest, RunningTruncationPrecedesTheEndOfItsSession) {
  for (const bool is_closed : {false, true}) {
    EXPECT_TRUE(is_write_of_next_holder_kept(is_closed));
  }
}

}  // namespace
}  // namespace seamfs::simulation
