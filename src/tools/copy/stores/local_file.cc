#include "tools/copy/stores/local_file.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <fstream>
#include <thread>

#include "shared/common/escape.h"

namespace seamfs::copy {
namespace {

// Linux takes file times from a clock that advances at least every 10 ms.
constexpr std::chrono::milliseconds kFileTimeResolution{20};

int64_t count_nanoseconds(const statx_timestamp& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / 1'000'000'000 - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * 1'000'000'000 + time.tv_nsec;
}

Result<struct statx> query_status(const Path& path, int descriptor) {
  struct statx status{};
  const int result =
      statx(descriptor, descriptor < 0 ? path.c_str() : "", AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW,
            STATX_BASIC_STATS | STATX_BTIME, &status);
  if (result != 0) return make_system_error("stat", path);
  return status;
}

std::string make_identity(const struct statx& status) {
  return fmt::format("{}-{}", status.stx_ino, count_nanoseconds(status.stx_btime));
}

std::string make_stamp(const struct statx& status) {
  return fmt::format("{}-{}-{}-{}", make_identity(status), status.stx_size,
                     count_nanoseconds(status.stx_mtime), count_nanoseconds(status.stx_ctime));
}

Status read_user_attributes(const Path& path, int descriptor, Attributes& attributes) {
  std::string buffer(XATTR_LIST_MAX, 0);
  ssize_t length = descriptor < 0 ? llistxattr(path.c_str(), buffer.data(), buffer.size())
                                  : flistxattr(descriptor, buffer.data(), buffer.size());
  if (length < 0 && errno == ENOTSUP) return {};
  if (length < 0) return make_system_error("list the extended attributes of", path);
  const std::vector<std::string> names = absl::StrSplit(buffer.substr(0, length), '\0');
  for (const std::string& name : names) {
    if (!is_copied_attribute(name)) continue;
    length = descriptor < 0 ? lgetxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size())
                            : fgetxattr(descriptor, name.c_str(), buffer.data(), buffer.size());
    if (length < 0 && errno == ENODATA) continue;
    if (length < 0) return make_system_error("read an extended attribute of", path);
    attributes.extended_attributes[name] = buffer.substr(0, length);
  }
  return {};
}

bool is_seamfs_mount(const struct statx& status) {
  const std::string device = fmt::format(" {}:{} ", status.stx_dev_major, status.stx_dev_minor);
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (line.contains(device) &&
        (line.contains(" - fuse.seamfs ") || line.contains(" - fuseblk.seamfs "))) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::unexpected<Error> make_system_error(std::string_view action, const Path& path) {
  const int code = errno;
  return make_error(code, "cannot {} {}: {}", action, quote_bytes(path.native()),
                    std::generic_category().message(code));
}

Result<EntryStatus> get_local_status(const Path& path, int descriptor) {
  const auto status = query_status(path, descriptor);
  SEAMFS_RETURN_IF_ERROR(status);
  Attributes attributes{.mode = status->stx_mode,
                        .uid = status->stx_uid,
                        .gid = status->stx_gid,
                        .modification_time_ns = count_nanoseconds(status->stx_mtime),
                        .size = S_ISREG(status->stx_mode) ? status->stx_size : 0};
  if (S_ISREG(attributes.mode) && status->stx_nlink > 1) {
    attributes.link_group = fmt::format("{}:{}-{}", status->stx_dev_major, status->stx_dev_minor,
                                        make_identity(*status));
  }
  if (S_ISCHR(attributes.mode) || S_ISBLK(attributes.mode)) {
    attributes.device_number = makedev(status->stx_rdev_major, status->stx_rdev_minor);
  }
  if (S_ISLNK(attributes.mode)) {
    std::string target(PATH_MAX, 0);
    const ssize_t length = readlink(path.c_str(), target.data(), target.size());
    if (length < 0) return make_system_error("read the link", path);
    attributes.link_target = target.substr(0, length);
  } else {
    SEAMFS_RETURN_IF_ERROR(read_user_attributes(path, descriptor, attributes));
  }
  return EntryStatus{std::move(attributes), make_identity(*status), make_stamp(*status),
                     status->stx_ino, count_nanoseconds(status->stx_ctime)};
}

bool is_on_seamfs_mount(const Path& path) {
  const auto status = query_status(path, -1);
  return status && is_seamfs_mount(*status);
}

Result<std::unique_ptr<LocalFile>> LocalFile::open(const Path& path, int flags, uint32_t mode) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, mode));
  if (!file.is_open()) return make_system_error("open", path);
  const auto status = query_status(path, file.get());
  SEAMFS_RETURN_IF_ERROR(status);
  if (!S_ISREG(status->stx_mode)) {
    return make_error(EINVAL, "{} is not a regular file", quote_bytes(path.native()));
  }
  return std::make_unique<LocalFile>(path, std::move(file), make_identity(*status));
}

Status LocalFile::check_holes_visible() const {
  const auto status = query_status(path_, descriptor_.get());
  SEAMFS_RETURN_IF_ERROR(status);
  if (status->stx_blocks * 512 >= status->stx_size || !is_seamfs_mount(*status)) return {};
  return make_error(EINVAL, "{} may have holes, which a mount rounds; name it as CLUSTER_FILE:PATH",
                    quote_bytes(path_.native()));
}

Result<ChangeList> LocalFile::list_changes(ByteRange range, const std::string& token,
                                           uint64_t unit) {
  const auto status = query_status(path_, descriptor_.get());
  SEAMFS_RETURN_IF_ERROR(status);
  ChangeList changes{.token = make_stamp(*status)};
  if (changes.token == token) return changes;
  // After this, a write that the caller's reads miss cannot get the same change time.
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       Duration(count_nanoseconds(status->stx_ctime));
  if (std::chrono::abs(age) < kFileTimeResolution) {
    std::this_thread::sleep_for(kFileTimeResolution - age);
  }
  auto data = list_data(range, unit);
  SEAMFS_RETURN_IF_ERROR(data);
  changes.ranges = std::move(*data);
  changes.removed_offset = 0;
  return changes;
}

Result<RangeSet> LocalFile::list_data(ByteRange range, uint64_t unit) const {
  RangeSet data;
  while (!range.empty()) {
    const off_t begin = lseek(descriptor_.get(), range.begin, SEEK_DATA);
    if (begin >= 0 && std::cmp_greater_equal(begin, range.end)) break;
    const off_t end = begin < 0 ? begin : lseek(descriptor_.get(), begin, SEEK_HOLE);
    if (end < 0 && errno == ENXIO) break;
    if (end < 0) return make_system_error("seek in", path_);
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
          pread(descriptor_.get(), piece.get_bytes(range).data(), range.size(), range.begin);
      if (length < 0 && errno == EINTR) continue;
      if (length < 0)
        return make_system_error(fmt::format("read offset={} of", range.begin), path_);
      if (length == 0) break;
      range.begin += length;
    }
    piece.written.erase(range);  // It was truncated meanwhile.
  }
  piece.fill_holes();
  return {};
}

Result<uint64_t> LocalFile::get_size() {
  const auto status = query_status(path_, descriptor_.get());
  SEAMFS_RETURN_IF_ERROR(status);
  return status->stx_size;
}

Status LocalFile::write(uint64_t offset, std::span<const std::byte> bytes) {
  for (size_t index = 0; index < bytes.size();) {
    const ssize_t length =
        pwrite(descriptor_.get(), &bytes[index], bytes.size() - index, offset + index);
    if (length < 0 && errno == EINTR) continue;
    if (length < 0) return make_system_error(fmt::format("write offset={} of", offset), path_);
    index += length;
  }
  // Starts the write-back, whose errors sync() reports.
  if (bytes.size() >= kMiB) {
    sync_file_range(descriptor_.get(), offset, bytes.size(), SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

Status LocalFile::sync() {
  if (fdatasync(descriptor_.get()) != 0) return make_system_error("sync", path_);
  return {};
}

Status LocalFile::resize(uint64_t size) {
  if (ftruncate(descriptor_.get(), size) == 0) return {};
  return make_system_error(fmt::format("set size={} for", size), path_);
}

void LocalFile::drop_cache(ByteRange range) {
  range = align_range(range, kBlockBytes);
  posix_fadvise(descriptor_.get(), range.begin, range.size(), POSIX_FADV_DONTNEED);
}

Status LocalFile::set_lock(uint64_t slot, int type, bool is_blocking) {
  const struct flock lock{.l_type = static_cast<int16_t>(type),
                          .l_whence = SEEK_SET,
                          .l_start = static_cast<off_t>(slot),
                          .l_len = 1};
  if (fcntl(descriptor_.get(), is_blocking ? F_OFD_SETLKW : F_OFD_SETLK, &lock) == 0) return {};
  return make_system_error("lock", path_);
}

}  // namespace seamfs::copy
