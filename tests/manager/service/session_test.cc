#include "manager/service/manager_fixture.h"

namespace seamfs::simulation {
namespace {

class SessionTest : public ManagerTest {
 protected:
  wire::Session::State get_session_state() {
    const auto& sessions = servers[0]->map.sessions;
    const auto session = sessions.find(client->session);
    return session == sessions.end() ? wire::Session::ENDED : session->second.state();
  }
  bool wait_for_state(wire::Session::State state) {
    return simulation.run_until([&] { return get_session_state() == state; }, 150s);
  }
  bool is_marked_silent() {
    return servers[0]->map.sessions.at(client->session).silent_revision() != 0;
  }
  bool is_client_lease_valid() { return client->node.get_runtime().get_time() < client->lease_end; }

  void SetUp() override {
    ManagerTest::SetUp();
    simulation.run_for(3s);
  }
};

TEST_F(SessionTest, EndsOnlyAfterEveryGroupHasFencedIt) {
  servers[4]->reports_fences = false;
  simulation.get_fabric().isolate_node("client");
  ASSERT_TRUE(wait_for_state(wire::Session::EXPIRING));
  EXPECT_FALSE(is_client_lease_valid());
  simulation.run_for(20s);
  EXPECT_EQ(get_session_state(), wire::Session::EXPIRING);

  servers[4]->reports_fences = true;
  ASSERT_TRUE(wait_for_state(wire::Session::ENDED));
  simulation.get_fabric().heal_partitions();
  EXPECT_EQ(get_error_code(make_create(kRootInode, "late")), ESHUTDOWN);
}

TEST_F(SessionTest, OverdueSessionAwaitsItsFencesAcrossFailover) {
  servers[4]->reports_fences = false;
  wire::ManagerRequest report;
  report.mutable_session_report()->add_overdue_sessions(client->session);
  const auto get_session = [&] { return servers[0]->map.sessions.at(client->session); };
  std::vector<size_t> reporters;
  const auto send_reports = [&](int report_count) {
    for (; report_count > 0; --report_count) {
      for (const size_t reporter : reporters) servers[reporter]->send_notification(report);
      simulation.run_for(500ms);
    }
  };
  for (const size_t reporter : {0, 1, 2, 3}) {
    reporters.push_back(reporter);
    send_reports(30);
    EXPECT_EQ(get_session().suspension_revision(), 0) << "servers alone suspend no session";
  }
  client->is_isolated = true;
  send_reports(6);
  ASSERT_NE(get_session().suspension_revision(), 0);
  restart_leader();
  send_reports(40);
  EXPECT_NE(get_session().suspension_revision(), 0);
  EXPECT_FALSE(get_session().is_suspended());
  servers[4]->reports_fences = true;
  send_reports(20);
  EXPECT_TRUE(get_session().is_suspended());
}

TEST_F(SessionTest, LateConflictReportSparesClientThatHasReturned) {
  simulation.get_fabric().isolate_node("client");
  ASSERT_TRUE(simulation.run_until([&] { return is_marked_silent(); }));
  simulation.get_fabric().heal_partitions();
  ASSERT_TRUE(simulation.run_until([&] { return !is_marked_silent(); }));
  wire::ManagerRequest report;
  report.mutable_session_report()->add_blocking_sessions(client->session);
  servers[1]->send_notification(report);
  simulation.run_for(2s);
  EXPECT_EQ(get_session_state(), wire::Session::ACTIVE);
}

TEST_F(SessionTest, DeadClientExpiresAlthoughEveryTermIsShort) {
  options.session_hard_timeout = 15s;
  for (uint32_t index = 0; index < 3; ++index) {
    crash_manager(index);
    start_manager(index);
  }
  TestPeer& live_client = add_client("live");
  client->node.crash();
  for (int term = 0; term < 4; ++term) {
    simulation.run_for(6s);
    restart_leader();
    simulation.run_for(1500ms);
  }
  EXPECT_EQ(get_session_state(), wire::Session::ENDED);
  EXPECT_EQ(servers[0]->map.sessions.at(live_client.session).state(), wire::Session::ACTIVE);
}

TEST_F(SessionTest, RenewalAfterLongSilenceHoldsAcrossFailover) {
  simulation.get_fabric().isolate_node("client");
  simulation.run_for(7s);
  const TimePoint old_lease_end = client->lease_end;
  simulation.get_fabric().heal_partitions();
  ASSERT_TRUE(simulation.run_until([&] { return client->lease_end > old_lease_end + 5s; }));
  simulation.get_fabric().isolate_node("client");
  restart_leader();
  ASSERT_TRUE(simulation.run_until([&] { return is_marked_silent(); }));
  EXPECT_FALSE(is_client_lease_valid());
}

TEST_F(SessionTest, SurvivesLongStoreOutage) {
  metadata.set_outage(true);
  simulation.run_for(60s);
  EXPECT_FALSE(is_client_lease_valid());
  metadata.set_outage(false);
  simulation.run_for(15s);
  EXPECT_EQ(get_session_state(), wire::Session::ACTIVE);
  EXPECT_TRUE(is_client_lease_valid());
}

TEST_F(SessionTest, ListsNameOfClosedSession) {
  wire::ManagerRequest request;
  request.mutable_close_session();
  call_manager(*client, request);
  restart_leader();

  request.mutable_list_sessions();
  EXPECT_EQ(call_manager(*admin, request).session_list().entries_size(), 0);
  request.mutable_list_sessions()->add_sessions(client->session);
  request.mutable_list_sessions()->add_sessions(999);
  const wire::SessionList list = call_manager(*admin, request).session_list();
  ASSERT_EQ(list.entries_size(), 1);
  EXPECT_EQ(list.entries(0).node_name(), "client");
  EXPECT_EQ(list.entries(0).session().state(), wire::Session::ENDED);
}

TEST_F(SessionTest, RatesOfSilentClientExpire) {
  const auto get_activity = [this] {
    wire::ManagerRequest listing;
    listing.mutable_list_sessions();
    return call_manager(*admin, listing).session_list().entries().at(0).activity();
  };
  wire::ManagerRequest renewal;
  renewal.mutable_renew_session()->mutable_activity()->set_saved_bytes_per_second(1000);
  renewal.mutable_renew_session()->mutable_activity()->set_dirty_bytes(7);
  call_manager(*client, renewal);
  simulation.get_fabric().isolate_node("client");
  EXPECT_EQ(get_activity().saved_bytes_per_second(), 1000);
  simulation.run_for(5s);
  EXPECT_EQ(get_activity().saved_bytes_per_second(), 0);
  EXPECT_EQ(get_activity().dirty_bytes(), 7);
}

TEST_F(SessionTest, ResentOpenReturnsSameSession) {
  wire::ManagerRequest request;
  request.mutable_open_session()->set_nonce(77);
  TestPeer& peer = add_peer("peer", Role::kClient);
  const SessionId first_session = call_manager(peer, request).session().session();
  restart_leader();
  EXPECT_EQ(call_manager(peer, request).session().session(), first_session);
}

TEST_F(SessionTest, RefusesRequestsOfOtherRolesAndChangesNothing) {
  std::vector<wire::ManagerRequest> requests(9);
  *requests[0].mutable_heartbeat() = *servers[0]->heartbeat;
  requests[0].mutable_heartbeat()->set_newest_seen_revision(1'000'000);
  requests[1].mutable_failure_report();
  requests[2].mutable_in_sync();
  requests[3].mutable_truncation();
  requests[4].mutable_session_report()->add_overdue_sessions(client->session);
  requests[5].mutable_evict_session()->set_session(client->session);
  requests[6].mutable_set_draining()->set_is_draining(true);
  requests[7].mutable_start_scrub();
  requests[8].mutable_remove_server();
  const Revision revision = get_status().map().revision();

  for (const auto& request : requests) {
    EXPECT_EQ(call_manager(*client, request).error().code(), EACCES) << request.DebugString();
  }
  EXPECT_EQ(call_manager(*servers[0], requests[5]).error().code(), EACCES);
  EXPECT_EQ(get_status().map().revision(), revision);
  EXPECT_EQ(get_status().problems_size(), 0);
}

}  // namespace
}  // namespace seamfs::simulation
