#include "server/store/index/index_journal.h"

#include <fcntl.h>
#include <unistd.h>

#include "server/store/encoding.h"
#include "shared/common/arithmetic.h"

namespace seamfs::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSnapshotSuffix = ".snapshot";
constexpr std::string_view kCommitSuffix = ".commit";
constexpr std::string_view kPartialSuffix = ".partial";
constexpr size_t kMaxCommitCount = 16'384;

// Precedes each encoded batch of a file. One with size 0 ends the file.
struct BatchHeader {
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// Includes the commit number and the offset, so that bytes of another file never pass.
uint64_t compute_batch_checksum(uint64_t commit, uint64_t offset, std::string_view encoded) {
  return ~(commit << 32) ^ offset ^ compute_crc32c(std::as_bytes(std::span(encoded)));
}

}  // namespace

Status IndexJournal::load_files() {
  const auto paths = list_directory(directory_.get_path());
  SEAMFS_RETURN_IF_ERROR(paths);
  std::map<uint64_t, uint64_t> snapshot_sizes;
  for (const fs::path& path : *paths) {
    if (path.extension() == kPartialSuffix) unlink(path.c_str());
    const std::optional<uint64_t> commit = parse_file_number(path);
    const bool is_snapshot = path.extension() == kSnapshotSuffix;
    if (!commit || (!is_snapshot && path.extension() != kCommitSuffix)) continue;
    const Result<uint64_t> size = measure_file(path);
    SEAMFS_RETURN_IF_ERROR(size);
    (is_snapshot ? snapshot_sizes : commit_sizes_)[*commit] = *size;
  }
  // The previous process may have ended between a rename and its sync.
  SEAMFS_RETURN_IF_ERROR(directory_.sync());
  for (const auto& [commit, size] : snapshot_sizes) adopt_snapshot(commit, size);
  return {};
}

Status IndexJournal::append_commit(uint64_t commit, const IndexBatch& batch) {
  const Result<uint64_t> size = write_file(
      commit, kCommitSuffix, [&](BatchHandler write_batch) { return write_batch(batch); });
  SEAMFS_RETURN_IF_ERROR(size);
  const std::lock_guard lock(mutex_);
  commit_sizes_[commit] = *size;
  return {};
}

Status IndexJournal::write_snapshot(uint64_t commit, BatchSource list_rows) {
  const Result<uint64_t> size = write_file(commit, kSnapshotSuffix, list_rows);
  SEAMFS_RETURN_IF_ERROR(size);
  adopt_snapshot(commit, *size);
  return {};
}

void IndexJournal::adopt_snapshot(uint64_t commit, uint64_t byte_count) {
  std::vector<fs::path> superseded_paths;
  {
    const std::lock_guard lock(mutex_);
    if (snapshot_commit_ && *snapshot_commit_ != commit) {
      superseded_paths.push_back(directory_.get_numbered_path(*snapshot_commit_, kSnapshotSuffix));
    }
    for (auto entry = commit_sizes_.begin(); entry != commit_sizes_.end() && entry->first <= commit;
         entry = commit_sizes_.erase(entry)) {
      superseded_paths.push_back(directory_.get_numbered_path(entry->first, kCommitSuffix));
    }
    snapshot_commit_ = commit;
    snapshot_bytes_ = byte_count;
  }
  for (const fs::path& path : superseded_paths) unlink(path.c_str());
}

Result<uint64_t> IndexJournal::write_file(uint64_t commit, std::string_view suffix,
                                          BatchSource list_batches) {
  const fs::path path = directory_.get_numbered_path(commit, suffix);
  const fs::path partial_path = fs::path(path).concat(kPartialSuffix);
  const Result<PosixFile> file = PosixFile::open(partial_path, O_WRONLY | O_CREAT | O_TRUNC);
  SEAMFS_RETURN_IF_ERROR(file);
  uint64_t offset = 0;
  const auto write_encoded = [&](std::string encoded) {
    const BatchHeader header{encoded.size(), compute_batch_checksum(commit, offset, encoded)};
    encoded.insert(0, reinterpret_cast<const char*>(&header), sizeof(header));
    return file->write(std::exchange(offset, offset + encoded.size()),
                       std::as_bytes(std::span(encoded)));
  };
  Status status =
      list_batches([&](const IndexBatch& batch) { return write_encoded(encode_to_string(batch)); });
  if (status) status = write_encoded({});
  if (status) status = file->sync();
  if (status) status = rename_file(partial_path, path);
  if (status) status = directory_.sync();
  if (status) return offset;
  unlink(partial_path.c_str());
  return std::unexpected(status.error());
}

Status IndexJournal::read_file(uint64_t commit, std::string_view suffix,
                               BatchHandler handle_batch) const {
  const fs::path path = directory_.get_numbered_path(commit, suffix);
  const Result<uint64_t> size = measure_file(path);
  if (!size && size.error().code == ENOENT) {
    return make_error(EBADMSG, "{} is missing", path.string());
  }
  SEAMFS_RETURN_IF_ERROR(size);
  const Result<PosixFile> file = PosixFile::open(path, O_RDONLY);
  SEAMFS_RETURN_IF_ERROR(file);
  uint64_t offset = 0;
  for (BatchHeader header; offset + sizeof(header) <= *size;
       offset += sizeof(header) + header.size) {
    SEAMFS_RETURN_IF_ERROR(file->read(offset, std::as_writable_bytes(std::span(&header, 1))));
    if (header.size > *size - offset - sizeof(header)) break;
    std::string encoded(header.size, 0);
    SEAMFS_RETURN_IF_ERROR(
        file->read(offset + sizeof(header), std::as_writable_bytes(std::span(encoded))));
    if (header.checksum != compute_batch_checksum(commit, offset, encoded)) break;
    if (encoded.empty()) return {};
    const std::optional<IndexBatch> batch = decode_from_string<IndexBatch>(encoded);
    if (!batch) break;
    SEAMFS_RETURN_IF_ERROR(handle_batch(*batch));
  }
  return make_error(EBADMSG, "{} is damaged at offset {}", path.string(), offset);
}

Status IndexJournal::read_commit(uint64_t commit, BatchHandler handle_batch) const {
  return read_file(commit, kCommitSuffix, handle_batch);
}

Status IndexJournal::read_history(uint64_t last_commit, BatchHandler handle_batch) const {
  std::unique_lock lock(mutex_);
  uint64_t commit = snapshot_commit_.value_or(0);
  lock.unlock();
  SEAMFS_RETURN_IF_ERROR(read_file(commit, kSnapshotSuffix, handle_batch));
  while (commit < last_commit) SEAMFS_RETURN_IF_ERROR(read_commit(++commit, handle_batch));
  return {};
}

Status IndexJournal::move_files(const PosixFile& target) {
  const auto paths = list_directory(directory_.get_path());
  SEAMFS_RETURN_IF_ERROR(paths);
  // The snapshot is first, so that the files that a crash leaves are no complete history.
  for (const std::string_view suffix : {kSnapshotSuffix, kCommitSuffix}) {
    for (const fs::path& path : *paths) {
      if (path.extension() != suffix) continue;
      SEAMFS_RETURN_IF_ERROR(rename_file(path, target.get_path() / path.filename()));
    }
    SEAMFS_RETURN_IF_ERROR(target.sync());
    SEAMFS_RETURN_IF_ERROR(directory_.sync());
  }
  return {};
}

uint64_t IndexJournal::get_last_commit() const {
  const std::lock_guard lock(mutex_);
  return commit_sizes_.empty() ? snapshot_commit_.value_or(0) : commit_sizes_.rbegin()->first;
}

bool IndexJournal::has_snapshot() const {
  const std::lock_guard lock(mutex_);
  return snapshot_commit_.has_value();
}

bool IndexJournal::is_snapshot_due(uint64_t min_interval_bytes) const {
  const std::lock_guard lock(mutex_);
  uint64_t commit_bytes = 0;
  for (const auto& [commit, size] : commit_sizes_) commit_bytes += round_up(size, 4 * kKiB);
  return commit_sizes_.size() > kMaxCommitCount ||
         commit_bytes > std::max(snapshot_bytes_, min_interval_bytes);
}

}  // namespace seamfs::store
