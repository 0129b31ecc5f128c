#include "server/store/index_database.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "server/store/encoding.h"

namespace seamfs::store {
namespace {

// Precedes all other keys.
constexpr std::string_view kLastCommitKey = "#";
constexpr uint64_t kExportBatchBytes = kMiB;
constexpr uint64_t kMaxSkippedKeyCount = 4096;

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

rocksdb::Options make_database_options(uint64_t block_cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(block_cache_bytes, 2);
  table.cache_index_and_filter_blocks = true;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kNoCompression;  // The rows are varints and checksums.
  // Each checkpoint spans the whole key space, so a small first level keeps compactions small.
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = 32 * kMiB;
  options.target_file_size_base = 8 * kMiB;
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

rocksdb::Status write_changes(rocksdb::DB& database, const IndexBatch& batch,
                              std::optional<uint64_t> commit) {
  rocksdb::WriteBatch changes;
  rocksdb::Status status;
  if (commit) status = changes.Put(kLastCommitKey, encode_to_string(*commit));
  for (const auto& [key, value] : batch) {
    if (status.ok()) status = value.empty() ? changes.Delete(key) : changes.Put(key, value);
  }
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return status.ok() ? database.Write(options, &changes) : status;
}

}  // namespace

IndexDatabase::IndexDatabase(std::filesystem::path directory) : directory_(std::move(directory)) {}

IndexDatabase::~IndexDatabase() = default;

Status IndexDatabase::open(uint64_t block_cache_bytes) {
  SEAMFS_RETURN_IF_ERROR(create_directory_durably(directory_));
  const auto paths = list_directory(directory_);
  SEAMFS_RETURN_IF_ERROR(paths);
  rocksdb::Options options = make_database_options(block_cache_bytes);
  // A new database would delete the table files of one that lost only its CURRENT file.
  options.create_if_missing =
      std::ranges::none_of(*paths, [](const auto& path) { return path.extension() == ".sst"; });
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, directory_, &database);
  database_.reset(database);
  return convert_status(status);
}

Result<IndexRows> IndexDatabase::read_rows(const IndexQuery& query, bool may_block) {
  rocksdb::ReadOptions options;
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
  const rocksdb::Slice begin = query.begin;
  const rocksdb::Slice end = query.end;
  options.iterate_lower_bound = &begin;
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  const bool is_descending = query.kind == IndexQuery::Kind::kLast;
  is_descending ? iterator->SeekToLast() : iterator->Seek(begin);
  for (; iterator->Valid(); is_descending ? iterator->Prev() : iterator->Next()) {
    rows.push_back({iterator->key().ToString(), iterator->value().ToString()});
    if (rows.size() >= query.max_count) break;
  }
  SEAMFS_RETURN_IF_ERROR(convert_status(iterator->status()));
  return rows;
}

Status IndexDatabase::write_rows(const IndexBatch& batch) {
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

Result<uint64_t> IndexDatabase::get_last_commit() {
  const Result<IndexRows> rows =
      read_rows({.begin = std::string(kLastCommitKey)}, /*may_block=*/true);
  SEAMFS_RETURN_IF_ERROR(rows);
  return rows->empty() ? 0 : decode_from_string<uint64_t>(rows->front().value).value_or(0);
}

Status IndexDatabase::export_rows(SnapshotWriter write_snapshot) {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  iterator->SeekToFirst();
  uint64_t commit = 0;
  if (iterator->Valid() && iterator->key() == kLastCommitKey) {
    commit = decode_from_string<uint64_t>(iterator->value().ToStringView()).value_or(0);
    iterator->Next();
  }
  return write_snapshot(commit, [&](IndexJournal::BatchHandler handle_batch) -> Status {
    while (iterator->Valid()) {
      IndexBatch batch;
      for (uint64_t size = 0; size < kExportBatchBytes && iterator->Valid(); iterator->Next()) {
        batch.push_back({iterator->key().ToString(), iterator->value().ToString()});
        size += iterator->key().size() + iterator->value().size();
      }
      SEAMFS_RETURN_IF_ERROR(handle_batch(batch));
    }
    return convert_status(iterator->status());
  });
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
