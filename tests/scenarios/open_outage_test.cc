// Expected failures for "Outages that outlast their fault" in docs/known-issues.md.

#include "scenarios/expected_failure.h"
#include "scenarios/small_disks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::simulation {
namespace {

// Gives each later message from or to `node_name` a latency of `latency`.
void set_node_latency(SimulatedCluster& cluster, const std::string& node_name, Duration latency) {
  NetworkOptions& options = cluster.get_fabric().get_options();
  cluster.add_message_observer(
      [&options, defaults = options, node_name, latency](const MessageView& message) {
        const bool is_delayed = message.source == node_name || message.destination == node_name;
        options.min_latency = is_delayed ? latency : defaults.min_latency;
        options.max_latency = is_delayed ? latency : defaults.max_latency;
      });
}

TEST(OpenOutageTest, ManyDeadClientsAreFencedAfterAFullRestart) {
  constexpr size_t kClientCount = 220;  // A disk reports 2 bytes for each session and led group.
  SimulatedCluster cluster({.client_count = 1, .manager = {.group_count = 1024}});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  ASSERT_OK(save_range(writer, get_record_range(0)));
  for (size_t index = 1; index < kClientCount; ++index) ASSERT_OK(cluster.connect_client(index));

  for (size_t index = 0; index < kClientCount; ++index) cluster.stop_client(index);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.start_server(index);
  cluster.run_for(3s);
  ASSERT_OK(cluster.connect_client(0));
  ScriptedFile successor(cluster, 0, "survey");
  const auto write = successor.start_write(0, "x");
  EXPECT_KNOWN_FAILURE(write.wait_for_result(15s));
}

TEST(OpenOutageTest, ReportsOfManyDegradedGroupsFitIntoAManagerRequest) {
  constexpr size_t kMaxRequestBytes = 128 * kKiB;  // A manager closes the connection above it.
  SimulatedCluster cluster({.client_count = 1, .manager = {.group_count = 8192}});
  ASSERT_OK(cluster.connect_clients());
  size_t max_report_bytes = 0;
  cluster.add_message_observer([&max_report_bytes](const MessageView& message) {
    if (!message.header.manager_request().has_group_report()) return;
    max_report_bytes = std::max(max_report_bytes, message.header.ByteSizeLong());
  });
  cluster.stop_server(0);
  cluster.run_for(3s);
  ASSERT_GT(max_report_bytes, 0);
  EXPECT_KNOWN_FAILURE(max_report_bytes <= kMaxRequestBytes);
}

TEST(OpenOutageTest, WriterWhoseLargeMessagesAreDroppedBlocksNoOtherNode) {
  SimulatedCluster cluster({});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  ScriptedFile reader(cluster, 1, "survey");
  // A client keeps the lease of the bytes that it rewrites.
  for (int round = 0; round < 3; ++round) ASSERT_OK(save_range(writer, get_record_range(0)));
  cluster.get_fabric().hold_messages([](const MessageView& message) {
    return message.source == get_client_name(0) && message.payload_bytes > 1400;
  });
  ASSERT_OK(write_range(writer, get_record_range(0), 2));
  EXPECT_KNOWN_FAILURE(reader.start_read(get_record_range(0)).wait_for_result(150s));
}

TEST(OpenOutageTest, AppendAcrossTwoGroupsEndsOnASlowLink) {
  SimulatedCluster cluster({});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "log");
  ASSERT_OK(save_range(file, {kMiB - 2000, kMiB - 1000}));
  ASSERT_NE(file.get_group(0).id(), file.get_group(kMiB).id());
  set_node_latency(cluster, get_client_name(0), 1100ms);
  ASSERT_OK(save_range(file, {0, 1000}));
  EXPECT_KNOWN_FAILURE(file.start_append(make_bytes(get_record_range(0))).wait_for_result(100s));
}

TEST(OpenOutageTest, WriteToAReservedFileDoesNotWaitForTheSlowestBackup) {
  constexpr Duration kLatency = 40ms;
  SimulatedCluster cluster({.server_count = 6, .manager = {.group_count = 1}});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  wire::NamespaceRequest call;
  call.set_inode(file.get_inode().id());
  encode_range({0, 64 * kMiB}, call.mutable_reserve()->mutable_range());
  ASSERT_OK(execute_call(cluster, 0, call));
  ASSERT_EQ(file.get_group(0).targets_size(), 4);
  const TargetId backup = file.get_group(0).targets(3);
  ASSERT_NE(backup, file.get_group(0).primary());
  set_node_latency(cluster, get_server_name(backup), kLatency);
  cluster.run_for(10s);

  int stall_count = 0;
  for (uint64_t index = 0; index < 20; ++index) {
    const Duration start_time = cluster.get_time();
    ASSERT_OK(save_range(file, {index * kKiB, (index + 1) * kKiB}));
    if (cluster.get_time() - start_time >= 2 * kLatency) ++stall_count;
    cluster.run_for(2s);
  }
  EXPECT_KNOWN_FAILURE(stall_count < 5);
}

// The disks are full, and the client has accepted kRefusedRange, which follows a hole.
class RefusedBytesTest : public testing::Test {
 protected:
  static constexpr ByteRange kRefusedRange{4 * kKiB, 64 * kKiB};
  static constexpr Duration kTimeout = 60s;  // A call waits for space for at most 42 s.

  void SetUp() override {
    ASSERT_OK(connection_status);
    for (TargetId id = 0; id < cluster.get_server_count(); ++id) {
      cluster.get_disk(id).set_capacity(6 * kMiB);
    }
    cluster.run_for(5s);
    ASSERT_OK(write_range(file, kRefusedRange));
  }

  template <typename T>
  bool finishes_in_time(const PendingCall<T>& call) {
    return get_error_code(call.wait_for_result(kTimeout)) != ETIME;
  }

  SimulatedCluster cluster{small_disks::make_small_disk_options(3, /*has_stripes=*/false)};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
};

TEST_F(RefusedBytesTest, ChangeOfTheModificationTimeEnds) {
  const auto call = start_client_call<void>(cluster, 0, [this](Client& client, auto callback) {
    wire::NamespaceRequest::SetAttributes changes;
    changes.set_modification_time_ns(1);
    client.set_attributes(file.get_inode().id(), changes, std::move(callback));
  });
  EXPECT_KNOWN_FAILURE(finishes_in_time(call));
}

TEST_F(RefusedBytesTest, ListingOfASeekEnds) {
  const auto call =
      start_client_call<ExtentListing>(cluster, 0, [this](Client& client, auto callback) {
        client.list_written_ranges(file.get_handle(), kWholeFile, /*is_coherent=*/true,
                                   std::move(callback));
      });
  EXPECT_KNOWN_FAILURE(finishes_in_time(call));
}

TEST_F(RefusedBytesTest, ReadOfAHoleEnds) {
  EXPECT_KNOWN_FAILURE(finishes_in_time(file.start_read({0, 100})));
}

TEST_F(RefusedBytesTest, AppendEnds) {
  EXPECT_KNOWN_FAILURE(finishes_in_time(file.start_append("record")));
}

}  // namespace
}  // namespace seamfs::simulation
