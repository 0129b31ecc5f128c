#include <gtest/gtest-spi.h>

#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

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

  HoldId hold_namespace_replies(size_t index) {
    return cluster.get_fabric().hold_messages([index](const MessageView& message) {
      return message.destination == get_client_name(index) &&
             message.header.manager_response().has_namespace_reply();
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
  const auto change = start_client_call<void>(cluster, 1, [&](Client& client, Callback<void> done) {
    wire::NamespaceRequest::SetAttributes changes;
    changes.set_modification_time_ns(12345);
    client.set_attributes(files[1].get_inode().id(), changes, std::move(done));
  });
  cluster.run_for(300ms);
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(change.wait_for_result());
  ASSERT_TRUE(files[0].sync());
  EXPECT_EQ(get_attributes(1).inode.modification_time_ns(), 12345);

  ASSERT_TRUE(files[0].save(100 * kChunkBytes, "def"));
  EXPECT_GT(get_attributes(1).inode.modification_time_ns(), 12345);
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
  const auto change = start_client_call<void>(cluster, 1, [&](Client& client, Callback<void> done) {
    wire::NamespaceRequest::SetAttributes changes;
    changes.set_modification_time_ns(12345);
    client.set_attributes(files[1].get_inode().id(), changes, std::move(done));
  });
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

TEST_F(AttributeTest, ReplyThatALockOvertakesIsNotReused) {
  const HoldId hold = hold_namespace_replies(1);
  const auto refresh = start_client_call<wire::Inode>(cluster, 1, [&](Client& client, auto done) {
    client.refresh_inode(files[1].get_inode().id(), std::move(done));
  });
  wait_until_held(hold);
  ASSERT_TRUE(remove_file(0));
  ASSERT_TRUE(files[1].lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  cluster.get_fabric().release_messages(hold);
  ASSERT_EQ(refresh.wait_for_result().value().link_count(), 1);
  EXPECT_EQ(get_attributes(1).inode.link_count(), 0);
}

TEST_F(AttributeTest, LinkCountAfterALockWaitsForAStalledManager) {
  const HoldId hold = hold_namespace_replies(1);
  cluster.run_for(std::chrono::seconds(2));
  ASSERT_EQ(get_attributes(1).inode.link_count(), 1);  // Its refresh is now overdue.
  ASSERT_TRUE(remove_file(0));
  ASSERT_TRUE(files[1].lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  const auto call = start_client_call<FileAttributes>(cluster, 1, [&](Client& client, auto done) {
    client.get_file_attributes(files[1].get_handle(), std::move(done));
  });
  cluster.run_for(std::chrono::seconds(1));
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(call.wait_for_result().value().inode.link_count(), 0);
}

TEST_F(AttributeTest, LinkCountAfterALockWaitsIfAnEarlierReplyHasJustArrived) {
  const ScriptedFile first_file(cluster, 1, "first");
  const ScriptedFile second_file(cluster, 1, "second");
  const auto start_query = [this](const ScriptedFile& file) {
    return start_client_call<FileAttributes>(cluster, 1, [&](Client& client, auto done) {
      client.get_file_attributes(file.get_handle(), std::move(done));
    });
  };
  const auto hold_inode = [this](const ScriptedFile& file) {
    return cluster.get_fabric().hold_messages([id = file.get_inode().id()](const auto& message) {
      return message.header.manager_response().namespace_reply().inode().id() == id;
    });
  };
  ASSERT_TRUE(remove_file(0));
  cluster.run_for(2s);  // The cached inodes expire.
  const HoldId first_hold = hold_inode(first_file);
  const HoldId second_hold = hold_inode(second_file);
  ASSERT_TRUE(start_query(first_file).wait_for_result());
  ASSERT_TRUE(start_query(second_file).wait_for_result());
  cluster.run_for(2s);
  cluster.get_fabric().release_messages(first_hold);
  cluster.run_for(10ms);
  ASSERT_EQ(cluster.get_fabric().get_held_count(second_hold), 1);

  ASSERT_TRUE(files[1].lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  const auto call = start_query(files[1]);
  cluster.run_for(1s);
  cluster.get_fabric().release_messages(second_hold);
  EXPECT_EQ(call.wait_for_result().value().inode.link_count(), 0);
}

// A mount's lookup of a truncated file calls get_inode(), and fails with ESTALE after 2 s.
TEST_F(AttributeTest, LockDoesNotExtendTheTimeoutOfGetInode) {
  hold_namespace_replies(1);
  ASSERT_TRUE(files[1].lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  const auto call = start_client_call<wire::Inode>(cluster, 1, [&](Client& client, auto done) {
    client.get_inode(files[1].get_inode().id(), std::move(done));
  });
  cluster.run_for(300ms);
  EXPECT_TRUE(call.is_finished());
}

// Expected failure: journal/bugs/mount/stale-link-count-after-a-lock.md.
TEST_F(AttributeTest, LinkCountAfterALockIsCurrentWithoutAManager) {
  ASSERT_TRUE(remove_file(0));
  hold_namespace_replies(1);
  ASSERT_TRUE(files[1].lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  const uint32_t link_count = get_attributes(1).inode.link_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(link_count, 0), "link_count");
}

TEST_F(AttributeTest, SizeIncludesTheUnsavedWriteOfAnotherNode) {
  for (uint64_t offset = 0; offset < 10 * kChunkBytes; offset += kChunkBytes / 3) {
    ASSERT_TRUE(files[0].write(offset, "abc"));
    ASSERT_EQ(files[1].get_size(), offset + 3);
  }
}

}  // namespace
}  // namespace seamfs::simulation
