// Channels on shared sockets.

#include <poll.h>

#include <set>
#include <thread>

#include "shared/common/address.h"
#include "shared/rpc/forwarder.h"
#include "shared/rpc/transport_fixture.h"

namespace seamfs {
namespace {

constexpr TrafficClass kRequests = TrafficClass::kSharedRequests;
constexpr TrafficClass kFragments = TrafficClass::kSharedFragments;

// A server with `GetParam()` disks, and a client.
class SharedSocketTest : public CertificateFixture, public testing::WithParamInterface<size_t> {
 protected:
  SharedSocketTest() {
    for (size_t index = 0; index < GetParam(); ++index) {
      disks.emplace_back(server.transport->create_child(1).value());
      EXPECT_TRUE(disks.back().listen_on(get_address(index)));
    }
  }

  [[nodiscard]] std::string get_address(size_t disk_index) const {
    return make_endpoint_address(address, disk_index);
  }

  ConnectionId connect_to_disk(size_t disk_index, TrafficClass traffic_class = kRequests) {
    return client.connect_to(get_address(disk_index), Role::kServer, traffic_class);
  }

  // Returns the client's HOST:PORT, which identifies the socket of the disk's next connection.
  std::string accept_connection(size_t disk_index) {
    return get_peer_address(disks[disk_index], disks[disk_index].accepted.pop_value());
  }

  static std::string get_peer_address(TestNode& disk, ConnectionId id) {
    std::string peer_address;
    disk.transport->run_exclusive([&] { peer_address = disk.transport->find_peer(id)->address; });
    return peer_address;
  }

  size_t get_queued_bytes(ConnectionId id) {
    size_t size = 0;
    client.transport->run_exclusive([&] { size = client.transport->get_queued_bytes(id); });
    return size;
  }

  void expect_round_trip(ConnectionId id, size_t disk_index) {
    client.send_message(id, make_header(7), {bytes});
    const ReceivedMessage request = disks[disk_index].messages.pop_value();
    disks[disk_index].send_message(request.connection, request.header, {request.payload});
    const ReceivedMessage response = client.messages.pop_value();
    EXPECT_EQ(response.connection, id);
    EXPECT_TRUE(std::ranges::equal(response.payload.get_bytes(), bytes.get_bytes()));
  }

  TestNode server{make_options(Role::kServer)};
  std::string address = server.reserve_address();
  std::deque<TestNode> disks;
  TestNode client{make_options(Role::kClient)};
  Buffer bytes = generate_bytes(kMiB, 1);
};

INSTANTIATE_TEST_SUITE_P(DiskCounts, SharedSocketTest, testing::Values(1, 8));

TEST_P(SharedSocketTest, EachTrafficClassHasOneSocketForAllDisks) {
  std::set<std::string> sockets;
  for (const TrafficClass traffic_class : {kRequests, kFragments}) {
    for (size_t index = 0; index < disks.size(); ++index) {
      expect_round_trip(connect_to_disk(index, traffic_class), index);
      sockets.insert(accept_connection(index));
    }
  }
  EXPECT_EQ(sockets.size(), 2);
}

TEST_P(SharedSocketTest, ReplacedChannelKeepsItsSocket) {
  const ConnectionId first = connect_to_disk(0);
  const std::string socket = accept_connection(0);
  client.transport->run_exclusive([&] {
    EXPECT_TRUE(client.transport->is_path_working(first));
    client.transport->send(first, make_header(1));
    client.transport->close(first);
  });
  EXPECT_EQ(get_request_id(disks[0].messages.pop_value().header), 1);
  EXPECT_EQ(disks[0].close_reasons.pop_value().code, ECONNRESET);
  expect_round_trip(connect_to_disk(0), 0);
  EXPECT_EQ(accept_connection(0), socket);
  EXPECT_TRUE(client.close_reasons.empty());
}

TEST_P(SharedSocketTest, MissingDiskClosesOnlyItsChannel) {
  const ConnectionId id = connect_to_disk(0);
  connect_to_disk(disks.size());
  EXPECT_EQ(client.close_reasons.pop_value().code, ECONNRESET);
  expect_round_trip(id, 0);
}

TEST_P(SharedSocketTest, CreditArrivesWithoutAnyReply) {
  for (const size_t size : {16 * kKiB, 100 * kKiB, 256 * kKiB}) {
    const ConnectionId id = connect_to_disk(0);
    for (size_t index = 0; index < 2 * kMiB / size; ++index) {
      client.send_message(id, make_header(index), {bytes.slice(0, size)});
      ASSERT_EQ(get_request_id(disks[0].messages.pop_value().header), index);
    }
  }
}

TEST_P(SharedSocketTest, PausedChannelQueuesAtTheSenderAndDelaysNoOther) {
  constexpr size_t kMessageCount = 64;
  const ConnectionId paused = connect_to_disk(0);
  const ConnectionId accepted = disks[0].accepted.pop_value();
  Transport& receiver = *disks[0].transport;
  receiver.run_exclusive([&] { receiver.set_receive_paused(accepted, true); });
  for (size_t index = 0; index < kMessageCount; ++index) {
    client.send_message(paused, make_header(index), {bytes});
  }
  expect_round_trip(connect_to_disk(0), 0);
  EXPECT_GT(get_queued_bytes(paused), (kMessageCount - 1) * kMiB);
  EXPECT_TRUE(disks[0].messages.empty());

  receiver.run_exclusive([&] { receiver.set_receive_paused(accepted, false); });
  for (size_t index = 0; index < kMessageCount; ++index) {
    ASSERT_EQ(get_request_id(disks[0].messages.pop_value().header), index);
  }
}

// Pauses a channel at each message, as an overloaded disk does.
struct OverloadedNode : TestNode {
  using TestNode::TestNode;
  ~OverloadedNode() override { transport->stop(); }
  void handle_message(ReceivedMessage message) override {
    transport->set_receive_paused(message.connection, is_overloaded);
    TestNode::handle_message(std::move(message));
  }

  std::atomic<bool> is_overloaded = false;
};

TEST_P(SharedSocketTest, WindowStaysMinimalWhileTheReceiverIsOverloaded) {
  constexpr size_t kMessageCount = 64;
  OverloadedNode disk(server.transport->create_child(1).value());
  ASSERT_TRUE(disk.listen_on(get_address(disks.size())));
  const ConnectionId id = connect_to_disk(disks.size());
  const ConnectionId accepted = disk.accepted.pop_value();
  const ConnectionId other = connect_to_disk(0);
  for (size_t index = 0; index < kMessageCount; ++index) {  // Opens the window fully.
    client.send_message(id, make_header(index), {bytes});
    disk.messages.pop_value();
  }

  disk.is_overloaded = true;
  for (size_t index = 0; index < kMessageCount; ++index) {
    client.send_message(id, make_header(index), {bytes});
  }
  // Returns the bytes that remain at the sender once it has used up its credit.
  const auto exhaust_credit = [&] {
    size_t queued_bytes = 0;
    do {
      queued_bytes = get_queued_bytes(id);
      expect_round_trip(other, 0);
    } while (get_queued_bytes(id) != queued_bytes);
    return queued_bytes;
  };
  const size_t initial_bytes = exhaust_credit();
  constexpr size_t kResumptionCount = 8;
  for (size_t count = 0; count < kResumptionCount; ++count) {
    disk.transport->run_exclusive([&] { disk.transport->set_receive_paused(accepted, false); });
    exhaust_credit();
  }
  // The sender may have had up to 16 MiB of unused credit.
  EXPECT_LT(initial_bytes - exhaust_credit(), (16 + 2 * kResumptionCount) * kMiB);
}

TEST_P(SharedSocketTest, KeepsTheOrderOfEachChannelUnderConcurrentSends) {
  constexpr uint64_t kMessageCount = 100;
  const auto get_payload = [&](uint64_t index) { return bytes.slice(0, index * 7919 % kMiB); };
  std::vector<std::jthread> threads;
  threads.reserve(disks.size());
  for (size_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
    threads.emplace_back([&, disk_index] {
      const ConnectionId id = connect_to_disk(disk_index);
      for (uint64_t index = 0; index < kMessageCount; ++index) {
        client.transport->run_exclusive_and_send(
            [&] { client.transport->send(id, make_header(index), {get_payload(index)}); });
      }
      for (uint64_t index = 0; index < kMessageCount; ++index) {
        const ReceivedMessage message = disks[disk_index].messages.pop_value();
        ASSERT_EQ(get_request_id(message.header), index);
        ASSERT_TRUE(
            std::ranges::equal(message.payload.get_bytes(), get_payload(index).get_bytes()));
      }
    });
  }
}

TEST_P(SharedSocketTest, StoppedDiskClosesItsChannel) {
  expect_round_trip(connect_to_disk(0), 0);
  const ConnectionId last = connect_to_disk(disks.size() - 1);
  expect_round_trip(last, disks.size() - 1);
  disks.pop_front();
  EXPECT_EQ(client.close_reasons.pop_value().code, ECONNRESET);
  if (!disks.empty()) expect_round_trip(last, disks.size() - 1);
}

TEST_P(SharedSocketTest, FragmentsShareNoThreadWithRequestsOrPeers) {
  struct ThreadRecorder : ConnectionHandler {
    void handle_message(ReceivedMessage /*message*/) override {
      threads.push_value(std::this_thread::get_id());
    }
    void handle_close(ConnectionId /*connection*/, const Error& /*reason*/) override {}
    BlockingQueue<std::thread::id> threads;
  } recorder;
  const std::string endpoint = get_address(GetParam());
  Transport& disk = *disks.front().transport;
  disk.run_exclusive([&] { EXPECT_TRUE(disk.listen(endpoint, recorder)); });
  const auto get_handler_thread = [&](TrafficClass traffic_class) {
    client.send_message(client.connect_to(endpoint, Role::kServer, traffic_class), {});
    return recorder.threads.pop_value();
  };

  const std::thread::id request_thread = get_handler_thread(kRequests);
  const std::thread::id fragment_thread = get_handler_thread(kFragments);
  EXPECT_NE(request_thread, fragment_thread);
  EXPECT_NE(get_handler_thread(TrafficClass::kData), fragment_thread);
  disk.stop();
}

class ChannelStormTest : public CertificateFixture {
 protected:
  TestNode client{make_options(Role::kClient)};
};

// On a busy machine, each acquisition of the lock can cost a turn of the scheduler.
TEST_F(ChannelStormTest, ChannelsThatOpenAndCloseTogetherShareTheLock) {
  constexpr int kChannelCount = 100;
  struct AcquisitionCounter : ConnectionHandler {
    explicit AcquisitionCounter(Transport& owner) : transport(owner) {}
    void count_acquisition() {
      if (std::exchange(is_counted, true)) return;
      ++count;
      transport.defer_output([this] { is_counted = false; });
    }
    void handle_accept(ConnectionId /*connection*/, Role /*role*/) override { count_acquisition(); }
    void handle_message(ReceivedMessage /*message*/) override {}
    void handle_close(ConnectionId /*connection*/, const Error& /*reason*/) override {
      count_acquisition();
      counts.push_value(count);
    }
    Transport& transport;
    bool is_counted = false;
    int count = 0;
    BlockingQueue<int> counts;
  };
  TestNode single_disk_server(make_options(Role::kServer));
  const std::string endpoint = single_disk_server.reserve_address();
  Transport& disk = *single_disk_server.transport;
  AcquisitionCounter counter(disk);
  disk.run_exclusive([&] { EXPECT_TRUE(disk.listen(endpoint, counter)); });
  client.transport->run_exclusive([&] {
    for (int index = 0; index < kChannelCount; ++index) {
      client.transport->close(
          client.transport->connect(endpoint, Role::kServer, kRequests, client));
    }
  });
  for (int index = 1; index < kChannelCount; ++index) counter.counts.pop_value();
  EXPECT_LT(counter.counts.pop_value(), kChannelCount / 4);
  disk.stop();
}

using PendingAcceptTest = ChannelStormTest;

TEST_F(PendingAcceptTest, HaltClosesAChannelWhoseAcceptWaitsForTheLock) {
  TestNode server(make_options(Role::kServer));
  const std::string address = server.start_listening();
  server.transport->run_exclusive([&] {
    client.connect_to(address, Role::kServer, kRequests);
    // The socket's loop submits that accept before it refuses the second of these channels.
    for (int count = 0; count < 2; ++count) {
      client.connect_to(make_endpoint_address(address, 1), Role::kServer, kRequests);
      EXPECT_EQ(client.close_reasons.pop_value().code, ECONNRESET);
    }
    EXPECT_TRUE(client.close_reasons.empty());
    server.transport->halt();
  });
  EXPECT_THAT(client.close_reasons.pop_value(), is_error(ECONNRESET, "closed by the peer"));
  EXPECT_TRUE(server.accepted.empty());
}

// The client connects through a listening socket whose backlog the test serves.
class LateHandshakeTest : public SharedSocketTest {
 protected:
  ConnectionId connect_through_backlog(TrafficClass traffic_class) {
    return client.connect_to(make_endpoint_address(backlog_address, 0), Role::kServer,
                             traffic_class);
  }

  void start_next_handshake() {
    pollfd descriptor{.fd = backlog.get(), .events = POLLIN};
    ASSERT_EQ(poll(&descriptor, 1, /*timeout=*/60'000), 1);
    rpc::Endpoint peer;
    loop.post_task([this, socket = rpc::accept_socket(backlog.get(), peer).value()]() mutable {
      rpc::forward_socket(loop, std::move(socket), address);
    });
  }

  // Returns the client's HOST:PORT, as the first disk sees it in a message on `id`.
  std::string identify_socket(ConnectionId id) {
    client.send_message(id, make_header(1));
    return get_peer_address(disks[0], disks[0].messages.pop_value().connection);
  }

  std::string backlog_address = client.reserve_address();
  FileDescriptor backlog = rpc::open_listening_socket(backlog_address).value();
  rpc::AsioLoop loop{"test-forward"};
};

INSTANTIATE_TEST_SUITE_P(DiskCounts, LateHandshakeTest, testing::Values(1, 8));

TEST_P(LateHandshakeTest, RequestsUseTheSocketForFragmentsUntilTheirOwnIsEstablished) {
  const ConnectionId fragments = connect_through_backlog(kFragments);
  start_next_handshake();
  expect_round_trip(fragments, 0);
  const std::string fragment_socket = identify_socket(fragments);

  connect_through_backlog(kRequests);
  ASSERT_EQ(client.close_reasons.pop_value().code, ECONNRESET);
  EXPECT_EQ(identify_socket(connect_through_backlog(kRequests)), fragment_socket);

  start_next_handshake();
  ASSERT_EQ(client.close_reasons.pop_value().code, ECONNRESET);
  EXPECT_NE(identify_socket(connect_through_backlog(kRequests)), fragment_socket);
  expect_round_trip(fragments, 0);
  EXPECT_TRUE(client.close_reasons.empty());
}

TEST_P(LateHandshakeTest, RequestsWaitIfTheSocketForFragmentsIsLateToo) {
  connect_through_backlog(kRequests);
  connect_through_backlog(kFragments);
  BlockingQueue<bool> timeouts;
  client.transport->run_exclusive([&] {
    client.transport->schedule(std::chrono::milliseconds(300), [&] { timeouts.push_value(true); });
  });
  timeouts.pop_value();
  EXPECT_TRUE(client.close_reasons.empty());
}

class HungDiskTest : public SharedSocketTest {};
INSTANTIATE_TEST_SUITE_P(DiskCounts, HungDiskTest, testing::Values(2));

TEST_P(HungDiskTest, DelaysNoOtherDiskOnItsSocket) {
  constexpr size_t kMessageCount = 64;
  const ConnectionId hung = connect_to_disk(0);
  expect_round_trip(hung, 0);
  disks[0].transport->run_exclusive([&] {
    const std::jthread sender([&] {
      for (size_t index = 0; index < kMessageCount; ++index) {
        client.send_message(hung, make_header(index), {bytes});
      }
      connect_to_disk(0);
      const ConnectionId other = connect_to_disk(1);
      for (int count = 0; count < 20; ++count) expect_round_trip(other, 1);
      EXPECT_GT(get_queued_bytes(hung), kMessageCount / 2 * kMiB);
    });
  });
  for (size_t index = 0; index < kMessageCount; ++index) {
    ASSERT_EQ(get_request_id(disks[0].messages.pop_value().header), index);
  }
}

}  // namespace
}  // namespace seamfs
