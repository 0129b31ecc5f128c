#include "server/service/server_fixture.h"
#include "shared/cluster/file_layout.h"

namespace seamfs::server {
namespace {

using SessionTest = ThreeSessionFixture;

TEST_F(SessionTest, RefusesExpiringSessionAndRegrantsOnlyAfterItsEnd) {
  first.acquire({0, 10});
  first.send(make_lock_request(wire::FileLock::EXCLUSIVE, {0, 1}, false));
  const uint64_t lease = second.acquire({0, 10});
  const uint64_t lock = second.send(make_lock_request(wire::FileLock::EXCLUSIVE, {0, 1}, true));
  const uint64_t read = third.read({0, 10});

  set_session_state(first, wire::Session::EXPIRING);
  EXPECT_TRUE(first.is_refused);
  simulation.run_for(50ms);
  EXPECT_EQ(manager.fenced_sessions, std::set{first.session});
  EXPECT_EQ(first.get_error(first.flush(0, "late")), kPending);
  EXPECT_EQ(second.get_error(lease), kPending);
  EXPECT_EQ(third.get_error(read), kPending);

  set_session_state(first, wire::Session::ENDED);
  EXPECT_EQ(second.get_error(lease), 0);
  // The lock request has waited, so its client gets a probe first.
  EXPECT_EQ(second.get_error(lock), kPending);
  ASSERT_FALSE(second.callbacks.empty());
  EXPECT_FALSE(second.callbacks.front().has_range());
  second.reply_to_callback(0);
  EXPECT_EQ(second.get_error(lock), 0);
  EXPECT_EQ(third.get_bytes(read), "");
  first.connect();
  EXPECT_TRUE(first.is_refused);
}

TEST_F(SessionTest, ServesWithoutManager) {
  manager.is_answering_heartbeats = false;
  simulation.run_for(3 * kSessionTimeout);
  first.acquire({0, 4});
  EXPECT_EQ(first.get_error(first.flush(0, "kept")), 0);
}

TEST_F(SessionTest, ReportsFenceOnlyAfterItsRenewalHasRunOut) {
  wire::DataRequest request;
  request.mutable_renewal();
  ASSERT_EQ(first.get_response(first.send(request)).renewal().groups_size(), 1);
  set_session_state(first, wire::Session::EXPIRING);
  simulation.run_for(kSessionTimeout);
  EXPECT_TRUE(manager.fenced_sessions.empty());
  simulation.run_for(1s);
  EXPECT_EQ(manager.fenced_sessions, std::set{first.session});
}

TEST_F(SessionTest, HoldsRequestsWithoutBackupLeaseAndDropsThoseOfExpiredSession) {
  first.acquire({0, 4});
  second.acquire({4, 8});
  const std::string primary = fmt::format("server-{}", get_primary());
  for (ServerId id = 0; id < kReplicaCount; ++id) {
    simulation.get_fabric().partition_nodes(primary, fmt::format("server-{}", id));
  }
  simulation.run_for(1s);
  wire::DataRequest request;
  request.mutable_renewal();
  const uint64_t renewal = second.send(request);
  first.flush(0, "late");
  const uint64_t flush = second.flush(4, "kept");
  set_session_state(first, wire::Session::EXPIRING);
  simulation.run_for(1s);
  EXPECT_EQ(second.get_error(renewal), kPending);
  EXPECT_EQ(second.get_error(flush), kPending);
  EXPECT_TRUE(manager.fenced_sessions.empty());

  set_session_state(first, wire::Session::ENDED);
  simulation.get_fabric().heal_partitions();
  ASSERT_TRUE(simulation.run_until([&] { return second.get_error(flush) == 0; }));
  EXPECT_EQ(second.get_error(renewal), 0);
  EXPECT_EQ(second.get_bytes(second.read({0, 8})), "kept");
}

TEST_F(SessionTest, NewGenerationFencesOlderConnections) {
  const uint64_t lease = first.acquire({0, 3});
  wire::LeaseReport report;
  *report.add_leases() = first.get_response(lease).lease();
  const ConnectionId old_connection = first.connection;
  first.connect();
  first.send_report(report);
  first.flush(0, "new");

  first.connection = old_connection;
  first.flush(0, "old");
  first.generation = 0;
  first.connect();
  EXPECT_TRUE(first.is_closed);
  const uint64_t read = second.send(make_read_request({0, 3}, wire::ReadRequest::WAIT));
  EXPECT_EQ(second.get_bytes(read), "new");
}

TEST_F(SessionTest, ReportsSilentHolderButNotBusyHolder) {
  first.acquire({0, 10});
  second.acquire({10, 20});
  third.acquire({0, 20});
  for (int second_count = 0; second_count < 40; ++second_count) {
    second.reply_to_callback(0, false);
    simulation.run_for(1s);
  }
  EXPECT_EQ(manager.unresponsive_sessions, std::set{first.session});
}

TEST_F(SessionTest, ReportsHolderThatFallsSilentAfterReceipt) {
  first.acquire({0, 10});
  second.acquire({0, 10});
  first.reply_to_callback(0, false);
  simulation.run_for(20s);
  EXPECT_EQ(manager.unresponsive_sessions, std::set{first.session});
}

TEST_F(SessionTest, DoesNotCountOwnStallAgainstHolder) {
  first.acquire({0, 10});
  second.acquire({0, 10});
  for (auto& process : servers) process.node->pause();
  simulation.run_for(60s);
  for (auto& process : servers) process.node->resume();
  simulation.run_for(5s);
  EXPECT_TRUE(manager.unresponsive_sessions.empty());
}

TEST_F(SessionTest, PausesOverloadingConnectionAndDoesNotCountThatTime) {
  first.acquire({0, kChunkBytes});
  // Flushes for an epoch that the server has not seen stay queued.
  wire::DataRequest request;
  request.set_lease_epoch(manager.get_map().revision + 1);
  BufferList payload;
  encode_extents(copy_to_extents(0, std::vector<std::byte>(kChunkBytes)),
                 request.mutable_flush()->mutable_extents(), payload);
  first.send(request, payload);
  const uint64_t waiting = second.acquire({0, 10});
  first.reply_to_callback(0);
  simulation.run_for(20s);
  EXPECT_EQ(second.get_error(waiting), kPending);
  EXPECT_TRUE(manager.unresponsive_sessions.empty());

  manager.publish({});
  EXPECT_TRUE(simulation.run_until([&] { return second.get_error(waiting) == 0; }));
}

TEST_F(SessionTest, NewPrimaryAwaitsReportsOfOlderSessionsOnly) {
  wire::LeaseReport report;
  *report.add_leases() = first.get_response(first.acquire({0, 3})).lease();
  replace_primary();
  add_client();
  first.connect();
  first.send_report(report);
  second.connect();
  second.send_report();

  const uint64_t lease = second.acquire({10, 20});
  const uint64_t lock = second.send(make_lock_request(wire::FileLock::SHARED, {0, 1}, false));
  const uint64_t coherent_read = second.read({20, 30});
  const uint64_t wait_read = second.send(make_read_request({0, 3}, wire::ReadRequest::WAIT));
  EXPECT_EQ(first.get_error(first.flush(0, "abc")), 0);
  EXPECT_EQ(second.get_bytes(wait_read), "abc");
  for (const uint64_t id : {lease, lock, coherent_read}) EXPECT_EQ(second.get_error(id), kPending);

  simulation.run_for(12s);
  EXPECT_EQ(manager.unresponsive_sessions, std::set{third.session});
  set_session_state(third, wire::Session::ENDED);
  for (const uint64_t id : {lease, lock, coherent_read}) EXPECT_EQ(second.get_error(id), 0);
}

TEST_F(SessionTest, ReportedLockSurvivesFailover) {
  const wire::DataRequest request = make_lock_request(wire::FileLock::EXCLUSIVE, {0, 1}, false);
  first.send(request);
  replace_primary();
  for (ProtocolClient& client : clients) client.connect();
  second.send_report();
  third.send_report();
  const uint64_t competing = second.send(request);
  wire::LeaseReport report;
  *report.add_locks() = request.lock().lock();
  first.send_report(report);
  EXPECT_EQ(second.get_error(competing), EAGAIN);
}

TEST_F(SessionTest, HeartbeatCarriesCreationRevisionOfLeasedFile) {
  wire::DataRequest request = make_lease_request({0, 3});
  encode_layout(first.get_layout(5000), request.mutable_layout());
  first.send(request);
  simulation.run_for(1s);
  EXPECT_EQ(manager.last_heartbeats[get_primary()].newest_seen_revision(), 5000);
}

TEST_F(SessionTest, DoesNotPersistImplausibleCreationRevision) {
  wire::DataRequest request = make_lease_request({0, 3});
  encode_layout(first.get_layout(1), request.mutable_layout());
  request.mutable_layout()->set_creation_revision(UINT64_MAX);
  first.send(request);
  simulation.run_for(1s);
  EXPECT_EQ(manager.last_heartbeats[get_primary()].newest_seen_revision(),
            manager.get_map().revision);
}

TEST_F(SessionTest, DoesNotPersistWrongCreationRevisionJustAheadOfManager) {
  wire::DataRequest request = make_lease_request({0, 3});
  encode_layout(first.get_layout(1), request.mutable_layout());
  request.mutable_layout()->set_creation_revision(manager.get_map().revision + 1);
  first.send(request);
  simulation.run_for(1s);
  EXPECT_EQ(manager.last_heartbeats[get_primary()].newest_seen_revision(),
            manager.get_map().revision);
}

TEST_F(SessionTest, RefusesFileWhoseCreationWasLost) {
  manager.skipped_revisions = {4000, 6000};
  simulation.run_for(1s);
  wire::DataRequest request = make_lease_request({0, 3});
  encode_layout(first.get_layout(5000), request.mutable_layout());
  EXPECT_EQ(first.get_error(first.send(request)), ESTALE);
}

TEST_F(SessionTest, IgnoresManagerWhoseMapIsOlderThanPersistedRevision) {
  first.save(0, "abc");
  const Revision applied_revision = manager.get_map().revision;
  for (ServerProcess& process : servers) {
    process.target->node.get_runtime().run_exclusive(
        [&] { process.target->store->raise_seen_revision(5000); });
  }
  simulation.get_fabric().reset_connections("manager");
  simulation.run_for(2s);
  wire::MapUpdate deletion;
  encode_range({kInode, kInode + 1}, deletion.add_deleted_inodes());
  manager.publish(deletion);
  simulation.run_for(2s);

  EXPECT_EQ(manager.last_heartbeats[get_primary()].applied_revision(), applied_revision);
  EXPECT_EQ(second.get_error(second.read({0, 3})), 0);
}

TEST_F(SessionTest, NewScrubGenerationStartsScrub) {
  first.save(0, std::string(kMaxExtentBytes, 'a'));
  const auto get_scrubbed_bytes = [this] {
    return manager.last_heartbeats[get_primary()].targets(0).statistics().scrubbed_bytes_total();
  };
  ASSERT_EQ(get_scrubbed_bytes(), 0);
  ++manager.scrub_generation;
  simulation.run_for(2s);
  EXPECT_GE(get_scrubbed_bytes(), kMaxExtentBytes);
}

TEST_F(SessionTest, DiskFailureIsFatalAndEndsConnections) {
  first.acquire({0, 3});
  const ServerId primary = get_primary();
  disks.at(primary).set_failed(true);
  EXPECT_EQ(first.get_error(first.flush(0, "abc")), kPending);
  EXPECT_TRUE(servers.at(primary).fatal_error.has_value());
  EXPECT_TRUE(first.is_closed);
}

}  // namespace
}  // namespace seamfs::server
