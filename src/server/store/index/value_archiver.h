#pragma once

#include <atomic>
#include <map>
#include <shared_mutex>

#include "server/store/index/archive_files.h"
#include "server/store/index/index.h"

namespace seamfs::store {

// Moves the large values that rarely change, blocks and the segments' chunk lists, into archives.
// The database and the journal then both have only a pointer, so the disk has each value once.
// The methods block. Those that maintain the archives belong to one thread. They fail with EBADMSG
// only if an archive is lost, or if their callbacks do.
class ValueArchiver {
 public:
  // Commits each of `new_rows` if its key still has the value in `old_rows`.
  using RowReplacer = absl::FunctionRef<Status(const IndexRows& old_rows, IndexRows new_rows)>;

  explicit ValueArchiver(PosixFile directory) : files_(std::move(directory)) {}

  [[nodiscard]] static bool is_pointer(const IndexRow& row);
  // Returns the rows of `source`, with their values in place of pointers.
  Result<IndexRows> read_rows(const IndexQuery& query, RowSource source);
  // Must follow the commit, so that the pass which it causes sees the rows.
  void record_commit(const IndexBatch& batch);

  // True if the changes since the last run_pass() reach `min_bytes`, and are worth a pass.
  [[nodiscard]] bool is_pass_due(uint64_t min_bytes) const;
  // Writes archive `number`, if that takes at least `min_bytes` out of the database or makes
  // another archive unnecessary, and removes those that are. `number` must be higher than that of
  // any archive to which a row refers.
  Status run_pass(uint64_t number, uint64_t min_bytes, RowSource source, RowReplacer replace_rows);
  // Verifies and repairs the archives that lack a file, and one more.
  Status verify_archives();
  Status move_files(const PosixFile& target) { return files_.move_files(target); }

 private:
  struct Archive {
    uint64_t piece_bytes = 0;
    uint64_t live_bytes = 0;
  };

  // Passes all rows of the tables that are archived.
  static Status scan_rows(RowSource source, absl::FunctionRef<Status(IndexRow&)> handle_row);
  // Sets `archives_`, and returns the bytes that could be archived.
  Result<uint64_t> measure_archives(RowSource source);
  [[nodiscard]] std::set<uint64_t> select_sparse_archives() const;
  Status write_archive(uint64_t number, const std::set<uint64_t>& sparse_archives, RowSource source,
                       RowReplacer replace_rows);
  Status remove_unused_archives();

  ArchiveFiles files_;
  std::shared_mutex removal_mutex_;  // Shared from the read of a pointer to that of its value.
  std::atomic<uint64_t> changed_bytes_ = 0;
  std::map<uint64_t, Archive> archives_;  // Those that had live bytes in the last pass.
  std::optional<uint64_t> row_count_;     // In the last pass.
  uint64_t next_verified_archive_ = 0;
};

}  // namespace seamfs::store
