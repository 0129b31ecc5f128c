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

TEST_F(AttributeTest, SizeIncludesTheUnsavedWriteOfAnotherNode) {
  for (uint64_t offset = 0; offset < 10 * kChunkBytes; offset += kChunkBytes / 3) {
    ASSERT_TRUE(files[0].write(offset, "abc"));
    ASSERT_EQ(files[1].get_size(), offset + 3);
  }
}

}  // namespace
}  // namespace seamfs::simulation
