#include "server/store/packing/packed_index.h"

#include <gtest/gtest.h>

#include <fstream>

#include "server/store/catalog/chunk_table.h"
#include "server/store/index/rocksdb_index.h"
#include "server/store/loop_runtime.h"
#include "shared/common/temporary_directory.h"
#include "simulation/runtime/random.h"

namespace seamfs::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Kind = IndexQuery::Kind;

// The production index with tiny thresholds, and a model of its rows.
class PackedIndexTest : public testing::Test {
 protected:
  void SetUp() override { reopen_index(); }

  void TearDown() override {
    index.reset();
    fs::remove_all(root);
  }

  // Writes nothing, like SIGKILL, and abandons packing and archiving where they are.
  void close_index() {
    index.reset();
    runtime.discard_tasks();
  }

  bool poll_until(const std::function<bool()>& condition) {
    for (int count = 0; count < 60'000; ++count) {
      if (runtime.run_until(condition, 2ms)) return true;
    }
    return false;
  }

  void reopen_index() {
    const Status status = open_index();
    ASSERT_TRUE(status) << status.error().message;
  }

  Status open_index() {
    close_index();
    const IndexOptions options{.block_cache_bytes = 64 * kKiB,
                               .min_snapshot_interval_bytes = 64 * kKiB,
                               .min_archive_bytes = 256,
                               .min_idle_archive_bytes = 64,
                               .maintenance_interval = 5ms};
    index = create_packed_index(runtime, create_rocksdb_index(runtime, root, options).value(),
                                {.idle_time = 2ms,
                                 .step_interval = 2ms,
                                 .block_extent_count = 16,
                                 .min_chunk_count = 2,
                                 .step_extent_count = 200,
                                 .cache_bytes = 4 * kKiB},
                                [this](const Error& error) { failures.push_back(error.message); });
    std::optional<Status> status;
    index->open([&](Status result) { status = std::move(result); });
    runtime.run_until([&] { return status.has_value(); });
    return status.value();
  }

  // The keys straddle regions and domains.
  std::string draw_key() {
    const auto base = random.choose_value<uint64_t>({0, 1010, (uint64_t{1} << 32) - 20});
    return encode_row_key(TableTag::kChunks,
                          {random.draw_integer(1, 2), base + random.draw_index(40)});
  }

  std::string draw_row() {
    std::vector<ExtentLocation> extents(random.draw_integer(1, 4));
    for (size_t rank = 0; rank < extents.size(); ++rank) {
      extents[rank] = {.offset = rank * 100,
                       .length = 100,
                       .stored_bytes = 100,
                       .checksum = static_cast<uint32_t>(random.generate()),
                       .address = random.draw_boolean(0.1) ? 4096U : 0U,
                       .version = {1, random.draw_index(1000)}};
    }
    return encode_to_string(ChunkRow{.inode = 2, .extents = ExtentMap(extents)});
  }

  void commit_random_changes(size_t count, double erasure_probability) {
    std::map<std::string, std::string> changes;
    while (count-- > 0)
      changes[draw_key()] = random.draw_boolean(erasure_probability) ? "" : draw_row();
    IndexBatch batch;
    for (const auto& [key, value] : changes) {
      batch.push_back({key, value});
      rows[key] = value;
      if (value.empty()) rows.erase(key);
    }
    std::optional<Status> status;
    index->commit(batch, [&](Status result) { status = std::move(result); });
    ASSERT_TRUE(runtime.run_until([&] { return status.has_value(); }));
    ASSERT_TRUE(*status) << status->error().message;
  }

  void verify_query(const IndexQuery& query) {
    using Pairs = std::vector<std::pair<std::string, std::string>>;
    Pairs expected(rows.lower_bound(query.begin), query.kind == Kind::kGet
                                                      ? rows.upper_bound(query.begin)
                                                      : rows.lower_bound(query.end));
    if (query.kind == Kind::kLast) std::ranges::reverse(expected);
    expected.resize(std::min(expected.size(), query.max_count));
    std::optional<Result<IndexRows>> result = index->read_cached(query);
    if (!result) {
      index->start_job([query](RowSource source) { return source(query); },
                       [&](Result<IndexRows> job_result) { result = std::move(job_result); });
      ASSERT_TRUE(runtime.run_until([&] { return result.has_value(); }));
    }
    ASSERT_TRUE(*result) << result->error().message;
    Pairs actual;
    for (const IndexRow& row : **result) actual.emplace_back(row.key, row.value);
    ASSERT_TRUE(actual == expected) << "kind=" << static_cast<int>(query.kind);
  }

  static IndexQuery make_full_scan() {
    return {Kind::kScan, encode_row_key(TableTag::kChunks, {}),
            encode_row_key(TableTag::kChunks, kMaxRowKey), SIZE_MAX};
  }

  [[nodiscard]] std::vector<fs::path> list_files(const char* extension) const {
    std::vector<fs::path> paths;
    for (const fs::directory_entry& entry : fs::directory_iterator(root / "segments")) {
      if (entry.path().extension() == extension) paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return paths;
  }

  // Returns the files of the one archive that has all blocks. The index is closed.
  std::vector<fs::path> write_archive() {
    commit_random_changes(30, 0);
    // The files are written before the commit of their pointers, and the journal before the
    // database.
    EXPECT_TRUE(poll_until([&] {
      const std::vector<fs::path> files = list_files(".archive");
      return files.size() == 17 &&
             std::max(find_last_number(".commit"), find_last_number(".snapshot")) >=
                 std::stoull(files[0].stem()) / 100;
    }));
    close_index();
    return list_files(".archive");
  }

  [[nodiscard]] uint64_t find_last_number(const char* extension) const {
    const std::vector<fs::path> files = list_files(extension);
    return files.empty() ? 0 : std::stoull(files.back().stem());
  }

  void damage_file(const fs::path& path) {
    const uint64_t choice = random.draw_index(3);
    if (choice == 0) fs::remove(path);
    if (choice == 1) fs::resize_file(path, fs::file_size(path) / 2);
    if (choice == 2) std::fstream(path) << "damaged";
  }

  const fs::path root = create_temporary_directory(fs::temp_directory_path());
  LoopRuntime runtime{1};
  simulation::Random random{1};
  std::unique_ptr<Index> index;
  std::map<std::string, std::string> rows;
  std::vector<std::string> failures;
};

TEST_F(PackedIndexTest, MatchesAMapAcrossKillsAndDamage) {
  const char* round_count = std::getenv("SEAMFS_INDEX_ROUND_COUNT");
  size_t damaged_count = 0;
  for (int round = 0; round < std::stoi(round_count ? round_count : "300") && !HasFailure();
       ++round) {
    commit_random_changes(random.choose_value<size_t>({1, 5, 60}),
                          random.choose_value({0.0, 0.2, 0.9}));
    for (int count = 0; count < 20; ++count) {
      const auto [begin, end] = std::minmax({draw_key(), draw_key()});
      verify_query({random.choose_value({Kind::kGet, Kind::kScan, Kind::kLast}), begin, end,
                    random.choose_value<size_t>({1, 3, 50})});
      if (random.draw_boolean(0.1)) runtime.run_for(random.draw_duration({}, 5ms));
    }
    if (!random.draw_boolean(0.15)) continue;
    close_index();
    if (random.draw_boolean(0.3)) fs::remove_all(root / "index");
    // Always the same piece, because an archive may not have been repaired since the last damage.
    for (const fs::path& path : list_files(".archive")) {
      if (!path.stem().string().ends_with("03")) continue;
      damage_file(path);
      ++damaged_count;
    }
    reopen_index();
    verify_query(make_full_scan());
  }
  EXPECT_GT(damaged_count, 0);
  EXPECT_EQ(failures, std::vector<std::string>());
  EXPECT_FALSE(fs::exists(root / "damaged"));
}

TEST_F(PackedIndexTest, RepairsEachFileOfAnArchiveWithoutARead) {
  for (const fs::path& path : write_archive()) {
    const uint64_t size = fs::file_size(path);
    fs::remove(path);
    reopen_index();
    ASSERT_TRUE(poll_until([&] {
      std::error_code error;
      return fs::file_size(path, error) == size;
    }));
    close_index();
  }
  reopen_index();
  verify_query(make_full_scan());
}

TEST_F(PackedIndexTest, JournalIsRebuiltWithoutTheArchivedValues) {
  write_archive();
  for (const char* extension : {".commit", ".snapshot"}) {
    for (const fs::path& path : list_files(extension)) fs::remove(path);
  }
  reopen_index();
  close_index();
  fs::remove_all(root / "index");
  reopen_index();
  verify_query(make_full_scan());
}

TEST_F(PackedIndexTest, TwoDamagedFilesOfAnArchiveFailReadsAndEmptyTheIndex) {
  const std::vector<fs::path> files = write_archive();
  damage_file(files[0]);
  damage_file(files[5]);
  EXPECT_FALSE(open_index() && index->read_blocking(make_full_scan()));
  reopen_index();
  EXPECT_TRUE(index->read_blocking(make_full_scan()).value().empty());
  EXPECT_TRUE(fs::exists(root / "damaged/1" / files[1].filename()));
}

TEST_F(PackedIndexTest, RemovesArchivesOfErasedRows) {
  write_archive();
  reopen_index();
  while (!rows.empty()) commit_random_changes(2000, 1);
  EXPECT_TRUE(poll_until([&] { return list_files(".archive").empty(); }));
}

}  // namespace
}  // namespace seamfs::store
