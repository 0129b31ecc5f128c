// Attributes of files and of the file system, and truncation.
#include <sys/syscall.h>

#include "client/api/posix_types.h"
#include "client/fuse/caller.h"
#include "client/fuse/operations.h"

namespace seamfs {
namespace {

constexpr double kDirectoryAttributeSeconds = 1;

Status handle_getattr(Request& request, fuse_ino_t inode, fuse_file_info* /*file*/) {
  const auto attributes = request.mount.client.call(&Client::get_attributes, inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  request.mount.inodes.record_size(inode, attributes->size);
  const struct stat result = make_stat(*attributes);
  request.reply(fuse_reply_attr, &result, get_attribute_timeout(*attributes));
  return {};
}

wire::NamespaceRequest::SetAttributes make_changes(const struct stat& values, int fields) {
  const auto has_field = [fields](int field) { return (fields & field) != 0; };
  const auto get_time = [&](const timespec& time, int now_field) {
    return convert_to_nanoseconds(has_field(now_field) ? timespec{.tv_nsec = UTIME_NOW} : time);
  };
  wire::NamespaceRequest::SetAttributes changes;
  if (has_field(FUSE_SET_ATTR_MODE)) changes.set_mode(values.st_mode & ALLPERMS);
  if (has_field(FUSE_SET_ATTR_UID)) changes.set_uid(values.st_uid);
  if (has_field(FUSE_SET_ATTR_GID)) changes.set_gid(values.st_gid);
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    changes.set_access_time_ns(get_time(values.st_atim, FUSE_SET_ATTR_ATIME_NOW));
  }
  // A truncate sets the modification time by itself.
  if (has_field(FUSE_SET_ATTR_MTIME) && !has_field(FUSE_SET_ATTR_SIZE)) {
    changes.set_modification_time_ns(get_time(values.st_mtim, FUSE_SET_ATTR_MTIME_NOW));
  }
  return changes;
}

// After a failed asynchronous write, the kernel truncates the file to its cached size, which would
// erase other nodes' bytes. The request equals that of ftruncate(), and its error is ignored.
bool is_write_rollback(MountState& mount, InodeId inode, pid_t thread_id, uint64_t size) {
  const bool follows_failed_write = mount.inodes.take_failed_write(inode, thread_id);
  if (!mount.inodes.is_possible_size(inode, size)) return false;
  const auto call = read_system_call(thread_id);
  if (!call) return follows_failed_write;
  return call->number == SYS_io_submit || call->number == SYS_io_uring_enter;
}

Status handle_setattr(Request& request, fuse_ino_t inode, struct stat* values, int fields,
                      fuse_file_info* file) {
  BlockingClient& client = request.mount.client;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    if (file != nullptr &&
        is_write_rollback(request.mount, inode, request.caller.pid, values->st_size)) {
      return make_error(EOPNOTSUPP, "asynchronous truncation of inode={} is refused", inode);
    }
    SEAMFS_RETURN_IF_ERROR(request.check_unanswered());
    SEAMFS_RETURN_IF_ERROR(file != nullptr
                               ? client.call(&Client::truncate_file, file->fh, values->st_size)
                               : client.call(&Client::truncate, inode, values->st_size));
  }
  if (const auto changes = make_changes(*values, fields); changes.ByteSizeLong() > 0) {
    SEAMFS_RETURN_IF_ERROR(client.call(&Client::set_attributes, inode, changes));
  }
  return handle_getattr(request, inode, file);
}

Status handle_statfs(Request& request, fuse_ino_t /*inode*/) {
  const auto capacity = request.mount.client.call(&Client::get_capacity);
  SEAMFS_RETURN_IF_ERROR(capacity);
  const struct statvfs result = make_statvfs(*capacity);
  request.reply(fuse_reply_statfs, &result);
  return {};
}

}  // namespace

double get_attribute_timeout(const FileAttributes& attributes) {
  return S_ISREG(attributes.inode.mode()) ? 0 : kDirectoryAttributeSeconds;
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = run_handler<handle_getattr, HandlerKind::kQuery>;
  operations.setattr = run_handler<handle_setattr>;
  operations.statfs = run_handler<handle_statfs, HandlerKind::kQuery>;
}

}  // namespace seamfs
