#include "shared/rpc/transport_fixture.h"

namespace seamfs {
namespace {

class ForwardingTest : public CertificateFixture, public testing::WithParamInterface<TrafficClass> {
 protected:
  ForwardingTest() { set_policy({.addresses = {address}}); }

  void set_policy(const ForwardingPolicy& policy) {
    relay.transport->run_exclusive([&] { relay.transport->set_forwarding_policy(policy); });
  }

  ConnectionId connect_through_relay(TestNode& node, Role expected_role = Role::kServer) {
    ConnectionId id = 0;
    node.transport->run_exclusive([&] {
      id = node.transport->connect_through({relay_address}, address, expected_role, GetParam(),
                                           node);
    });
    return id;
  }

  void expect_refusal(TestNode& node) {
    connect_through_relay(node);
    EXPECT_THAT(node.close_reasons.pop_value().code, testing::AnyOf(ECONNRESET, EPIPE));
    EXPECT_TRUE(server.accepted.empty());
  }

  TestNode server{make_options(Role::kServer)};
  TestNode relay{make_options(Role::kServer)};
  TestNode client{make_options(Role::kClient)};
  std::string address = server.start_listening();
  std::string relay_address = relay.start_listening();
};

INSTANTIATE_TEST_SUITE_P(TrafficClasses, ForwardingTest,
                         testing::Values(TrafficClass::kControl, TrafficClass::kSharedRequests));

TEST_P(ForwardingTest, BothEndsAuthenticateEachOtherAndNotTheRelay) {
  const Buffer bytes = generate_bytes(kMaxPayloadBytes, 1);
  const ConnectionId id = connect_through_relay(client);
  client.send_message(id, make_header(1), {bytes});
  const ReceivedMessage request = server.messages.pop_value();
  EXPECT_EQ(request.peer_role, Role::kClient);
  server.send_message(request.connection, make_header(2), {request.payload});
  EXPECT_TRUE(
      std::ranges::equal(client.messages.pop_value().payload.get_bytes(), bytes.get_bytes()));

  server.transport->run_exclusive([&] {
    EXPECT_EQ(server.transport->get_peer_serial(request.connection),
              client.transport->get_own_certificate().serial);
  });
  client.transport->run_exclusive([&] {
    EXPECT_EQ(client.transport->get_peer_serial(id),
              server.transport->get_own_certificate().serial);
  });
  EXPECT_TRUE(relay.accepted.empty());

  relay.transport->stop();
  EXPECT_EQ(client.close_reasons.pop_value().code, ECONNRESET);
  EXPECT_EQ(server.close_reasons.pop_value().code, ECONNRESET);
}

TEST_P(ForwardingTest, ClientChecksTheRoleOfTheDestination) {
  connect_through_relay(client, Role::kManager);
  EXPECT_THAT(client.close_reasons.pop_value(), is_error(EACCES, "expected manager"));
}

TEST_P(ForwardingTest, RelayRefusesAnAddressOutsideItsCluster) {
  set_policy({.addresses = {relay_address}});
  expect_refusal(client);
}

TEST_P(ForwardingTest, RelayRefusesARevokedClientAndOtherRoles) {
  set_policy({{address}, {client.transport->get_own_certificate().serial}});
  expect_refusal(client);
  TestNode other_server(make_options(Role::kServer));
  expect_refusal(other_server);
}

}  // namespace
}  // namespace seamfs
