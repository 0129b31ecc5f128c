// Lasting link faults.

#include <deque>

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord{0, 1000};
constexpr size_t kWriter = 0;
constexpr size_t kReader = 1;

// Files in which the writer has version 2 of kRecord unsaved, over the saved version 1.
struct UnsavedRecords {
  static constexpr uint32_t kFileCount = 24;

  explicit UnsavedRecords(size_t server_count, std::optional<size_t> stopped_server = std::nullopt)
      : cluster({.server_count = server_count,
                 .client_count = 2,
                 .manager = {.group_count = kFileCount}}) {
    EXPECT_TRUE(cluster.connect_clients());
    if (stopped_server) cluster.stop_server(*stopped_server);
    cluster.run_for(10s);
    for (uint32_t index = 0; index < kFileCount; ++index) {
      writers.emplace_back(cluster, kWriter, std::to_string(index));
      readers.emplace_back(cluster, kReader, std::to_string(index));
      EXPECT_TRUE(save_range(writers.back(), kRecord, 1));
    }
    for (ScriptedFile& writer : writers) EXPECT_TRUE(write_range(writer, kRecord, 2));
  }

  void partition_writer_from_servers(const std::set<ServerId>& servers) {
    for (const ServerId server : servers) {
      cluster.get_fabric().partition_nodes(get_client_name(kWriter), get_server_name(server));
    }
  }

  void expect_writes_saved_after_reconnect() {
    cluster.get_fabric().heal_partitions();
    for (ScriptedFile& writer : writers) ASSERT_OK(writer.sync());
    for (ScriptedFile& reader : readers) ASSERT_OK(verify_range(reader, kRecord, 2));
  }

  SimulatedCluster cluster;
  std::deque<ScriptedFile> writers;
  std::deque<ScriptedFile> readers;
};

// Reads only the files whose group has an in-sync member outside `unreachable_servers`.
int count_stale_reads(size_t server_count, const std::set<ServerId>& unreachable_servers,
                      std::optional<size_t> stopped_server = std::nullopt) {
  UnsavedRecords test(server_count, stopped_server);
  test.partition_writer_from_servers(unreachable_servers);
  const auto is_reachable = [&](const wire::Member& member) {
    return !unreachable_servers.contains(get_server_id(member.target()));
  };
  std::vector<PendingCall<std::string>> reads;
  for (ScriptedFile& reader : test.readers) {
    if (std::ranges::any_of(reader.get_group(0).in_sync(), is_reachable)) {
      reads.push_back(reader.start_read(kRecord));
    }
  }
  EXPECT_FALSE(reads.empty());
  int stale_read_count = 0;
  for (const auto& read : reads) {
    const auto bytes = read.wait_for_result();
    if (bytes == make_bytes(kRecord, 2)) continue;
    EXPECT_TRUE(bytes == make_bytes(kRecord, 1));
    ++stale_read_count;
  }
  test.expect_writes_saved_after_reconnect();
  return stale_read_count;
}

TEST(LinkFaultTest, ReadSeesWriterThatMissesHalfOfTheServers) {
  EXPECT_EQ(count_stale_reads(6, {0, 2}), 0);
  EXPECT_EQ(count_stale_reads(6, {0, 2, 4}), 0);
}

TEST(LinkFaultTest, ReadSeesWriterThatMissesOneOfTwoRunningServers) {
  EXPECT_EQ(count_stale_reads(3, {0}), 0);
  EXPECT_EQ(count_stale_reads(3, {0}, /*stopped_server=*/2), 0);
}

// With one group, the writer has links only to servers that it misses.
void read_while_writer_misses_a_group(uint32_t group_count, bool is_forwarding_blocked) {
  SCOPED_TRACE(fmt::format("group_count={}", group_count));
  SimulatedCluster cluster(
      {.server_count = 8, .client_count = 2, .manager = {.group_count = group_count}});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer(cluster, kWriter, "survey");
  ScriptedFile reader(cluster, kReader, "survey");
  ASSERT_OK(save_range(writer, kRecord, 1));
  ASSERT_OK(write_range(writer, kRecord, 2));
  const wire::Group group = reader.get_group(0);
  for (const TargetId member : group.targets()) {
    cluster.get_fabric().partition_nodes(get_client_name(kWriter),
                                         get_server_name(get_server_id(member)));
  }
  const auto read = reader.start_read(kRecord);
  if (is_forwarding_blocked) {
    cluster.get_fabric().block_forwarding();
    cluster.run_for(150s);
    cluster.get_fabric().heal_partitions();
    EXPECT_TRUE(read.wait_for_result() == make_bytes(kRecord, 2));
  } else {
    EXPECT_TRUE(read.wait_for_result(10s) == make_bytes(kRecord, 2));
    cluster.run_for(150s);
  }
  ASSERT_OK(writer.sync());
}

TEST(LinkFaultTest, ReadSeesWriterThatMissesAWholeGroup) {
  for (const uint32_t group_count : {1, 24}) {
    read_while_writer_misses_a_group(group_count, /*is_forwarding_blocked=*/false);
  }
}

TEST(LinkFaultTest, ReadWaitsForWriterThatMissesAWholeGroupOnEveryPath) {
  for (const uint32_t group_count : {1, 24}) {
    read_while_writer_misses_a_group(group_count, /*is_forwarding_blocked=*/true);
  }
}

// Each of `idle_client_count` clients has the file open, writes nothing, and misses another server.
// Returns false if a further client, which reaches every server, cannot save a record in 60 s.
bool can_write_beside_idle_clients(size_t idle_client_count) {
  SimulatedCluster cluster({.client_count = idle_client_count + 1});
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile writer(cluster, idle_client_count, "survey");
  std::deque<ScriptedFile> idle_files;
  for (size_t index = 0; index < idle_client_count; ++index) {
    EXPECT_EQ(idle_files.emplace_back(cluster, index, "survey").get_size(), 0);
  }
  for (size_t index = 0; index < idle_client_count; ++index) {
    cluster.get_fabric().partition_nodes(get_client_name(index), get_server_name(index));
  }
  cluster.run_for(15s);
  return writer.start_write(kRecord.begin, make_bytes(kRecord)).wait_for_result(60s) &&
         writer.start_sync().wait_for_result(60s);
}

// See journal/bugs/sessions/idle-clients-block-writers.md.
TEST(LinkFaultTest, IdleClientsThatEachMissOneServerBlockNoWriter) {
  EXPECT_TRUE(can_write_beside_idle_clients(2));
  EXPECT_TRUE(can_write_beside_idle_clients(3));
}

// A suspension of the idle holders would let the peer's request end their sessions.
TEST(LinkFaultTest, IdleLockHoldersThatEachMissOneServerKeepTheirSessions) {
  SimulatedCluster cluster({.client_count = 4});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile peer(cluster, 3, "survey");
  std::deque<ScriptedFile> holders;
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_OK(holders.emplace_back(cluster, index, "survey")
                  .lock(wire::FileLock::EXCLUSIVE, {index, index + 1}));
  }
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_fabric().partition_nodes(get_client_name(index), get_server_name(index));
  }
  cluster.run_for(15s);
  const auto lock = peer.start_lock(wire::FileLock::EXCLUSIVE, {10, 11});
  cluster.run_for(60s);
  cluster.get_fabric().heal_partitions();
  ASSERT_OK(lock.wait_for_result());
  cluster.run_for(20s);
  for (ScriptedFile& holder : holders) ASSERT_OK(save_range(holder, kRecord));
}

// The writer reaches one of six servers for 80 s.
int64_t count_blocked_reads(bool are_managers_reachable) {
  UnsavedRecords test(6);
  test.partition_writer_from_servers({1, 2, 3, 4, 5});
  for (size_t index = 0; !are_managers_reachable && index < kManagerCount; ++index) {
    test.cluster.get_fabric().partition_nodes(get_client_name(kWriter), get_manager_name(index));
  }
  std::deque<PendingCall<std::string>> reads;
  for (ScriptedFile& reader : test.readers) reads.push_back(reader.start_read(kRecord));
  test.cluster.run_for(80s);
  const int64_t blocked_read_count =
      std::ranges::count(reads, false, &PendingCall<std::string>::is_finished);
  test.expect_writes_saved_after_reconnect();
  return blocked_read_count;
}

TEST(LinkFaultTest, WriterThatReachesOneServerAndNoManagerBlocksNoRead) {
  EXPECT_EQ(count_blocked_reads(/*are_managers_reachable=*/true), 0);
  EXPECT_EQ(count_blocked_reads(/*are_managers_reachable=*/false), 0);
}

TEST(LinkFaultTest, HolderThatReachesOneServerAndNoManagerIsServedThroughIt) {
  SimulatedCluster cluster({.server_count = 6, .client_count = 2, .manager = {.group_count = 1}});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile holder(cluster, kWriter, "survey");
  ScriptedFile peer(cluster, kReader, "survey");
  ASSERT_OK(holder.lock(wire::FileLock::EXCLUSIVE, kRecord));
  ASSERT_OK(write_range(holder, kRecord));
  const wire::Group group = peer.get_group(0);
  ServerId relay = 0;
  while (std::ranges::count(group.targets(), relay, get_server_id) > 0) ++relay;
  Fabric& fabric = cluster.get_fabric();
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    if (index != relay) fabric.partition_nodes(get_client_name(kWriter), get_server_name(index));
  }
  for (size_t index = 0; index < kManagerCount; ++index) {
    fabric.partition_nodes(get_client_name(kWriter), get_manager_name(index));
  }
  EXPECT_TRUE(peer.start_read(kRecord).wait_for_result(20s) == make_bytes(kRecord));
  const auto lock = peer.start_lock(wire::FileLock::EXCLUSIVE, kRecord);
  EXPECT_EQ(get_error_code(lock.wait_for_result(150s)), ETIME);
  ASSERT_OK(holder.lock(wire::FileLock::UNLOCKED, kRecord));
  ASSERT_OK(lock.wait_for_result(1s));
  ScriptedFile other(cluster, kWriter, "other");
  ASSERT_OK(save_range(other, kRecord));
}

// Calls `inject_fault` with the leading manager's name, then lists a directory whose reply exceeds
// 1,500 bytes. Returns false if that takes over 60 s.
bool can_list_directory(const std::function<void(Fabric&, const std::string&)>& inject_fault) {
  SimulatedCluster cluster({.client_count = 1});
  EXPECT_TRUE(cluster.connect_clients());
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    EXPECT_TRUE(ScriptedFile(cluster, 0, std::string(200, letter)).close());
  }
  inject_fault(cluster.get_fabric(), get_manager_name(cluster.find_leader().value()));
  const auto read_directory = [](Client& client, auto callback) {
    client.read_directory(kRootInode, "", std::move(callback));
  };
  const auto page =
      start_client_call<DirectoryPage>(cluster, 0, read_directory).wait_for_result(60s);
  EXPECT_TRUE(page || page.error().code == ETIME);
  return page.has_value();
}

void isolate_leader(Fabric& fabric, const std::string& leader) { fabric.isolate_node(leader); }

TEST(LinkFaultTest, LeaderThatNoClientReachesStillServes) {
  EXPECT_TRUE(can_list_directory(isolate_leader));
  const bool is_available = can_list_directory([](Fabric& fabric, const std::string& leader) {
    fabric.partition_nodes(leader, get_client_name(0));
  });
  EXPECT_TRUE(is_available);
}

// See journal/bugs/metadata/mtu-mismatch-at-the-leader.md. The fault does not affect the simulated
// etcd.
TEST(LinkFaultTest, LeaderWhoseLinkDropsLargePacketsIsReplaced) {
  static constexpr size_t kMtuBytes = 1500;
  EXPECT_TRUE(can_list_directory(isolate_leader));
  const bool is_available = can_list_directory([](Fabric& fabric, const std::string& leader) {
    fabric.hold_messages([leader](const MessageView& message) {
      return (message.source == leader || message.destination == leader) &&
             message.header.ByteSizeLong() + message.payload_bytes > kMtuBytes;
    });
  });
  EXPECT_TRUE(is_available);
}

// 4.7 MB, which need 19 s at 2 Mbit/s.
constexpr ByteRange kLargeRange{0, 100 * kRecordBytes};

// Returns false if an fsync of kLargeRange takes over 90 s.
bool can_sync_over_uplink(uint64_t bits_per_second) {
  SimulatedCluster cluster({.client_count = 2});
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile writer(cluster, kWriter, "survey");
  cluster.get_fabric().set_link_rates(get_client_name(kWriter), bits_per_second / 8, 0);
  EXPECT_TRUE(write_range(writer, kLargeRange));
  const Status status = writer.start_sync().wait_for_result(90s);
  EXPECT_TRUE(status || status.error().code == ETIME);
  return status.has_value();
}

TEST(LinkFaultTest, SyncCompletesOverASlowUplink) {
  EXPECT_TRUE(can_sync_over_uplink(50'000'000));
  EXPECT_TRUE(can_sync_over_uplink(2'000'000));
}

// A chunk needs 42 s, which exceeds every timeout of a connection.
constexpr uint64_t kSlowBytesPerSecond = 25'000;

TEST(LinkFaultTest, ReadSeesWriterWithASlowUplink) {
  SimulatedCluster cluster({.client_count = 2});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer(cluster, kWriter, "survey");
  ScriptedFile reader(cluster, kReader, "survey");
  ASSERT_OK(save_range(writer, kLargeRange, 1));
  const uint64_t lease_epoch = reader.get_group(0).lease_epoch();
  cluster.get_fabric().set_link_rates(get_client_name(kWriter), kSlowBytesPerSecond, 0);
  ASSERT_OK(write_range(writer, {0, kChunkBytes}, 2));
  EXPECT_TRUE(reader.start_read(kRecord).wait_for_result(60s) == make_bytes(kRecord, 2));
  EXPECT_EQ(reader.get_group(0).lease_epoch(), lease_epoch);
}

TEST(LinkFaultTest, ReadSeesWriterWithASlowDownlink) {
  SimulatedCluster cluster({.client_count = 2, .manager = {.group_count = 1}});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer(cluster, kWriter, "survey");
  ScriptedFile reader(cluster, kReader, "survey");
  constexpr ByteRange kChunk{kChunkBytes, 2 * kChunkBytes};
  ASSERT_OK(save_range(reader, kChunk));
  const uint64_t lease_epoch = reader.get_group(0).lease_epoch();
  ASSERT_OK(write_range(writer, kRecord, 2));
  cluster.get_fabric().set_link_rates(get_client_name(kWriter), 0, kSlowBytesPerSecond);
  const auto slow_read = writer.start_read(kChunk);
  cluster.run_for(20ms);  // The callback for the next read is queued behind the chunk.
  EXPECT_TRUE(reader.start_read(kRecord).wait_for_result(60s) == make_bytes(kRecord, 2));
  EXPECT_TRUE(slow_read.wait_for_result(1s) == make_bytes(kChunk));
  EXPECT_EQ(reader.get_group(0).lease_epoch(), lease_epoch);
}

}  // namespace
}  // namespace seamfs::simulation
