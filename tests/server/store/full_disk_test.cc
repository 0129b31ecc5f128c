#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>

#include "server/store/real_store.h"
#include "server/store/simulated_store.h"
#include "shared/common/temporary_directory.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

// Entered before main(), because threads that exist already, such as RocksDB's, do not follow.
const bool kHasPrivateMounts =
    unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;

// Runs the store on a 512 MiB tmpfs in a private mount namespace.
class FullDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    root_ = create_temporary_directory();
    if (!kHasPrivateMounts || mount("tmpfs", root_.c_str(), "tmpfs", 0, "size=512m") != 0) {
      GTEST_SKIP() << "needs CAP_SYS_ADMIN";
    }
    restart();
  }

  void TearDown() override {
    subject_.reset();
    umount(root_.c_str());
    fs::remove(root_);
  }

  void restart() {
    subject_.reset();
    subject_ = std::make_unique<RealStore>();
    const Status status = subject_->open({{root_ / "data"}, "cluster"});
    ASSERT_TRUE(status) << status.error().message;
  }

  // Takes all free space, as another user of the file system.
  void fill_file_system() {
    const std::string block(4 * kKiB, 'x');
    for (std::ofstream file(root_ / "filler", std::ios::app); file;) file << block;
  }

  void write_chunks(InodeId inode, uint64_t chunk_count) {
    for (uint64_t index = 0; index < chunk_count; ++index) {
      subject_->append_durably(make_write(0, inode, index * kChunkBytes, bytes_));
    }
  }

  bool has_chunk(InodeId inode, uint64_t index) {
    const Result<ChunkData> data = subject_->read_chunk({0, inode, index});
    return data && concatenate_extents(*data) == bytes_;
  }

  bool wait_for_space(bool has_space) {
    return subject_->wait_until([&](Store& store) { return store.has_space(0) == has_space; });
  }

  const std::vector<std::byte> bytes_ = generate_bytes(1, kChunkBytes);
  fs::path root_;
  std::unique_ptr<RealStore> subject_;
};

TEST_F(FullDiskTest, RestartsReadsAndDeletesAfterAnotherUserFillsIt) {
  write_chunks(2, 250);
  fill_file_system();
  ASSERT_TRUE(wait_for_space(false));
  ASSERT_NO_FATAL_FAILURE(restart());
  EXPECT_TRUE(has_chunk(2, 249));
  subject_->call([](Store& store) { store.delete_files(RangeSet({2, 3})); });
  ASSERT_TRUE(wait_for_space(true));
  write_chunks(3, 100);
  EXPECT_TRUE(has_chunk(3, 99));
}

TEST_F(FullDiskTest, CheckpointWaitsForSpaceWithoutFailing) {
  write_chunks(2, 250);
  fs::remove(root_ / "data/index/reserve");
  fill_file_system();
  ASSERT_TRUE(wait_for_space(false));
  subject_->call([](Store& store) { store.delete_files(RangeSet({2, 3})); });
  // The checkpoint retries while the other user takes all space that it frees. This outlasts the
  // 5 s after which RocksDB's own logger would flush into the full disk.
  for (int round = 0; round < 800; ++round) {
    fill_file_system();
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  // Space returns a page at a time, so that ENOSPC hits each file that the checkpoint writes.
  for (int round = 0; round < 12; ++round) {
    fs::resize_file(root_ / "filler", fs::file_size(root_ / "filler") - 4 * kKiB);
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  }
  fs::resize_file(root_ / "filler", fs::file_size(root_ / "filler") - kMiB);
  ASSERT_TRUE(wait_for_space(true));
  ASSERT_NO_FATAL_FAILURE(restart());
  EXPECT_EQ(subject_->call([](Store& store) { return store.get_statistics().stored_bytes; }), 0);
}

}  // namespace
}  // namespace seamfs
