// Large writes beside another file's reservation (M10).
// See journal/bugs/space/large-appends-take-a-reservation.md.

#include <gtest/gtest-spi.h>

#include <deque>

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
  for (ScriptedFile& file : files) {
    if (kind == CallKind::kAppend) {
      file.start_append(std::string(byte_count, 'a'));
    } else {
      file.start_write(0, std::string(byte_count, 'a'));
    }
  }
  cluster.run_for(5s);
  const Status status = save_batches(survey, 0, batch_count);
  EXPECT_TRUE(status || status.error().code == ENOSPC);
  if (kind == CallKind::kAppend) {  // Frees the space that the appends wait for.
    EXPECT_TRUE(survey.truncate(0));
    cluster.run_for(30s);
    for (ScriptedFile& file : files) EXPECT_TRUE(file.sync());
  }
  return status.has_value();
}

TEST(LargeWriteTest, PartlySavedAppendTakesNoReservedSpace) {
  EXPECT_TRUE(is_reservation_kept(CallKind::kWrite, 1, 24 * kMiB));
  EXPECT_TRUE(is_reservation_kept(CallKind::kAppend, 1, 24 * kMiB));
}

TEST(LargeWriteTest, PartlySavedAppendCompletesWhenTheReservationEnds) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 2;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.connect_clients());
  ScriptedFile survey(cluster, 0, "survey");
  reserve_batches(cluster, survey);
  ScriptedFile log(cluster, 1, "log");
  const std::string record(24 * kMiB, 'a');
  const auto append = log.start_append(record);
  cluster.run_for(10s);
  EXPECT_FALSE(append.is_finished());
  ASSERT_OK(survey.truncate(0));
  EXPECT_EQ(append.wait_for_result(), 0U);
  EXPECT_TRUE(ScriptedFile(cluster, 0, "log").read({0, 2 * record.size()}) == record);
}

TEST(LargeWriteTest, WaitingAppendLeavesCacheMemoryForAReservedFile) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 1;
  options.client.cache_bytes = 8 * kMiB;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.connect_clients());
  ScriptedFile survey(cluster, 0, "survey");
  const uint64_t batch_count = reserve_batches(cluster, survey);
  ScriptedFile log(cluster, 0, "log");
  const auto append = log.start_append(std::string(48 * kMiB, 'a'));
  cluster.run_for(10s);
  const auto write = survey.start_write(0, std::string(kBatchBytes, 's'));
  cluster.run_for(10s);
  ASSERT_TRUE(write.is_finished());
  ASSERT_OK(save_batches(survey, 0, batch_count));
  EXPECT_FALSE(append.is_finished());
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
  const bool is_kept = is_reservation_kept(CallKind::kWrite, 4, 8 * kMiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

// Each of `writer_count` clients writes 24 MiB. Returns false if a disk has no free byte left.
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
  return cluster.get_disk(0).get_used_bytes() < kDiskBytes;
}

TEST(LargeWriteTest, ConcurrentWritesDoNotExhaustTheReserve) {
  EXPECT_TRUE(is_reserve_left(1));
  const bool is_left = is_reserve_left(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_left), "is_left");
}

}  // namespace
}  // namespace seamfs::simulation::small_disks
