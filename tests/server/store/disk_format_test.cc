#include <gtest/gtest.h>

#include "server/store/real_store.h"
#include "server/store/simulated_store.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFarOffset = 3 * 1024 * kGiB;

// format-1/ has two copies of this history: inode 2 in the index, and inode 3 in the log only.
// Version N of the format gets its own directory, and the older ones never change.
void write_history(RealStore& subject, InodeId inode) {
  auto append = [&, sequence = 10 * inode](Mutation mutation) mutable {
    mutation.group = 5;
    mutation.inode = inode;
    mutation.version = {7, ++sequence};
    subject.append_durably(std::move(mutation));
  };
  subject.call([&](Store& store) { store.raise_seen_revision(inode); });
  append(make_write(0, 0, 0, generate_bytes(1, 1000)));
  append(make_write(0, 0, 100, generate_bytes(2, 200)));
  Mutation replacement = make_write(0, 0, kFarOffset, generate_bytes(3, 500));
  replacement.kind = Mutation::Kind::kReplaceChunk;
  append(replacement);
  append({.kind = Mutation::Kind::kTruncate, .truncate_size = kFarOffset + 400});
  append({.kind = Mutation::Kind::kSetFileState, .size_floor = 9, .modification_time_ns = -8});
  append({.kind = Mutation::Kind::kSetGroupMetadata, .group_metadata = std::to_string(inode)});
}

void verify_history(RealStore& subject, InodeId inode) {
  std::vector<std::byte> expected_bytes = generate_bytes(1, 1000);
  std::ranges::copy(generate_bytes(2, 200), expected_bytes.begin() + 100);
  const ChunkData first = subject.read_chunk({5, inode, 0}).value();
  EXPECT_EQ(concatenate_extents(first), expected_bytes);
  EXPECT_EQ(first.version, (Version{7, 10 * inode + 2}));
  EXPECT_EQ(first.writers, std::vector<SessionId>(3, 1));
  const ChunkData last = subject.read_chunk({5, inode, get_chunk_index(kFarOffset)}).value();
  EXPECT_EQ(concatenate_extents(last), generate_bytes(3, 400));
  const FileState file = subject.call([&](Store& store) { return store.get_file_state(5, inode); });
  EXPECT_EQ(file.data_end, kFarOffset + 400);
  EXPECT_EQ(file.size_floor, 9);
  EXPECT_EQ(file.modification_time_ns, -8);
}

void verify_directory(const fs::path& directory) {
  RealStore subject;
  const Status status = subject.open({{directory}, "format-test", 1});
  ASSERT_TRUE(status) << status.error().message;
  verify_history(subject, 2);
  verify_history(subject, 3);
  subject.call([](Store& store) {
    EXPECT_EQ(store.get_group_version(5), (Version{7, 36}));
    EXPECT_EQ(store.get_group_metadata(5), "3");
    EXPECT_EQ(store.get_seen_revision(), 3);
  });
}

class DiskFormatTest : public testing::Test {
 protected:
  void TearDown() override {
    if (std::getenv("SEAMFS_KEEP_DIRECTORY") == nullptr) fs::remove_all(directory_);
  }

  const fs::path directory_ = fs::temp_directory_path() / fmt::format("seamfs-format-{}", getpid());
};

TEST_F(DiskFormatTest, ReadsDirectoryOfFormat1) {
  fs::copy(SEAMFS_STORE_TEST_DIRECTORY "/format-1", directory_, fs::copy_options::recursive);
  verify_directory(directory_);
}

// To make a directory for a new format, run this with SEAMFS_KEEP_DIRECTORY=1, then truncate the
// segments to 32 KiB and delete index/reserve.
TEST_F(DiskFormatTest, WritesDirectoryOfCurrentFormat) {
  for (const InodeId inode : {2, 3}) {
    RealStore subject;
    ASSERT_TRUE(subject.open({{directory_}, "format-test", 1}));
    write_history(subject, inode);
  }
  if (std::getenv("SEAMFS_KEEP_DIRECTORY") == nullptr) verify_directory(directory_);
}

}  // namespace
}  // namespace seamfs
