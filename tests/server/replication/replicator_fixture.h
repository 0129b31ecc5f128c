#pragma once

#include <gmock/gmock.h>

#include "server/replication/replicated_cluster.h"
#include "shared/common/test_hooks.h"

namespace seamfs {

inline constexpr InodeId kInode = 10;
inline constexpr uint64_t kWriteBytes = 64;

// One group, by default on servers 0, 1 and 2. Server 0 is its primary. A member that has missed a
// commit gets a resync.
class ReplicatorTest : public ::testing::Test {
 protected:
  using PendingStatus = std::shared_ptr<std::optional<Status>>;

  explicit ReplicatorTest(const ReplicatedCluster::Options& options =
                              {.tail_limits = {.max_bytes_for_absent_members = 0}})
      : cluster(options) {}

  void SetUp() override {
    test_hooks::path_counts.clear();
    wait_until_converged();
  }

  void wait_until_converged() {
    ASSERT_TRUE(cluster.simulation.run_until([&] { return cluster.is_converged(); }));
  }

  ServerId wait_for_primary() {
    SEAMFS_CHECK(cluster.simulation.run_until([&] { return !cluster.list_serving(0).empty(); }));
    return cluster.list_serving(0)[0];
  }

  PendingStatus start_mutation(const Mutation& mutation) {
    auto result = std::make_shared<std::optional<Status>>();
    cluster.run_on_server(wait_for_primary(), [&](auto& process) {
      process.replicator->submit(mutation,
                                 [result](Status status) { *result = std::move(status); });
    });
    return result;
  }

  PendingStatus start_write(uint64_t chunk_index, uint64_t value) {
    return start_mutation(make_write({0, kInode, chunk_index}, 0, kWriteBytes, value));
  }

  int wait_for_error_code(const PendingStatus& result) {
    if (!cluster.simulation.run_until([&] { return result->has_value(); })) return ETIMEDOUT;
    return **result ? 0 : (*result)->error().code;
  }

  void commit_write(uint64_t chunk_index, uint64_t value) {
    ASSERT_EQ(wait_for_error_code(start_write(chunk_index, value)), 0);
  }

  void start_read(uint64_t chunk_index, std::optional<Result<ChunkData>>& result) {
    cluster.run_on_server(wait_for_primary(), [&](auto& process) {
      process.replicator->read({0, kInode, chunk_index}, get_chunk_range(chunk_index),
                               [&result](Result<ChunkData> data) { result = std::move(data); });
    });
  }

  // Returns a negative errno value on failure.
  int64_t read_value(uint64_t chunk_index) {
    std::optional<Result<ChunkData>> result;
    start_read(chunk_index, result);
    SEAMFS_CHECK(cluster.simulation.run_until([&] { return result.has_value(); }));
    return *result ? static_cast<int64_t>(get_first_value(**result)) : -result->error().code;
  }

  simulation::HoldId hold_batches(ServerId source, ServerId destination) {
    return fabric.hold_messages([=](const simulation::MessageView& message) {
      return message.source == ReplicatedCluster::get_name(source) &&
             message.destination == ReplicatedCluster::get_name(destination) &&
             message.header.peer_message().has_batch();
    });
  }

  void stop_all_servers() {
    for (const auto& [server, target] : cluster.get_map().targets) {
      if (cluster.get_server(server).process) cluster.stop_server(server, true);
    }
  }

  // Replay skips a frame that a checkpoint covers. Returns the value that was written last.
  uint64_t commit_write_and_crash_before_checkpoint(ServerId server, uint64_t value) {
    SimulatedDisk& disk = cluster.get_server(server).disk;
    for (;; ++value) {
      const auto index_rows = disk.get_image().index_rows;
      commit_write(0, value);
      if (disk.get_image().index_rows != index_rows) continue;
      stop_all_servers();
      DiskImage image = disk.get_image();
      image.index_rows = index_rows;  // The crash drops a checkpoint in progress.
      disk.restore_image(std::move(image));
      return value;
    }
  }

  void corrupt_frame(ServerId server, uint64_t written_value, bool is_payload) {
    DiskImage image = cluster.get_server(server).disk.get_image();
    for (auto& [id, segment] : image.segments) {
      for (const auto& [offset, piece] : segment.get_pieces()) {
        if (!piece.is_payload ||
            get_first_value({.extents = {{.data = piece.bytes}}}) != written_value)
          continue;
        segment.invert_byte(is_payload ? offset : offset - 1);  // The header precedes the payload.
        return cluster.get_server(server).disk.restore_image(std::move(image));
      }
    }
  }

  void expect_equal_replicas() {
    wait_until_converged();
    const std::string expected = cluster.dump_group(get_group().primary(), 0);
    EXPECT_THAT(expected, ::testing::Not(::testing::HasSubstr("corrupt")));
    for (const TargetId target : get_group().targets()) {
      EXPECT_EQ(cluster.dump_group(target, 0), expected);
    }
  }

  [[nodiscard]] const wire::Group& get_group() const { return cluster.get_map().groups.at(0); }

  ReplicatedCluster cluster;
  simulation::Fabric& fabric = cluster.simulation.get_fabric();
};

}  // namespace seamfs
