// Attributes of files and of the file system, and truncation.
#include <fcntl.h>
#include <sys/syscall.h>

#include "client/api/batch_read.h"
#include "client/api/open_path.h"
#include "client/api/posix_types.h"
#include "client/fuse/caller.h"
#include "client/fuse/hold_point.h"
#include "client/fuse/kernel/attribute_reply.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

// The kernel caches attributes only under a file lease, and never beyond `lease_end`, because a
// stopped mount sends no notification. Otherwise a size changes without a revoke (P4).
int send_attributes(fuse_req_t request, KernelInode& inode, const FileAttributes& attributes,
                    TimePoint lease_end) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  get_kernel_permissions(mount, inode).record_reply(get_permissions(attributes.inode));
  inode.modification_time_ns = attributes.inode.modification_time_ns();
  inode.set_last_attributes(attributes.inode);
  return reply_with_attributes(request, make_stat(attributes), lease_end);
}

// Returns the attributes of a removed inode, other than a regular file, that a process still uses.
Result<FileAttributes> get_removed_attributes(const KernelInode& inode) {
  std::optional<wire::Inode> attributes = inode.get_last_attributes();
  if (!attributes) return make_error(ESTALE, "inode={} was deleted", inode.id);
  attributes->set_link_count(0);
  const uint64_t size = attributes->symlink_target().size();
  return FileAttributes{*std::move(attributes), size, size};
}

// Returns the offset at which the caller's read ends, or kMaxFileBytes if that is not visible.
uint64_t find_read_end(pid_t thread_id, InodeId inode, const std::optional<SystemCall>& call) {
  if (!call || (call->number != SYS_read && call->number != SYS_pread64)) return kMaxFileBytes;
  const auto descriptor = read_descriptor(thread_id, static_cast<int>(call->arguments[0]));
  if (!descriptor || descriptor->inode != inode) return kMaxFileBytes;
  const uint64_t offset = call->number == SYS_read ? descriptor->position : call->arguments[3];
  return get_read_range(offset, call->arguments[2]).end;
}

// A read() sends the same request as SEEK_END, but holds no inode lock.
Result<FileAttributes> refresh_size_for_read(Request& request, InodeId inode, HandleId handle,
                                             bool is_size_leased) {
  const auto call = read_system_call(request.caller.pid, true);
  const bool is_seek = call && call->number == SYS_lseek;
  auto attributes = refresh_size(request, inode, is_seek);
  if (!attributes || is_seek || is_size_leased) return attributes;
  // The kernel ends the read at the size, which omits the unsaved writes of many writers (L16). A
  // coherent listing saves those that the read must see (P6).
  const ByteRange tail{attributes->size, find_read_end(request.caller.pid, inode, call)};
  if (tail.begin >= tail.end) return attributes;
  const auto listing = request.mount.client.call(&Client::list_written_ranges, handle, tail, true);
  SEAMFS_RETURN_IF_ERROR(listing);
  const bool is_hole = listing->entries.empty() && listing->listed_end >= tail.end;
  return is_hole ? attributes : refresh_size(request, inode, /*may_have_inode_lock=*/false);
}

Result<PageCache::LeasedAttributes> query_attributes(Request& request, InodeId inode,
                                                     const fuse_file_info* file) {
  PageCache& pages = request.mount.pages;
  if (file == nullptr || !pages.is_cached_handle(file->fh)) {
    auto attributes = refresh_size(request, inode);
    SEAMFS_RETURN_IF_ERROR(attributes);
    return PageCache::LeasedAttributes{*std::move(attributes)};
  }
  request.mount.device.finish_request();  // The refresh may wait for later locked requests.
  return pages.validate_pages(inode, file->fh, [&](bool is_size_leased) {
    return refresh_size_for_read(request, inode, file->fh, is_size_leased);
  });
}

// Every open() sends one for its permission check, and so does SEEK_END.
Status handle_getattr(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  if (inode == InodeProbe::kDirectoryId) {
    const fuse_entry_param entry = make_probe_directory_entry();
    request.reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
    return {};
  }
  if (inode == request.mount.root.get_inode() && is_probe_request(request)) {
    // The permission check of a probe needs no times, for which it could wait for a manager.
    const auto root = request.mount.client.call(&Client::get_inode, inode);
    SEAMFS_RETURN_IF_ERROR(root);
    request.mount.root_permissions.record_reply(get_permissions(*root));
    const struct stat result = make_stat({*root});
    request.reply(fuse_reply_attr, &result, /*attr_timeout=*/0);
    return {};
  }
  finish_directory_move(request);
  const auto kernel_inode = request.mount.inodes.get_inode(inode);
  auto leased = query_attributes(request, inode, file);
  const TimePoint lease_end = leased ? leased->end_time : TimePoint::min();
  auto attributes = leased ? Result<FileAttributes>(std::move(leased->attributes))
                           : std::unexpected(leased.error());
  if (!attributes && attributes.error().code == ESTALE) {
    attributes = get_removed_attributes(*kernel_inode);
  }
  SEAMFS_RETURN_IF_ERROR(attributes);
  SEAMFS_RETURN_IF_ERROR(attributes->check_size());
  if (file != nullptr && attributes->is_size_lower_bound) {
    // SEEK_END would return the kernel's size, which SizePublisher keeps at the maximum.
    return make_error(EIO, "inode={} may have lost its end", inode);
  }
  if (S_ISDIR(attributes->inode.mode()) && attributes->inode.link_count() != 0) {
    refresh_parent(request.mount, *kernel_inode, attributes->inode);
    if (!is_probe_request(request)) {
      publish_directory_permissions(request.mount, *kernel_inode, attributes->inode);
    }
  }
  request.reply(send_attributes, std::ref(*kernel_inode), std::cref(*attributes), lease_end);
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
  if (has_field(FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) {
    changes.set_set_id_removal(wire::NamespaceRequest::SetAttributes::REMOVE_EXECUTABLE_BITS);
  }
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
bool may_be_write_rollback(Request& request, KernelInode& inode, HandleId handle, uint64_t size) {
  if (!inode.size.start_truncation(request.origin, handle, size)) return false;
  const auto call = read_system_call(request.caller.pid, true);
  return !call || call->number != SYS_ftruncate || call->arguments[1] != size;
}

// Fails unless the file has that `size`. The kernel then gets the true size, after which the retry
// of an ftruncate() is unambiguous.
Status confirm_size(Request& request, KernelInode& inode, HandleId handle, uint64_t size) {
  MountState& mount = request.mount;
  // The listing saves other nodes' writes beyond `size`.
  const auto listing =
      mount.client.call(&Client::list_extents, handle, ByteRange{size, kMaxFileBytes}, true);
  SEAMFS_RETURN_IF_ERROR(listing);
  const auto attributes = mount.sizes.query_attributes(inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  if (attributes->size == size) {
    if (!listing->has_accepted_loss) return {};
    // A truncate declares that no lost byte lies above `size` (R8), which a rollback must not do.
    return make_error(EIO, "inode={} may have lost its end; truncate it by path", inode.id);
  }
  mount.sizes.raise_size(inode);
  record_locked_request(request, inode.id);
  request.reply(fuse_reply_err, ESTALE);
  mount.device.finish_request();
  SEAMFS_RETURN_IF_ERROR(mount.sizes.lower_size(inode));
  return make_error(ESTALE, "the size of inode={} is no longer {}", inode.id, size);
}

Status change_size(Request& request, KernelInode& inode, const fuse_file_info* file,
                   uint64_t size) {
  BlockingClient& client = request.mount.client;
  const bool is_ambiguous =
      file != nullptr && may_be_write_rollback(request, inode, file->fh, size);
  SEAMFS_RETURN_IF_ERROR(request.check_unanswered());
  record_locked_request(request, inode.id);
  if (is_ambiguous) return confirm_size(request, inode, file->fh, size);
  if (file == nullptr) {
    const auto attributes = client.call(&Client::get_inode, inode.id);
    SEAMFS_RETURN_IF_ERROR(attributes);
    SEAMFS_RETURN_IF_ERROR(check_open(request, *attributes, O_WRONLY));
  }
  // The handle confines the truncate to the current session.
  const auto handle =
      file != nullptr ? Result<HandleId>(file->fh) : open_inode(client, inode.id, O_WRONLY);
  SEAMFS_RETURN_IF_ERROR(handle);
  const CallingProcess process = request.get_process();
  Status status = request.check_unanswered();
  if (status) status = client.call_for(process, &Client::truncate_file, *handle, size);
  if (file == nullptr) std::ignore = client.call(&Client::close, *handle);
  return status;
}

// A SETATTR without fields is that of chown(path, -1, -1), or precedes a change of the content,
// which removes the bits by itself. The kernel has checked no permission.
Status remove_set_id_bits_of_owner(Request& request, InodeId inode) {
  const auto file = request.mount.client.call(&Client::get_inode, inode);
  SEAMFS_RETURN_IF_ERROR(file);
  if (request.caller.uid != 0 && request.caller.uid != file->uid()) return {};
  wire::NamespaceRequest::SetAttributes changes;
  changes.set_set_id_removal(wire::NamespaceRequest::SetAttributes::REMOVE_EXECUTABLE_BITS);
  return call_for_caller(request, &Client::set_attributes, inode, changes);
}

// Only this kernel's copy of such an inode remains to be changed.
Status change_removed_inode(Request& request, KernelInode& inode,
                            const wire::NamespaceRequest::SetAttributes& changes) {
  auto attributes = get_removed_attributes(inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  wire::Inode& removed = attributes->inode;
  if (changes.has_mode()) removed.set_mode((removed.mode() & S_IFMT) | changes.mode());
  if (changes.has_uid()) removed.set_uid(changes.uid());
  if (changes.has_gid()) removed.set_gid(changes.gid());
  if (changes.has_access_time_ns()) removed.set_access_time_ns(changes.access_time_ns());
  if (changes.has_modification_time_ns()) {
    removed.set_modification_time_ns(changes.modification_time_ns());
  }
  removed.set_change_time_ns(convert_to_nanoseconds({.tv_nsec = UTIME_NOW}));
  request.reply(send_attributes, std::ref(inode), std::cref(*attributes), TimePoint::min());
  return {};
}

// Returns the attributes for the reply to a SETATTR. The kernel sends GETATTR before it shows them,
// so the servers are asked only after a truncate, or if the reply's size can affect cached pages.
Result<FileAttributes> get_changed_attributes(MountState& mount, KernelInode& inode, int fields) {
  if ((fields & FUSE_SET_ATTR_SIZE) != 0 || inode.has_pages) {
    return mount.sizes.query_attributes(inode);
  }
  auto changed = mount.client.call(&Client::get_inode, inode.id);
  SEAMFS_RETURN_IF_ERROR(changed);
  const uint64_t size = changed->symlink_target().size();
  return FileAttributes{*std::move(changed), size, size};
}

Status change_attributes(Request& request, const std::shared_ptr<KernelInode>& kernel_inode,
                         const struct stat* values, int fields, fuse_file_info* file) {
  const InodeId inode = kernel_inode->id;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    SEAMFS_RETURN_IF_ERROR(change_size(request, *kernel_inode, file, values->st_size));
  } else if ((fields & (FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME)) != 0) {
    constexpr int kTouchFields = FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;
    SEAMFS_RETURN_IF_ERROR(
        check_time_change(request, *kernel_inode, (fields & kTouchFields) == kTouchFields));
  }
  if (const auto changes = make_changes(*values, fields); changes.ByteSizeLong() > 0) {
    SEAMFS_RETURN_IF_ERROR(call_for_caller(request, &Client::set_attributes, inode, changes));
  } else if ((fields & FUSE_SET_ATTR_SIZE) == 0) {
    SEAMFS_RETURN_IF_ERROR(remove_set_id_bits_of_owner(request, inode));
  }
  if ((fields & FUSE_SET_ATTR_SIZE) != 0 && request.caller.uid != 0) {
    const auto truncated = request.mount.client.call(&Client::get_inode, inode);
    SEAMFS_RETURN_IF_ERROR(truncated);
    SEAMFS_RETURN_IF_ERROR(clear_set_id_bits(request.mount.client, *truncated, O_WRONLY));
  }
  auto attributes = get_changed_attributes(request.mount, *kernel_inode, fields);
  SEAMFS_RETURN_IF_ERROR(attributes);
  const auto send_reply = [&](uint64_t size) {
    attributes->size = size;
    request.reply([&](fuse_req_t fuse_request) {
      kernel_inode->record_forced_reply(request.origin, attributes->inode, size);
      return send_attributes(fuse_request, *kernel_inode, *attributes, TimePoint::min());
    });
  };
  if (S_ISREG(attributes->inode.mode())) {
    record_locked_request(request, inode);
    wait_at_hold_point("setattr_reply");
    request.mount.sizes.reply_to_setattr(*kernel_inode, send_reply);
  } else {
    send_reply(attributes->size);
  }
  return {};
}

Status handle_setattr(Request& request, fuse_ino_t inode, struct stat* values, int fields,
                      fuse_file_info* file) {
  const auto kernel_inode = request.mount.inodes.get_inode(inode);
  wait_at_hold_point("setattr");
  Status status = change_attributes(request, kernel_inode, values, fields, file);
  if (status || status.error().code != ESTALE || !kernel_inode->get_last_attributes())
    return status;
  return change_removed_inode(request, *kernel_inode, make_changes(*values, fields));
}

Status handle_statfs(Request& request, fuse_ino_t inode) {
  const auto capacity = request.mount.client.call(&Client::get_capacity, inode);
  SEAMFS_RETURN_IF_ERROR(capacity);
  const struct statvfs result = make_statvfs(*capacity);
  request.reply(fuse_reply_statfs, &result);
  return {};
}

}  // namespace

std::shared_ptr<KernelInode> record_locked_request(Request& request, InodeId inode) {
  auto kernel_inode = request.mount.inodes.get_inode(inode);
  if (request.check_unanswered()) {
    kernel_inode->size.record_locked_request();
    kernel_inode->permissions.record_locked_request();
  }
  return kernel_inode;
}

Result<FileAttributes> refresh_size(Request& request, InodeId inode, bool may_have_inode_lock) {
  RequestOrigin origin = request.origin;
  origin.has_inode_lock &= may_have_inode_lock;
  if (origin.has_inode_lock) record_locked_request(request, inode);
  Result<FileAttributes> attributes;
  do {  // A truncate or fallocate of this node keeps the kernel's size for as long as it runs.
    attributes = request.mount.sizes.refresh_size(*request.mount.inodes.get_inode(inode), origin);
  } while (!attributes && attributes.error().code == EBUSY && request.check_unanswered());
  if (origin.has_inode_lock) record_locked_request(request, inode);
  return attributes;
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = run_handler<handle_getattr, HandlerKind::kQuery>;
  operations.setattr = run_handler<handle_setattr>;
  operations.statfs = run_handler<handle_statfs, HandlerKind::kQuery>;
}

}  // namespace seamfs
