#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>
#include <memory>

#include "server/store/index/index_journal.h"
#include "server/store/index/index_options.h"

namespace rocksdb {
class DB;
class Status;
}  // namespace rocksdb

namespace seamfs::store {

// A RocksDB database without a write-ahead log that knows the number of its last commit. The
// methods are thread-safe and block. Damaged and missing files give EBADMSG, and so does a scan
// that differs from the KeyDirectory. Only one thread may write at a time.
class IndexDatabase {
 public:
  using SnapshotWriter = absl::FunctionRef<Status(uint64_t commit, IndexJournal::BatchSource)>;

  explicit IndexDatabase(std::filesystem::path directory);
  ~IndexDatabase();

  // Must be the first call. Creates the database unless the directory has a table file.
  // Reads all rows of a database that an earlier version has written.
  Status open(const IndexOptions& index_options);

  // Without `may_block`, fails unless the block cache suffices and few erased rows are in the way.
  Result<IndexRows> read_rows(const IndexQuery& query, bool may_block);
  // The changes become durable with a later write_commit() at the latest.
  Status write_rows(IndexBatch batch);
  // Is atomic and durable. May be repeated after ENOSPC.
  Status write_commit(uint64_t commit, const IndexBatch& batch);
  // Returns 0 for a new database and for one of format 1.
  Result<uint64_t> get_last_commit();
  // Passes all rows as of one commit to `write_snapshot`.
  Status export_rows(SnapshotWriter write_snapshot);
  uint64_t get_stored_bytes();
  // Drops all erased and replaced rows. Ends early once `is_cancelled` is true.
  Status compact_rows(std::atomic<bool>& is_cancelled);
  // Makes compactions rarer and cheaper, and lookups slower.
  Status set_bulk_load(bool is_enabled);

 private:
  Result<uint64_t> read_commit_number(std::string_view key);
  Status build_key_directory(uint64_t commit);
  [[nodiscard]] Status convert_status(const rocksdb::Status& status) const;

  std::filesystem::path directory_;
  std::unique_ptr<rocksdb::DB> database_;
  bool needs_resume_ = false;
};

}  // namespace seamfs::store
