#include "tools/copy/stores/local_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <thread>

#include "shared/common/escape.h"
#include "tools/copy/stores/local_attributes.h"

namespace seamfs::copy {
namespace {

// Linux takes file times from a clock that advances at least every 10 ms.
constexpr Duration kFileTimeResolution = std::chrono::milliseconds(20);
// FAT stores even seconds, and some other file systems whole ones.
constexpr Duration kCoarseFileTimeResolution = std::chrono::seconds(2) + kFileTimeResolution;

}  // namespace

Result<std::unique_ptr<LocalFile>> LocalFile::open(const LocalEntry& entry, int flags) {
  const auto status = query_status(entry);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!S_ISREG(status->stx_mode)) {
    return make_error(EINVAL, "{} is not a regular file", quote_bytes(entry.get_path().native()));
  }
  auto file = entry.reopen(flags);
  SEAMFS_RETURN_IF_ERROR(file);
  // Opening for writing gives a file of overlayfs another birth time.
  auto identity = query_identity(*file);
  SEAMFS_RETURN_IF_ERROR(identity);
  return std::make_unique<LocalFile>(std::move(*file), *std::move(identity));
}

Status LocalFile::check_holes_visible() const {
  const auto status = query_status(entry_);
  SEAMFS_RETURN_IF_ERROR(status);
  if (status->stx_blocks * 512 >= status->stx_size || !is_seamfs_mount(*status)) return {};
  return make_error(EINVAL, "{} may have holes, which a mount rounds; name it as CLUSTER_FILE:PATH",
                    quote_bytes(entry_.get_path().native()));
}

Result<EntryStatus> LocalFile::get_status() { return get_local_status(entry_); }

Result<ChangeList> LocalFile::list_changes(ByteRange range, const std::string& token,
                                           uint64_t unit) {
  const auto status = query_status(entry_);
  SEAMFS_RETURN_IF_ERROR(status);
  const auto new_token = make_token(*status);
  SEAMFS_RETURN_IF_ERROR(new_token);
  if (*new_token == token) return ChangeList{.token = token};
  SEAMFS_RETURN_IF_ERROR(expose_later_writes(*status));
  auto data = list_data(range, unit);
  SEAMFS_RETURN_IF_ERROR(data);
  return ChangeList{std::move(*data), 0, *new_token};
}

Result<std::string> LocalFile::make_token(const struct statx& status) const {
  struct statfs file_system{};
  if (fstatfs(entry_.get_descriptor(), &file_system) != 0)
    return make_system_error("statfs", entry_.get_path());
  // Without write-back no page is ever write-protected, so a store to a mapping may change no time.
  const auto type = static_cast<uint32_t>(file_system.f_type);
  const bool is_in_memory = type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC;
  return fmt::format("{} {}", is_in_memory ? get_run_id() : "synced", make_stamp(status));
}

Status LocalFile::expose_later_writes(const struct statx& status) {
  const std::lock_guard lock(mutex_);
  if (synced_stamp_ == make_stamp(status)) return {};
  const Duration resolution =
      status.stx_ctime.tv_nsec == 0 ? kCoarseFileTimeResolution : kFileTimeResolution;
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       Duration(count_nanoseconds(status.stx_ctime));
  if (std::chrono::abs(age) < resolution) std::this_thread::sleep_for(resolution - age);
  // A store to a mapping sets the times only if its page is clean. Read-only media have no fsync.
  if (fdatasync(entry_.get_descriptor()) != 0 && errno != EINVAL && errno != EROFS) {
    return make_system_error("sync", entry_.get_path());
  }
  synced_stamp_ = make_stamp(status);
  return {};
}

Result<RangeSet> LocalFile::list_data(ByteRange range, uint64_t unit) {
  RangeSet data;
  while (!range.empty()) {
    const off_t begin = lseek(entry_.get_descriptor(), range.begin, SEEK_DATA);
    if (begin >= 0 && std::cmp_greater_equal(begin, range.end)) break;
    const off_t end = begin < 0 ? begin : lseek(entry_.get_descriptor(), begin, SEEK_HOLE);
    if (end < 0 && errno == ENXIO) break;
    if (end < 0) return make_system_error("seek in", entry_.get_path());
    if (end == begin) continue;  // It became a hole between the two calls.
    const ByteRange found = align_range(range.intersect({uint64_t(begin), uint64_t(end)}), unit);
    data.insert(found);
    range.begin = found.end;
  }
  return data;
}

Status LocalFile::read(Piece& piece) {
  auto data = list_data(piece.range, 1);
  SEAMFS_RETURN_IF_ERROR(data);
  piece.written = std::move(*data);
  for (ByteRange range : piece.written.list_ranges()) {
    while (!range.empty()) {
      const ssize_t length =
          pread(entry_.get_descriptor(), piece.get_bytes(range).data(), range.size(), range.begin);
      if (length < 0 && errno == EINTR) continue;
      if (length < 0)
        return make_system_error(fmt::format("read offset={} of", range.begin), entry_.get_path());
      if (length == 0) break;
      range.begin += length;
    }
    piece.written.erase(range);  // It was truncated meanwhile.
  }
  piece.fill_holes();
  return {};
}

Result<uint64_t> LocalFile::get_size() {
  const auto status = query_status(entry_);
  SEAMFS_RETURN_IF_ERROR(status);
  return status->stx_size;
}

Status LocalFile::write(uint64_t offset, std::span<const std::byte> bytes) {
  for (size_t index = 0; index < bytes.size();) {
    const ssize_t length =
        pwrite(entry_.get_descriptor(), &bytes[index], bytes.size() - index, offset + index);
    if (length < 0 && errno == EINTR) continue;
    if (length < 0)
      return make_system_error(fmt::format("write offset={} of", offset), entry_.get_path());
    index += length;
  }
  // Starts the write-back, whose errors sync() reports.
  if (bytes.size() >= kMiB) {
    sync_file_range(entry_.get_descriptor(), offset, bytes.size(), SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

Status LocalFile::sync() {
  if (fdatasync(entry_.get_descriptor()) != 0) return make_system_error("sync", entry_.get_path());
  return {};
}

Status LocalFile::resize(uint64_t size) {
  if (ftruncate(entry_.get_descriptor(), size) == 0) return {};
  return make_system_error(fmt::format("set size={} for", size), entry_.get_path());
}

void LocalFile::drop_cache(ByteRange range) {
  range = align_range(range, kBlockBytes);
  posix_fadvise(entry_.get_descriptor(), range.begin, range.size(), POSIX_FADV_DONTNEED);
}

Status LocalFile::set_lock(uint64_t slot, int type, bool is_blocking) {
  const struct flock lock{.l_type = static_cast<int16_t>(type),
                          .l_whence = SEEK_SET,
                          .l_start = static_cast<off_t>(slot),
                          .l_len = 1};
  if (fcntl(entry_.get_descriptor(), is_blocking ? F_OFD_SETLKW : F_OFD_SETLK, &lock) == 0)
    return {};
  return make_system_error("lock", entry_.get_path());
}

}  // namespace seamfs::copy
