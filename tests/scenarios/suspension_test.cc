// Clients that lose their leases and keep their sessions, and broken links (L11 to L14, L16).

#include <gtest/gtest-spi.h>

#include <deque>

#include "scenarios/scenario.h"
#include "shared/protocol/conversions.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord = get_record_range(0);
constexpr ByteRange kContested{100, 200};

void cut_client_from_servers(SimulatedCluster& cluster, size_t client_index) {
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    cluster.get_fabric().partition_nodes(get_client_name(client_index), get_server_name(index));
  }
}

// A writer that is cut off with version 2 of kRecord unsaved, over the peer's saved version 1.
struct AbsentWriter {
  void isolate_writer() {
    EXPECT_TRUE(save_range(peer, kRecord, 1));
    EXPECT_TRUE(write_range(writer, kRecord, 2));
    cluster.get_fabric().isolate_node(get_client_name(0));
  }
  void cut_writer_from_servers() { cut_client_from_servers(cluster, 0); }
  void replace_primary() {
    const ServerId primary = get_server_id(peer.get_group(0).primary());
    cluster.stop_server(primary);
    cluster.run_for(5s);
    cluster.start_server(primary);
    EXPECT_TRUE(cluster.wait_for_full_replication());
  }
  // Holds the writer's reclaims, and returns once it has sent one.
  HoldId reconnect_until_reclaim() {
    Fabric& fabric = cluster.get_fabric();
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return std::ranges::any_of(message.header.client_batch().requests(), [](const auto& request) {
        return request.lease().has_reclaimed_generation();
      });
    });
    fabric.heal_partitions();
    EXPECT_TRUE(cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
    return hold;
  }
  Status reconnect_and_sync() {
    cluster.get_fabric().heal_partitions();
    return writer.sync();
  }

  SimulatedCluster cluster{{.client_count = 2}};
  Status connection_status = cluster.connect_clients();
  ScriptedFile writer{cluster, 0, "survey"};
  ScriptedFile peer{cluster, 1, "survey"};
};

void expect_rule_is_needed(const std::string& rule, bool (*is_correct)()) {
  EXPECT_TRUE(is_correct());
  const DisabledRule disabled_rule(rule);
  EXPECT_FALSE(is_correct()) << "without " << rule;
}

bool are_uncontested_bytes_kept() {
  AbsentWriter test;
  test.isolate_writer();
  test.replace_primary();
  EXPECT_TRUE(save_range(test.peer, get_record_range(1)));
  EXPECT_TRUE(test.peer.truncate(kChunkBytes));
  EXPECT_TRUE(test.peer.lock(wire::FileLock::EXCLUSIVE, kRecord));
  EXPECT_TRUE(verify_range(test.peer, kRecord, 1));
  test.replace_primary();
  return test.reconnect_and_sync() && verify_range(test.peer, kRecord, 2);
}

TEST(SuspensionTest, FailoversGrowthLocksAndOtherWritesCostNothing) {
  expect_rule_is_needed("L12", are_uncontested_bytes_kept);
  expect_rule_is_needed("L13.older", are_uncontested_bytes_kept);
}

TEST(SuspensionTest, NewPrimaryAwaitsAClientThatResumedWithinItsSnapshot) {
  AbsentWriter test;
  Fabric& fabric = test.cluster.get_fabric();
  const TargetId primary = test.peer.get_group(0).primary();
  test.isolate_writer();
  bool is_suspended = false;
  const HoldId hold = fabric.hold_messages([&](const MessageView& message) {
    is_suspended |= std::ranges::any_of(message.header.manager_response().map_update().sessions(),
                                        &wire::Session::is_suspended);
    return is_suspended && message.header.has_manager_response() &&
           std::ranges::any_of(test.peer.get_group(0).in_sync(), [&](const wire::Member& member) {
             return member.target() != primary &&
                    message.destination == get_server_name(member.target());
           });
  });
  ASSERT_TRUE(test.cluster.run_until([&] { return is_suspended; }));
  fabric.heal_partitions();
  fabric.reset_connections(get_client_name(0));
  ASSERT_OK(test.writer.sync());
  ASSERT_OK(write_range(test.writer, kRecord, 3));
  fabric.isolate_node(get_client_name(0));
  test.cluster.stop_server(primary);
  ASSERT_TRUE(test.cluster.run_until([&] { return test.peer.get_group(0).primary() != primary; }));
  for (size_t index = 0; index < test.cluster.get_server_count(); ++index) {
    fabric.reset_connections(get_server_name(index),
                             get_manager_name(test.cluster.find_leader().value()));
  }
  fabric.release_messages(hold);
  const auto read = test.peer.start_read(kRecord);
  test.cluster.run_for(5s);
  ASSERT_OK(test.reconnect_and_sync());
  EXPECT_TRUE(read.wait_for_result() == make_bytes(kRecord, 3));
}

TEST(SuspensionTest, LaterPrimaryKnowsTheOverwrittenBytes) {
  expect_rule_is_needed("L13.stamp", [] {
    AbsentWriter test;
    test.isolate_writer();
    EXPECT_TRUE(save_range(test.peer, kContested, 3));
    test.replace_primary();
    return get_error_code(test.reconnect_and_sync()) == EIO &&
           verify_range(test.peer, {0, kContested.begin}, 2) &&
           verify_range(test.peer, kContested, 3) &&
           verify_range(test.peer, {kContested.end, kRecord.end}, 2);
  });
}

bool are_truncated_bytes_dropped() {
  AbsentWriter test;
  test.isolate_writer();
  EXPECT_TRUE(test.peer.truncate(100));
  test.cluster.start_manager(test.cluster.find_leader().value());
  test.replace_primary();
  // The session resumes before any server has a connection on which to announce that.
  Fabric& fabric = test.cluster.get_fabric();
  fabric.heal_partitions();
  test.cut_writer_from_servers();
  fabric.reset_connections(get_client_name(0));
  test.cluster.run_for(35s);
  return get_error_code(test.reconnect_and_sync()) == EIO &&
         test.peer.read(kRecord) == make_bytes({0, 100}, 2);
}

TEST(SuspensionTest, LaterManagerKnowsTheTruncatedBytes) {
  expect_rule_is_needed("L13.truncate", are_truncated_bytes_dropped);
  expect_rule_is_needed("L12.generation", are_truncated_bytes_dropped);
}

TEST(SuspensionTest, RunningSyncWaitsForTheReclaim) {
  expect_rule_is_needed("L13.sync", [] {
    AbsentWriter test;
    test.isolate_writer();
    const auto sync = test.writer.start_sync();
    EXPECT_TRUE(save_range(test.peer, kContested, 3));
    test.cluster.get_fabric().heal_partitions();
    return get_error_code(sync.wait_for_result()) == EIO;
  });
}

TEST(SuspensionTest, SecondSuspensionDuringTheReclaimForgetsNothing) {
  expect_rule_is_needed("L13.keep", [] {
    AbsentWriter test;
    test.isolate_writer();
    EXPECT_TRUE(save_range(test.peer, kContested, 3));
    const HoldId hold = test.reconnect_until_reclaim();
    test.cluster.run_for(3s);
    test.cluster.get_fabric().isolate_node(get_client_name(0));
    test.cluster.run_for(30s);
    test.cluster.get_fabric().release_messages(hold);
    return get_error_code(test.reconnect_and_sync()) == EIO &&
           verify_range(test.peer, {0, kContested.begin}, 2) &&
           verify_range(test.peer, kContested, 3);
  });
}

TEST(SuspensionTest, ReturningClientDoesNotReadItsOverwrittenBytes) {
  expect_rule_is_needed("L13.gate", [] {
    AbsentWriter test;
    test.isolate_writer();
    EXPECT_TRUE(save_range(test.peer, kContested, 3));
    const HoldId hold = test.reconnect_until_reclaim();
    // The reclaim will wait for the peer, while a renewal is answered at once.
    EXPECT_TRUE(write_range(test.peer, {300, 400}, 3));
    test.cluster.get_client_node(1).pause();
    test.cluster.get_fabric().release_messages(hold);
    const auto read = test.writer.start_read(kContested);
    test.cluster.run_for(1s);
    test.cluster.get_client_node(1).resume();
    return read.wait_for_result() == make_bytes(kContested, 3);
  });
}

TEST(SuspensionTest, LockThatANewPrimaryGaveAwayEndsTheSession) {
  expect_rule_is_needed("L12.locks", [] {
    AbsentWriter test;
    EXPECT_TRUE(test.writer.lock(wire::FileLock::EXCLUSIVE, kRecord));
    test.isolate_writer();
    test.replace_primary();
    EXPECT_TRUE(test.peer.lock(wire::FileLock::EXCLUSIVE, kRecord));
    EXPECT_TRUE(test.peer.lock(wire::FileLock::UNLOCKED, kRecord));
    return get_error_code(test.reconnect_and_sync()) == EIO && verify_range(test.peer, kRecord, 1);
  });
}

TEST(SuspensionTest, ChangeUnderALostLockIsNeverApplied) {
  expect_rule_is_needed("L12.changes", [] {
    AbsentWriter test;
    EXPECT_TRUE(test.writer.lock(wire::FileLock::EXCLUSIVE, kRecord));
    Fabric& fabric = test.cluster.get_fabric();
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return message.header.manager_request().namespace_request().has_truncate();
    });
    const auto truncate = test.writer.start_truncate(0);
    EXPECT_TRUE(test.cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
    fabric.isolate_node(get_client_name(0));
    fabric.reset_connections(get_client_name(0));
    fabric.release_messages(hold);
    test.replace_primary();
    EXPECT_TRUE(test.peer.lock(wire::FileLock::EXCLUSIVE, kRecord));
    EXPECT_TRUE(save_range(test.peer, kRecord));
    fabric.heal_partitions();
    test.cut_writer_from_servers();  // The manager hears the writer first.
    test.cluster.run_for(5s);
    fabric.heal_partitions();
    const int error_code = get_error_code(truncate.wait_for_result());
    test.cluster.run_for(150s);
    return error_code == EIO && verify_range(test.peer, kRecord);
  });
}

TEST(SuspensionTest, AbsentWaiterIsGrantedNoLockAndKeepsItsWrites) {
  expect_rule_is_needed("L10.waiter", [] {
    AbsentWriter test;
    EXPECT_TRUE(test.peer.lock(wire::FileLock::EXCLUSIVE, kRecord));
    const auto lock = test.writer.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
    test.cluster.run_for(1s);
    test.isolate_writer();
    EXPECT_TRUE(test.peer.lock(wire::FileLock::UNLOCKED, kRecord));
    EXPECT_TRUE(test.peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord).wait_for_result(15s));
    EXPECT_TRUE(test.peer.lock(wire::FileLock::UNLOCKED, kRecord));
    test.cluster.run_for(15s);
    return test.reconnect_and_sync() && lock.wait_for_result() &&
           verify_range(test.peer, kRecord, 2);
  });
}

TEST(SuspensionTest, WaiterKeepsItsTurnUntilItAnswersTheProbe) {
  AbsentWriter test;
  ASSERT_OK(test.peer.lock(wire::FileLock::EXCLUSIVE, kRecord));
  const auto lock = test.writer.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
  test.cluster.run_for(1s);
  const HoldId hold = test.cluster.get_fabric().hold_messages(
      [](const MessageView& message) { return message.source == get_client_name(0); });
  ASSERT_OK(test.peer.lock(wire::FileLock::UNLOCKED, kRecord));
  EXPECT_EQ(get_error_code(test.peer.lock(wire::FileLock::SHARED, kRecord, false)), EAGAIN);
  const auto later_lock = test.peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
  test.cluster.run_for(1s);
  EXPECT_FALSE(lock.is_finished());
  test.cluster.get_fabric().release_messages(hold);
  ASSERT_OK(lock.wait_for_result(10ms));
  EXPECT_FALSE(later_lock.is_finished());
  ASSERT_OK(test.writer.lock(wire::FileLock::UNLOCKED, kRecord));
  ASSERT_OK(later_lock.wait_for_result(10ms));
}

// A holder that has locked another file, whose primary is not that of kRecord in the survey.
struct GuardedSurvey {
  GuardedSurvey() { EXPECT_TRUE(holder_guard.lock(wire::FileLock::EXCLUSIVE, kRecord)); }
  std::string create_guard_file() {
    std::string name = "guard";
    while (ScriptedFile(cluster, 0, name).get_group(0).primary() == peer.get_group(0).primary()) {
      name += '+';
    }
    return name;
  }
  void evict_holder() {
    wire::ManagerRequest request;
    request.mutable_evict_session()->set_session(cluster.get_client(0).get_session_id());
    cluster.send_admin_request(std::move(request));
  }
  PendingCall<void> disconnect_holder() {
    return start_client_call<void>(
        cluster, 0, [](Client& client, auto callback) { client.disconnect(std::move(callback)); });
  }

  SimulatedCluster cluster{{.client_count = 3, .server = {.callback_timeout = 100s}}};
  Status connection_status = cluster.connect_clients();
  ScriptedFile holder{cluster, 0, "survey"};
  ScriptedFile peer{cluster, 1, "survey"};
  std::string guard_name = create_guard_file();
  ScriptedFile holder_guard{cluster, 0, guard_name};
  ScriptedFile peer_guard{cluster, 1, guard_name};
};

TEST(SuspensionTest, QueuedTruncationPrecedesTheRevocationOfLocks) {
  expect_rule_is_needed("L12.truncation", [] {
    GuardedSurvey test;
    Fabric& fabric = test.cluster.get_fabric();
    // The first truncation waits for the third client's lease, and leaves kRecord writable.
    ScriptedFile tail_writer(test.cluster, 2, "survey");
    EXPECT_TRUE(write_range(tail_writer, get_record_range(2)));
    cut_client_from_servers(test.cluster, 2);
    test.peer.start_truncate(kRecord.end);
    test.cluster.run_for(1s);
    test.holder.start_truncate(0);
    test.cluster.run_for(1s);
    fabric.isolate_node(get_client_name(0));
    test.cluster.stop_server(get_server_id(test.peer_guard.get_group(0).primary()));
    const auto lock = test.peer_guard.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
    if (!lock.wait_for_result(30s)) {
      fabric.heal_partitions();
      fabric.isolate_node(get_client_name(0));
    }
    EXPECT_TRUE(lock.wait_for_result(20s));
    EXPECT_TRUE(save_range(test.peer, kRecord));
    fabric.heal_partitions();
    test.cluster.run_for(30s);
    return verify_range(test.peer, kRecord).has_value();
  });
}

bool is_next_holders_record_kept(const std::function<void(GuardedSurvey&)>& end_session) {
  GuardedSurvey test;
  Fabric& fabric = test.cluster.get_fabric();
  EXPECT_TRUE(write_range(test.peer, kRecord, 1));
  // The peer keeps its lease while it gets neither the revoke nor the reply to a flush.
  const std::string primary = get_server_name(get_server_id(test.peer.get_group(0).primary()));
  const HoldId hold = fabric.hold_messages([primary](const MessageView& message) {
    return message.source == primary && message.destination == get_client_name(1);
  });
  test.holder.start_truncate(0);
  EXPECT_TRUE(test.cluster.run_until([&] { return !test.cluster.get_map().truncations.empty(); }));
  test.cluster.run_for(100ms);
  end_session(test);
  const auto lock = test.peer_guard.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
  if (!lock.wait_for_result(3s)) fabric.release_messages(hold);
  EXPECT_TRUE(lock.wait_for_result(3s));
  EXPECT_TRUE(write_range(test.peer, kRecord, 2));
  fabric.release_messages(hold);
  EXPECT_TRUE(test.peer.sync());
  test.cluster.run_for(3s);
  return verify_range(test.peer, kRecord, 2).has_value();
}

TEST(SuspensionTest, RunningTruncationPrecedesTheEndOfItsSession) {
  expect_rule_is_needed("L12.truncation",
                        [] { return is_next_holders_record_kept(&GuardedSurvey::evict_holder); });
}

TEST(SuspensionTest, RunningTruncationPrecedesADisconnect) {
  expect_rule_is_needed("L12.disconnect", [] {
    return is_next_holders_record_kept(&GuardedSurvey::disconnect_holder);
  });
}

TEST(SuspensionTest, DisconnectSavesWritesWhileItWaitsForATruncation) {
  for (const Duration delay : {5s, 40s}) {
    GuardedSurvey test;
    ASSERT_OK(write_range(test.holder_guard, kContested, 1));
    for (size_t index = 0; index < kManagerCount; ++index) test.cluster.stop_manager(index);
    test.holder.start_truncate(0);
    ASSERT_OK(write_range(test.holder_guard, kContested, 2));
    const auto disconnect = test.disconnect_holder();
    test.cluster.run_for(delay);
    EXPECT_EQ(get_error_code(write_range(test.holder_guard, kContested, 3)), ENOTCONN);
    for (size_t index = 0; index < kManagerCount; ++index) test.cluster.start_manager(index);
    EXPECT_EQ(get_error_code(disconnect.wait_for_result(30s)), delay == 5s ? 0 : ETIMEDOUT);
    ASSERT_OK(test.peer_guard.start_lock(wire::FileLock::EXCLUSIVE, kRecord).wait_for_result(30s));
    ASSERT_OK(verify_range(test.peer_guard, kContested, 2));
  }
}

TEST(SuspensionTest, TruncationGetsTheLeasesOfItsExpiringSession) {
  GuardedSurvey test;
  Fabric& fabric = test.cluster.get_fabric();
  const HoldId hold = fabric.hold_messages([](const MessageView& message) {
    return message.header.manager_request().namespace_request().has_truncate();
  });
  test.holder.start_truncate(100);
  ASSERT_TRUE(test.cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
  ASSERT_OK(write_range(test.holder, kRecord));
  fabric.block_direction("", get_client_name(0));
  fabric.release_messages(hold);
  ASSERT_TRUE(test.cluster.run_until([&] { return !test.cluster.get_map().truncations.empty(); }));
  fabric.isolate_node(get_client_name(0));
  test.evict_holder();
  ASSERT_OK(test.peer_guard.start_lock(wire::FileLock::EXCLUSIVE, kRecord).wait_for_result(15s));
  EXPECT_TRUE(test.cluster.get_map().truncations.empty());
  EXPECT_EQ(test.peer.get_size(), 100);
}

// The new primary does not know the absent writer's lock.
struct AbsentLockHolder : AbsentWriter {
  AbsentLockHolder() {
    EXPECT_TRUE(writer.lock(wire::FileLock::EXCLUSIVE, kRecord));
    isolate_writer();
    replace_primary();
    cluster.run_for(15s);
  }
  PendingCall<std::optional<wire::FileLock>> start_lock_test() {
    wire::LockRequest request;
    request.set_is_test(true);
    request.mutable_lock()->set_mode(wire::FileLock::EXCLUSIVE);
    encode_range(kRecord, request.mutable_lock()->mutable_range());
    return start_client_call<std::optional<wire::FileLock>>(
        cluster, 1, [request, handle = peer.get_handle()](Client& client, auto callback) {
          client.lock(handle, request, std::move(callback));
        });
  }
};

TEST(SuspensionTest, LockTestAtANewPrimaryEndsNoSession) {
  expect_rule_is_needed("L7.test", [] {
    AbsentLockHolder test;
    test.cluster.get_fabric().heal_partitions();
    test.cut_writer_from_servers();  // The manager resumes its session.
    test.cluster.run_for(5s);
    const int error_code = get_error_code(test.start_lock_test().wait_for_result(30s));
    EXPECT_TRUE(test.reconnect_and_sync());
    EXPECT_TRUE(test.start_lock_test().wait_for_result().value().has_value());
    EXPECT_EQ(get_error_code(test.peer.lock(wire::FileLock::EXCLUSIVE, kRecord, false)), EAGAIN);
    return error_code == ENOLCK;
  });
}

TEST(SuspensionTest, LockTestAtANewPrimaryWaitsForASilentHolder) {
  expect_rule_is_needed("L7.test", [] {
    AbsentLockHolder test;
    const auto conflict = test.start_lock_test();
    test.cluster.run_for(30s);
    EXPECT_TRUE(test.peer.start_lock(wire::FileLock::UNLOCKED, kRecord).wait_for_result(1s));
    EXPECT_TRUE(test.reconnect_and_sync());
    return conflict.wait_for_result().value().has_value();
  });
}

TEST(SuspensionTest, LockTestReturnsOnceTheUnknownLocksHaveEnded) {
  for (const bool is_revoked : {false, true}) {
    AbsentLockHolder test;
    const auto conflict = test.start_lock_test();
    if (is_revoked) {
      ASSERT_OK(test.peer.lock(wire::FileLock::SHARED, get_record_range(1)));
    }
    EXPECT_FALSE(conflict.wait_for_result(is_revoked ? 1s : 120s).value().has_value());
  }
}

TEST(SuspensionTest, NewManagerKnowsAFileThatWasOpenedAfterASilence) {
  AbsentWriter test;
  Fabric& fabric = test.cluster.get_fabric();
  ScriptedFile other_peer(test.cluster, 1, "other");
  fabric.isolate_node(get_client_name(0));
  test.cluster.run_for(4s);  // The manager saves the writer's open files.
  fabric.heal_partitions();
  test.cluster.run_for(4s);
  const auto look_up = [](Client& client, auto callback) {
    client.look_up_for_open(kRootInode, "other", std::move(callback));
  };
  ScriptedFile other(
      test.cluster, 0,
      start_client_call<wire::Inode>(test.cluster, 0, look_up).wait_for_result().value());
  ASSERT_OK(other.lock(wire::FileLock::EXCLUSIVE, kRecord));

  fabric.isolate_node(get_client_name(0));
  for (size_t index = 0; index < kManagerCount; ++index) {
    test.cluster.stop_manager(index);
    test.cluster.start_manager(index);
  }
  test.cluster.stop_server(get_server_id(other.get_group(0).primary()));
  const auto lock = other_peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord, false);
  test.cluster.run_for(7s);
  fabric.heal_partitions();
  EXPECT_EQ(get_error_code(lock.wait_for_result()), EAGAIN);
}

TEST(SuspensionTest, SuspendedSessionDelaysNoFailover) {
  AbsentWriter test;
  test.isolate_writer();
  test.cluster.run_for(40s);
  test.cluster.stop_server(get_server_id(test.peer.get_group(0).primary()));
  ASSERT_OK(test.peer.start_read(kRecord).wait_for_result(2s));
  ASSERT_OK(test.peer.start_write(0, "abc").wait_for_result(1s));
}

TEST(ReachabilityTest, ReadSeesWriterThatMissesOnlyThePrimary) {
  expect_rule_is_needed("L14.forward", [] {
    AbsentWriter test;
    EXPECT_TRUE(write_range(test.writer, kRecord));
    const wire::Group group = test.peer.get_group(0);
    test.cluster.get_fabric().partition_nodes(get_client_name(0),
                                              get_server_name(get_server_id(group.primary())));
    if (test.peer.start_read(kRecord).wait_for_result(8s) != make_bytes(kRecord)) return false;
    test.cluster.run_for(60s);
    EXPECT_TRUE(save_range(test.writer, kRecord, 2));
    EXPECT_EQ(test.peer.get_group(0).lease_epoch(), group.lease_epoch());
    return true;
  });
}

// The client would probe its idle link only after the read's timeout.
TEST(ReachabilityTest, ManagerTellsAnIdleClientOfALargeClusterThatAPrimaryWaits) {
  expect_rule_is_needed("L14.waiting", [] {
    ClusterOptions options{.server_count = 6, .client_count = 2};
    options.disk_counts = {24};
    options.manager.group_count = 144;
    options.manager.stripes.is_enabled = false;
    AbsentWriter test{.cluster = SimulatedCluster(options)};
    EXPECT_TRUE(write_range(test.writer, kRecord));
    EXPECT_TRUE(test.writer.sync());
    test.cluster.get_fabric().partition_nodes(
        get_client_name(0), get_server_name(get_server_id(test.peer.get_group(0).primary())));
    return test.peer.start_read(kRecord).wait_for_result(20s) == make_bytes(kRecord);
  });
}

TEST(ReachabilityTest, TwoBrokenLinksOfDifferentClientsHideNoWrite) {
  AbsentWriter test;
  const ServerId primary = get_server_id(test.peer.get_group(0).primary());
  ByteRange other_record = kRecord;
  while (get_server_id(test.peer.get_group(other_record.begin).primary()) == primary) {
    other_record = {other_record.begin + kChunkBytes, other_record.end + kChunkBytes};
  }
  const ServerId other_primary = get_server_id(test.peer.get_group(other_record.begin).primary());
  ASSERT_OK(write_range(test.writer, kRecord));
  ASSERT_OK(write_range(test.peer, other_record));
  Fabric& fabric = test.cluster.get_fabric();
  fabric.partition_nodes(get_client_name(0), get_server_name(primary));
  fabric.partition_nodes(get_client_name(1), get_server_name(other_primary));
  ASSERT_OK(verify_range(test.peer, kRecord));
  ASSERT_OK(verify_range(test.writer, other_record));
  ASSERT_OK(test.writer.sync());
  ASSERT_OK(test.peer.sync());
}

// The writer misses the primary, and the `server_count` - 1 servers after it, on every path.
bool is_write_read_without_managers(size_t server_count, bool is_one_way) {
  AbsentWriter test;
  EXPECT_TRUE(save_range(test.peer, kRecord, 1));
  EXPECT_TRUE(write_range(test.writer, kRecord, 2));
  Fabric& fabric = test.cluster.get_fabric();
  fabric.block_forwarding();
  const ServerId primary = get_server_id(test.peer.get_group(0).primary());
  for (size_t index = primary; index < primary + server_count; ++index) {
    const std::string server = get_server_name(index % test.cluster.get_server_count());
    fabric.block_direction(server, get_client_name(0));
    if (!is_one_way) fabric.block_direction(get_client_name(0), server);
  }
  for (size_t index = 0; index < kManagerCount; ++index) test.cluster.stop_manager(index);
  const auto read = test.peer.start_read(kRecord);
  test.cluster.run_for(60s);
  fabric.heal_partitions();
  return read.wait_for_result() == make_bytes(kRecord, 2);
}

TEST(ReachabilityTest, BrokenLinkWithoutManagersHidesNoWrite) {
  expect_rule_is_needed("L9.relay", [] { return is_write_read_without_managers(1, false); });
  EXPECT_TRUE(is_write_read_without_managers(1, /*is_one_way=*/true));
  EXPECT_TRUE(is_write_read_without_managers(2, /*is_one_way=*/false));
}

TEST(ReachabilityTest, WriterThatMissesAWholeGroupWithoutManagersIsNotSkipped) {
  SimulatedCluster cluster{{.server_count = 6, .client_count = 2, .manager = {.group_count = 1}}};
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer{cluster, 0, "survey"};
  ScriptedFile reader{cluster, 1, "survey"};
  ASSERT_OK(save_range(reader, kRecord, 1));
  ASSERT_OK(write_range(writer, kRecord, 2));
  const auto group = reader.get_group(0);
  for (const TargetId member : group.targets()) {
    cluster.get_fabric().partition_nodes(get_client_name(0),
                                         get_server_name(get_server_id(member)));
  }
  cluster.get_fabric().block_forwarding();
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  const auto read = reader.start_read(kRecord);
  cluster.run_for(60s);
  cluster.get_fabric().heal_partitions();
  EXPECT_TRUE(read.wait_for_result() == make_bytes(kRecord, 2));
  ASSERT_OK(writer.sync());
  EXPECT_EQ(reader.start_read(kRecord).wait_for_result(), make_bytes(kRecord, 2));
}

TEST(ReachabilityTest, ReadWithoutManagersSkipsAWriterThatNoPeerHearsAnyMore) {
  AbsentWriter test;
  ASSERT_OK(write_range(test.writer, kRecord));
  const ServerId primary = get_server_id(test.peer.get_group(0).primary());
  test.cluster.get_fabric().partition_nodes(get_client_name(0), get_server_name(primary));
  test.cluster.get_fabric().block_forwarding();
  for (size_t index = 0; index < kManagerCount; ++index) test.cluster.stop_manager(index);
  const auto read = test.peer.start_read(kRecord);
  ASSERT_EQ(get_error_code(read.wait_for_result(30s)), ETIME);
  test.cluster.get_fabric().isolate_node(get_client_name(0));
  EXPECT_EQ(read.wait_for_result(12s), "");
}

bool is_single_report_ignored() {
  AbsentWriter test{.cluster = SimulatedCluster({.server_count = 8, .client_count = 2})};
  EXPECT_TRUE(write_range(test.writer, kRecord));
  test.cluster.get_fabric().block_forwarding();
  const wire::Group group = test.peer.get_group(0);
  for (const TargetId member : group.targets()) {
    test.cluster.get_fabric().partition_nodes(get_client_name(0),
                                              get_server_name(get_server_id(member)));
  }
  return get_error_code(test.peer.start_read(kRecord).wait_for_result(60s)) == ETIME;
}

TEST(ReachabilityTest, TimeoutOfOnePrimaryHidesNoWrite) {
  expect_rule_is_needed("L14.suspicion", is_single_report_ignored);
  expect_rule_is_needed("L14.witness", is_single_report_ignored);
}

TEST(ReachabilityTest, SuspensionWaitsForTheRenewalsOfOtherPrimaries) {
  expect_rule_is_needed("L12.fence", [] {
    AbsentWriter test;
    const TargetId primary = test.peer.get_group(0).primary();
    ByteRange cached = kRecord;
    while (test.peer.get_group(cached.begin).primary() == primary) {
      cached = {cached.begin + kChunkBytes, cached.end + kChunkBytes};
    }
    EXPECT_TRUE(save_range(test.peer, cached, 1));
    EXPECT_TRUE(write_range(test.writer, kRecord));
    // The writer reaches only the primary that renews its cached bytes.
    test.cluster.get_fabric().block_forwarding();
    for (ServerId server = 0; server < kReplicaCount; ++server) {
      if (server == get_server_id(test.peer.get_group(cached.begin).primary())) continue;
      test.cluster.get_fabric().partition_nodes(get_client_name(0), get_server_name(server));
    }
    const auto blocked_read = test.peer.start_read(kRecord);
    for (int count = 0; count < 100 && !blocked_read.wait_for_result(500ms); ++count) {
      test.writer.start_read(cached);
    }
    test.cut_writer_from_servers();
    EXPECT_TRUE(save_range(test.peer, cached, 2));
    return test.writer.start_read(cached).wait_for_result(1s) != make_bytes(cached, 1);
  });
}

TEST(ReachabilityTest, ClientThatReachesOnlyManagersMovesNoPrimaryAndLosesNothing) {
  AbsentWriter test;
  ASSERT_OK(write_range(test.writer, kRecord));
  const uint64_t lease_epoch = test.peer.get_group(0).lease_epoch();
  test.cut_writer_from_servers();
  EXPECT_EQ(test.peer.start_read(kRecord).wait_for_result(20s), "");
  test.cluster.run_for(150s);
  ASSERT_OK(test.reconnect_and_sync());
  ASSERT_OK(verify_range(test.peer, kRecord));
  EXPECT_EQ(test.peer.get_group(0).lease_epoch(), lease_epoch);
}

TEST(ReachabilityTest, ClientThatReachesOnlyManagersLosesANeededLock) {
  expect_rule_is_needed("L14.locks", [] {
    AbsentWriter test;
    EXPECT_TRUE(test.writer.lock(wire::FileLock::EXCLUSIVE, kRecord));
    test.cut_writer_from_servers();
    test.cluster.run_for(30s);
    const auto lock = test.peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
    EXPECT_EQ(get_error_code(lock.wait_for_result(12s)), ETIME);
    if (!lock.wait_for_result(5s)) return false;
    test.cluster.run_for(2s);
    return get_error_code(test.reconnect_and_sync()) == EIO;
  });
}

TEST(ReachabilityTest, PartitionBelowTheSessionTimeoutEndsNoLockHolder) {
  for (const Duration timeout : {10s, 60s}) {
    // Varies the time between the holder's last idle probe and the partition.
    for (Duration delay = 8s; delay < 13s; delay += 1s) {
      SimulatedCluster cluster({.manager = {.group_count = 4, .session_timeout = timeout}});
      ASSERT_OK(cluster.connect_clients());
      ScriptedFile holder(cluster, 0, "survey");
      ScriptedFile peer(cluster, 1, "survey");
      ASSERT_OK(holder.lock(wire::FileLock::EXCLUSIVE, kRecord));
      const auto lock = peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
      for (int partition_index = 0; partition_index < 2; ++partition_index) {
        cluster.run_for(delay);
        cut_client_from_servers(cluster, 0);
        cluster.run_for(timeout - 500ms);
        cluster.get_fabric().heal_partitions();
        ASSERT_EQ(get_error_code(lock.wait_for_result(15s)), ETIME) << timeout / 1s;
      }
      ASSERT_OK(save_range(holder, kRecord));
    }
  }
}

// See journal/bugs/sessions/lock-holder-misses-three-servers.md.
TEST(ReachabilityTest, HolderThatMissesHalfOfTheServersBlocksNoLock) {
  constexpr int kFileCount = 24;
  SimulatedCluster cluster({.server_count = 8, .manager = {.group_count = 24}});
  ASSERT_OK(cluster.connect_clients());
  std::deque<ScriptedFile> files;
  for (int index = 0; index < kFileCount; ++index) {
    files.emplace_back(cluster, 0, std::to_string(index));
    ASSERT_OK(files.back().lock(wire::FileLock::EXCLUSIVE, kRecord));
  }
  for (const TargetId target : files[0].get_group(0).targets()) {
    cluster.get_fabric().partition_nodes(get_client_name(0), get_server_name(target));
  }
  for (ScriptedFile& file : files) file.start_lock(wire::FileLock::UNLOCKED, kRecord);
  bool is_granted = true;
  for (int index = 0; index < kFileCount && is_granted; ++index) {
    ScriptedFile peer(cluster, 1, std::to_string(index));
    is_granted =
        peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord).wait_for_result(70s).has_value();
  }
  EXPECT_TRUE(is_granted);
}

TEST(ReachabilityTest, RequesterThatIsCutOffTooEndsNoSession) {
  AbsentWriter test;
  ASSERT_OK(test.writer.lock(wire::FileLock::EXCLUSIVE, kRecord));
  const auto lock = test.peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
  test.cluster.run_for(30s);
  ASSERT_OK(write_range(test.writer, kRecord));
  test.cut_writer_from_servers();
  cut_client_from_servers(test.cluster, 1);
  test.cluster.run_for(60s);
  ASSERT_OK(test.reconnect_and_sync());
  EXPECT_EQ(get_error_code(lock.wait_for_result(30s)), ETIME);
}

TEST(ReachabilityTest, PrimaryWithoutManagerHidesNoWriteOfAReturnedClient) {
  AbsentWriter test;
  test.isolate_writer();
  Fabric& fabric = test.cluster.get_fabric();
  // Without fences the suspension does not complete, so the writer keeps its leases.
  const HoldId fence_hold = fabric.hold_messages([](const MessageView& message) {
    return !message.header.manager_request().session_report().fences().empty();
  });
  ASSERT_TRUE(test.cluster.run_until([&] { return fabric.get_held_count(fence_hold) >= 3; }));
  const std::string primary = get_server_name(get_server_id(test.peer.get_group(0).primary()));
  const HoldId map_hold = fabric.hold_messages([&](const MessageView& message) {
    return message.destination == primary && message.header.has_manager_response();
  });
  fabric.heal_partitions();
  fabric.release_messages(fence_hold);
  test.cluster.run_for(3s);

  const auto read = test.peer.start_read(kRecord);
  test.cluster.run_for(20s);  // Longer than the timeout of a callback.
  fabric.release_messages(map_hold);
  EXPECT_TRUE(read.wait_for_result() == make_bytes(kRecord, 2));
}

TEST(CoherentSizeTest, NewPrimaryWaitsForTheWritersReport) {
  expect_rule_is_needed("L16.grace", [] {
    AbsentWriter test;
    EXPECT_TRUE(write_range(test.writer, kRecord));
    test.cluster.get_fabric().isolate_node(get_client_name(0));
    test.cluster.stop_server(get_server_id(test.peer.get_group(0).primary()));
    const auto size = test.peer.start_get_size();
    test.cluster.run_for(3s);
    test.cluster.get_fabric().heal_partitions();
    return size.wait_for_result() == kRecord.end;
  });
}

TEST(TruncationRangeTest, CallsBelowTheNewSizeDoNotWait) {
  AbsentWriter test;
  ASSERT_OK(write_range(test.writer, get_record_range(2)));
  test.cluster.get_fabric().isolate_node(get_client_name(0));
  const auto truncation = test.peer.start_truncate(kRecord.end);
  ASSERT_TRUE(test.cluster.run_until([&] { return !test.cluster.get_map().truncations.empty(); }));
  test.cluster.run_for(1s);
  const auto later_write = test.peer.start_write(kRecord.end, "x");
  ASSERT_OK(save_range(test.peer, kRecord));
  ASSERT_OK(verify_range(test.peer, kRecord));
  EXPECT_FALSE(truncation.is_finished());
  EXPECT_FALSE(later_write.is_finished());

  ASSERT_OK(test.reconnect_and_sync());
  ASSERT_OK(later_write.wait_for_result());
  EXPECT_EQ(test.writer.get_size(), kRecord.end + 1);
}

// `survey watch` uses this option.
TEST(CoherentSizeTest, QueryOfTheSavedSizeWaitsForNoWriter) {
  SimulatedCluster cluster({.client = {.reads_saved_sizes = true}});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  ScriptedFile watcher(cluster, 1, "survey");
  ASSERT_OK(save_range(writer, kRecord));
  ASSERT_OK(write_range(writer, get_record_range(2)));
  cluster.stop_client(0, StopMode::kPowerLoss);
  const auto size = watcher.start_get_size();
  ASSERT_TRUE(cluster.run_until([&] { return size.is_finished(); }, 500ms));
  EXPECT_EQ(size.wait_for_result(), kRecord.end);
}

TEST(CoherentSizeTest, QueryOfAFileWithManyWritersCausesNoCallback) {
  constexpr size_t kWriterCount = 4;
  SimulatedCluster cluster({.client_count = kWriterCount + 1});
  ASSERT_OK(cluster.connect_clients());
  std::vector<ScriptedFile> files;
  for (size_t index = 0; index <= kWriterCount; ++index)
    files.emplace_back(cluster, index, "survey");
  for (uint64_t index = 0; index < 8 * kWriterCount; ++index) {
    ASSERT_OK(write_range(files[index % kWriterCount], get_record_range(index)));
  }
  bool has_callback = false;
  cluster.add_message_observer([&](const MessageView& message) {
    has_callback |= std::ranges::any_of(message.header.server_batch().responses(),
                                        &wire::DataResponse::has_callback);
  });
  ASSERT_OK(files.back().get_size());
  EXPECT_FALSE(has_callback);
}

}  // namespace
}  // namespace seamfs::simulation
