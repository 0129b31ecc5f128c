// Large writes beside another file's reservation (M10). Each test has an expected failure and a
// passing control. See journal/large-appends-take-a-reservation.md.

#include <gtest/gtest-spi.h>

#include <deque>

#include "scenarios/small_disks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::simulation::small_disks {
namespace {

enum class CallKind { kWrite, kAppend };

// A survey reserves all but 10 MiB of three servers. Each of `writer_count` other clients then
// writes `byte_count` bytes to a file of its own. Returns false if the survey gets ENOSPC.
bool is_reservation_kept(CallKind kind, size_t writer_count, uint64_t byte_count) {
  ClusterOptions options = make_small_disk_options(3, /*has_stripes=*/false);
  options.client_count = 1 + writer_count;
  SimulatedCluster cluster(options);
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile survey(cluster, 0, "survey");
  wire::NamespaceRequest call;
  call.mutable_get_capacity();
  const uint64_t free_bytes = execute_call(cluster, 0, call).value().free_bytes();
  const uint64_t batch_count = (free_bytes - 10 * kMiB) / kBatchBytes;
  call.set_inode(survey.get_inode().id());
  encode_range({0, batch_count * kBatchBytes}, call.mutable_reserve()->mutable_range());
  EXPECT_TRUE(execute_call(cluster, 0, call));
  cluster.run_for(2s);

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
  return status.has_value();
}

TEST(LargeWriteTest, PartlySavedAppendTakesNoReservedSpace) {
  EXPECT_TRUE(is_reservation_kept(CallKind::kWrite, 1, 24 * kMiB));
  const bool is_kept = is_reservation_kept(CallKind::kAppend, 1, 24 * kMiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

TEST(LargeWriteTest, ConcurrentWritesTakeNoReservedSpace) {
  EXPECT_TRUE(is_reservation_kept(CallKind::kWrite, 1, 32 * kMiB));
  const bool is_kept = is_reservation_kept(CallKind::kWrite, 4, 8 * kMiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

}  // namespace
}  // namespace seamfs::simulation::small_disks
