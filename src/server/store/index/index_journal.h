#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>
#include <optional>

#include "server/store/index/index.h"
#include "server/store/posix_file.h"

namespace seamfs::store {

// The commits of an index, which count from 1, as plain files from which it can be rebuilt: one
// snapshot of all rows, and the changes of each later commit. The methods block. One thread may
// append while another one reads or writes a snapshot.
class IndexJournal {
 public:
  using BatchHandler = absl::FunctionRef<Status(const IndexBatch&)>;
  // Passes any number of batches to its argument.
  using BatchSource = absl::FunctionRef<Status(BatchHandler)>;

  explicit IndexJournal(PosixFile directory) : directory_(std::move(directory)) {}

  // Must be the first call.
  Status load_files();

  // Both are atomic and durable. A snapshot deletes the files that it supersedes.
  Status append_commit(uint64_t commit, const IndexBatch& batch);
  Status write_snapshot(uint64_t commit, BatchSource list_rows);

  // Both fail with EBADMSG if a file is missing or damaged.
  [[nodiscard]] Status read_commit(uint64_t commit, BatchHandler handle_batch) const;
  // Reads the snapshot, then the commits up to `last_commit`.
  [[nodiscard]] Status read_history(uint64_t last_commit, BatchHandler handle_batch) const;

  // Moves all files into the directory `target`. Must be the last call.
  Status move_files(const PosixFile& target);

  [[nodiscard]] uint64_t get_last_commit() const;
  [[nodiscard]] bool has_snapshot() const;
  // True if the commits take more space than the snapshot, or too many files.
  [[nodiscard]] bool is_snapshot_due(uint64_t min_interval_bytes) const;

 private:
  // Returns the file's size.
  Result<uint64_t> write_file(uint64_t commit, std::string_view suffix, BatchSource list_batches);
  [[nodiscard]] Status read_file(uint64_t commit, std::string_view suffix,
                                 BatchHandler handle_batch) const;
  void adopt_snapshot(uint64_t commit, uint64_t byte_count);

  PosixFile directory_;
  mutable std::mutex mutex_;
  std::optional<uint64_t> snapshot_commit_;
  uint64_t snapshot_bytes_ = 0;
  std::map<uint64_t, uint64_t> commit_sizes_;
};

}  // namespace seamfs::store
