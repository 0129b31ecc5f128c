#include "server/service/server_fixture.h"

namespace seamfs::server {
namespace {

// Every test ends with a check that the file and the lease of `first` are as before.
class InvalidInputTest : public ThreeSessionFixture {
 protected:
  InvalidInputTest() {
    lease = first.acquire({0, 4});
    first.flush(0, "abcd");
  }
  void TearDown() override {
    EXPECT_EQ(first.get_response(first.query_size()).size().size(), 4);
    EXPECT_EQ(third.get_bytes(third.send(make_read_request({0, 4}, wire::ReadRequest::WAIT))),
              "abcd");
    EXPECT_TRUE(first.callbacks.empty());
    EXPECT_EQ(first.get_error(first.flush(0, "abcd")), 0);
  }

  static wire::DataRequest make_flush(const std::vector<ByteRange>& ranges, BufferList& payload) {
    wire::DataRequest request;
    ExtentList extents;
    for (const ByteRange range : ranges) {
      const Buffer data = Buffer::copy_from(std::vector<std::byte>(range.end - range.begin));
      extents.push_back({range.begin, data, compute_crc32c(data.get_bytes())});
    }
    encode_extents(extents, request.mutable_flush()->mutable_extents(), payload);
    return request;
  }

  uint64_t lease = 0;
};

TEST_F(InvalidInputTest, RefusesMalformedRequests) {
  std::vector<wire::DataRequest> requests{
      {},
      make_lease_request({0, 0, 0, 0}, {}),
      make_lease_request({0, 10, 5, 2}, {}),
      make_lease_request({0, 1, uint64_t{1} << 61, 9}, {}),
      make_lease_request({0, 2, 4, 2}, {1, 5}),
      make_lease_request({0, kChunkBytes + 1}),
      make_read_request({4, 4}),
      make_read_request({kChunkBytes - 1, kChunkBytes + 1}),
      make_read_request({UINT64_MAX - 1, UINT64_MAX}),
      make_read_request({0, 4}, static_cast<wire::ReadRequest::Mode>(9)),
      make_lock_request(wire::FileLock::SHARED, {9, 1}, false),
      make_lock_request(static_cast<wire::FileLock::Mode>(9), {0, 1}, false),
  };
  requests.emplace_back().mutable_flush();
  requests.emplace_back().mutable_list_extents();
  requests.emplace_back().mutable_size()->add_groups(0);
  for (const wire::DataRequest& request : requests) {
    EXPECT_EQ(second.get_error(second.send(request)), EINVAL) << request.ShortDebugString();
  }
}

TEST_F(InvalidInputTest, RefusesMalformedFlushes) {
  const std::vector<Windows> cases{{{2, 4}, {0, 2}},
                                   {{0, 3}, {2, 4}},
                                   {{0, 0}},
                                   {{0, kMaxExtentBytes + 1}},
                                   {{0, 1}, {kChunkBytes, kChunkBytes + 1}},
                                   {{UINT64_MAX - 1, 2}}};
  for (const Windows& ranges : cases) {
    BufferList payload;
    const wire::DataRequest request = make_flush(ranges, payload);
    EXPECT_EQ(first.get_error(first.send(request, payload)), EINVAL) << request.ShortDebugString();
  }
  BufferList payload;
  wire::DataRequest request = make_flush({{0, 2}, {2, 4}}, payload);
  request.mutable_flush()->mutable_extents(1)->set_checksum(1);
  EXPECT_EQ(first.get_error(first.send(request, payload)), EBADMSG);
}

TEST_F(InvalidInputTest, IgnoresReleaseOfForeignLeaseAndOutdatedEpoch) {
  second.release(lease);
  BufferList payload;
  wire::DataRequest request = make_flush({{0, 4}}, payload);
  request.set_lease_epoch(manager.get_map().groups.at(0).lease_epoch() - 1);
  EXPECT_EQ(first.get_error(first.send(request, payload)), kPending);
}

TEST_F(InvalidInputTest, ClosesConnectionOnProtocolViolation) {
  const auto expect_closed = [this](const char* description) {
    EXPECT_TRUE(second.is_closed) << description;
    second.connect();
  };
  second.send_report();
  expect_closed("second report");
  second.acquire({0, 4});
  expect_closed("request before the report");
  second.open_connection();
  second.send_report();
  expect_closed("no hello");

  wire::LeaseReport report;
  *report.add_leases() = first.get_response(lease).lease();
  second.send_report(report);
  expect_closed("report of a foreign lease");
  report.mutable_leases(0)->mutable_pattern()->set_stride(0);
  second.send_report(report);
  expect_closed("report of an invalid pattern");

  second.send_report();
  BufferList payload;
  second.send(make_flush({{4, 8}}, payload));
  expect_closed("flush without payload");
}

TEST_F(InvalidInputTest, ClientMayNotSendPeerOrManagerMessages) {
  wire::Envelope peer_message;
  peer_message.mutable_peer_message()->mutable_heartbeat();
  wire::Envelope manager_message;
  encode_range(
      {kInode, kInode + 1},
      manager_message.mutable_manager_response()->mutable_map_update()->add_deleted_inodes());
  for (const wire::Envelope& envelope : {peer_message, manager_message, wire::Envelope()}) {
    second.connect();
    second.send_envelope(envelope);
    EXPECT_TRUE(second.is_closed) << envelope.ShortDebugString();
  }
}

TEST_F(InvalidInputTest, OtherRolesMayNotActAsClients) {
  for (const Role role : {Role::kServer, Role::kManager, Role::kAdmin}) {
    ProtocolClient& client = add_client(0, role);
    client.connect();
    EXPECT_TRUE(client.is_closed);
  }
}

TEST_F(InvalidInputTest, LimitsUnansweredRequestsOfOneConnection) {
  constexpr uint64_t kLimit = 65'536;
  wire::DataRequest request = make_read_request({10, 20}, wire::ReadRequest::WAIT);
  request.set_inode(kInode);
  encode_layout(second.get_layout(), request.mutable_layout());
  request.set_lease_epoch(manager.get_map().groups.at(0).lease_epoch());
  wire::Envelope envelope;
  for (uint64_t request_id = 1; request_id <= kLimit + 1; ++request_id) {
    request.set_request_id(request_id);
    *envelope.mutable_client_batch()->add_requests() = request;
  }
  second.send_envelope(envelope);
  EXPECT_EQ(second.get_error(kLimit), kPending);
  EXPECT_EQ(second.get_error(kLimit + 1), ENOBUFS);
}

}  // namespace
}  // namespace seamfs::server
