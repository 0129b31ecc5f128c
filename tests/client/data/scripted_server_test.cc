#include <gtest/gtest.h>

#include "client/data/data_client.h"
#include "shared/protocol/conversions.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;
using Body = wire::DataRequest::BodyCase;

// A DataClient whose session and only server are played by the test, for the orders of messages
// that the production server does not produce.
class ScriptedServerTest : public testing::Test, SessionView, ConnectionHandler {
 protected:
  static constexpr InodeId kInode = 7;

  void SetUp() override {
    map.targets[0].set_address("server");
    map.groups[0].set_lease_epoch(1);
    ASSERT_TRUE(server_node.get_network().listen("server", *this));
    run_on_client([&] {
      client = DataClient::create(client_node.get_runtime(), client_node.get_network(), *this, {});
      handle = client->open({kInode, 1});
    });
  }

  void run_on_client(Task task) {
    client_node.get_runtime().run_exclusive(std::move(task));
    simulation.run_for(5ms);
  }

  void start_write(std::optional<Status>& result) {
    run_on_client([&] {
      client->write(handle, copy_to_extents(0, std::vector<std::byte>(100)),
                    [&](const Status& status) { result = status; });
    });
  }

  std::vector<wire::DataRequest> list_requests(Body body) const {
    std::vector<wire::DataRequest> matches;
    std::ranges::copy_if(requests_, std::back_inserter(matches),
                         [body](const auto& request) { return request.body_case() == body; });
    return matches;
  }

  void send_response(wire::DataResponse response, uint64_t lease_epoch = 1) {
    response.set_lease_epoch(lease_epoch);
    response.set_inode(kInode);
    wire::Envelope header;
    *header.mutable_server_batch()->add_responses() = std::move(response);
    server_node.get_runtime().run_exclusive(
        [&] { server_node.get_network().send(connection_, header); });
    simulation.run_for(5ms);
  }

  void send_grant(const wire::DataRequest& request) {
    wire::DataResponse response;
    response.set_request_id(request.request_id());
    response.mutable_lease()->set_id(request.request_id());
    response.mutable_lease()->set_is_write(true);
    encode_region({StridedRange::from_range({0, 100}), RangeSet({0, 100})},
                  response.mutable_lease());
    send_response(response, request.lease_epoch());
  }

  static wire::DataResponse make_renewal(const wire::DataRequest& request) {
    wire::DataResponse response;
    response.set_request_id(request.request_id());
    response.set_lease_epoch(request.lease_epoch());
    response.mutable_renewal()->set_timeout_ms(1000);
    response.mutable_renewal()->add_groups(0);
    return response;
  }

  void send_revoke(uint64_t lease_id) {
    wire::DataResponse response;
    response.mutable_callback()->set_id(1);
    response.mutable_callback()->set_kind(wire::Callback::REVOKE);
    response.mutable_callback()->set_lease_id(lease_id);
    encode_range({0, 100}, response.mutable_callback()->mutable_range());
    send_response(response);
  }

  void start_lease_epoch(uint64_t lease_epoch) {
    map.groups[0].set_lease_epoch(lease_epoch);
    run_on_client([&] { client->handle_map_change(); });
  }

  Simulation simulation;
  SimulatedNode& client_node = simulation.add_node("client", Role::kClient);
  SimulatedNode& server_node = simulation.add_node("server", Role::kServer);
  ClusterMap map;
  bool is_renewing = true;
  std::optional<Status> write_result;
  std::unique_ptr<DataClient> client;
  HandleId handle = 0;

 private:
  SessionId get_id() const override { return 1; }
  Revision get_creation_revision() const override { return 1; }
  [[nodiscard]] uint64_t get_signature() const override { return 0; }
  void handle_forwarded_map(const wire::MapUpdate& /*snapshot*/) override {}
  const ClusterMap& get_map() const override { return map; }
  void record_loss(InodeId /*inode*/, ByteRange /*range*/, const Error& /*error*/) override {}
  void query_quota(InodeId /*inode*/, Callback<bool> /*callback*/) override {}
  void record_latency(Phase /*phase*/, TimePoint /*start_time*/) override {}
  void handle_refusal() override { client->handle_session_end(); }
  void handle_close(ConnectionId /*connection*/, const Error& /*reason*/) override {}
  void handle_message(ReceivedMessage message) override {
    connection_ = message.connection;
    std::ranges::copy(message.header.client_batch().requests(), std::back_inserter(requests_));
    for (const wire::DataRequest& request : message.header.client_batch().requests()) {
      if (!request.has_renewal() || !is_renewing) continue;
      wire::Envelope header;
      *header.mutable_server_batch()->add_responses() = make_renewal(request);
      server_node.get_network().send(connection_, header);
    }
  }

  ConnectionId connection_ = 0;
  std::vector<wire::DataRequest> requests_;
};

TEST_F(ScriptedServerTest, GrantThatFollowsItsRevokeIsNotUsed) {
  start_write(write_result);
  const wire::DataRequest request = list_requests(Body::kLease).at(0);
  send_revoke(request.request_id());
  EXPECT_TRUE(list_requests(Body::kCallbackReply).at(0).callback_reply().is_complete());
  send_grant(request);
  EXPECT_FALSE(write_result);
  send_grant(list_requests(Body::kLease).at(1));
  EXPECT_TRUE(write_result && *write_result);
}

TEST_F(ScriptedServerTest, RevokeGetsAReceiptAtOnceAndCompletesAfterTheFlush) {
  start_write(write_result);
  const wire::DataRequest request = list_requests(Body::kLease).at(0);
  send_grant(request);
  send_revoke(request.request_id());
  send_revoke(request.request_id());
  ASSERT_EQ(list_requests(Body::kCallbackReply).size(), 2);
  EXPECT_FALSE(list_requests(Body::kCallbackReply).at(1).callback_reply().is_complete());
  EXPECT_TRUE(list_requests(Body::kRelease).empty());

  wire::DataResponse acknowledgement;
  acknowledgement.set_request_id(list_requests(Body::kFlush).at(0).request_id());
  send_response(acknowledgement);
  EXPECT_TRUE(list_requests(Body::kCallbackReply).at(2).callback_reply().is_complete());
  EXPECT_EQ(list_requests(Body::kRelease).size(), 1);
}

TEST_F(ScriptedServerTest, RevokeOfAnUnknownLeaseCompletes) {
  send_revoke(99);
  EXPECT_TRUE(list_requests(Body::kCallbackReply).at(0).callback_reply().is_complete());
}

TEST_F(ScriptedServerTest, NewEpochFencesALateGrantAndReportsTheNextOne) {
  start_write(write_result);
  start_lease_epoch(2);
  send_grant(list_requests(Body::kLease).at(0));
  EXPECT_FALSE(write_result);
  send_grant(list_requests(Body::kLease).at(1));
  EXPECT_TRUE(write_result && *write_result);
  start_lease_epoch(3);
  EXPECT_EQ(list_requests(Body::kReport).at(1).report().leases_size(), 0);
  EXPECT_EQ(list_requests(Body::kReport).at(2).report().leases_size(), 1);
}

TEST_F(ScriptedServerTest, CacheIsUnusedWithoutARenewalThatWasRequestedRecently) {
  start_write(write_result);
  send_grant(list_requests(Body::kLease).at(0));
  is_renewing = false;
  simulation.run_for(1s);
  std::optional<Result<ReadResult>> read_result;
  run_on_client(
      [&] { client->read(handle, {0, 100}, [&](auto result) { read_result = result; }); });
  write_result.reset();
  start_write(write_result);
  EXPECT_FALSE(read_result || write_result);

  simulation.run_for(1s);
  send_response(make_renewal(list_requests(Body::kRenewal).back()));
  EXPECT_FALSE(read_result || write_result);
  send_response(make_renewal(list_requests(Body::kRenewal).back()));
  ASSERT_TRUE(read_result && write_result);
  EXPECT_EQ(read_result->value().length, 100);
}

TEST_F(ScriptedServerTest, ReferenceUnderAnUnrequestedLookupLeaseFailsTheRead) {
  std::vector<Result<ReadResult>> results;
  const auto add_result = [&](Result<ReadResult> result) { results.push_back(std::move(result)); };
  run_on_client([&] {
    client->read_when_saved(handle, {0, 100}, 1s, add_result);
    client->read(handle, {0, 100}, add_result);
  });
  for (const wire::DataRequest& request : list_requests(Body::kLookup)) {
    wire::DataResponse response;
    response.set_request_id(request.request_id());
    response.mutable_read()->set_lookup_lease_ms(500);
    BufferList payload;
    const Extent extent{.reference = {.stripe = 1, .stored_bytes = 100, .length = 100}};
    encode_extents({extent}, response.mutable_read()->mutable_extents(), payload);
    send_response(response);
  }
  ASSERT_EQ(results.size(), 2);
  for (const auto& result : results) EXPECT_EQ(result ? 0 : result.error().code, EPROTO);
}

TEST_F(ScriptedServerTest, DeferralOfAWaitingReadFailsItOnce) {
  std::vector<int> error_codes;
  run_on_client([&] {
    client->read_when_saved(handle, {0, 100}, 1s, [&](const Result<ReadResult>& result) {
      error_codes.push_back(result ? 0 : result.error().code);
    });
  });
  wire::DataResponse response;
  response.set_request_id(list_requests(Body::kLookup).at(0).request_id());
  response.set_is_deferred(true);
  send_response(response);
  send_response(response);
  EXPECT_EQ(error_codes, std::vector{EPROTO});
}

TEST_F(ScriptedServerTest, SessionEndFailsRunningAndLaterOperations) {
  start_write(write_result);
  std::optional<Status> sync_result;
  run_on_client([&] {
    client->handle_session_end();
    client->sync(handle, [&](const Status& status) { sync_result = status; });
  });
  ASSERT_TRUE(write_result && !*write_result && sync_result && !*sync_result);
  EXPECT_EQ(sync_result->error().code, EIO);
}

}  // namespace
}  // namespace seamfs::simulation
