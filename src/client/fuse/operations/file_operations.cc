#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "client/api/allocation.h"
#include "client/api/batch_read.h"
#include "client/api/open_path.h"
#include "client/api/posix_types.h"
#include "client/fuse/caller.h"
#include "client/fuse/hole_seek.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

Status close_handle(MountState& mount, InodeId inode, HandleId handle) {
  mount.refresher.remove_handle(inode, handle);
  mount.pages.close_file(inode, handle);
  mount.inodes.get_inode(inode)->size.remove_handle(handle);
  return mount.client.call(&Client::close, handle);
}

void record_opening_process(Request& request, InodeId inode, HandleId handle) {
  const uint32_t process_id = read_process_id(request.caller.pid);
  request.mount.client.run_exclusive([&](Client& client) {
    client.set_opening_process(handle, process_id);
    if (!client.has_lost_bytes(inode)) return;
    client.set_handle_process(handle, process_id);
    client.erase_exited_writers(inode, [](uint32_t writer_id) {
      return getpgid(static_cast<pid_t>(writer_id)) < 0 && errno == ESRCH;
    });
  });
}

// Calls the sync `method`. A handle that is older than the loss does not know its process.
Status sync_for_caller(Request& request, InodeId inode, HandleId handle,
                       void (Client::*method)(HandleId, Callback<void>)) {
  Status status = request.mount.client.call(method, handle);
  if (status || status.error().code != ENOSPC) return status;
  const uint32_t process_id = read_process_id(request.caller.pid);
  request.mount.client.run_exclusive(
      [&](Client& client) { client.record_refused_writer(inode, process_id); });
  return status;
}

// `send_reply` returns whether the kernel has taken the handle.
template <typename SendReply>
Status reply_with_handle(Request& request, InodeId inode, HandleId handle, bool is_sealed,
                         fuse_file_info* file, SendReply send_reply) {
  MountState& mount = request.mount;
  const int access_mode = file->flags & O_ACCMODE;
  if (access_mode != O_WRONLY) mount.refresher.add_handle(inode, handle);
  if (access_mode != O_RDONLY) {
    const auto kernel_inode = mount.inodes.get_inode(inode);
    kernel_inode->size.add_writable_handle(handle);
    if ((file->flags & O_DIRECT) != 0) kernel_inode->size.expect_unproven_writes();
  }
  record_opening_process(request, inode, handle);
  file->fh = handle;
  Status status = mount.pages.open_file(*mount.inodes.get_inode(inode), is_sealed, *file);
  if (!status || !send_reply()) std::ignore = close_handle(mount, inode, handle);
  return status;
}

Status handle_open(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  const auto attributes = request.mount.client.call(&Client::get_inode, inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  SEAMFS_RETURN_IF_ERROR(check_seal(*attributes, file->flags));
  SEAMFS_RETURN_IF_ERROR(check_open(request, *attributes, file->flags));
  if (request.caller.uid != 0) {  // The kernel does not do this for direct_io.
    SEAMFS_RETURN_IF_ERROR(clear_set_id_bits(request.mount.client, *attributes, file->flags));
  }
  const auto handle = open_inode(request.mount.client, inode, file->flags & O_ACCMODE);
  SEAMFS_RETURN_IF_ERROR(handle);
  return reply_with_handle(request, inode, *handle, attributes->is_sealed(), file,
                           [&] { return request.reply(fuse_reply_open, file); });
}

// For a file that another node has created since the lookup. The kernel takes it as new: it checks
// no permission, truncates nothing, and applies the reply's size unconditionally. Every other case
// fails with ESTALE, on which the kernel repeats the open.
Status check_existing_file(Request& request, InodeId parent, const wire::Inode& inode, int flags) {
  if (S_ISDIR(inode.mode())) return make_error(EISDIR, "inode={} is a directory", inode.id());
  bool is_allowed = S_ISREG(inode.mode()) && !request.mount.inodes.contains(inode.id()) &&
                    find_access(request, inode, get_required_access(flags)).value_or(false);
  if (is_allowed && (flags & O_TRUNC) != 0 && inode.uid() != request.caller.uid) {
    // The kernel applies fs.protected_regular only after the reply.
    const auto directory = request.mount.client.call(&Client::get_inode, parent);
    SEAMFS_RETURN_IF_ERROR(directory);
    is_allowed = (directory->mode() & S_ISVTX) == 0 || directory->uid() == inode.uid();
  }
  if (!is_allowed) return make_error(ESTALE, "another node has created inode={}", inode.id());
  SEAMFS_RETURN_IF_ERROR(check_seal(inode, flags));
  return request.check_unanswered();
}

// Truncates an existing file if `flags` ask for that, and makes its known size current.
Status prepare_existing_file(Request& request, KernelInode& inode, HandleId handle, int flags) {
  MountState& mount = request.mount;
  if ((get_required_access(flags) & W_OK) != 0) remove_set_id_bits(request, inode.id);
  if ((flags & O_TRUNC) != 0) {
    SEAMFS_RETURN_IF_ERROR(
        mount.client.call_for(request.get_process(), &Client::truncate_file, handle, 0));
  }
  const auto attributes = mount.sizes.query_attributes(inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  return attributes->check_size();
}

Status reply_create(Request& request, const CreateResult& created, HandleId handle,
                    fuse_file_info* file) {
  MountState& mount = request.mount;
  fuse_entry_param entry = register_entry(mount, {created.inode});
  const auto inode = mount.inodes.get_inode(entry.ino);
  if (!created.is_created) {
    if (Status status = prepare_existing_file(request, *inode, handle, file->flags); !status) {
      std::ignore = mount.client.call(&Client::close, handle);
      mount.inodes.forget_lookups(entry.ino, 1);
      return status;
    }
    entry.attr.st_size = static_cast<off_t>(inode->size.get_known_size());
  }
  return reply_with_handle(request, entry.ino, handle, /*is_sealed=*/false, file,
                           [&] { return request.reply(fuse_reply_create, &entry, file); });
}

Status handle_create(Request& request, fuse_ino_t parent, const char* name, mode_t mode,
                     fuse_file_info* file) {
  BlockingClient& client = request.mount.client;
  auto create =
      make_create_request(S_IFREG | (mode & ALLPERMS), request.caller.uid, request.caller.gid);
  create.set_is_exclusive((file->flags & O_EXCL) != 0);
  for (InodeId deleted_inode = 0;;) {
    const auto created =
        client.call_for(request.get_process(), &Client::create_for_open, parent, name, create);
    SEAMFS_RETURN_IF_ERROR(created);
    const InodeId inode = created->inode.id();
    if (!created->is_created) {
      SEAMFS_RETURN_IF_ERROR(check_existing_file(request, parent, created->inode, file->flags));
    }
    const auto handle = open_inode(client, inode, file->flags & O_ACCMODE);
    if (handle) return reply_create(request, *created, *handle, file);
    if (handle.error().code != ESTALE || std::exchange(deleted_inode, inode) == inode) {
      return std::unexpected(handle.error());
    }
  }
}

// The kernel splits a read into requests of 256 pages, and ends it after a short one.
uint64_t get_max_call_length(pid_t caller, int open_flags, uint64_t request_length) {
  constexpr uint64_t kMaxBufferCount = 63;  // So many fill more than half of those pages.
  const uint64_t max_length = request_length > kChunkBytes / 2 ? INT_MAX : request_length;
  if ((open_flags & O_DIRECT) != 0) return max_length;  // The caller may not be waiting.
  const SystemCall call =
      read_system_call(caller, /*is_waiting=*/false).value_or(SystemCall{.number = -1});
  if (call.number == SYS_read || call.number == SYS_pread64) return call.arguments[2];
  const bool is_vectored =
      call.number == SYS_readv || call.number == SYS_preadv || call.number == SYS_preadv2;
  return is_vectored && call.arguments[2] > kMaxBufferCount ? INT_MAX : max_length;
}

Result<ReadResult> read_range(Request& request, InodeId inode, ByteRange range,
                              const fuse_file_info& file) {
  MountState& mount = request.mount;
  if (range.empty()) return ReadResult{};
  if (PageCache::is_page_read(file)) {
    return mount.pages.read_pages(request, *mount.inodes.get_inode(inode), file.fh, range);
  }
  auto result = mount.client.call(&Client::read, file.fh, range);
  if (!result || result->length == range.size()) return result;
  const uint64_t call_length = get_max_call_length(request.caller.pid, file.flags, range.size());
  return confirm_short_read(mount.client, file.fh, range,
                            get_read_range(range.begin, call_length).end, std::move(result));
}

Status handle_read(Request& request, fuse_ino_t inode, size_t size, off_t offset,
                   fuse_file_info* file) {
  const ByteRange range = get_read_range(offset, size);
  const auto result = read_range(request, inode, range, *file);
  SEAMFS_RETURN_IF_ERROR(result);
  std::vector<iovec> parts;
  visit_read_result(*result, range.begin, [&](std::span<const std::byte> bytes) {
    parts.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
  });
  if (!parts.empty() && parts.size() < IOV_MAX) {
    request.reply(fuse_reply_iov, parts.data(), static_cast<int>(parts.size()));
    return {};
  }
  std::string joined;
  for (const iovec& part : parts) joined.append(static_cast<char*>(part.iov_base), part.iov_len);
  request.reply(fuse_reply_buf, joined.data(), joined.size());
  return {};
}

// Directories are always saved. With handle 0 this is SYNCFS.
Status handle_fsyncdir(Request& request, fuse_ino_t /*inode*/, int /*is_data_only*/,
                       fuse_file_info* file) {
  return file->fh == 0 ? request.mount.client.call(&Client::sync_all_files) : Status{};
}

Status handle_fsync(Request& request, fuse_ino_t inode, int /*is_data_only*/,
                    fuse_file_info* file) {
  record_locked_request(request, inode);
  return sync_for_caller(request, inode, file->fh, &Client::sync);
}

// Comes with every close(), and is the last chance to report lost writes (P7).
Status handle_flush(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  Status status = sync_for_caller(request, inode, file->fh, &Client::sync_before_close);
  release_process_locks(request, inode, *file);
  return status;
}

Status handle_release(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  MountState& mount = request.mount;
  mount.appender.release_handle(inode, file->fh);
  release_handle_locks(request, inode, file->fh);
  Status status = close_handle(mount, inode, file->fh);
  if ((file->flags & O_ACCMODE) != O_RDONLY) mount.losses.record_close(status);
  return status;
}

Status handle_fallocate(Request& request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                        fuse_file_info* file) {
  const bool keeps_size = mode == FALLOC_FL_KEEP_SIZE;
  if (mode != 0 && !keeps_size) return make_error(EOPNOTSUPP, "fallocate mode {:#x}", mode);
  SEAMFS_RETURN_IF_ERROR(allocate_range(request.mount.client, request.get_process(), file->fh,
                                        offset, length, keeps_size));
  remove_set_id_bits(request, inode);
  if (keeps_size) return {};
  const uint64_t end = offset + length;
  const auto kernel_inode = record_locked_request(request, inode);
  request.mount.sizes.record_growth(*kernel_inode, end);
  request.mount.sizes.raise_size(*kernel_inode);  // The reply would zero other nodes' cached bytes.
  request.reply([&](fuse_req_t fuse_request) {
    kernel_inode->size.record_write_reply(request.origin, end, true);
    return fuse_reply_err(fuse_request, 0);
  });
  return {};
}

Status handle_lseek(Request& request, fuse_ino_t inode, off_t offset, int whence,
                    fuse_file_info* file) {
  const auto position = seek_block(request.mount.client, file->fh, offset, whence);
  SEAMFS_RETURN_IF_ERROR(refresh_size(request, inode));
  SEAMFS_RETURN_IF_ERROR(position);
  request.reply(fuse_reply_lseek, static_cast<off_t>(*position));
  return {};
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = run_handler<handle_open, HandlerKind::kControl>;
  operations.create = run_handler<handle_create>;
  operations.read = run_handler<handle_read, HandlerKind::kQuery>;
  operations.fsyncdir = run_handler<handle_fsyncdir, HandlerKind::kQuery>;
  operations.fsync = run_handler<handle_fsync, HandlerKind::kControl>;
  operations.flush = run_handler<handle_flush, HandlerKind::kControl>;
  operations.release = run_handler<handle_release, HandlerKind::kControl>;
  operations.fallocate = run_handler<handle_fallocate>;
  operations.lseek = run_handler<handle_lseek, HandlerKind::kQuery>;
}

}  // namespace seamfs
