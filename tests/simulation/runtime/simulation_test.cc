#include "simulation/runtime/simulation.h"

#include <gmock/gmock.h>

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct RecordingHandler : ConnectionHandler {
  void handle_message(ReceivedMessage message) override {
    request_ids.push_back(message.header.manager_request().request_id());
  }
  void handle_close(ConnectionId /*connection*/, const Error& reason) override {
    close_codes.push_back(reason.code);
  }
  std::vector<uint64_t> request_ids;
  std::vector<int> close_codes;
};

class SimulationTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(server.get_network().listen("address", server_handler));
    connection = connect_client();
  }
  ConnectionId connect_client(Role expected_role = Role::kServer) {
    return client.get_network().connect("address", expected_role, TrafficClass::kData,
                                        client_handler);
  }
  void send_requests(std::initializer_list<uint64_t> request_ids) {
    for (uint64_t request_id : request_ids) {
      wire::Envelope header;
      header.mutable_manager_request()->set_request_id(request_id);
      client.get_network().send(connection, std::move(header));
    }
    simulation.run_for(1s);
  }

  Simulation simulation{7, {.stall_probability = 0.5}};
  SimulatedNode& server = simulation.add_node("server", Role::kServer);
  SimulatedNode& client = simulation.add_node("client", Role::kClient, {.drift_ppm = -5000});
  RecordingHandler server_handler;
  RecordingHandler client_handler;
  ConnectionId connection = 0;
};

TEST_F(SimulationTest, PartitionDelaysMessagesAndKeepsTheirOrder) {
  simulation.get_fabric().block_direction("client", "server");
  send_requests({1, 2, 3});
  EXPECT_THAT(server_handler.request_ids, IsEmpty());
  simulation.get_fabric().heal_partitions();
  send_requests({4});
  EXPECT_THAT(server_handler.request_ids, ElementsAre(1, 2, 3, 4));
}

TEST_F(SimulationTest, HoldStopsTheMatchingMessageAndThoseBehindIt) {
  const HoldId hold = simulation.get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_request().request_id() == 2;
  });
  send_requests({1, 2, 3});
  EXPECT_THAT(server_handler.request_ids, ElementsAre(1));
  EXPECT_EQ(simulation.get_fabric().get_held_count(hold), 1);
  simulation.get_fabric().release_messages(hold);
  simulation.run_for(1s);
  EXPECT_THAT(server_handler.request_ids, ElementsAre(1, 2, 3));
}

TEST_F(SimulationTest, PauseDelaysTimersAndMessages) {
  std::vector<int> timer_order;
  server.get_runtime().schedule(20ms, [&] { timer_order.push_back(2); });
  server.get_runtime().schedule(10ms, [&] { timer_order.push_back(1); });
  server.pause();
  send_requests({1});
  EXPECT_THAT(timer_order, IsEmpty());
  EXPECT_THAT(server_handler.request_ids, IsEmpty());
  server.resume();
  simulation.run_for(1s);
  EXPECT_THAT(timer_order, ElementsAre(1, 2));
  EXPECT_THAT(server_handler.request_ids, ElementsAre(1));
}

TEST_F(SimulationTest, CrashResetsConnectionsAndRefusesNewOnes) {
  send_requests({1});
  server.get_runtime().schedule(1ms, [] { FAIL(); });
  server.crash();
  simulation.run_for(1s);
  connect_client();
  simulation.run_for(1s);
  EXPECT_THAT(client_handler.close_codes, ElementsAre(ECONNRESET, ECONNREFUSED));
}

TEST_F(SimulationTest, PowerLossIsSilentUntilTheRestart) {
  send_requests({1});
  server.lose_power();
  send_requests({2});
  EXPECT_THAT(client_handler.close_codes, IsEmpty());
  simulation.add_node("server", Role::kServer);
  simulation.run_for(1s);
  EXPECT_THAT(client_handler.close_codes, ElementsAre(ECONNRESET));
  EXPECT_THAT(server_handler.request_ids, ElementsAre(1));
}

TEST_F(SimulationTest, ConnectFailsOnAnotherRole) {
  connect_client(Role::kManager);
  simulation.run_for(1s);
  EXPECT_THAT(client_handler.close_codes, ElementsAre(EACCES));
}

TEST_F(SimulationTest, TimerFollowsTheDriftingClock) {
  const TimePoint start_time = client.get_runtime().get_time();
  bool has_fired = false;
  client.get_runtime().schedule(995ms, [&] { has_fired = true; });
  ASSERT_TRUE(simulation.run_until([&] { return has_fired; }));
  EXPECT_EQ(client.get_runtime().get_time() - start_time, 995ms);
  EXPECT_EQ(simulation.get_time(), 1s);
}

}  // namespace
}  // namespace seamfs::simulation
