#include "tools/copy/stores/local_attributes.h"

#include <absl/strings/str_split.h>
#include <endian.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <cstring>
#include <fstream>

#include "shared/common/mount_attribute.h"

namespace seamfs::copy {
namespace {

constexpr const char* kAclAttributeName = "system.posix_acl_access";

bool has_failed(int result) { return result != 0 && errno != EPERM && errno != ENOTSUP; }

// The group bits of `mode` are the mask of `acl`. Without the ACL, a named user counts as a member
// of the owning group or as another user, and a member of a named group as another user.
uint32_t restrict_mode_to_acl(uint32_t mode, std::string_view acl) {
  const uint32_t mask = (mode & S_IRWXG) >> 3;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, &acl[offset], sizeof(entry));
    const uint16_t tag = le16toh(entry.e_tag);
    const uint32_t denied_bits = S_IRWXO & ~(le16toh(entry.e_perm) & mask);
    if (tag == ACL_USER || tag == ACL_GROUP_OBJ) mode &= ~(denied_bits << 3);
    if (tag == ACL_USER || tag == ACL_GROUP) mode &= ~denied_bits;
  }
  return mode;
}

Status read_extended_attributes(const LocalEntry& entry, Attributes& attributes) {
  const std::string path = entry.get_descriptor_path();
  std::string buffer(XATTR_LIST_MAX, 0);
  ssize_t length = listxattr(path.c_str(), buffer.data(), buffer.size());
  if (length < 0 && errno == ENOTSUP) return {};
  if (length < 0 && errno == ENOENT) SEAMFS_RETURN_IF_ERROR(entry.reopen(O_PATH));
  if (length < 0) return make_system_error("list the extended attributes of", entry.get_path());
  const std::vector<std::string> names = absl::StrSplit(buffer.substr(0, length), '\0');
  for (const std::string& name : names) {
    if (!is_copied_attribute(name) && name != kAclAttributeName) continue;
    length = getxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size());
    if (length < 0 && errno == ENODATA) continue;
    if (length < 0) return make_system_error("read an extended attribute of", entry.get_path());
    if (name == kAclAttributeName) {
      attributes.mode = restrict_mode_to_acl(attributes.mode, buffer.substr(0, length));
    } else {
      attributes.extended_attributes[name] = buffer.substr(0, length);
    }
  }
  return {};
}

// Returns nothing outside a mount of a cluster.
Result<std::optional<MountAttribute>> read_mount_attribute(const LocalEntry& entry,
                                                           const struct statx& status) {
  if (!S_ISREG(status.stx_mode) && !S_ISDIR(status.stx_mode)) return std::nullopt;
  MountAttribute value;
  const ssize_t length =
      getxattr(entry.get_descriptor_path().c_str(), kMountAttributeName, &value, sizeof(value));
  if (length == sizeof(value)) return value;
  if (length >= 0 || errno == ENOTSUP || errno == ENODATA) return std::nullopt;
  const auto error = make_system_error("read the protections of", entry.get_path());
  if (is_seamfs_mount(status)) return error;
  return std::nullopt;
}

std::string make_local_identity(const struct statx& status) {
  return fmt::format("{}-{}", status.stx_ino, count_nanoseconds(status.stx_btime));
}

// A mount has no birth times, and clusters that are set up alike have equal inode numbers.
std::string make_identity(const struct statx& status, const std::optional<MountAttribute>& mount) {
  if (!mount) return make_local_identity(status);
  return fmt::format("{}{}{:016x}", status.stx_ino, kMountIdentitySeparator,
                     mount->installation_id);
}

Status change_mode(const LocalEntry& entry, uint32_t mode) {
  if (!has_failed(chmod(entry.get_descriptor_path().c_str(), mode & ALLPERMS))) return {};
  return make_system_error("change the mode of", entry.get_path());
}

}  // namespace

Result<struct statx> query_status(const LocalEntry& entry) {
  struct statx status{};
  if (statx(entry.get_descriptor(), "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) !=
      0) {
    return make_system_error("stat", entry.get_path());
  }
  return status;
}

int64_t count_nanoseconds(const statx_timestamp& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / 1'000'000'000 - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * 1'000'000'000 + time.tv_nsec;
}

Result<std::string> query_identity(const LocalEntry& entry) {
  const auto status = query_status(entry);
  SEAMFS_RETURN_IF_ERROR(status);
  const auto mount = read_mount_attribute(entry, *status);
  SEAMFS_RETURN_IF_ERROR(mount);
  return make_identity(*status, *mount);
}

std::string make_stamp(const struct statx& status) {
  return fmt::format("{}-{}-{}-{}", make_local_identity(status), status.stx_size,
                     count_nanoseconds(status.stx_mtime), count_nanoseconds(status.stx_ctime));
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

Result<EntryStatus> get_local_status(const LocalEntry& entry) {
  const auto status = query_status(entry);
  SEAMFS_RETURN_IF_ERROR(status);
  Attributes attributes{.mode = status->stx_mode,
                        .uid = status->stx_uid,
                        .gid = status->stx_gid,
                        .modification_time_ns = count_nanoseconds(status->stx_mtime),
                        .size = S_ISREG(status->stx_mode) ? status->stx_size : 0};
  if (S_ISREG(attributes.mode) && status->stx_nlink > 1) {
    attributes.link_group = fmt::format("{}:{}-{}", status->stx_dev_major, status->stx_dev_minor,
                                        make_local_identity(*status));
  }
  const auto mount = read_mount_attribute(entry, *status);
  SEAMFS_RETURN_IF_ERROR(mount);
  const uint64_t flags = mount->value_or(MountAttribute()).flags;
  attributes.is_protected = (flags & MountAttribute::kProtected) != 0;
  attributes.is_write_once = (flags & MountAttribute::kWriteOnce) != 0;
  attributes.is_sealed = (flags & MountAttribute::kSealed) != 0;
  if (S_ISCHR(attributes.mode) || S_ISBLK(attributes.mode)) {
    attributes.device_number = makedev(status->stx_rdev_major, status->stx_rdev_minor);
  }
  if (S_ISLNK(attributes.mode)) {
    std::string target(PATH_MAX, 0);
    const ssize_t length = readlinkat(entry.get_descriptor(), "", target.data(), target.size());
    if (length < 0) return make_system_error("read the link", entry.get_path());
    attributes.link_target = target.substr(0, length);
  } else {
    SEAMFS_RETURN_IF_ERROR(read_extended_attributes(entry, attributes));
  }
  return EntryStatus{std::move(attributes), make_identity(*status, *mount), make_stamp(*status),
                     status->stx_ino, count_nanoseconds(status->stx_ctime)};
}

Status set_local_access(const LocalEntry& entry, const Access& access) {
  const auto status = query_status(entry);
  SEAMFS_RETURN_IF_ERROR(status);
  const std::string path = entry.get_descriptor_path();
  const bool is_link = S_ISLNK(status->stx_mode);
  const uint32_t uid = geteuid() == 0 ? access.uid.value_or(status->stx_uid) : status->stx_uid;
  const uint32_t gid = access.gid.value_or(status->stx_gid);
  const bool has_acl = !is_link && getxattr(path.c_str(), kAclAttributeName, nullptr, 0) > 0;
  if (has_acl || uid != status->stx_uid || gid != status->stx_gid) {
    // The old group bits must not apply to the new group, or without the ACL.
    if (!is_link) SEAMFS_RETURN_IF_ERROR(change_mode(entry, status->stx_mode & S_IRWXU));
    if (has_acl && has_failed(removexattr(path.c_str(), kAclAttributeName))) {
      return make_system_error("remove the ACL of", entry.get_path());
    }
    if (has_failed(fchownat(entry.get_descriptor(), "", uid, gid, AT_EMPTY_PATH))) {
      return make_system_error("change the owner of", entry.get_path());
    }
  } else if ((status->stx_mode & ALLPERMS) == access.permissions) {
    return {};
  }
  return is_link ? Status{} : change_mode(entry, access.permissions);
}

Status set_local_extended_attributes(const LocalEntry& entry, const Attributes& attributes) {
  const auto current = get_local_status(entry);
  SEAMFS_RETURN_IF_ERROR(current);
  if (current->attributes.extended_attributes == attributes.extended_attributes) return {};
  const std::string path = entry.get_descriptor_path();
  const uint32_t mode = current->attributes.mode;
  const bool is_read_only = (mode & S_IWUSR) == 0;
  if (is_read_only) SEAMFS_RETURN_IF_ERROR(change_mode(entry, mode | S_IWUSR));
  for (const auto& [name, value] : current->attributes.extended_attributes) {
    if (!attributes.extended_attributes.contains(name) &&
        has_failed(removexattr(path.c_str(), name.c_str()))) {
      return make_system_error("remove an extended attribute of", entry.get_path());
    }
  }
  for (const auto& [name, value] : attributes.extended_attributes) {
    if (!is_copied_attribute(name) ||
        !has_failed(setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0))) {
      continue;
    }
    // ext4 has room for 4 KiB. An outdated value must not stay in place of a larger one.
    const bool is_too_large = errno == ENOSPC || errno == E2BIG || errno == ERANGE;
    if (!is_too_large || (removexattr(path.c_str(), name.c_str()) != 0 && errno != ENODATA)) {
      return make_system_error("set an extended attribute of", entry.get_path());
    }
  }
  return is_read_only ? change_mode(entry, mode) : Status{};
}

// The descriptor's path names a symbolic link itself, and not its target.
Status set_local_modification_time(const LocalEntry& entry, int64_t time_ns) {
  const Duration time(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const std::array<timespec, 2> times{
      {{.tv_nsec = UTIME_OMIT}, {seconds.count(), (time - seconds).count()}}};
  if (has_failed(utimensat(AT_FDCWD, entry.get_descriptor_path().c_str(), times.data(), 0))) {
    return make_system_error("set the time of", entry.get_path());
  }
  return {};
}

}  // namespace seamfs::copy
