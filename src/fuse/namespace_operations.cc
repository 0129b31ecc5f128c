#include <linux/fs.h>
#include <sys/syscall.h>

#include "api/directory_reader.h"
#include "api/posix_types.h"
#include "fuse/caller.h"
#include "fuse/operations.h"

namespace seamfs {
namespace {

constexpr double kDirectoryAttributeSeconds = 1;
constexpr int kMaxLookupAttempts = 4;
constexpr off_t kDotEntryCount = 2;

// The size of a regular file changes without notice, so the kernel must not cache it (P4).
double get_attribute_timeout(const FileAttributes& attributes) {
  return S_ISREG(attributes.inode.mode()) ? 0 : kDirectoryAttributeSeconds;
}

Status reply_entry(fuse_req_t request, const Result<FileAttributes>& attributes) {
  SEAMFS_RETURN_IF_ERROR(attributes);
  const fuse_entry_param entry = register_entry(get_mount(request), *attributes);
  fuse_reply_entry(request, &entry);
  return {};
}

// The kernel sends GETATTR before it shows a size or opens a file, so a lookup need not ask the
// servers. An open file is the exception: mappings and asynchronous reads use the size at once.
Result<FileAttributes> get_lookup_attributes(MountState& mount, const wire::Inode& inode) {
  bool is_open = false;
  mount.client.run_exclusive([&](Client& client) { is_open = client.is_open(inode.id()); });
  if (is_open || !S_ISREG(inode.mode()))
    return mount.client.call(&Client::get_attributes, inode.id());
  return FileAttributes{inode, mount.inodes.get_last_size(inode.id())};
}

Status handle_lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  BlockingClient& client = get_client(request);
  for (int attempt = 1;; ++attempt) {
    const auto inode = client.call(&Client::lookup, parent, name);
    SEAMFS_RETURN_IF_ERROR(inode);
    const auto attributes = get_lookup_attributes(get_mount(request), *inode);
    const bool was_replaced = !attributes && attributes.error().code == ESTALE;
    if (!was_replaced || attempt == kMaxLookupAttempts) return reply_entry(request, attributes);
  }
}

void handle_forget(fuse_req_t request, fuse_ino_t inode, uint64_t lookup_count) {
  get_mount(request).inodes.forget_lookups(inode, lookup_count);
  fuse_reply_none(request);
}

Status handle_getattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*file*/) {
  const auto attributes = get_client(request).call(&Client::get_attributes, inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  get_mount(request).inodes.record_size(inode, attributes->size);
  const struct stat result = make_stat(*attributes);
  fuse_reply_attr(request, &result, get_attribute_timeout(*attributes));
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

Status handle_setattr(fuse_req_t request, fuse_ino_t inode, struct stat* values, int fields,
                      fuse_file_info* file) {
  BlockingClient& client = get_client(request);
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    if (file != nullptr &&
        is_write_rollback(get_mount(request), inode, fuse_req_ctx(request)->pid, values->st_size)) {
      return make_error(EOPNOTSUPP, "asynchronous truncation of inode={} is refused", inode);
    }
    SEAMFS_RETURN_IF_ERROR(file != nullptr
                               ? client.call(&Client::truncate_file, file->fh, values->st_size)
                               : client.call(&Client::truncate, inode, values->st_size));
  }
  if (const auto changes = make_changes(*values, fields); changes.ByteSizeLong() > 0) {
    SEAMFS_RETURN_IF_ERROR(client.call(&Client::set_attributes, inode, changes));
  }
  return handle_getattr(request, inode, file);
}

Status handle_readlink(fuse_req_t request, fuse_ino_t inode) {
  const auto link = get_client(request).call(&Client::get_inode, inode);
  SEAMFS_RETURN_IF_ERROR(link);
  fuse_reply_readlink(request, link->symlink_target().c_str());
  return {};
}

Status handle_mknod(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                    dev_t /*device*/) {
  if (!S_ISREG(mode)) return make_error(EPERM, "special files are not supported");
  return reply_entry(request, create_entry(request, parent, name, mode));
}

Status handle_mkdir(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
  return reply_entry(request, create_entry(request, parent, name, S_IFDIR | (mode & ALLPERMS)));
}

Status handle_symlink(fuse_req_t request, const char* target, fuse_ino_t parent, const char* name) {
  return reply_entry(request, create_entry(request, parent, name, S_IFLNK | ACCESSPERMS, target));
}

Status handle_link(fuse_req_t /*request*/, fuse_ino_t /*inode*/, fuse_ino_t /*new_parent*/,
                   const char* /*new_name*/) {
  return make_error(EPERM, "hard links are not supported");
}

template <bool kIsDirectory>
Status handle_remove(fuse_req_t request, fuse_ino_t parent, const char* name) {
  return reply_empty(request,
                     get_client(request).call(&Client::remove, parent, name, kIsDirectory));
}

Status handle_rename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                     const char* new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return make_error(EINVAL, "rename flags {:#x}", flags);
  wire::NamespaceRequest::Rename rename;
  rename.set_new_parent(new_parent);
  rename.set_new_name(new_name);
  rename.set_is_no_replace(flags != 0);
  return reply_empty(request, get_client(request).call(&Client::rename, parent, name, rename));
}

Status handle_statfs(fuse_req_t request, fuse_ino_t /*inode*/) {
  const auto capacity = get_client(request).call(&Client::get_capacity);
  SEAMFS_RETURN_IF_ERROR(capacity);
  const struct statvfs result = make_statvfs(*capacity);
  fuse_reply_statfs(request, &result);
  return {};
}

DirectoryReader* get_reader(const fuse_file_info* file) {
  return reinterpret_cast<DirectoryReader*>(file->fh);  // NOLINT(performance-no-int-to-ptr)
}

Status handle_opendir(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  file->fh = reinterpret_cast<uintptr_t>(new DirectoryReader(get_client(request), inode));
  if (fuse_reply_open(request, file) != 0) delete get_reader(file);
  return {};
}

Status handle_releasedir(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
  delete get_reader(file);
  return reply_empty(request, Status{});
}

// Offsets 0 and 1 are "." and "..". The kernel serializes the calls on one handle.
Status handle_readdir(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                      fuse_file_info* file) {
  std::vector<char> buffer(size);
  size_t used_bytes = 0;
  const auto add_entry = [&](const char* name, InodeId id, mode_t mode) {
    const struct stat attributes{.st_ino = id, .st_mode = mode};
    const size_t entry_bytes = fuse_add_direntry(request, buffer.data() + used_bytes,
                                                 size - used_bytes, name, &attributes, offset + 1);
    if (entry_bytes > size - used_bytes) return false;
    used_bytes += entry_bytes;
    ++offset;
    return true;
  };
  DirectoryReader& reader = *get_reader(file);
  if (offset == 0) {
    reader.rewind();
    add_entry(".", inode, S_IFDIR);
  }
  if (offset == 1) {
    const auto directory = get_client(request).call(&Client::get_inode, inode);
    SEAMFS_RETURN_IF_ERROR(directory);
    add_entry("..", std::max(directory->parent(), kRootInode), S_IFDIR);
  }
  while (offset >= kDotEntryCount) {
    const auto entry = reader.get_entry(offset - kDotEntryCount);
    SEAMFS_RETURN_IF_ERROR(entry);
    if (*entry == nullptr) break;
    if (!add_entry((*entry)->name().c_str(), (*entry)->inode(), (*entry)->mode())) break;
  }
  fuse_reply_buf(request, buffer.data(), used_bytes);
  return {};
}

}  // namespace

fuse_entry_param register_entry(MountState& mount, const FileAttributes& attributes) {
  mount.inodes.add_lookup(attributes.inode.id(), attributes.size);
  // The kernel caches no names, so every path resolution sees other nodes' renames (P3).
  return {.ino = attributes.inode.id(),
          .attr = make_stat(attributes),
          .attr_timeout = get_attribute_timeout(attributes),
          .entry_timeout = 0};
}

Result<FileAttributes> create_entry(fuse_req_t request, InodeId parent, const char* name,
                                    mode_t mode, const char* symlink_target) {
  BlockingClient& client = get_client(request);
  const auto directory = client.call(&Client::get_inode, parent);
  SEAMFS_RETURN_IF_ERROR(directory);
  const fuse_ctx& caller = *fuse_req_ctx(request);
  auto create = make_create_request(*directory, mode, caller.uid, caller.gid);
  create.set_symlink_target(symlink_target);
  auto created = client.call(&Client::create, parent, name, create);
  SEAMFS_RETURN_IF_ERROR(created);
  return FileAttributes{std::move(created->inode), create.symlink_target().size()};
}

void add_namespace_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = run_handler<handle_lookup>;
  operations.forget = handle_forget;
  operations.getattr = run_handler<handle_getattr>;
  operations.setattr = run_handler<handle_setattr>;
  operations.readlink = run_handler<handle_readlink>;
  operations.mknod = run_handler<handle_mknod>;
  operations.mkdir = run_handler<handle_mkdir>;
  operations.symlink = run_handler<handle_symlink>;
  operations.link = run_handler<handle_link>;
  operations.unlink = run_handler<handle_remove<false>>;
  operations.rmdir = run_handler<handle_remove<true>>;
  operations.rename = run_handler<handle_rename>;
  operations.statfs = run_handler<handle_statfs>;
  operations.opendir = run_handler<handle_opendir>;
  operations.readdir = run_handler<handle_readdir>;
  operations.releasedir = run_handler<handle_releasedir>;
}

}  // namespace seamfs
