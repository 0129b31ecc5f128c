#include "server/store/index/rocksdb_index.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <numeric>
#include <shared_mutex>

#include "server/store/index/index_database.h"
#include "server/store/index/value_archiver.h"
#include "server/store/worker_pool.h"
#include "shared/common/interruptible_sleep.h"

namespace seamfs::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// The size of a file whose deletion lets checkpoints continue on a full file system.
constexpr uint64_t kReserveFileBytes = 16 * kMiB;
constexpr Duration kNoSpaceRetryDelay = 200ms;
constexpr size_t kReadThreadCount = 8;
// Each verification of the database and the journal is followed by a pause of at least this
// interval, and of this multiple of its duration.
constexpr Duration kMinVerificationInterval = 10s;
constexpr int kVerificationPauseFactor = 1000;
// Only the copy of a group commits this many bytes in a second. It may have to share one core with
// compactions and snapshots, which would take half of it.
constexpr uint64_t kMinBulkLoadBytes = 4 * kMiB;
constexpr uint64_t kBulkSnapshotIntervalBytes = 256 * kMiB;
// The index is idle after this many rounds of maintenance in which it committed at most this much.
constexpr int kMinIdleRoundCount = 10;
constexpr uint64_t kMaxIdleCommitBytes = kKiB;
// An idle index drops its dead rows if it has since committed this fraction of its size.
constexpr uint64_t kCompactionDivisor = 4;
// The largest archive with its parity, and the commit of its pointers.
constexpr uint64_t kMinArchivingFreeBytes = 64 * kMiB;

Status ignore_batch(const IndexBatch& /*batch*/) { return {}; }

template <typename T>
Result<T> convert_damage_to_eio(Result<T> result) {
  if (!result && result.error().code == EBADMSG) result.error().code = EIO;
  return result;
}

class RocksdbIndex final : public Index {
 public:
  RocksdbIndex(Runtime& runtime, PosixFile root, const IndexOptions& options)
      : runtime_(runtime),
        root_(std::move(root)),
        database_path_(root_.get_path() / "index"),
        options_(options) {}
  ~RocksdbIndex() override { is_stopping_ = true; }

  void open(Callback<void> callback) override {
    maintainer_ =
        std::jthread([this, callback = std::move(callback)](const std::stop_token& stop) mutable {
          Status status = open_files();
          if (!status && is_abandoned_) status = open_files();
          runtime_.run_exclusive(
              [status, callback = std::move(callback)]() mutable { callback(status); });
          if (status) run_maintenance(stop);
        });
  }

  std::optional<IndexRows> read_cached(const IndexQuery& query) override {
    const std::shared_lock lock(database_mutex_, std::try_to_lock);
    if (!lock || !failure_) return std::nullopt;
    Result<IndexRows> rows = database_->read_rows(query, /*may_block=*/false);
    if (!rows || std::ranges::any_of(*rows, ValueArchiver::is_pointer)) return std::nullopt;
    return std::move(*rows);
  }

  void start_job(Job job, Callback<IndexRows> callback) override {
    readers_.submit([this, job = std::move(job), callback = std::move(callback)]() mutable {
      runtime_.submit_exclusive(
          [rows = job(std::bind_front(&RocksdbIndex::read_blocking, this)),
           callback = std::move(callback)]() mutable { callback(std::move(rows)); });
    });
  }

  Result<IndexRows> read_blocking(const IndexQuery& query) override {
    Result<IndexRows> rows =
        archiver_->read_rows(query, std::bind_front(&RocksdbIndex::read_database, this));
    if (!rows) handle_archive_error(rows.error());
    return rows;
  }

  void commit(IndexBatch batch, Callback<void> callback) override {
    committer_.submit([this, batch = std::move(batch), callback = std::move(callback)]() mutable {
      std::unique_lock lock(commit_mutex_);
      const Status status = write_commit(std::move(batch));
      lock.unlock();
      runtime_.run_exclusive(
          [status, callback = std::move(callback)]() mutable { callback(status); });
    });
  }

 private:
  Status open_files() {
    Result<PosixFile> journal_directory = create_directory_durably(root_.get_path() / "segments");
    SEAMFS_RETURN_IF_ERROR(journal_directory);
    Result<PosixFile> archive_directory = create_directory_durably(journal_directory->get_path());
    SEAMFS_RETURN_IF_ERROR(archive_directory);
    archiver_ = std::make_unique<ValueArchiver>(std::move(*archive_directory));
    journal_ = std::make_unique<IndexJournal>(std::move(*journal_directory));
    SEAMFS_RETURN_IF_ERROR(journal_->load_files());
    last_commit_ = journal_->get_last_commit();
    adjust_reserve_file();
    if (const Status status = open_database(); !status) {
      SEAMFS_RETURN_IF_ERROR(rebuild_database(status.error()));
    }
    if (!journal_->has_snapshot()) write_snapshot();
    return failure_;
  }

  // The journal is written first, so that after a crash the database may lack its last commit.
  Status open_database() {
    database_ = std::make_unique<IndexDatabase>(database_path_);
    SEAMFS_RETURN_IF_ERROR(database_->open(options_));
    const Result<uint64_t> commit = database_->get_last_commit();
    SEAMFS_RETURN_IF_ERROR(commit);
    const bool is_empty = database_->get_stored_bytes() == 0;
    if (*commit >= last_commit_ && !(is_empty && journal_->has_snapshot())) {
      last_commit_ = *commit;
      return {};
    }
    if (*commit + 1 < last_commit_ || is_empty) {
      return make_error(EBADMSG, "index {} has only {} of {} checkpoints", database_path_.string(),
                        *commit, last_commit_.load());
    }
    return journal_->read_commit(last_commit_, [this](const IndexBatch& batch) {
      return database_->write_commit(last_commit_, batch);
    });
  }

  // Returns the pointers of archived values. A damaged database that cannot be rebuilt gives EIO,
  // so that EBADMSG from the archiver always concerns an archive.
  Result<IndexRows> read_database(const IndexQuery& query) {
    return convert_damage_to_eio(
        run_with_repair([&] { return database_->read_rows(query, /*may_block=*/true); }));
  }

  // Neither the database nor the journal has the values of a lost archive.
  void handle_archive_error(const Error& error) {
    if (error.code != EBADMSG) return;
    ++waiting_rebuild_count_;
    const std::lock_guard lock(database_mutex_);
    --waiting_rebuild_count_;
    if (!failure_) return;
    failure_ = std::unexpected(error);
    database_.reset();
    if (const Status status = abandon_files(error); !status) {
      spdlog::error("{}", status.error().message);
    }
  }

  // Runs `operation` on the database. If that is damaged, rebuilds it and runs `operation` again.
  template <typename Operation>
  std::invoke_result_t<Operation> run_with_repair(Operation operation) {
    std::shared_lock shared_lock(database_mutex_);
    SEAMFS_RETURN_IF_ERROR(failure_);
    auto result = operation();
    if (result || (result.error().code != EBADMSG && result.error().code != EIO)) return result;
    const uint64_t rebuild_count = rebuild_count_;
    shared_lock.unlock();
    ++waiting_rebuild_count_;
    const std::lock_guard exclusive_lock(database_mutex_);
    --waiting_rebuild_count_;
    if (rebuild_count_ == rebuild_count) failure_ = rebuild_database(result.error());
    SEAMFS_RETURN_IF_ERROR(failure_);
    return operation();
  }

  // Deletes the database only after the whole journal has been verified. The number of the last
  // commit is written last, so that the next start repeats an interrupted rebuild.
  Status rebuild_database(const Error& cause) {
    ++rebuild_count_;
    if (cause.code == ENOSPC) return std::unexpected(cause);
    database_.reset();
    if (const Status history = replay_journal(ignore_batch); !history) {
      const Error error{cause.code, fmt::format("{}, and it cannot be rebuilt: {}", cause.message,
                                                history.error().message)};
      if (cause.code == EBADMSG && history.error().code == EBADMSG) {
        SEAMFS_RETURN_IF_ERROR(abandon_files(error));
      }
      return std::unexpected(error);
    }
    spdlog::warn("{}; rebuilding it from the log", cause.message);
    const fs::path new_path = database_path_.string() + ".new";
    SEAMFS_RETURN_IF_ERROR(remove_directory(database_path_));
    SEAMFS_RETURN_IF_ERROR(remove_directory(new_path));
    {
      IndexDatabase database(new_path);
      SEAMFS_RETURN_IF_ERROR(database.open(options_));
      SEAMFS_RETURN_IF_ERROR(
          replay_journal([&](const IndexBatch& batch) { return database.write_rows(batch); }));
      SEAMFS_RETURN_IF_ERROR(database.write_commit(last_commit_, {}));
    }
    SEAMFS_RETURN_IF_ERROR(rename_file(new_path, database_path_));
    SEAMFS_RETURN_IF_ERROR(root_.sync());
    spdlog::info("rebuilt index {}; no data was lost", database_path_.string());
    return open_database();
  }

  Status replay_journal(IndexJournal::BatchHandler handle_batch) {
    return journal_->read_history(last_commit_, [&](const IndexBatch& batch) -> Status {
      if (is_stopping_) return make_error(ECANCELED, "the store is closing");
      return handle_batch(batch);
    });
  }

  Status abandon_files(const Error& cause) {
    const Result<PosixFile> target = create_quarantine_directory(root_.get_path());
    SEAMFS_RETURN_IF_ERROR(target);
    spdlog::error("{}; moving the index files to {}", cause.message, target->get_path().string());
    const Status moved = rename_file(database_path_, target->get_path() / "index");
    if (!moved && moved.error().code != ENOENT) return std::unexpected(moved.error());
    SEAMFS_RETURN_IF_ERROR(root_.sync());
    SEAMFS_RETURN_IF_ERROR(journal_->move_files(*target));
    SEAMFS_RETURN_IF_ERROR(archiver_->move_files(*target));
    is_abandoned_ = true;
    return {};
  }

  // Requires `commit_mutex_`. After a failure, the journal and the database may differ.
  Status write_commit(IndexBatch batch) {
    SEAMFS_RETURN_IF_ERROR(commit_failure_);
    // The memtable inserts ascending keys fastest.
    std::ranges::sort(batch, {}, &IndexChange::key);
    const uint64_t commit = last_commit_ + 1;
    recent_commit_bytes_ += std::transform_reduce(
        batch.begin(), batch.end(), uint64_t{}, std::plus(),
        [](const IndexChange& change) { return change.key.size() + change.value.size(); });
    while (true) {
      Status journal_status;
      const Status database_status = run_with_repair([&]() -> Status {
        adjust_reserve_file();
        if (last_commit_ < commit) journal_status = journal_->append_commit(commit, batch);
        if (!journal_status) return {};
        last_commit_ = commit;
        return database_->write_commit(commit, batch);
      });
      const Status& status = journal_status ? database_status : journal_status;
      if (status) archiver_->record_commit(batch);
      if (status || status.error().code != ENOSPC || is_stopping_) return commit_failure_ = status;
      std::this_thread::sleep_for(kNoSpaceRetryDelay);
    }
  }

  Status replace_rows(const IndexRows& old_rows, IndexRows new_rows) {
    const std::lock_guard lock(commit_mutex_);
    IndexBatch batch;
    for (size_t index = 0; index < old_rows.size(); ++index) {
      const Result<IndexRows> current = read_database({.begin = old_rows[index].key});
      SEAMFS_RETURN_IF_ERROR(current);
      if (!current->empty() && current->front().value == old_rows[index].value) {
        batch.push_back(std::move(new_rows[index]));
      }
    }
    return convert_damage_to_eio(write_commit(std::move(batch)));
  }

  void archive_values(uint64_t min_bytes) {
    if (!archiver_->is_pass_due(min_bytes) || !has_free_bytes(kMinArchivingFreeBytes)) return;
    const auto read_rows = [this](const IndexQuery& query) -> Result<IndexRows> {
      SEAMFS_RETURN_IF_ERROR(check_cancellation());
      return read_database(query);
    };
    report_archive_status(archiver_->run_pass(last_commit_ + 1, min_bytes, read_rows,
                                              std::bind_front(&RocksdbIndex::replace_rows, this)));
  }

  void report_archive_status(const Status& status) {
    if (status || status.error().code == ECANCELED) return;
    spdlog::warn("{}", status.error().message);
    handle_archive_error(status.error());
  }

  // Packing and archiving leave dead rows, which only further commits would otherwise displace.
  void compact_idle_index() {
    bool is_compacted = false;
    std::ignore = run_with_repair([&]() -> Status {
      const uint64_t stored_bytes = database_->get_stored_bytes();
      is_compacted = uncompacted_bytes_ >= std::max(stored_bytes / kCompactionDivisor,
                                                    options_.min_idle_archive_bytes) &&
                     has_free_bytes(2 * stored_bytes + kMinArchivingFreeBytes);
      return is_compacted ? database_->compact_rows(is_stopping_) : Status();
    });
    if (!is_compacted) return;
    uncompacted_bytes_ = 0;
    write_snapshot();
  }

  [[nodiscard]] bool has_free_bytes(uint64_t byte_count) const {
    const Result<DiskSpace> space = root_.get_disk_space();
    return space && space->free_bytes >= byte_count;
  }

  [[nodiscard]] bool has_failed() {
    const std::shared_lock lock(database_mutex_);
    return !failure_;
  }

  void adjust_reserve_file() {
    const fs::path path = database_path_ / "reserve";
    const Result<DiskSpace> space = root_.get_disk_space();
    if (!space) return;
    if (space->free_bytes < kReserveFileBytes) {
      if (unlink(path.c_str()) == 0) spdlog::warn("the disk is full: deleted {}", path.string());
    } else if (space->free_bytes > 3 * kReserveFileBytes && access(path.c_str(), F_OK) != 0) {
      if (!PosixFile::preallocate(path, kReserveFileBytes)) unlink(path.c_str());
    }
  }

  void run_maintenance(const std::stop_token& stop) {
    using Clock = std::chrono::steady_clock;
    Clock::time_point verification_time;
    bool was_bulk_load = false;
    int idle_round_count = 0;
    do {
      const uint64_t commit_bytes = recent_commit_bytes_.exchange(0);
      uncompacted_bytes_ += commit_bytes;
      idle_round_count = commit_bytes > kMaxIdleCommitBytes
                             ? 0
                             : std::min(idle_round_count + 1, kMinIdleRoundCount);
      const bool is_idle = idle_round_count == kMinIdleRoundCount;
      archive_values(is_idle ? options_.min_idle_archive_bytes : options_.min_archive_bytes);
      if (is_idle) compact_idle_index();
      const bool is_bulk_load = commit_bytes >= kMinBulkLoadBytes;
      if (std::exchange(was_bulk_load, is_bulk_load) != is_bulk_load) set_bulk_load(is_bulk_load);
      const Clock::time_point start_time = Clock::now();
      if (start_time >= verification_time) {
        verify_copies();
        if (!has_failed()) report_archive_status(archiver_->verify_archives());
        const Duration pause = (Clock::now() - start_time) * kVerificationPauseFactor;
        verification_time = Clock::now() + std::max(pause, kMinVerificationInterval);
      }
      if (journal_->is_snapshot_due(is_bulk_load ? kBulkSnapshotIntervalBytes
                                                 : options_.min_snapshot_interval_bytes)) {
        write_snapshot();
      }
    } while (!has_failed() && sleep_unless_stopped(stop, options_.maintenance_interval));
  }

  // RocksDB applies the setting even if a full disk cannot store it.
  void set_bulk_load(bool is_enabled) {
    const std::shared_lock lock(database_mutex_);
    if (failure_) std::ignore = database_->set_bulk_load(is_enabled);
  }

  void verify_copies() {
    const auto check_batch = [this](const IndexBatch& /*batch*/) { return check_cancellation(); };
    Status journal_status;
    const Status status = run_with_repair([&] {
      journal_status = journal_->read_history(last_commit_, check_batch);
      return database_->export_rows([&](uint64_t /*commit*/, IndexJournal::BatchSource list_rows) {
        return list_rows(check_batch);
      });
    });
    if (!status || journal_status || journal_status.error().code == ECANCELED) return;
    spdlog::warn("{}; replacing it from the index", journal_status.error().message);
    write_snapshot();
  }

  // A snapshot that fails is repeated by run_maintenance().
  void write_snapshot() {
    std::ignore = run_with_repair([this] {
      Status database_status;
      if (!has_free_bytes(2 * database_->get_stored_bytes() + kReserveFileBytes)) {
        return database_status;
      }
      const auto write_rows = [&](uint64_t commit, IndexJournal::BatchSource list_rows) {
        return journal_->write_snapshot(commit, [&](IndexJournal::BatchHandler write_batch) {
          Status write_status;
          Status status = list_rows([&](const IndexBatch& batch) {
            write_status = check_cancellation();
            if (write_status) write_status = write_batch(batch);
            return write_status;
          });
          if (write_status) database_status = status;
          return status;
        });
      };
      const Status status = database_->export_rows(write_rows);
      if (!status && status.error().code != ECANCELED) spdlog::warn("{}", status.error().message);
      return database_status;
    });
  }

  Status check_cancellation() const {
    if (!is_stopping_ && waiting_rebuild_count_ == 0) return {};
    return make_error(ECANCELED, "index maintenance was cancelled");
  }

  Runtime& runtime_;
  const PosixFile root_;
  const fs::path database_path_;
  const IndexOptions options_;
  std::unique_ptr<IndexJournal> journal_;
  std::unique_ptr<ValueArchiver> archiver_;
  std::mutex commit_mutex_;  // Archiving commits too.
  Status commit_failure_;
  uint64_t uncompacted_bytes_ = 0;  // Committed since the last compact_idle_index().
  std::atomic<uint64_t> last_commit_ = 0;
  std::atomic<uint64_t> recent_commit_bytes_ = 0;  // Since the last round of maintenance.

  std::shared_mutex database_mutex_;  // Exclusive during a rebuild, which changes the next four.
  std::unique_ptr<IndexDatabase> database_;
  Status failure_;  // Of a rebuild. The database is unusable afterwards.
  uint64_t rebuild_count_ = 0;
  bool is_abandoned_ = false;

  std::atomic<size_t> waiting_rebuild_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  WorkerPool committer_{"store-index", 1};
  WorkerPool readers_{"store-lookup", kReadThreadCount};
  std::jthread maintainer_;
};

}  // namespace

Result<std::unique_ptr<Index>> create_rocksdb_index(Runtime& runtime,
                                                    const fs::path& data_directory,
                                                    const IndexOptions& options) {
  Result<PosixFile> root = create_directory_durably(data_directory);
  SEAMFS_RETURN_IF_ERROR(root);
  return std::make_unique<RocksdbIndex>(runtime, std::move(*root), options);
}

}  // namespace seamfs::store
