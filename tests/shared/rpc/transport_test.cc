#include <thread>

#include "shared/protocol/conversions.h"
#include "shared/rpc/transport_fixture.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

class TransportTest : public CertificateFixture {
 protected:
  TestNode server{make_options(Role::kServer)};
  TestNode client{make_options(Role::kClient)};
  std::string address = server.start_listening();
};

// The parameters are encrypt_payload of the server and of the client.
class TransferTest : public CertificateFixture,
                     public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  TestNode server{make_options(Role::kServer, std::get<0>(GetParam()))};
  TestNode client{make_options(Role::kClient, std::get<1>(GetParam()))};
  ConnectionId connection = client.connect_to(server.start_listening());
};

INSTANTIATE_TEST_SUITE_P(Encryption, TransferTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(TransportTest, ChildServesItsEndpointWhileItsParentIsLocked) {
  TestNode child(server.transport->create_child(1).value());
  ASSERT_TRUE(child.listen_on(address + "/3"));
  EXPECT_EQ(child.listen_on(address).error().code, EADDRINUSE);
  server.transport->run_exclusive([&] {
    const std::jthread sender(
        [&] { client.send_message(client.connect_to(address + "/3"), make_header(7)); });
    EXPECT_EQ(get_request_id(child.messages.pop_value().header), 7);
  });
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(TransportTest, HaltedChildClosesItsConnectionsAndRunsNoTask) {
  TestNode child(server.transport->create_child(1).value());
  ASSERT_TRUE(child.listen_on(address + "/1"));
  client.connect_to(address + "/1");
  child.accepted.pop_value();
  std::atomic<int> task_count = 0;
  child.transport->post([&] {
    child.transport->defer([&] { ++task_count; });
    child.transport->schedule(0s, [&] { ++task_count; });
    child.transport->post([&] { ++task_count; });
    child.transport->halt();
  });
  client.close_reasons.pop_value();
  client.connect_to(address + "/1");
  client.close_reasons.pop_value();

  client.send_message(client.connect_to(address), make_header(7));
  EXPECT_EQ(get_request_id(server.messages.pop_value().header), 7);
  child.transport->stop();
  EXPECT_EQ(task_count, 0);
  EXPECT_TRUE(child.accepted.empty());
}

TEST_P(TransferTest, DeliversPayloadsOfAllSizesInOrderInBothDirections) {
  const std::vector<size_t> sizes{0, 1, 4095, 4096, 16384, 16385, 47008, 0, kMiB, kMaxPayloadBytes,
                                  7};
  const Buffer bytes = generate_bytes(kMaxPayloadBytes, 1);
  const auto transfer = [&](TestNode& sender, ConnectionId id, TestNode& receiver, Role role) {
    for (size_t size : sizes) {
      sender.send_message(id, make_header(size),
                          {bytes.slice(0, size / 3), {}, bytes.slice(size / 3, size - size / 3)});
    }
    for (size_t size : sizes) {
      const ReceivedMessage message = receiver.messages.pop_value();
      EXPECT_EQ(get_request_id(message.header), size);
      EXPECT_EQ(message.peer_role, role);
      EXPECT_TRUE(std::ranges::equal(message.payload.get_bytes(), bytes.get_bytes().first(size)));
    }
  };
  transfer(client, connection, server, Role::kClient);
  transfer(server, server.accepted.pop_value(), client, Role::kServer);
}

TEST_P(TransferTest, KeepsTheOrderOfDirectAndHandedOverWrites) {
  constexpr uint64_t kThreadCount = 4;
  constexpr uint64_t kMessageCount = 200;
  const Buffer bytes = generate_bytes(kMiB, 3);
  const auto get_payload = [&](uint64_t index) { return bytes.slice(0, index * 7919 % kMiB); };
  uint64_t sent_count = 0;
  const auto send_next_message = [&] {
    client.transport->send(connection, make_header(sent_count), {get_payload(sent_count)});
    ++sent_count;
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint64_t index = 0; index < kMessageCount; index += 2) {
        client.transport->run_exclusive_and_send(send_next_message);
        client.transport->run_exclusive(send_next_message);
      }
    });
  }
  for (uint64_t index = 0; index < kThreadCount * kMessageCount; ++index) {
    const ReceivedMessage message = server.messages.pop_value();
    ASSERT_EQ(get_request_id(message.header), index);
    ASSERT_EQ(compute_crc32c(message.payload.get_bytes()),
              compute_crc32c(get_payload(index).get_bytes()));
  }
}

TEST_P(TransferTest, PausedReceiverBuildsUpTheQueueOfTheSender) {
  constexpr size_t kMessageCount = 128;
  const ConnectionId accepted = server.accepted.pop_value();
  server.transport->run_exclusive([&] { server.transport->set_receive_paused(accepted, true); });
  const Buffer bytes = generate_bytes(kMiB, 2);
  for (size_t index = 0; index < kMessageCount; ++index) {
    client.send_message(connection, make_header(index), {bytes});
  }
  const auto get_queued_bytes = [&] {
    size_t size = 0;
    client.transport->run_exclusive([&] { size = client.transport->get_queued_bytes(connection); });
    return size;
  };
  EXPECT_GT(get_queued_bytes(), kMessageCount / 2 * kMiB);
  EXPECT_TRUE(server.messages.empty());

  server.transport->run_exclusive([&] { server.transport->set_receive_paused(accepted, false); });
  for (size_t index = 0; index < kMessageCount; ++index) {
    const ReceivedMessage message = server.messages.pop_value();
    ASSERT_EQ(get_request_id(message.header), index);
    ASSERT_EQ(compute_crc32c(message.payload.get_bytes()), compute_crc32c(bytes.get_bytes()));
  }
  server.send_message(accepted, make_header(0));
  client.messages.pop_value();
  EXPECT_EQ(get_queued_bytes(), 0);
}

TEST_F(TransportTest, KeepsTheOrderOfEachSendingThreadOnManyConnections) {
  constexpr size_t kThreadCount = 16;
  constexpr size_t kMessageCount = 500;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const ConnectionId connection = client.connect_to(address);
      for (size_t index = 0; index < kMessageCount; ++index) {
        client.send_message(connection, make_header(index), {generate_bytes(index, index)});
      }
    });
  }
  std::map<ConnectionId, uint64_t> next_ids;
  for (size_t count = 0; count < kThreadCount * kMessageCount; ++count) {
    const ReceivedMessage message = server.messages.pop_value();
    ASSERT_EQ(get_request_id(message.header), next_ids[message.connection]++);
  }
}

TEST_F(TransportTest, RunsAcceptedControlConnectionsOnTheTimerThread) {
  struct ThreadRecorder : ConnectionHandler {
    void handle_message(ReceivedMessage /*message*/) override {
      threads.push_value(std::this_thread::get_id());
    }
    void handle_close(ConnectionId /*connection*/, const Error& /*reason*/) override {}
    BlockingQueue<std::thread::id> threads;
  } recorder;
  const std::string second_address = server.reserve_address();
  server.transport->run_exclusive([&] {
    EXPECT_TRUE(server.transport->listen(second_address, recorder));
    server.transport->schedule(0s, [&] { recorder.handle_message({}); });
  });
  const std::thread::id timer_thread = recorder.threads.pop_value();

  client.send_message(client.connect_to(second_address, Role::kServer, TrafficClass::kControl), {});
  EXPECT_EQ(recorder.threads.pop_value(), timer_thread);
  client.send_message(client.connect_to(second_address, Role::kServer, TrafficClass::kData), {});
  EXPECT_NE(recorder.threads.pop_value(), timer_thread);
  server.transport->stop();
}

TEST_F(TransportTest, CloseReachesThePeerAndNotTheOwnHandler) {
  const ConnectionId connection = client.connect_to(address);
  client.send_message(connection, make_header(1));
  server.messages.pop_value();
  client.transport->run_exclusive([&] {
    client.transport->send(connection, make_header(2));
    client.transport->close(connection);
    client.transport->send(connection, make_header(3));
  });
  EXPECT_EQ(server.close_reasons.pop_value().code, ECONNRESET);
  EXPECT_EQ(get_request_id(server.messages.pop_value().header), 2);
  EXPECT_TRUE(server.messages.empty());
  EXPECT_TRUE(client.close_reasons.empty());
}

TEST_F(TransportTest, StopsWithHandshakesInProgressAndReleasesThePort) {
  for (int count = 0; count < 50; ++count) client.connect_to(address);
  server.accepted.pop_value();
  server.transport->stop();
  client.transport->stop();
  EXPECT_TRUE(TestNode(make_options(Role::kServer)).listen_on(address));
}

TEST_F(TransportTest, PreverifiesOnlyExtentsWithValidChecksums) {
  ExtentList extents = copy_to_extents(0, generate_bytes(3 * kMaxExtentBytes, 1).get_bytes());
  extents[1].checksum ^= 1;
  wire::Envelope header;
  BufferList payload;
  for (const Extent& extent : extents) {
    auto* flush = header.mutable_client_batch()->add_requests()->mutable_flush();
    encode_extents({extent}, flush->mutable_extents(), payload);
  }
  client.send_message(client.connect_to(address), header, payload);
  const ReceivedMessage message = server.messages.pop_value();
  EXPECT_EQ(message.verified_slices.size(), 2);
  PayloadReader reader(message.payload, message.verified_slices);
  const auto& requests = message.header.client_batch().requests();
  EXPECT_TRUE(reader.read_extents(requests[0].flush().extents()));
  EXPECT_EQ(reader.read_extents(requests[1].flush().extents()).error().code, EBADMSG);
  EXPECT_TRUE(reader.read_extents(requests[2].flush().extents()));
}

TEST_F(TransportTest, RunsTheSubmittedTasksOfEachThreadInOrder) {
  constexpr int kTaskCount = 20'000;
  std::array<int, 8> next_indexes{};
  BlockingQueue<bool> finished;
  std::vector<std::jthread> threads;
  threads.reserve(next_indexes.size());
  for (int& next_index : next_indexes) {
    threads.emplace_back([&] {
      for (int index = 0; index < kTaskCount; ++index) {
        server.transport->submit_exclusive([&, index] { EXPECT_EQ(next_index++, index); });
      }
      server.transport->submit_exclusive([&] { finished.push_value(next_index == kTaskCount); });
    });
  }
  for (size_t count = 0; count < threads.size(); ++count) EXPECT_TRUE(finished.pop_value());
}

TEST_F(TransportTest, ResolvesHostNames) {
  client.send_message(client.connect_to("localhost" + address.substr(address.find(':'))),
                      make_header(5));
  EXPECT_EQ(get_request_id(server.messages.pop_value().header), 5);
}

TEST_F(TransportTest, OversizedSendClosesTheConnection) {
  client.send_message(client.connect_to(address), {}, {Buffer::allocate(kMaxPayloadBytes + 1)});
  EXPECT_THAT(client.close_reasons.pop_value(), is_error(EMSGSIZE, "oversized frame"));
}

TEST_F(TransportTest, NamesAddressErrors) {
  EXPECT_THAT(client.listen_on(address).error(), is_error(EADDRINUSE, address));
  client.connect_to(client.reserve_address());
  EXPECT_THAT(client.close_reasons.pop_value(), is_error(ECONNREFUSED, "refused"));
  for (const char* invalid : {"", "127.0.0.1", ":80", "127.0.0.1:65536", "127.0.0.1:8x"}) {
    client.connect_to(invalid);
    EXPECT_THAT(client.close_reasons.pop_value(), is_error(EINVAL, "expected HOST:PORT"));
  }
}

TEST_F(TransportTest, RefusesAPeerWithTheWrongRole) {
  client.send_message(client.connect_to(address, Role::kManager), make_header(1));
  EXPECT_THAT(client.close_reasons.pop_value(), is_error(EACCES, "role server, expected manager"));
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(TransportTest, RefusesAServerOfAnotherCluster) {
  TestNode foreign({issue_files(make_authority("other"), {.name = "node", .role = Role::kServer})});
  client.connect_to(foreign.start_listening());
  EXPECT_THAT(client.close_reasons.pop_value(), is_error(EACCES, "another cluster's authority"));
}

TEST_F(TransportTest, RunsTimersInDeadlineOrderUnlessCancelled) {
  BlockingQueue<int> events;
  Runtime& runtime = *client.transport;
  runtime.run_exclusive([&] {
    runtime.schedule(Duration::max(), [&] { events.push_value(-1); });
    runtime.cancel(runtime.schedule(0s, [&] { events.push_value(-2); }));
    runtime.schedule(-1s, [&] {
      runtime.defer([&] { events.push_value(2); });
      events.push_value(1);
    });
    runtime.schedule(0s, [&] { events.push_value(3); });
    runtime.schedule(20ms, [&, start = runtime.get_time()] {
      EXPECT_GE(runtime.get_time() - start, 19ms);
      runtime.schedule(1ms, [&] { events.push_value(4); });
    });
  });
  for (int expected = 1; expected <= 4; ++expected) EXPECT_EQ(events.pop_value(), expected);
}

TEST_F(TransportTest, RunsOutputTasksAfterDeferredTasksAndBeforeUnlockTasks) {
  Transport& runtime = *client.transport;
  std::string order;
  runtime.run_exclusive([&] {
    runtime.run_after_unlock([&] { order += 'e'; });
    runtime.defer_output([&] {
      order += 'b';
      runtime.defer_output([&] { order += 'd'; });
      runtime.defer([&] { order += 'c'; });
    });
    runtime.defer([&] { order += 'a'; });
  });
  EXPECT_EQ(order, "abcde");
}

TEST_F(TransportTest, RunsDeferredTasksInOrderAndNothingAfterStop) {
  std::vector<int> events;
  Runtime& runtime = *client.transport;
  runtime.run_exclusive([&] {
    runtime.defer([&] {
      runtime.defer([&] { events.push_back(3); });
      events.push_back(1);
    });
    runtime.defer([&] { events.push_back(2); });
  });
  client.transport->stop();
  runtime.run_exclusive([&] { events.push_back(4); });
  EXPECT_THAT(events, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace seamfs
