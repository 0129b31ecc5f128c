#include "client/filesystem/session_manager.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

// Grants 10 s sessions, and records the calls without answering them.
struct ScriptedManager : ConnectionHandler {
  explicit ScriptedManager(Network& network) : network(network) {}

  void handle_accept(ConnectionId accepted, Role /*peer_role*/) override {
    connection = accepted;
    wire::ManagerResponse greeting;
    greeting.set_is_leader(true);
    send(greeting);
  }

  void handle_message(ReceivedMessage message) override {
    const wire::ManagerRequest& request = message.header.manager_request();
    if (request.has_declare_files() || request.has_inode_releases()) return;
    if (!request.has_open_session() && !request.has_renew_session()) {
      return calls.push_back(request);
    }
    if (is_silent) return;
    if (request.has_renew_session() && request.session() != live_session) {
      return send_error(request, ESHUTDOWN);
    }
    wire::ManagerResponse response;
    response.set_request_id(request.request_id());
    response.mutable_session()->set_session(live_session);
    response.mutable_session()->set_timeout_ms(10'000);
    send(response);
  }

  void handle_close(ConnectionId /*connection*/, const Error& /*reason*/) override {}

  void send_error(const wire::ManagerRequest& request, int code) {
    wire::ManagerResponse response;
    response.set_request_id(request.request_id());
    response.mutable_error()->set_code(code);
    send(response);
  }

  void send_snapshot(Revision revision) {
    wire::ManagerResponse response;
    response.mutable_map_update()->set_is_snapshot(true);
    response.mutable_map_update()->set_revision(revision);
    send(response);
  }

  void send(const wire::ManagerResponse& response) {
    wire::Envelope envelope;
    *envelope.mutable_manager_response() = response;
    network.send(connection, std::move(envelope));
  }

  Network& network;
  ConnectionId connection = 0;
  SessionId live_session = 1;
  bool is_silent = false;
  std::vector<wire::ManagerRequest> calls;
};

class SessionManagerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(manager_node.get_network().listen("manager", manager));
    std::optional<Status> started;
    run_on_client([&] { session_manager.start([&](Status status) { started = status; }); });
    ASSERT_TRUE(started && *started);
  }

  void run_on_client(Task task) {
    client_node.get_runtime().run_exclusive(std::move(task));
    simulation.run_for(500ms);
  }

  // The call's errno, or 0, appears in results[tag].
  void start_call(InodeId tag, CallPolicy policy) {
    wire::ManagerRequest request;
    request.mutable_namespace_request()->set_inode(tag);
    run_on_client([&] {
      session_manager.call(request, policy, [this, tag](auto result) {
        results[tag] = result ? 0 : result.error().code;
      });
    });
  }

  Simulation simulation;
  SimulatedNode& manager_node = simulation.add_node("manager", Role::kManager);
  SimulatedNode& client_node = simulation.add_node("client", Role::kClient);
  ScriptedManager manager{manager_node.get_network()};
  SessionManager session_manager{
      client_node.get_runtime(), client_node.get_network(), {.manager_addresses = {"manager"}}};
  std::map<InodeId, int> results;
};

using Results = std::map<InodeId, int>;

TEST_F(SessionManagerTest, CountsValidityFromSendTimeOfRenewal) {
  // The renewal at 1 s is answered at once, and the client handles the answer 9.7 s later.
  const HoldId hold = simulation.get_fabric().hold_messages(
      [](const MessageView& message) { return message.header.has_manager_response(); });
  simulation.run_for(1s);
  manager.is_silent = true;
  client_node.pause();
  simulation.get_fabric().release_messages(hold);
  simulation.run_for(9200ms);
  client_node.resume();
  simulation.run_for(10ms);
  EXPECT_FALSE(session_manager.get_session()->is_valid());

  manager.is_silent = false;
  simulation.run_for(6s);
  EXPECT_TRUE(session_manager.get_session()->is_valid());
  EXPECT_EQ(session_manager.get_session()->get_id(), 1);
}

TEST_F(SessionManagerTest, ResendsCallWithSameRequestIdAfterReconnect) {
  start_call(7, {});
  manager.network.close(manager.connection);
  simulation.run_for(1s);
  ASSERT_EQ(manager.calls.size(), 2);
  EXPECT_EQ(manager.calls[1].request_id(), manager.calls[0].request_id());
  EXPECT_EQ(manager.calls[1].lowest_pending_request_id(), manager.calls[0].request_id());

  manager.send_error(manager.calls[1], EEXIST);
  simulation.run_for(1s);
  EXPECT_EQ(results, (Results{{7, EEXIST}}));
}

TEST_F(SessionManagerTest, ExpiryFailsOnlySentChangesAndCallsOfHandles) {
  start_call(1, {});
  start_call(2, {.is_repeatable = true});
  manager.is_silent = true;
  simulation.run_for(11s);
  manager.calls.clear();
  start_call(3, {});
  start_call(4, {.required_session = 1});
  EXPECT_TRUE(manager.calls.empty());

  manager.live_session = 2;
  manager.is_silent = false;
  simulation.run_for(6s);
  EXPECT_EQ(results, (Results{{1, EIO}, {4, EIO}}));
  ASSERT_EQ(manager.calls.size(), 2);
  EXPECT_EQ(manager.calls[0].namespace_request().inode(), 2);
  EXPECT_EQ(manager.calls[1].namespace_request().inode(), 3);
  EXPECT_EQ(manager.calls[1].session(), 2);
}

TEST_F(SessionManagerTest, LateRefusalOfOldCallSparesNewSession) {
  start_call(1, {.is_repeatable = true});
  manager.live_session = 2;
  simulation.run_for(2s);
  manager.is_silent = true;
  manager.send_error(manager.calls[0], ESHUTDOWN);
  simulation.run_for(100ms);
  ASSERT_NE(session_manager.get_session(), nullptr);
  EXPECT_EQ(session_manager.get_session()->get_id(), 2);
  EXPECT_TRUE(results.empty());
}

TEST_F(SessionManagerTest, IgnoresOlderMapSnapshot) {
  manager.send_snapshot(9);
  manager.send_snapshot(5);
  simulation.run_for(1s);
  EXPECT_EQ(session_manager.get_session()->get_map().revision, 9);
}

TEST_F(SessionManagerTest, UncleanStopLeavesSessionToExpire) {
  bool is_stopped = false;
  run_on_client([&] { session_manager.stop(false, [&] { is_stopped = true; }); });
  start_call(1, {});
  EXPECT_TRUE(is_stopped);
  EXPECT_TRUE(manager.calls.empty());
  EXPECT_EQ(results, (Results{{1, ENOTCONN}}));
}

TEST_F(SessionManagerTest, CleanStopEndsWithoutAnswer) {
  bool is_stopped = false;
  run_on_client([&] { session_manager.stop(true, [&] { is_stopped = true; }); });
  ASSERT_EQ(manager.calls.size(), 1);
  EXPECT_TRUE(manager.calls[0].has_close_session());
  EXPECT_TRUE(simulation.run_until([&] { return is_stopped; }));
}

}  // namespace
}  // namespace seamfs::simulation
