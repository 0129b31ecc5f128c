#include "server/store/rocksdb_index.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>

#include "server/store/posix_file.h"
#include "server/store/worker_pool.h"

namespace seamfs::store {
namespace {

// The size of a file whose deletion lets checkpoints continue on a full file system.
constexpr uint64_t kReserveFileBytes = 16 * kMiB;
constexpr Duration kNoSpaceRetryDelay = std::chrono::milliseconds(200);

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
  options.create_if_missing = true;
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

class RocksdbIndex final : public Index {
 public:
  RocksdbIndex(Runtime& runtime, PosixFile directory)
      : runtime_(runtime), directory_(std::move(directory)) {}
  ~RocksdbIndex() override { is_stopping_ = true; }

  Status open(uint64_t block_cache_bytes) {
    adjust_reserve_file();
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status = rocksdb::DB::Open(make_database_options(block_cache_bytes),
                                                     directory_.get_path(), &database);
    database_.reset(database);
    return convert_status(status);
  }

  Result<std::optional<std::string>> get(const std::string& key) override {
    std::string value;
    const rocksdb::Status status = database_->Get({}, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    SEAMFS_RETURN_IF_ERROR(convert_status(status));
    return value;
  }

  Result<std::vector<IndexRow>> scan(const std::string& begin, const std::string& end,
                                     size_t max_count) override {
    std::vector<IndexRow> rows;
    SEAMFS_RETURN_IF_ERROR(iterate_range(begin, end, [&](rocksdb::Iterator& iterator) {
      for (iterator.Seek(begin); iterator.Valid(); iterator.Next()) {
        rows.push_back({iterator.key().ToString(), iterator.value().ToString()});
        if (rows.size() >= max_count) break;
      }
    }));
    return rows;
  }

  Result<std::optional<std::string>> find_last_key(const std::string& begin,
                                                   const std::string& end) override {
    std::optional<std::string> key;
    SEAMFS_RETURN_IF_ERROR(iterate_range(begin, end, [&](rocksdb::Iterator& iterator) {
      iterator.SeekToLast();
      if (iterator.Valid()) key = iterator.key().ToString();
    }));
    return key;
  }

  void commit(IndexBatch batch, Callback<void> callback) override {
    committer_.submit([this, batch = std::move(batch), callback = std::move(callback)]() mutable {
      runtime_.run_exclusive([status = write_batch(std::move(batch)),
                              callback = std::move(callback)]() mutable { callback(status); });
    });
  }

 private:
  Status convert_status(const rocksdb::Status& status) const {
    if (status.ok()) return {};
    const int code = status.IsCorruption() ? EBADMSG : status.IsNoSpace() ? ENOSPC : EIO;
    return make_error(code, "index {} failed: {}", directory_.get_path().string(),
                      status.ToString());
  }

  template <typename Function>
  Status iterate_range(const rocksdb::Slice& begin, const rocksdb::Slice& end, Function iterate) {
    if (begin.compare(end) >= 0) return {};
    rocksdb::ReadOptions options;
    options.iterate_lower_bound = &begin;
    options.iterate_upper_bound = &end;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    iterate(*iterator);
    return convert_status(iterator->status());
  }

  // A write batch goes into one memtable, and a flush installs a memtable atomically.
  Status write_batch(IndexBatch batch) {
    // The memtable inserts ascending keys fastest.
    std::ranges::sort(batch, {}, &IndexChange::key);
    rocksdb::WriteBatch changes;
    for (const IndexChange& change : std::exchange(batch, {})) {
      SEAMFS_RETURN_IF_ERROR(convert_status(change.value ? changes.Put(change.key, *change.value)
                                                         : changes.Delete(change.key)));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    rocksdb::Status status;
    while (true) {
      adjust_reserve_file();
      if (status.IsNoSpace()) status = database_->Resume();
      if (status.ok()) status = database_->Write(options, &changes);
      if (status.ok()) status = database_->Flush({});
      if (!status.IsNoSpace() || is_stopping_) return convert_status(status);
      std::this_thread::sleep_for(kNoSpaceRetryDelay);
    }
  }

  void adjust_reserve_file() {
    const std::filesystem::path path = directory_.get_path() / "reserve";
    const Result<DiskSpace> space = directory_.get_disk_space();
    if (!space) return;
    if (space->free_bytes < kReserveFileBytes) {
      if (unlink(path.c_str()) == 0) spdlog::warn("the disk is full: deleted {}", path.string());
    } else if (space->free_bytes > 3 * kReserveFileBytes && access(path.c_str(), F_OK) != 0) {
      if (!PosixFile::preallocate(path, kReserveFileBytes)) unlink(path.c_str());
    }
  }

  Runtime& runtime_;
  PosixFile directory_;
  std::unique_ptr<rocksdb::DB> database_;
  std::atomic<bool> is_stopping_ = false;
  WorkerPool committer_{"store-index", 1};
};

}  // namespace

Result<std::unique_ptr<Index>> open_rocksdb_index(Runtime& runtime,
                                                  const std::filesystem::path& directory,
                                                  uint64_t block_cache_bytes) {
  Result<PosixFile> opened = create_directory_durably(directory);
  SEAMFS_RETURN_IF_ERROR(opened);
  auto index = std::make_unique<RocksdbIndex>(runtime, std::move(*opened));
  SEAMFS_RETURN_IF_ERROR(index->open(block_cache_bytes));
  return index;
}

}  // namespace seamfs::store
