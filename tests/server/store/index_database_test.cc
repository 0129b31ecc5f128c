#include "server/store/index/index_database.h"

#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include <future>
#include <mutex>
#include <set>

#include "server/store/index/index_table.h"
#include "shared/common/temporary_directory.h"
#include "shared/common/test_hooks.h"
#include "simulation/runtime/random.h"

namespace seamfs::store {
namespace {

using Kind = IndexQuery::Kind;
using Keys = std::vector<std::string>;

std::string make_key(uint64_t primary, uint64_t secondary) {
  return encode_row_key(TableTag::kChunks, {primary, secondary});
}

Keys list_keys(const IndexRows& rows) {
  Keys keys(rows.size());
  std::ranges::transform(rows, keys.begin(), &IndexRow::key);
  return keys;
}

// A database of many table files, and a model of its keys.
class IndexDatabaseTest : public testing::Test {
 protected:
  void SetUp() override {
    test_hooks::path_counts.clear();
    reopen_database();
    for (int round = 0; round < 12; ++round) commit_random_changes();
    reopen_database();
  }

  void TearDown() override {
    test_hooks::disabled_rule.clear();
    database.reset();
    std::filesystem::remove_all(directory);
  }

  void reopen_database() {
    database.emplace(directory);
    ASSERT_TRUE(database->open(
        {.block_cache_bytes = 64 * kKiB, .block_bytes = 128, .table_file_bytes = kKiB}));
  }

  std::string draw_key() { return make_key(random.draw_index(40), random.draw_index(30) * 100); }

  void commit_random_changes() {
    IndexBatch batch;
    for (int index = 0; index < 300; ++index) {
      const std::string key = draw_key();
      const bool is_erased = keys.erase(key) > 0;
      if (!is_erased) keys.insert(key);
      batch.push_back({key, std::string(is_erased ? 0 : 100, 'v')});
    }
    ASSERT_TRUE(database->write_commit(++last_commit, batch));
  }

  // Bypasses the key directory, as damage and version 0.2.0 do.
  void change_rows_directly(const IndexBatch& batch) {
    database.reset();
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open({}, directory, &opened).ok());
    std::unique_ptr<rocksdb::DB> raw_database(opened);
    for (const auto& [key, value] : batch) {
      ASSERT_TRUE((value.empty() ? opened->Delete({}, key) : opened->Put({}, key, value)).ok());
    }
    raw_database.reset();
    reopen_database();
  }

  void verify_random_scans(int scan_count) {
    for (int index = 0; index < scan_count; ++index) {
      const auto [begin, end] = std::minmax({draw_key(), draw_key()});
      const IndexQuery query{random.draw_boolean(0.5) ? Kind::kScan : Kind::kLast, begin, end,
                             random.draw_integer(1, 20)};
      Keys expected(keys.lower_bound(begin), keys.lower_bound(end));
      if (query.kind == Kind::kLast) std::ranges::reverse(expected);
      expected.resize(std::min(expected.size(), query.max_count));
      Result<IndexRows> rows = database->read_rows(query, /*may_block=*/false);
      if (!rows) rows = database->read_rows(query, /*may_block=*/true);
      ASSERT_TRUE(rows) << rows.error().message;
      ASSERT_EQ(list_keys(*rows), expected);
    }
  }

  Result<Keys> export_keys() {
    Keys exported;
    SEAMFS_RETURN_IF_ERROR(
        database->export_rows([&](uint64_t, IndexJournal::BatchSource list_rows) {
          return list_rows([&](const IndexBatch& batch) {
            for (const IndexChange& row : batch) exported.push_back(row.key);
            return Status();
          });
        }));
    return exported;
  }

  void expect_scans_to_fail() {
    for (const Kind kind : {Kind::kScan, Kind::kLast}) {
      const auto rows =
          database->read_rows({kind, make_key(0, 0), make_key(99, 0), SIZE_MAX}, true);
      ASSERT_FALSE(rows);
      EXPECT_EQ(rows.error().code, EBADMSG);
    }
    EXPECT_FALSE(export_keys());
  }

  const std::filesystem::path directory =
      create_temporary_directory(std::filesystem::temp_directory_path());
  std::optional<IndexDatabase> database;
  simulation::Random random{1};
  std::set<std::string> keys;
  uint64_t last_commit = 0;
};

TEST_F(IndexDatabaseTest, ScansOfPartlyCachedTableFilesAreComplete) {
  for (int round = 0; round < 8; ++round) {
    commit_random_changes();
    verify_random_scans(1000);
  }
  EXPECT_EQ(test_hooks::path_counts["store.wrong_scan"], 0);
  EXPECT_EQ(export_keys().value(), Keys(keys.begin(), keys.end()));
}

TEST_F(IndexDatabaseTest, KeyDirectoryAloneRejectsScansThatRocksdbEndsEarly) {
  test_hooks::disabled_rule = "D1.rocksdb";
  for (int round = 0; round < 8; ++round) {
    commit_random_changes();
    verify_random_scans(1000);
  }
}

TEST_F(IndexDatabaseTest, CommitsWhileTheFlushOfAnotherDatabaseHangs) {
  using namespace std::chrono_literals;
  IndexDatabase other_database(directory / "other");
  ASSERT_TRUE(other_database.open({}));
  // These jobs stand for its flush and its compaction on a hung disk.
  static std::mutex disk_mutex;
  std::unique_lock hung_disk(disk_mutex);
  for (const auto pool : {rocksdb::Env::HIGH, rocksdb::Env::LOW}) {
    rocksdb::Env::Default()->Schedule([](void*) { const std::lock_guard lock(disk_mutex); },
                                      nullptr, pool);
  }
  // Without compactions, RocksDB stops writes at 60 table files.
  const auto commits = std::async(std::launch::async, [&] {
    for (int round = 0; round < 70; ++round) commit_random_changes();
  });
  EXPECT_EQ(commits.wait_for(120s), std::future_status::ready);
  hung_disk.unlock();
}

TEST_F(IndexDatabaseTest, ScanFailsIfItLacksARow) {
  for (const std::string& key : {*keys.begin(), *std::next(keys.begin(), 99), *keys.rbegin()}) {
    change_rows_directly({{key, ""}});
    expect_scans_to_fail();
    change_rows_directly({{key, "v"}});
    EXPECT_TRUE(export_keys());
  }
}

TEST_F(IndexDatabaseTest, ScanFailsIfItHasASurplusRow) {
  change_rows_directly({{make_key(98, 0), "v"}});
  expect_scans_to_fail();
}

TEST_F(IndexDatabaseTest, RebuildsKeyDirectoryAfterACommitOfAnEarlierVersion) {
  change_rows_directly(
      {{keys.extract(keys.begin()).value(), ""}, {"#", encode_to_string(++last_commit)}});
  commit_random_changes();
  verify_random_scans(1000);
  EXPECT_EQ(export_keys().value(), Keys(keys.begin(), keys.end()));
}

}  // namespace
}  // namespace seamfs::store
