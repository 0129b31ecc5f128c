#include "server/store/index/index_database.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>

#include "server/store/encoding.h"
#include "server/store/index/key_directory.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

// Precedes all other keys.
constexpr std::string_view kLastCommitKey = "#";
// Follows the rows and precedes the key directory. Its value is 1 plus the last commit that the
// directory reflects. Version 0.2.0 maintains neither.
constexpr std::string_view kDirectoryCommitKey = "}";
constexpr uint64_t kExportBatchBytes = kMiB;
constexpr uint64_t kMaxSkippedKeyCount = 4096;
// This many checkpoints start a compaction. The first is RocksDB's default.
constexpr int kLevel0FileCount = 4;
constexpr int kBulkLevel0FileCount = 20;

std::atomic<int> database_count = 0;  // In this process.

// RocksDB's own recovery from ENOSPC waits for more free space than a checkpoint needs, and
// makes Resume() fail meanwhile.
class ManualRecoveryListener final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* auto_recovery) override {
    *auto_recovery = false;
  }
};

// Replaces RocksDB's log file, whose writer fails an assertion after ENOSPC. Errors that matter
// also arrive as a status, so these lines are only for debugging.
class DebugLogger final : public rocksdb::Logger {
 public:
  DebugLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> line{};
    std::vsnprintf(line.data(), line.size(), format, arguments);
    spdlog::debug("rocksdb: {}", line.data());
  }
};

rocksdb::Options make_database_options(const IndexOptions& index_options) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(index_options.block_cache_bytes, 2);
  table.block_size = index_options.block_bytes;
  table.cache_index_and_filter_blocks = true;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kNoCompression;  // The rows are varints and checksums.
  // Each checkpoint spans the whole key space, so a small first level keeps compactions small.
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = 4 * index_options.table_file_bytes;
  options.target_file_size_base = index_options.table_file_bytes;
  options.level0_slowdown_writes_trigger = 2 * kBulkLevel0FileCount;
  options.level0_stop_writes_trigger = 3 * kBulkLevel0FileCount;
  // These keep the time to open, and the memory, independent of the database's size and age.
  options.max_manifest_file_size = 8 * kMiB;
  options.max_open_files = 256;
  options.skip_stats_update_on_db_open = true;
  options.allow_fallocate = false;
  options.avoid_flush_during_shutdown = true;
  options.info_log = std::make_shared<DebugLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.listeners.push_back(std::make_shared<ManualRecoveryListener>());
  return options;
}

rocksdb::Status write_batch(rocksdb::DB& database, rocksdb::WriteBatch& changes) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return database.Write(options, &changes);
}

rocksdb::Status write_changes(rocksdb::DB& database, const IndexBatch& batch,
                              std::optional<uint64_t> commit) {
  rocksdb::WriteBatch changes;
  rocksdb::Status status;
  if (commit) status = changes.Put(kLastCommitKey, encode_to_string(*commit));
  for (const auto& [key, value] : batch) {
    if (status.ok()) status = value.empty() ? changes.Delete(key) : changes.Put(key, value);
  }
  if (status.ok() && commit)
    status = changes.Put(kDirectoryCommitKey, encode_to_string(*commit + 1));
  if (status.ok()) status = KeyDirectory(database, {}).add_changes(batch, changes);
  return status.ok() ? write_batch(database, changes) : status;
}

bool is_at_row(const rocksdb::Iterator& iterator) {
  return iterator.Valid() && iterator.key().ToStringView() < kDirectoryCommitKey;
}

IndexBatch read_batch(rocksdb::Iterator& iterator) {
  IndexBatch batch;
  for (uint64_t size = 0; size < kExportBatchBytes && is_at_row(iterator); iterator.Next()) {
    batch.push_back({iterator.key().ToString(), iterator.value().ToString()});
    size += iterator.key().size() + iterator.value().size();
  }
  return batch;
}

template <typename Row>
std::vector<std::string_view> list_keys(const std::vector<Row>& rows) {
  std::vector<std::string_view> keys(rows.size());
  std::ranges::transform(rows, keys.begin(), &Row::key);
  return keys;
}

std::string get_successor(std::string_view key) { return std::string(key) + '\0'; }

rocksdb::Status scan_rows(rocksdb::DB& database, rocksdb::ReadOptions options,
                          const IndexQuery& query, IndexRows& output) {
  const rocksdb::Slice begin = query.begin;
  const rocksdb::Slice end = query.end;
  options.iterate_lower_bound = &begin;
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
  const bool is_descending = query.kind == IndexQuery::Kind::kLast;
  is_descending ? iterator->SeekToLast() : iterator->Seek(begin);
  for (; iterator->Valid(); is_descending ? iterator->Prev() : iterator->Next()) {
    output.push_back({iterator->key().ToString(), iterator->value().ToString()});
    if (output.size() >= query.max_count) break;
  }
  return iterator->status();
}

rocksdb::Status verify_scan(KeyDirectory directory, IndexQuery query, const IndexRows& rows) {
  std::vector<std::string_view> keys = list_keys(rows);
  const bool is_limited = !rows.empty() && rows.size() >= query.max_count;
  if (query.kind == IndexQuery::Kind::kLast) {
    std::ranges::reverse(keys);
    if (is_limited) query.begin = keys.front();
  } else if (is_limited) {
    query.end = get_successor(keys.back());
  }
  return directory.verify_keys(query.begin, query.end, keys);
}

}  // namespace

IndexDatabase::IndexDatabase(std::filesystem::path directory) : directory_(std::move(directory)) {
  // All databases share these thread pools, and each runs one flush and one compaction at a time.
  // With fewer threads, a hung disk would stop the others (P10).
  const int thread_count = ++database_count;
  for (const auto pool : {rocksdb::Env::HIGH, rocksdb::Env::LOW}) {
    rocksdb::Env::Default()->IncBackgroundThreadsIfNeeded(thread_count, pool);
  }
}

IndexDatabase::~IndexDatabase() {
  database_.reset();
  --database_count;
}

Status IndexDatabase::open(const IndexOptions& index_options) {
  SEAMFS_RETURN_IF_ERROR(create_directory_durably(directory_));
  const auto paths = list_directory(directory_);
  SEAMFS_RETURN_IF_ERROR(paths);
  rocksdb::Options options = make_database_options(index_options);
  // A new database would delete the table files of one that lost only its CURRENT file.
  options.create_if_missing =
      std::ranges::none_of(*paths, [](const auto& path) { return path.extension() == ".sst"; });
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, directory_, &database);
  database_.reset(database);
  SEAMFS_RETURN_IF_ERROR(convert_status(status));
  const Result<uint64_t> commit = get_last_commit();
  SEAMFS_RETURN_IF_ERROR(commit);
  const Result<uint64_t> directory_commit = read_commit_number(kDirectoryCommitKey);
  SEAMFS_RETURN_IF_ERROR(directory_commit);
  return *directory_commit == *commit + 1 ? Status() : build_key_directory(*commit);
}

// Needs no flush: kDirectoryCommitKey is written last, so that a crash makes open() start again.
Status IndexDatabase::build_key_directory(uint64_t commit) {
  const auto write = [this](absl::FunctionRef<rocksdb::Status(rocksdb::WriteBatch&)> add_changes) {
    rocksdb::WriteBatch changes;
    const rocksdb::Status status = add_changes(changes);
    return convert_status(status.ok() ? write_batch(*database_, changes) : status);
  };
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  for (iterator->Seek(KeyDirectory::kPrefix); iterator->Valid(); iterator->Next()) {
    SEAMFS_RETURN_IF_ERROR(write([&](auto& changes) { return changes.Delete(iterator->key()); }));
  }
  SEAMFS_RETURN_IF_ERROR(convert_status(iterator->status()));
  SEAMFS_RETURN_IF_ERROR(write(KeyDirectory::add_first_bucket));
  for (iterator->Seek(get_successor(kLastCommitKey)); is_at_row(*iterator);) {
    SEAMFS_RETURN_IF_ERROR(write([&](auto& changes) {
      return KeyDirectory(*database_, {}).add_changes(read_batch(*iterator), changes);
    }));
  }
  SEAMFS_RETURN_IF_ERROR(convert_status(iterator->status()));
  return write([&](auto& changes) {
    return changes.Put(kDirectoryCommitKey, encode_to_string(commit + 1));
  });
}

Result<IndexRows> IndexDatabase::read_rows(const IndexQuery& query, bool may_block) {
  rocksdb::ReadOptions options;
  // The index has no range deletions. Without this option, a cache-only scan of RocksDB 7.8 ends
  // with status OK at a table file that is not cached.
  options.ignore_range_deletions = SEAMFS_RULE("D1.rocksdb");
  if (!may_block) {
    options.read_tier = rocksdb::kBlockCacheTier;
    options.max_skippable_internal_keys = kMaxSkippedKeyCount;
  }
  IndexRows rows;
  if (query.kind == IndexQuery::Kind::kGet) {
    std::string value;
    const rocksdb::Status status = database_->Get(options, query.begin, &value);
    if (status.IsNotFound()) return rows;
    SEAMFS_RETURN_IF_ERROR(convert_status(status));
    // With kBlockCacheTier, Get() may succeed without a value if the key merely may exist.
    if (value.empty()) return make_error(EWOULDBLOCK, "the index row is not cached");
    rows.push_back({query.begin, std::move(value)});
    return rows;
  }
  if (query.begin >= query.end) return rows;
  rocksdb::ManagedSnapshot snapshot(database_.get());
  options.snapshot = snapshot.snapshot();
  SEAMFS_RETURN_IF_ERROR(convert_status(scan_rows(*database_, options, query, rows)));
  const rocksdb::Status status = verify_scan({*database_, options}, query, rows);
  if (status.IsCorruption()) {
    SEAMFS_COVER("store.wrong_scan");
    spdlog::warn("index {} discards a wrong scan: {}", directory_.string(), status.ToString());
  }
  SEAMFS_RETURN_IF_ERROR(convert_status(status));
  return rows;
}

// A snapshot that version 0.2.0 wrote after a downgrade includes an outdated key directory.
Status IndexDatabase::write_rows(IndexBatch batch) {
  std::erase_if(batch, [](const IndexChange& change) { return change.key >= kDirectoryCommitKey; });
  return convert_status(write_changes(*database_, batch, std::nullopt));
}

// A write batch goes into one memtable, and a flush installs a memtable atomically.
Status IndexDatabase::write_commit(uint64_t commit, const IndexBatch& batch) {
  rocksdb::Status status;
  if (needs_resume_) status = database_->Resume();
  if (status.ok()) status = write_changes(*database_, batch, commit);
  if (status.ok()) status = database_->Flush({});
  needs_resume_ = status.IsNoSpace();
  return convert_status(status);
}

Result<uint64_t> IndexDatabase::get_last_commit() { return read_commit_number(kLastCommitKey); }

Result<uint64_t> IndexDatabase::read_commit_number(std::string_view key) {
  const Result<IndexRows> rows = read_rows({.begin = std::string(key)}, /*may_block=*/true);
  SEAMFS_RETURN_IF_ERROR(rows);
  return rows->empty() ? 0 : decode_from_string<uint64_t>(rows->front().value).value_or(0);
}

Status IndexDatabase::export_rows(SnapshotWriter write_snapshot) {
  rocksdb::ManagedSnapshot snapshot(database_.get());
  rocksdb::ReadOptions options;
  options.snapshot = snapshot.snapshot();
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  iterator->SeekToFirst();
  uint64_t commit = 0;
  if (iterator->Valid() && iterator->key() == kLastCommitKey) {
    commit = decode_from_string<uint64_t>(iterator->value().ToStringView()).value_or(0);
    iterator->Next();
  }
  return write_snapshot(commit, [&](IndexJournal::BatchHandler handle_batch) -> Status {
    KeyDirectory directory(*database_, options);
    for (std::string begin = get_successor(kLastCommitKey); begin != kDirectoryCommitKey;) {
      const IndexBatch batch = read_batch(*iterator);
      SEAMFS_RETURN_IF_ERROR(convert_status(iterator->status()));
      std::string end(is_at_row(*iterator) ? iterator->key().ToStringView() : kDirectoryCommitKey);
      SEAMFS_RETURN_IF_ERROR(convert_status(directory.verify_keys(begin, end, list_keys(batch))));
      if (!batch.empty()) SEAMFS_RETURN_IF_ERROR(handle_batch(batch));
      begin = std::move(end);
    }
    return {};
  });
}

Status IndexDatabase::compact_rows(std::atomic<bool>& is_cancelled) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_cancelled;
  const rocksdb::Status status = database_->CompactRange(options, nullptr, nullptr);
  return status.IsIncomplete() ? Status() : convert_status(status);
}

Status IndexDatabase::set_bulk_load(bool is_enabled) {
  const int file_count = is_enabled ? kBulkLevel0FileCount : kLevel0FileCount;
  return convert_status(
      database_->SetOptions({{"level0_file_num_compaction_trigger", std::to_string(file_count)}}));
}

uint64_t IndexDatabase::get_stored_bytes() {
  uint64_t byte_count = 0;
  database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &byte_count);
  return byte_count;
}

Status IndexDatabase::convert_status(const rocksdb::Status& status) const {
  if (status.ok()) return {};
  // A missing CURRENT file is an invalid argument.
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound() ||
                          status.IsInvalidArgument();
  const int code = is_damaged ? EBADMSG : status.IsNoSpace() ? ENOSPC : EIO;
  return make_error(code, "index {} failed: {}", directory_.string(), status.ToString());
}

}  // namespace seamfs::store
