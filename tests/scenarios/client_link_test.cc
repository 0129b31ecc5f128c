// Faults of one client's links. The test of an open bug has an expected failure and a passing
// control.

#include <gtest/gtest-spi.h>

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kLargeRange{0, 100 * kRecordBytes};

// Reads kLargeRange from a primary that sends `bits_per_second`. No other node receives a large
// message meanwhile, so the limit affects one path. Returns false if the read takes over 60 s.
bool can_read_over_limited_path(uint64_t bits_per_second) {
  SimulatedCluster cluster({.client_count = 2, .manager = {.group_count = 1}});
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  EXPECT_TRUE(save_range(writer, kLargeRange));
  EXPECT_TRUE(writer.close());
  ScriptedFile reader(cluster, 1, "survey");
  const ServerId primary = get_server_id(reader.get_group(0).primary());
  cluster.get_fabric().set_link_rates(get_server_name(primary), bits_per_second / 8, 0);
  const auto read = reader.start_read(kLargeRange);
  const bool is_finished = read.wait_for_result(60s).has_value();
  EXPECT_TRUE(read.wait_for_result(600s) == make_bytes(kLargeRange));
  return is_finished;
}

// See journal/bugs/sessions/slow-path-from-one-primary.md.
TEST(ClientLinkTest, SlowPathFromOnePrimaryIsBypassed) {
  EXPECT_TRUE(can_read_over_limited_path(50'000'000));
  const bool is_finished = can_read_over_limited_path(200'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished), "is_finished");
}

// Returns the payload bytes that a read of kLargeRange receives at 3 Mbit/s, divided by its size.
double measure_read_amplification(bool has_stripes) {
  constexpr uint64_t kBytesPerSecond = 3'000'000 / 8;
  ClusterOptions options{.server_count = 6, .client_count = 2};
  options.manager.stripes.is_enabled = has_stripes;
  uint64_t received_bytes = 0;
  SimulatedCluster cluster(options);
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  EXPECT_TRUE(save_range(writer, kLargeRange));
  EXPECT_TRUE(writer.close());
  ScriptedFile reader(cluster, 1, "survey");
  cluster.get_fabric().set_link_rates(get_client_name(1), 0, kBytesPerSecond);
  cluster.add_message_observer([&received_bytes](const MessageView& message) {
    if (message.destination == get_client_name(1)) received_bytes += message.payload_bytes;
  });
  EXPECT_TRUE(reader.start_read(kLargeRange).wait_for_result(600s) == make_bytes(kLargeRange));
  return static_cast<double>(received_bytes) / kLargeRange.size();
}

// See journal/bugs/sessions/slow-uplink-livelock.md.
TEST(ClientLinkTest, StripeReadOverASlowDownlinkTransfersItsBytesOnce) {
  EXPECT_LT(measure_read_amplification(/*has_stripes=*/false), 1.5);
  EXPECT_LT(measure_read_amplification(/*has_stripes=*/true), 1.5);
}

// Partitions client 0 from the leading manager. Returns false if its next call takes over 60 s.
bool can_read_directory_without_leader(size_t client_count) {
  SimulatedCluster cluster({.client_count = client_count});
  EXPECT_TRUE(cluster.connect_clients());
  cluster.get_fabric().partition_nodes(get_manager_name(cluster.find_leader().value()),
                                       get_client_name(0));
  const auto read_directory = [](Client& client, auto callback) {
    client.read_directory(kRootInode, "", std::move(callback));
  };
  const auto page =
      start_client_call<DirectoryPage>(cluster, 0, read_directory).wait_for_result(60s);
  EXPECT_TRUE(page || page.error().code == ETIME);
  return page.has_value();
}

// See journal/bugs/sessions/leader-unreachable-for-clients.md.
TEST(ClientLinkTest, ClientThatAloneMissesTheLeaderIsServed) {
  EXPECT_TRUE(can_read_directory_without_leader(/*client_count=*/1));
  EXPECT_TRUE(can_read_directory_without_leader(/*client_count=*/2));
}

// Returns false if the first client, which misses one manager, gets no session.
bool can_connect_without_manager(bool is_leader) {
  SimulatedCluster cluster({.client_count = 0});
  EXPECT_TRUE(cluster.wait_for_full_replication());
  const size_t manager = (cluster.find_leader().value() + (is_leader ? 0 : 1)) % kManagerCount;
  cluster.get_fabric().partition_nodes(get_manager_name(manager), get_client_name(0));
  const Duration deadline = cluster.get_time() + 60s;
  while (cluster.get_time() < deadline) {
    if (cluster.connect_client(0)) return true;
    cluster.run_for(1s);
  }
  return false;
}

// See journal/bugs/sessions/leader-unreachable-for-clients.md.
TEST(ClientLinkTest, FirstClientThatMissesTheLeaderGetsASession) {
  EXPECT_TRUE(can_connect_without_manager(/*is_leader=*/false));
  EXPECT_TRUE(can_connect_without_manager(/*is_leader=*/true));
}

}  // namespace
}  // namespace seamfs::simulation
