#include <gtest/gtest.h>

#include <fstream>

#include "server/store/data_directory.h"
#include "server/store/log/log_format.h"
#include "server/store/real_store.h"
#include "server/store/simulated_store.h"
#include "shared/common/temporary_directory.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

constexpr InodeId kInode = 2;

// Damages the files of a real data directory.
class DamagedFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    restart();
    disk_id_ = store::read_disk_id(root_).value();
  }

  void TearDown() override {
    subject_.reset();
    fs::remove_all(root_);
  }

  void restart() {
    subject_.reset();
    subject_ = std::make_unique<RealStore>();
    const Status status = subject_->open({{root_}, "cluster"});
    SEAMFS_CHECK(status, "{}", status.error().message);
  }

  void write_bytes(uint64_t offset, uint64_t seed, size_t size) {
    subject_->append_durably(make_write(0, kInode, offset, generate_bytes(seed, size)));
  }

  // The first segment keeps bytes that a truncate has dropped, and the truncate's segment is freed.
  void write_history() {
    for (uint64_t index = 0; index < 24; ++index) {
      write_bytes(index * kChunkBytes, index, kChunkBytes);
    }
    restart();
    subject_->append_durably({.kind = Mutation::Kind::kTruncate,
                              .inode = kInode,
                              .truncate_size = 20 * kChunkBytes + 7});
    subject_->append_durably(
        {.kind = Mutation::Kind::kSetGroupMetadata, .version = {3, 4}, .group_metadata = "state"});
    restart();
    subject_.reset();
  }

  void verify_history() {
    for (uint64_t index = 0; index < 24; ++index) {
      const size_t size = index < 20 ? kChunkBytes : index == 20 ? 7 : 0;
      EXPECT_TRUE(read_chunk(index) == generate_bytes(index, size)) << index;
    }
    EXPECT_EQ(store::read_disk_id(root_).value(), disk_id_);
    subject_->call([](Store& store) {
      EXPECT_EQ(store.get_group_metadata(0), "state");
      EXPECT_EQ(store.get_file_state(0, kInode).size_floor, 20 * kChunkBytes + 7);
    });
  }

  std::vector<std::byte> read_chunk(uint64_t index) {
    return concatenate_extents(subject_->read_chunk({0, kInode, index}).value());
  }

  // Ascending.
  [[nodiscard]] std::vector<fs::path> list_files(const char* directory, const char* part) const {
    std::vector<fs::path> paths;
    for (const fs::directory_entry& entry : fs::directory_iterator(root_ / directory)) {
      if (entry.path().filename().string().contains(part)) paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return paths;
  }

  static void overwrite_bytes(const fs::path& path) { std::fstream(path).seekp(20) << "damaged"; }

  const fs::path root_ = create_temporary_directory();
  DiskId disk_id_ = 0;
  std::unique_ptr<RealStore> subject_;
};

TEST_F(DamagedFilesTest, RebuildsIndexAfterEachKindOfDamage) {
  write_history();
  const std::vector<std::function<void()>> faults{
      [&] { overwrite_bytes(list_files("index", ".sst").at(1)); },
      [&] { fs::remove_all(root_ / "index"); },
      [&] { fs::remove(root_ / "index/CURRENT"); },
      [&] { fs::remove(list_files("index", ".sst").front()); },
      [&] { overwrite_bytes(list_files("index", ".sst").front()); },
      [&] { overwrite_bytes(list_files("index", "MANIFEST").back()); },
      [&] {
        const fs::path manifest = list_files("index", "MANIFEST").back();
        fs::resize_file(manifest, fs::file_size(manifest) - 20);
      },
  };
  for (size_t index = 0; index < faults.size(); ++index) {
    SCOPED_TRACE(index);
    subject_.reset();
    faults[index]();
    restart();
    verify_history();
  }
}

TEST_F(DamagedFilesTest, RebuildsIndexThatLacksSeveralCheckpoints) {
  subject_.reset();
  fs::copy(root_ / "index", root_ / "old-index");
  restart();
  write_history();
  fs::remove_all(root_ / "index");
  fs::rename(root_ / "old-index", root_ / "index");
  restart();
  verify_history();
}

TEST_F(DamagedFilesTest, RebuildsIndexThatIsDeletedWhileRunning) {
  write_history();
  restart();
  fs::rename(root_ / "index", root_ / "removed");
  write_bytes(30 * kChunkBytes, 30, 100);
  ASSERT_TRUE(subject_->wait_until([&](Store&) { return fs::exists(root_ / "index/CURRENT"); }));
  verify_history();
  restart();
  verify_history();
  EXPECT_EQ(read_chunk(30), generate_bytes(30, 100));
}

TEST_F(DamagedFilesTest, ReplacesDamagedJournalFromIndex) {
  write_history();
  const fs::path damaged_path = list_files("segments", ".commit").front();
  overwrite_bytes(damaged_path);
  restart();
  ASSERT_TRUE(subject_->wait_until([&](Store&) { return !fs::exists(damaged_path); }));
  subject_.reset();
  fs::remove_all(root_ / "index");
  restart();
  verify_history();
}

TEST_F(DamagedFilesTest, KeepsSegmentsAndReportsLossWithoutIndexAndJournal) {
  write_history();
  fs::remove(root_ / "index/CURRENT");
  fs::remove(list_files("segments", ".commit").at(1));
  restart();
  EXPECT_NE(store::read_disk_id(root_).value(), disk_id_);
  EXPECT_TRUE(subject_->call(std::mem_fn(&Store::list_groups)).empty());
  write_bytes(0, 99, kChunkBytes);

  EXPECT_FALSE(list_files("damaged/1/index", ".sst").empty());
  std::vector<std::byte> preserved(1000);
  std::ifstream(list_files("damaged/2", ".segment").front())
      .seekg(sizeof(store::FrameHeader))
      .read(reinterpret_cast<char*>(preserved.data()), std::ssize(preserved));
  EXPECT_EQ(preserved, generate_bytes(0, preserved.size()));
}

TEST_F(DamagedFilesTest, DetectsSegmentsThatAreDeletedOrShortenedWhileRunning) {
  for (const bool is_deleted : {true, false}) {
    write_bytes(0, 1, 100'000);
    const fs::path tail = list_files("segments", ".segment").front();
    is_deleted ? static_cast<void>(fs::remove(tail)) : fs::resize_file(tail, 4096);
    const auto wait_for_damaged_count = [&](uint64_t count) {
      return subject_->wait_until(
          [&](Store& store) { return store.get_statistics().damaged_segment_count == count; });
    };
    ASSERT_TRUE(wait_for_damaged_count(1));
    EXPECT_EQ(subject_->read_chunk({0, kInode, 0}).error().code, EBADMSG);

    Mutation repair = make_write(0, kInode, 0, generate_bytes(1, 100'000));
    repair.kind = Mutation::Kind::kReplaceChunk;
    subject_->append_durably(repair);
    ASSERT_TRUE(wait_for_damaged_count(0));
    EXPECT_EQ(read_chunk(0), generate_bytes(1, 100'000));
  }
}

}  // namespace
}  // namespace seamfs
