#include <gtest/gtest-spi.h>

#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

PendingCall<void> start_time_change(SimulatedCluster& cluster, size_t client_index,
                                    const ScriptedFile& file, int64_t modification_time_ns) {
  wire::NamespaceRequest::SetAttributes changes;
  changes.set_modification_time_ns(modification_time_ns);
  return start_client_call<void>(
      cluster, client_index,
      [changes, inode = file.get_inode().id()](Client& client, Callback<void> done) {
        client.set_attributes(inode, changes, std::move(done));
      });
}

class AttributeTest : public ClientClusterTest {
 protected:
  FileAttributes get_attributes(size_t index) {
    const auto start = [&](Client& client, Callback<FileAttributes> done) {
      client.get_file_attributes(files[index].get_handle(), std::move(done));
    };
    return start_client_call<FileAttributes>(cluster, index, start).wait_for_result().value();
  }

  Status remove_file(size_t index) {
    const auto start = [](Client& client, Callback<void> done) {
      client.remove(kRootInode, "survey", /*is_directory=*/false, std::move(done));
    };
    return start_client_call<void>(cluster, index, start).wait_for_result();
  }

  // `file` belongs to client 1.
  uint32_t get_link_count(const ScriptedFile& file) {
    const auto start = [&](Client& client, Callback<FileAttributes> done) {
      client.get_file_attributes(file.get_handle(), std::move(done));
    };
    const auto call = start_client_call<FileAttributes>(cluster, 1, start);
    return call.wait_for_result().value().inode.link_count();
  }

  HoldId hold_manager_messages(size_t index) {
    return cluster.get_fabric().hold_messages([index](const MessageView& message) {
      return message.destination == get_client_name(index) && message.header.has_manager_response();
    });
  }

  // Pauses client 0 with an unsaved write at offset 0, until its leases have expired.
  void pause_writer() {
    const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
    ASSERT_TRUE(files[0].write(0, "abc"));
    cluster.get_client_node(0).pause();
    cluster.run_for(15s);
    cluster.get_fabric().release_messages(hold);
  }
};

TEST_F(AttributeTest, LateFlushKeepsTheModificationTimeThatAnotherNodeSet) {
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  ASSERT_TRUE(files[0].write(100 * kChunkBytes, "abc"));
  const auto change = start_time_change(cluster, 1, files[1], 12345);
  cluster.run_for(300ms);
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(change.wait_for_result());
  ASSERT_TRUE(files[0].sync());
  EXPECT_EQ(get_attributes(1).inode.modification_time_ns(), 12345);

  ASSERT_TRUE(files[0].save(100 * kChunkBytes, "def"));
  EXPECT_GT(get_attributes(1).inode.modification_time_ns(), 12345);
}

TEST_F(AttributeTest, OnlyWriterSetsTheModificationTimeWithoutAListing) {
  hold_requests(0, &wire::DataRequest::has_list_extents);
  ASSERT_TRUE(files[0].write(0, "abc"));
  ASSERT_TRUE(start_time_change(cluster, 0, files[0], 12345).wait_for_result());
  ASSERT_TRUE(files[0].sync());
  EXPECT_EQ(get_attributes(1).inode.modification_time_ns(), 12345);
}

// A size query has at most three writers flush (L16).
TEST(ManyWritersAttributeTest, LateFlushesKeepTheModificationTimeThatAnotherNodeSet) {
  constexpr size_t kWriterCount = 4;
  SimulatedCluster cluster({.client_count = kWriterCount + 1});
  ASSERT_TRUE(cluster.connect_clients());
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.client_batch().requests(),
                               &wire::DataRequest::has_flush);
  });
  std::vector<ScriptedFile> files;
  for (size_t index = 0; index <= kWriterCount; ++index) files.emplace_back(cluster, index, "file");
  for (size_t index = 0; index < kWriterCount; ++index) {
    ASSERT_TRUE(files[index].write(100 * index, "abc"));
  }
  const auto change = start_time_change(cluster, kWriterCount, files.back(), 12345);
  cluster.run_for(300ms);
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(change.wait_for_result());
  for (ScriptedFile& file : files) ASSERT_TRUE(file.sync());
  const auto query = [&](Client& client, Callback<FileAttributes> done) {
    client.get_file_attributes(files[0].get_handle(), std::move(done));
  };
  const auto attributes = start_client_call<FileAttributes>(cluster, 0, query).wait_for_result();
  EXPECT_EQ(attributes.value().inode.modification_time_ns(), 12345);
}

TEST_F(AttributeTest, FlushDoesNotMoveTheModificationTime) {
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  const int64_t creation_time = get_attributes(0).inode.modification_time_ns();
  ASSERT_TRUE(files[0].write(0, "abc"));
  const int64_t write_time = get_attributes(0).inode.modification_time_ns();
  EXPECT_GT(write_time, creation_time);
  cluster.run_for(300ms);
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(files[0].sync());
  EXPECT_EQ(get_attributes(0).inode.modification_time_ns(), write_time);
  EXPECT_EQ(get_attributes(1).inode.modification_time_ns(), write_time);
}

TEST_F(AttributeTest, SlowFlushOfAWriterInContactDoesNotMoveTheModificationTime) {
  cluster.get_client_node(0).get_runtime().set_wall_clock_skew(-300ms);
  cluster.run_for(30s);
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  ASSERT_TRUE(files[0].write(0, "abc"));
  const int64_t write_time_ns = get_attributes(0).inode.modification_time_ns();
  cluster.run_for(20s);
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(files[0].sync());
  EXPECT_EQ(get_attributes(1).inode.modification_time_ns(), write_time_ns);
}

TEST_F(AttributeTest, WriterWithASlowClockAdvancesTheModificationTime) {
  cluster.get_client_node(0).get_runtime().set_wall_clock_skew(-30s);
  cluster.run_for(60s);  // The slow clock passes the time of the first contact.
  ASSERT_TRUE(files[1].save(3, "def"));
  const int64_t old_time_ns = get_attributes(2).inode.modification_time_ns();
  cluster.run_for(2s);
  ASSERT_TRUE(files[0].save(0, "abc"));
  EXPECT_GE(Duration(get_attributes(2).inode.modification_time_ns() - old_time_ns), 1s);
}

TEST_F(AttributeTest, LateSaveOfAnAbsentWriterAdvancesTheModificationTime) {
  pause_writer();
  ASSERT_TRUE(files[1].save(3, "def"));
  ASSERT_EQ(files[2].read({0, 3}), std::string(3, '\0'));
  const int64_t old_time_ns = get_attributes(2).inode.modification_time_ns();
  cluster.run_for(1s);
  cluster.get_client_node(0).resume();
  ASSERT_TRUE(files[0].sync());
  ASSERT_EQ(files[2].read({0, 6}), "abcdef");
  const Duration time_change(get_attributes(2).inode.modification_time_ns() - old_time_ns);
  EXPECT_GE(time_change, 1s);
}

// Expected failure: journal/bugs/namespace/absent-writer-supersedes-utimens.md.
TEST_F(AttributeTest, AbsentWriterKeepsTheModificationTimeThatAnotherNodeSet) {
  pause_writer();
  const auto change = start_time_change(cluster, 1, files[1], 12345);
  ASSERT_TRUE(change.wait_for_result());
  cluster.get_client_node(0).resume();
  ASSERT_TRUE(files[0].sync());
  const int64_t time_ns = get_attributes(1).inode.modification_time_ns();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(time_ns, 12345), "time_ns");
}

TEST_F(AttributeTest, LinkCountAfterALockIncludesAnEarlierUnlink) {
  ASSERT_EQ(get_attributes(1).inode.link_count(), 1);
  ASSERT_TRUE(remove_file(0));
  ASSERT_TRUE(files[1].lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  EXPECT_EQ(get_attributes(1).inode.link_count(), 0);
}

TEST_F(AttributeTest, LockRefreshesTheAttributesOfOtherFiles) {
  ScriptedFile lock_file(cluster, 1, "lock");
  ASSERT_EQ(get_attributes(1).inode.link_count(), 1);
  ASSERT_TRUE(remove_file(0));
  ASSERT_TRUE(lock_file.lock(wire::FileLock::SHARED, kWholeFile));
  EXPECT_EQ(get_attributes(1).inode.link_count(), 0);
}

TEST_F(AttributeTest, LockWaitsUntilAManagerConfirmsItsFile) {
  for (const bool is_blocking : {false, true}) {
    ScriptedFile file(cluster, 1, "survey");
    const HoldId hold = hold_manager_messages(1);
    ASSERT_TRUE(remove_file(0));
    const auto lock = file.start_lock(wire::FileLock::EXCLUSIVE, kWholeFile, is_blocking);
    cluster.run_for(20s);
    EXPECT_FALSE(lock.is_finished());
    cluster.get_fabric().release_messages(hold);
    ASSERT_TRUE(lock.wait_for_result());
    const HoldId second_hold = hold_manager_messages(1);
    EXPECT_EQ(get_link_count(file), 0);
    cluster.get_fabric().release_messages(second_hold);
  }
}

TEST_F(AttributeTest, LockConfirmsTheOtherOpenFiles) {
  ASSERT_TRUE(remove_file(0));
  ScriptedFile lock_file(cluster, 1, "lock");
  ASSERT_TRUE(lock_file.lock(wire::FileLock::SHARED, kWholeFile));
  hold_manager_messages(1);
  EXPECT_EQ(get_link_count(files[1]), 0);
}

TEST_F(AttributeTest, LockThatWaitsForAManagerCanBeCancelled) {
  hold_manager_messages(1);
  cluster.run_for(5s);
  const auto start = [&](Client& client, Callback<std::optional<wire::FileLock>> done) {
    wire::LockRequest request;
    request.set_is_blocking(true);
    request.mutable_lock()->set_mode(wire::FileLock::EXCLUSIVE);
    request.mutable_lock()->mutable_range()->set_end(1);
    const HandleId handle = files[1].get_handle();
    client.cancel_lock(handle, client.lock(handle, request, std::move(done)));
  };
  const auto lock = start_client_call<std::optional<wire::FileLock>>(cluster, 1, start);
  EXPECT_EQ(get_error_code(lock.wait_for_result(1ms)), EINTR);
  EXPECT_TRUE(files[0].lock(wire::FileLock::EXCLUSIVE, kWholeFile, /*is_blocking=*/false));
}

TEST_F(AttributeTest, LinkCountWaitsForASlowManager) {
  ASSERT_TRUE(remove_file(0));
  const HoldId hold = hold_manager_messages(1);
  cluster.schedule(1s, [&] { cluster.get_fabric().release_messages(hold); });
  EXPECT_EQ(get_link_count(files[1]), 0);
}

TEST_F(AttributeTest, SlowManagerDelaysNoLockAndNoStat) {
  ASSERT_EQ(get_link_count(files[1]), 1);
  for (int count = 0; count < 10; ++count) {
    const HoldId hold = hold_manager_messages(1);
    cluster.run_for(1500ms);
    const Duration start_time = cluster.get_time();
    ASSERT_TRUE(files[1].lock(wire::FileLock::EXCLUSIVE, kWholeFile));
    ASSERT_EQ(get_link_count(files[1]), 1);
    ASSERT_LT(cluster.get_time() - start_time, 50ms);
    cluster.get_fabric().release_messages(hold);
    cluster.run_for(10ms);
  }
}

TEST_F(AttributeTest, AbsentManagersDelayOneStatOfAllOpenFiles) {
  const ScriptedFile other_file(cluster, 1, "other");
  hold_manager_messages(1);
  cluster.run_for(4s);
  const Duration start_time = cluster.get_time();
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(get_link_count(files[1]), 1);
    ASSERT_EQ(get_link_count(other_file), 1);
  }
  EXPECT_LT(cluster.get_time() - start_time, 400ms);
}

TEST_F(AttributeTest, SizeIncludesTheUnsavedWriteOfAnotherNode) {
  for (uint64_t offset = 0; offset < 10 * kChunkBytes; offset += kChunkBytes / 3) {
    ASSERT_TRUE(files[0].write(offset, "abc"));
    ASSERT_EQ(files[1].get_size(), offset + 3);
  }
}

}  // namespace
}  // namespace seamfs::simulation
