#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "server/store/real_store.h"
#include "server/store/simulated_store.h"
#include "shared/common/temporary_directory.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// The parameter is the parent of the data directories: a disk, or tmpfs.
class RealDiskTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (fs::space(GetParam()).available < kGiB) GTEST_SKIP() << "needs 1 GiB in " << GetParam();
    root_ = create_temporary_directory(GetParam());
    options_ = {.data_directory = root_ / "disk-0", .cluster_id = "cluster-a", .server_id = 3};
  }

  void TearDown() override {
    subject_.reset();
    if (!root_.empty()) fs::remove_all(root_);
  }

  Status restart() {
    subject_.reset();
    subject_ = std::make_unique<RealStore>();
    return subject_->open(options_);
  }

  std::string get_restart_error() {
    const Status status = restart();
    return status ? "" : status.error().message;
  }

  void write_chunks(InodeId inode, uint64_t chunk_count) {
    for (uint64_t index = 0; index < chunk_count; ++index) {
      subject_->append_durably(
          make_write(index % 4, inode, index * kChunkBytes, generate_bytes(index, kChunkBytes)));
    }
  }

  void verify_chunks(InodeId inode, uint64_t chunk_count) {
    for (uint64_t index = 0; index < chunk_count; ++index) {
      const auto data = subject_->read_chunk({static_cast<GroupId>(index % 4), inode, index});
      ASSERT_TRUE(data) << data.error().message;
      ASSERT_TRUE(concatenate_extents(*data) == generate_bytes(index, kChunkBytes)) << index;
    }
  }

  fs::path root_;
  StoreOptions options_;
  std::unique_ptr<RealStore> subject_;
};

TEST_P(RealDiskTest, RecoversFromLogAndFromIndex) {
  ASSERT_EQ(get_restart_error(), "");
  subject_->call([](Store& store) { store.raise_seen_revision(17); });
  write_chunks(2, 70);
  verify_chunks(2, 70);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_EQ(get_restart_error(), "");
    verify_chunks(2, 70);
    subject_->call([](Store& store) {
      EXPECT_EQ(store.get_seen_revision(), 17);
      EXPECT_EQ(store.get_file_state(1, 2).get_size(), 70 * kChunkBytes);
      EXPECT_EQ(store.list_chunks({1, 2, 6}, 100).size(), 16);
    });
  }
  subject_->append_durably({.kind = Mutation::Kind::kTruncate,
                            .group = 1,
                            .inode = 2,
                            .truncate_size = 8 * kChunkBytes});
  EXPECT_EQ(subject_->call([](Store& store) { return store.get_file_state(1, 2).data_end; }),
            6 * kChunkBytes);
}

TEST_P(RealDiskTest, WritesFrameOfManySmallExtents) {
  ASSERT_EQ(get_restart_error(), "");
  const std::vector<std::byte> bytes = generate_bytes(1, 300'000);
  Mutation mutation{.inode = 2, .writers = std::vector<SessionId>(bytes.size(), 1)};
  for (size_t index = 0; index < bytes.size(); ++index) {
    mutation.extents.push_back(copy_to_extents(2 * index, {&bytes[index], 1}).front());
  }
  subject_->append_durably(std::move(mutation));
  ASSERT_EQ(get_restart_error(), "");
  EXPECT_TRUE(concatenate_extents(subject_->read_chunk({0, 2, 0}).value()) == bytes);
}

TEST_P(RealDiskTest, ReusesSpaceOfDeletedFile) {
  options_.capacity_limit_bytes = 192 * kMiB;
  ASSERT_EQ(get_restart_error(), "");
  for (InodeId inode = 2; inode < 4; ++inode) {
    write_chunks(inode, 130);
    EXPECT_FALSE(subject_->call([](Store& store) { return store.has_space(0); }));
    subject_->call([&](Store& store) { store.delete_files(RangeSet({inode, inode + 1})); });
    ASSERT_TRUE(subject_->wait_until([](Store& store) { return store.has_space(0); }));
  }
  write_chunks(4, 40);
  ASSERT_EQ(get_restart_error(), "");
  verify_chunks(4, 40);
}

TEST_P(RealDiskTest, FailsReadOfDamagedOrMissingSegment) {
  ASSERT_EQ(get_restart_error(), "");
  write_chunks(2, 40);
  ASSERT_EQ(get_restart_error(), "");
  subject_.reset();
  const fs::path segments = options_.data_directory / "segments";
  std::fstream(segments / "000000000001.segment").seekp(1000) << "damaged bytes";
  ASSERT_TRUE(fs::remove(segments / "000000000002.segment"));
  ASSERT_EQ(get_restart_error(), "");
  EXPECT_EQ(subject_->read_chunk({0, 2, 0}).error().code, EBADMSG);
  EXPECT_EQ(subject_->read_chunk({3, 2, 39}).error().code, EBADMSG);
  EXPECT_TRUE(subject_->read_chunk({1, 2, 1}));
}

TEST_P(RealDiskTest, RefusesForeignLockedOrNewerDirectory) {
  ASSERT_EQ(get_restart_error(), "");
  EXPECT_THAT(RealStore().open(options_).error().message, HasSubstr("locked by a running server"));
  options_.server_id = 4;
  EXPECT_THAT(get_restart_error(), HasSubstr("belongs to server 3, not to server 4"));
  options_.cluster_id = "cluster-b";
  EXPECT_THAT(get_restart_error(), HasSubstr("belongs to cluster cluster-a"));
  const fs::path identity = options_.data_directory / "identity.toml";
  std::ofstream(identity) << "format_version = 5\n";
  EXPECT_THAT(get_restart_error(), HasSubstr("disk format 5, newer"));
  fs::remove(identity);
  EXPECT_THAT(get_restart_error(), HasSubstr("is not empty"));
}

INSTANTIATE_TEST_SUITE_P(FileSystems, RealDiskTest, testing::Values("/var/tmp", "/dev/shm"));

}  // namespace
}  // namespace seamfs
