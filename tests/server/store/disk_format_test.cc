#include <gtest/gtest.h>

#include <fstream>

#include "server/store/catalog/extent_map.h"
#include "server/store/real_store.h"
#include "server/store/simulated_store.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFarOffset = 3 * 1024 * kGiB;

// Each format-N/ has two copies of this history: inode 2 in the index, and inode 3 in the log only.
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

TEST_F(DiskFormatTest, ReadsDirectoryOfFormat3AfterAnInterruptedMigration) {
  fs::copy(SEAMFS_STORE_TEST_DIRECTORY "/format-3", directory_, fs::copy_options::recursive);
  std::ofstream(directory_ / "identity.toml.tmp") << "format_ver";
  for (int start_count = 0; start_count < 2; ++start_count) verify_directory(directory_);
  std::string identity;
  std::getline(std::ifstream(directory_ / "identity.toml"), identity, '\0');
  EXPECT_NE(identity.find("format_version = 4"), std::string::npos);
}

TEST_F(DiskFormatTest, ExtentsOfFormat1KeepTheVersionOfTheirChunk) {
  constexpr Version kOldVersion{7, 22};
  constexpr Version kNewVersion{8, 1};
  fs::copy(SEAMFS_STORE_TEST_DIRECTORY "/format-1", directory_, fs::copy_options::recursive);
  for (const bool is_first_start : {true, false}) {
    RealStore subject;
    ASSERT_TRUE(subject.open({{directory_}, "format-test", 1}));
    Mutation write = make_write(5, 2, 100, generate_bytes(4, 200));
    write.version = kNewVersion;
    if (is_first_start) subject.append_durably(std::move(write));
    EXPECT_EQ(subject.read_chunk({5, 2, 0}).value().versions,
              (std::vector{kOldVersion, kNewVersion, kOldVersion}));
  }
}

TEST(ExtentEncodingTest, EveryFieldSurvivesItsLargestValue) {
  const std::vector<store::ExtentLocation> extents{{.length = 1, .stored_bytes = 1, .address = 1},
                                                   {.offset = 5,
                                                    .length = 1,
                                                    .skipped_bytes = kMaxExtentBytes - 1,
                                                    .stored_bytes = kMaxExtentBytes,
                                                    .address = UINT64_MAX,
                                                    .writer = UINT64_MAX,
                                                    .version = {UINT64_MAX, UINT64_MAX}},
                                                   {.offset = kChunkBytes - kMaxExtentBytes,
                                                    .length = kMaxExtentBytes,
                                                    .stored_bytes = kMaxExtentBytes,
                                                    .set = kMaxStripeSetCount - 1,
                                                    .fragment_index = kMaxDataCount - 1,
                                                    .position = kMaxFragmentBytes - kMaxExtentBytes,
                                                    .checksum = UINT32_MAX,
                                                    .holder = UINT32_MAX,
                                                    .stripe = UINT64_MAX,
                                                    .writer = UINT32_MAX,
                                                    .version = {3, 1}}};
  store::ExtentMap map;
  map.insert(extents, [](const auto&, bool) {});
  const std::string encoded = store::encode_to_string(map);
  EXPECT_EQ(store::decode_from_string<store::ExtentMap>(encoded).value().get_extents(), extents);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(store::decode_from_string<store::ExtentMap>(encoded.substr(0, size)));
  }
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
