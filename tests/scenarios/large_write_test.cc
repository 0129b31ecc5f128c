// Large writes beside another file's reservation (M10).
// See journal/bugs/space/large-appends-take-a-reservation.md.

#include <deque>
#include <ranges>

#include "scenarios/small_disks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::simulation::small_disks {
namespace {

enum class CallKind { kWrite, kAppend };

// Reserves all but 10 MiB of the free space for client 0's `survey`. Returns the number of batches.
uint64_t reserve_batches(SimulatedCluster& cluster, ScriptedFile& survey) {
  wire::NamespaceRequest call;
  call.mutable_get_capacity();
  const uint64_t free_bytes = execute_call(cluster, 0, call).value().free_bytes();
  const uint64_t batch_count = (free_bytes - 10 * kMiB) / kBatchBytes;
  call.set_inode(survey.get_inode().id());
  encode_range({0, batch_count * kBatchBytes}, call.mutable_reserve()->mutable_range());
  EXPECT_TRUE(execute_call(cluster, 0, call));
  cluster.run_for(2s);
  return batch_count;
}

// A survey reserves all but 10 MiB of three servers. Each of `writer_count` other clients then
// writes `byte_count` bytes to a file of its own. Returns false if the survey gets ENOSPC.
bool is_reservation_kept(CallKind kind, size_t writer_count, uint64_t byte_count) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 1 + writer_count;
  SimulatedCluster cluster(options);
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile survey(cluster, 0, "survey");
  const uint64_t batch_count = reserve_batches(cluster, survey);

  std::deque<ScriptedFile> files;
  for (size_t node = 1; node <= writer_count; ++node) {
    files.emplace_back(cluster, node, std::to_string(node));
  }
  std::vector<PendingCall<uint64_t>> appends;
  for (ScriptedFile& file : files) {
    if (kind == CallKind::kAppend) {
      appends.push_back(file.start_append(std::string(byte_count, 'a')));
    } else {
      file.start_write(0, std::string(byte_count, 'a'));
    }
  }
  cluster.run_for(5s);
  for (size_t index = 0; index < appends.size(); ++index) {
    EXPECT_TRUE(appends[index].is_finished());
    const auto offset = appends[index].wait_for_result();
    EXPECT_TRUE(offset || offset.error().code == ENOSPC);
    EXPECT_EQ(files[index].get_size(), offset ? byte_count : 0);
  }
  const Status status = save_batches(survey, 0, batch_count);
  EXPECT_TRUE(status || status.error().code == ENOSPC);
  return status.has_value();
}

TEST(LargeWriteTest, AppendsAreSavedWholeOrNotAtAllAndTakeNoReservedSpace) {
  EXPECT_TRUE(is_reservation_kept(CallKind::kAppend, 1, 24 * kMiB));
  EXPECT_TRUE(is_reservation_kept(CallKind::kAppend, 4, 8 * kMiB));
  EXPECT_TRUE(is_reservation_kept(CallKind::kAppend, 8, 3 * kMiB));
}

TEST(LargeWriteTest, RefusedAppendSucceedsWhenItIsRepeatedAfterTheReservation) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 2;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.connect_clients());
  ScriptedFile survey(cluster, 0, "survey");
  reserve_batches(cluster, survey);
  ScriptedFile log(cluster, 1, "log");
  const std::string record(20 * kMiB, 'a');
  {
    const DisabledRule rule("C9");
    ScriptedFile partly_saved(cluster, 1, "partly-saved");
    const auto append = partly_saved.start_append(record);
    cluster.run_for(10s);
    EXPECT_FALSE(append.is_finished());
    ASSERT_OK(partly_saved.truncate(0));
    std::ignore = append.wait_for_result();
  }
  cluster.run_for(10s);
  EXPECT_EQ(get_error_code(log.start_append(record).wait_for_result(3s)), ENOSPC);
  ASSERT_OK(survey.truncate(0));
  cluster.run_for(10s);
  EXPECT_EQ(log.append(record), 0U);
  EXPECT_TRUE(ScriptedFile(cluster, 0, "log").read({0, 2 * record.size()}) == record);
}

TEST(LargeWriteTest, RefusedAppendLeavesCacheMemoryForAReservedFile) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 1;
  options.client.cache_bytes = 8 * kMiB;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.connect_clients());
  ScriptedFile survey(cluster, 0, "survey");
  const uint64_t batch_count = reserve_batches(cluster, survey);
  ScriptedFile log(cluster, 0, "log");
  const auto append = log.start_append(std::string(48 * kMiB, 'a'));
  ASSERT_OK(save_batches(survey, 0, batch_count));
  EXPECT_EQ(get_error_code(append.wait_for_result()), ENOSPC);
}

// Returns a record of `byte_count` bytes that differ with their offset.
std::string make_record(uint64_t byte_count) { return make_bytes({0, byte_count}); }

TEST(LargeWriteTest, AppendThatFitsOnlyAsStripesSucceeds) {
  SimulatedCluster cluster(make_small_disk_options(6, /*has_stripes=*/true));
  ASSERT_TRUE(cluster.connect_clients());
  cluster.run_for(1s);
  ScriptedFile log(cluster, 0, "log");
  ASSERT_EQ(log.append("a"), 0U);
  const std::string record = make_record(70 * kMiB);  // The disks have 200 MiB.
  EXPECT_EQ(log.append(record), 1U);
  EXPECT_EQ(get_error_code(log.append(record)), ENOSPC);
  ASSERT_OK(cluster.connect_client(0));
  EXPECT_TRUE(ScriptedFile(cluster, 0, "log").read({1, 2 * record.size()}) == record);
}

TEST(LargeWriteTest, DiskThatAnotherUserFillsStopsNoStripedAppend) {
  SimulatedCluster cluster(make_small_disk_options(6, /*has_stripes=*/true));
  ASSERT_TRUE(cluster.connect_clients());
  ScriptedFile log(cluster, 0, "log");
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  const TargetId full_target = log.get_group(0).primary();
  cluster.get_disk(full_target).set_capacity(cluster.get_disk(full_target).get_used_bytes());
  const std::string record = make_record(3 * kMiB);
  EXPECT_EQ(log.append(record), 0U);
  EXPECT_TRUE(log.read({0, 2 * record.size()}) == record);
}

TEST(LargeWriteTest, GrantOutlastsItsPrimaryWhileOthersFillTheDisks) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 2;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.connect_clients());
  ScriptedFile log(cluster, 0, "log");
  ScriptedFile filler(cluster, 1, "filler");
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return message.source == get_client_name(0) && message.destination == get_server_name(0) &&
           std::ranges::any_of(message.header.client_batch().requests(),
                               &wire::DataRequest::has_flush);
  });
  const std::string record = make_record(16 * kMiB);
  const auto append = log.start_append(record);
  cluster.run_for(500ms);
  ASSERT_FALSE(append.is_finished());
  EXPECT_EQ(get_error_code(save_batches(filler, 0, 1000)), ENOSPC);
  cluster.stop_server(0);
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(append.wait_for_result(), 0U);
  EXPECT_TRUE(log.read({0, 2 * record.size()}) == record);
}

TEST(LargeWriteTest, SmallAppendsBesideAReservationDoNotWait) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 2;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.connect_clients());
  ScriptedFile survey(cluster, 0, "survey");
  const uint64_t batch_count = reserve_batches(cluster, survey);
  ScriptedFile log(cluster, 1, "log");
  Result<uint64_t> offset = 0;
  while (offset) offset = log.append(std::string(4 * kMiB, 'a'));
  EXPECT_EQ(offset.error().code, ENOSPC);
  ASSERT_OK(save_batches(survey, 0, batch_count));
}

TEST(LargeWriteTest, ConcurrentWritesTakeNoReservedSpace) {
  EXPECT_TRUE(is_reservation_kept(CallKind::kWrite, 1, 32 * kMiB));
  EXPECT_TRUE(is_reservation_kept(CallKind::kWrite, 4, 8 * kMiB));
  EXPECT_TRUE(is_reservation_kept(CallKind::kWrite, 16, 8 * kMiB));
  const DisabledRule rule("M10.backups");
  EXPECT_FALSE(is_reservation_kept(CallKind::kWrite, 4, 8 * kMiB));
}

// Each of `writer_count` clients writes 24 MiB. Returns false if a disk lacks part of its reserve.
bool is_reserve_left(size_t writer_count) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = writer_count;
  SimulatedCluster cluster(options);
  EXPECT_TRUE(cluster.connect_clients());
  std::deque<ScriptedFile> files;
  for (size_t node = 0; node < writer_count; ++node) {
    files.emplace_back(cluster, node, std::to_string(node));
  }
  for (ScriptedFile& file : files) file.start_write(0, std::string(24 * kMiB, 'a'));
  cluster.run_for(15s);
  return std::ranges::all_of(std::views::iota(0, 3), [&](size_t index) {
    return cluster.get_disk(index).get_used_bytes() + options.disk.store.min_reserve_bytes <=
           kDiskBytes;
  });
}

TEST(LargeWriteTest, ConcurrentWritesDoNotExhaustTheReserve) {
  EXPECT_TRUE(is_reserve_left(1));
  EXPECT_TRUE(is_reserve_left(4));
  EXPECT_TRUE(is_reserve_left(16));
  const DisabledRule rule("M10.backups");
  EXPECT_FALSE(is_reserve_left(4));
}

}  // namespace
}  // namespace seamfs::simulation::small_disks
