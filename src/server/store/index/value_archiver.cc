#include "server/store/index/value_archiver.h"

#include "server/store/index/index_table.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

constexpr std::array kArchivedTables{TableTag::kBlockBodies, TableTag::kSegmentChunks};
constexpr size_t kMinValueBytes = 32;  // About twice a pointer.
constexpr size_t kScanPageRowCount = 256;
// An archive takes no further value beyond this size.
constexpr uint64_t kMaxArchiveBytes = 32 * kMiB;
// An archive is rewritten once this fraction of it is dead.
constexpr uint64_t kDeadDivisor = 16;
// A pass scans all pointers, so it waits for changes in proportion to their number.
constexpr uint64_t kMinChangedBytesPerRow = 32;
constexpr uint64_t kAssumedErasedBytes = 4 * kKiB;

bool is_in_archived_table(const IndexRow& row) {
  return std::ranges::count(kArchivedTables, static_cast<TableTag>(row.key.front())) > 0;
}

Result<ArchivePointer> decode_pointer(const IndexRow& row) {
  const auto pointer = decode_from_string<ArchivePointer>(row.value);
  if (pointer && pointer->piece_bytes > 0 && pointer->piece_bytes <= kMaxArchiveBytes &&
      pointer->offset + pointer->size <= pointer->piece_bytes * ArchiveFiles::kDataPieceCount) {
    return *pointer;
  }
  return make_error(EBADMSG, "the index has a malformed archive pointer in table {}", row.key[0]);
}

}  // namespace

bool ValueArchiver::is_pointer(const IndexRow& row) {
  return row.value.starts_with('\0') && is_in_archived_table(row);
}

Result<IndexRows> ValueArchiver::read_rows(const IndexQuery& query, RowSource source) {
  if (!is_in_archived_table({query.begin})) return source(query);
  const std::shared_lock lock(removal_mutex_);
  Result<IndexRows> rows = source(query);
  SEAMFS_RETURN_IF_ERROR(rows);
  for (IndexRow& row : *rows) {
    if (!is_pointer(row)) continue;
    SEAMFS_COVER("store.archived_read");
    const Result<ArchivePointer> pointer = decode_pointer(row);
    SEAMFS_RETURN_IF_ERROR(pointer);
    Result<std::string> value = files_.read_value(*pointer);
    SEAMFS_RETURN_IF_ERROR(value);
    row.value = *std::move(value);
  }
  return rows;
}

void ValueArchiver::record_commit(const IndexBatch& batch) {
  for (const IndexChange& change : batch) {
    if (!is_in_archived_table(change) || is_pointer(change)) continue;
    changed_bytes_ += change.value.empty() ? kAssumedErasedBytes : change.value.size();
  }
}

bool ValueArchiver::is_pass_due(uint64_t min_bytes) const {
  return !row_count_ || changed_bytes_ >= std::clamp(*row_count_ * kMinChangedBytesPerRow,
                                                     min_bytes, kMaxArchiveBytes);
}

Status ValueArchiver::scan_rows(RowSource source, absl::FunctionRef<Status(IndexRow&)> handle_row) {
  for (const TableTag tag : kArchivedTables) {
    IndexQuery query{IndexQuery::Kind::kScan, encode_row_key(tag, {}),
                     encode_row_key(tag, kMaxRowKey), kScanPageRowCount};
    for (size_t count = kScanPageRowCount; count == kScanPageRowCount;) {
      Result<IndexRows> rows = source(query);
      SEAMFS_RETURN_IF_ERROR(rows);
      count = rows->size();
      if (count > 0) {
        query.begin = encode_row_key(tag, decode_row_key(rows->back().key).get_successor());
      }
      for (IndexRow& row : *rows) SEAMFS_RETURN_IF_ERROR(handle_row(row));
    }
  }
  return {};
}

Result<uint64_t> ValueArchiver::measure_archives(RowSource source) {
  std::map<uint64_t, Archive> archives;
  uint64_t row_count = 0;
  uint64_t unarchived_bytes = 0;
  SEAMFS_RETURN_IF_ERROR(scan_rows(source, [&](const IndexRow& row) -> Status {
    ++row_count;
    if (!is_pointer(row)) {
      if (row.value.size() >= kMinValueBytes) unarchived_bytes += row.value.size();
      return {};
    }
    const Result<ArchivePointer> pointer = decode_pointer(row);
    SEAMFS_RETURN_IF_ERROR(pointer);
    archives[pointer->archive].piece_bytes = pointer->piece_bytes;
    archives[pointer->archive].live_bytes += pointer->size;
    return {};
  }));
  archives_ = std::move(archives);
  row_count_ = row_count;
  return unarchived_bytes;
}

// Also merges small archives, once they together are twice as large as the largest of them.
std::set<uint64_t> ValueArchiver::select_sparse_archives() const {
  constexpr uint64_t kSmallArchiveBytes = kMiB;
  std::set<uint64_t> sparse_archives;
  std::set<uint64_t> small_archives;
  uint64_t small_bytes = 0;
  uint64_t largest_small_bytes = 0;
  for (const auto& [number, archive] : archives_) {
    // The last piece has less padding than there are pieces.
    const uint64_t min_bytes = (archive.piece_bytes - 1) * ArchiveFiles::kDataPieceCount;
    if (archive.live_bytes < min_bytes - min_bytes / kDeadDivisor) {
      sparse_archives.insert(number);
    } else if (archive.live_bytes < kSmallArchiveBytes) {
      small_archives.insert(number);
      small_bytes += archive.live_bytes;
      largest_small_bytes = std::max(largest_small_bytes, archive.live_bytes);
    }
  }
  if (small_bytes >= 2 * largest_small_bytes) sparse_archives.merge(small_archives);
  return sparse_archives;
}

Status ValueArchiver::run_pass(uint64_t number, uint64_t min_bytes, RowSource source,
                               RowReplacer replace_rows) {
  changed_bytes_ = 0;
  const Result<uint64_t> unarchived_bytes = measure_archives(source);
  SEAMFS_RETURN_IF_ERROR(unarchived_bytes);
  const std::set<uint64_t> sparse_archives = select_sparse_archives();
  if (*unarchived_bytes >= min_bytes || !sparse_archives.empty()) {
    SEAMFS_RETURN_IF_ERROR(write_archive(number, sparse_archives, source, replace_rows));
    SEAMFS_RETURN_IF_ERROR(measure_archives(source));
  } else {
    changed_bytes_ += *unarchived_bytes;
  }
  return remove_unused_archives();
}

Status ValueArchiver::write_archive(uint64_t number, const std::set<uint64_t>& sparse_archives,
                                    RowSource source, RowReplacer replace_rows) {
  IndexRows old_rows;
  std::vector<ArchivePointer> pointers;
  std::string bytes;
  SEAMFS_RETURN_IF_ERROR(scan_rows(source, [&](IndexRow& row) -> Status {
    if (bytes.size() >= kMaxArchiveBytes) {
      changed_bytes_ = kMaxArchiveBytes;  // The next pass takes the rest.
      return {};
    }
    Result<std::string> value = row.value;
    if (is_pointer(row)) {
      const Result<ArchivePointer> pointer = decode_pointer(row);
      SEAMFS_RETURN_IF_ERROR(pointer);
      if (!sparse_archives.contains(pointer->archive)) return {};
      SEAMFS_COVER("store.rewritten_archive");
      value = files_.read_value(*pointer);
      SEAMFS_RETURN_IF_ERROR(value);
    }
    if (value->size() < kMinValueBytes) return {};
    pointers.push_back({.archive = number,
                        .offset = bytes.size(),
                        .size = value->size(),
                        .checksum = compute_crc32c(std::as_bytes(std::span(*value)))});
    bytes += *value;
    old_rows.push_back(std::move(row));
    return {};
  }));
  if (bytes.empty()) return {};
  const Result<uint64_t> piece_bytes = files_.write_archive(number, std::move(bytes));
  if (!piece_bytes) files_.remove_archive(number);
  SEAMFS_RETURN_IF_ERROR(piece_bytes);
  IndexRows new_rows;
  for (size_t index = 0; index < old_rows.size(); ++index) {
    pointers[index].piece_bytes = *piece_bytes;
    new_rows.push_back({old_rows[index].key, encode_to_string(pointers[index])});
  }
  return replace_rows(old_rows, std::move(new_rows));
}

// The journal gets each commit before the database, so a rebuild needs no archive that a scan of
// the database has not seen.
Status ValueArchiver::remove_unused_archives() {
  Result<std::set<uint64_t>> numbers = files_.list_archives();
  SEAMFS_RETURN_IF_ERROR(numbers);
  std::erase_if(*numbers, [this](uint64_t number) { return archives_.contains(number); });
  if (numbers->empty()) return {};
  std::ignore = std::unique_lock(removal_mutex_);  // Waits for the readers of old pointers.
  for (const uint64_t number : *numbers) files_.remove_archive(number);
  return {};
}

Status ValueArchiver::verify_archives() {
  if (archives_.lower_bound(next_verified_archive_) == archives_.end()) next_verified_archive_ = 0;
  const auto next = archives_.lower_bound(next_verified_archive_);
  for (const auto& [number, archive] : archives_) {
    if (number == next->first) {
      next_verified_archive_ = number + 1;
    } else if (files_.has_all_files(number)) {
      continue;
    }
    SEAMFS_RETURN_IF_ERROR(files_.read_archive(number, archive.piece_bytes));
  }
  return {};
}

}  // namespace seamfs::store
