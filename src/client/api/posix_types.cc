#include "client/api/posix_types.h"

#include <fcntl.h>

#include "shared/common/arithmetic.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint64_t kStatBlockBytes = 512;
constexpr uint64_t kCapacityBlockBytes = 4096;

timespec convert_to_timespec(int64_t nanoseconds) {
  const Duration time(nanoseconds);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.count(), .tv_nsec = (time - seconds).count()};
}

// cp and tar look for holes only if st_blocks is below st_size / 512, so a file that may have even
// a small hole gets fewer. tar takes a file without blocks for one hole, unsaved bytes included.
uint64_t count_blocks(const FileAttributes& attributes) {
  const uint64_t block_count =
      divide_rounding_up(std::min(attributes.stored_bytes, attributes.size), kStatBlockBytes);
  if (attributes.stored_bytes == attributes.size || attributes.size == 0) return block_count;
  const uint64_t max_sparse_count = std::max<uint64_t>(attributes.size / kStatBlockBytes, 2) - 1;
  return std::clamp<uint64_t>(block_count, 1, max_sparse_count);
}

}  // namespace

struct stat make_stat(const FileAttributes& attributes) {
  const wire::Inode& inode = attributes.inode;
  struct stat result{};
  result.st_ino = inode.id();
  result.st_mode = inode.mode();
  result.st_nlink = inode.link_count();
  result.st_uid = inode.uid();
  result.st_gid = inode.gid();
  result.st_rdev = inode.device_number();
  result.st_size = attributes.size;
  // stdio and Python read st_blksize bytes for each small read, so it stays small.
  result.st_blksize = kMaxExtentBytes;
  result.st_blocks = count_blocks(attributes);
  result.st_atim = convert_to_timespec(inode.access_time_ns());
  result.st_mtim = convert_to_timespec(inode.modification_time_ns());
  result.st_ctim = convert_to_timespec(inode.change_time_ns());
  return result;
}

struct statvfs make_statvfs(const Capacity& capacity) {
  struct statvfs result{};
  result.f_bsize = result.f_frsize = kCapacityBlockBytes;
  result.f_blocks = capacity.total_bytes / kCapacityBlockBytes;
  result.f_bfree = result.f_bavail = capacity.free_bytes / kCapacityBlockBytes;
  result.f_files = capacity.total_name_count;
  result.f_ffree = result.f_favail = capacity.free_name_count;
  result.f_namemax = kMaxNameBytes;
  return result;
}

int64_t convert_to_nanoseconds(const timespec& time) {
  if (time.tv_nsec == UTIME_NOW) {
    return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
  }
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond + time.tv_nsec;
}

wire::NamespaceRequest::Create make_create_request(mode_t mode, uid_t uid, gid_t gid) {
  wire::NamespaceRequest::Create request;
  request.set_mode(mode);
  request.set_uid(uid);
  request.set_gid(gid);
  request.set_is_exclusive(true);
  return request;
}

Result<wire::LockRequest> make_lock_request(wire::FileLock::Kind kind, uint64_t owner, int type,
                                            uint64_t offset, uint64_t length) {
  if ((type != F_RDLCK && type != F_WRLCK && type != F_UNLCK) || offset >= kMaxFileBytes) {
    return make_error(EINVAL, "invalid lock: type={} offset={}", type, offset);
  }
  wire::LockRequest request;
  wire::FileLock& lock = *request.mutable_lock();
  lock.set_kind(kind);
  lock.set_owner(owner);
  if (type != F_UNLCK) {
    lock.set_mode(type == F_RDLCK ? wire::FileLock::SHARED : wire::FileLock::EXCLUSIVE);
  }
  const bool has_end = length != 0 && length < kMaxFileBytes - offset;
  encode_range({offset, has_end ? offset + length : kMaxFileBytes}, lock.mutable_range());
  return request;
}

}  // namespace seamfs
