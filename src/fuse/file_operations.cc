#include <fcntl.h>
#include <unistd.h>

#include <climits>

#include "api/batch_read.h"
#include "api/open_path.h"
#include "api/seek.h"
#include "fuse/caller.h"
#include "fuse/operations.h"

namespace seamfs {
namespace {

// `send_reply` returns 0 if the kernel has taken the handle.
template <typename SendReply>
Status open_and_reply(fuse_req_t request, InodeId inode, bool is_truncated, fuse_file_info* file,
                      SendReply send_reply) {
  BlockingClient& client = get_client(request);
  const auto handle = open_inode(client, inode, is_truncated);
  SEAMFS_RETURN_IF_ERROR(handle);
  if (is_truncated) get_mount(request).inodes.record_size(inode, 0);
  file->fh = *handle;
  // The kernel's page cache writes whole pages, which would overwrite other nodes' bytes (P2).
  file->direct_io = 1;
  if (send_reply() != 0) std::ignore = client.call(&Client::close, *handle);
  return {};
}

Status handle_open(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (fuse_req_ctx(request)->uid != 0) {  // The kernel does not do this for direct_io.
    SEAMFS_RETURN_IF_ERROR(clear_set_id_bits(get_client(request), inode, file->flags));
  }
  return open_and_reply(request, inode, (file->flags & O_TRUNC) != 0, file,
                        [&] { return fuse_reply_open(request, file); });
}

Status handle_create(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                     fuse_file_info* file) {
  const auto created = create_entry(request, parent, name, S_IFREG | (mode & ALLPERMS));
  if (!created && created.error().code == EEXIST && (file->flags & O_EXCL) == 0) {
    // The kernel repeats the open on ESTALE, and then checks the existing file's permissions.
    return make_error(ESTALE, "another node has created {}", name);
  }
  SEAMFS_RETURN_IF_ERROR(created);
  const fuse_entry_param entry = register_entry(get_mount(request), *created);
  return open_and_reply(request, entry.ino, false, file,
                        [&] { return fuse_reply_create(request, &entry, file); });
}

Status handle_read(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                   fuse_file_info* file) {
  const ByteRange range = get_read_range(offset, size);
  const auto result =
      range.empty() ? ReadResult{} : get_client(request).call(&Client::read, file->fh, range);
  SEAMFS_RETURN_IF_ERROR(result);
  // A short read into the page cache, for a private mapping, lowers the cached size.
  if (result->length < size) get_mount(request).inodes.record_size(inode, offset + result->length);
  std::vector<iovec> parts;
  visit_read_result(*result, range.begin, [&](std::span<const std::byte> bytes) {
    parts.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
  });
  if (!parts.empty() && parts.size() < IOV_MAX) {
    fuse_reply_iov(request, parts.data(), static_cast<int>(parts.size()));
    return {};
  }
  std::string joined;
  for (const iovec& part : parts) joined.append(static_cast<char*>(part.iov_base), part.iov_len);
  fuse_reply_buf(request, joined.data(), joined.size());
  return {};
}

// Returns whether the bytes were appended.
Result<bool> write_or_append(MountState& mount, InodeId inode, pid_t thread_id, uint64_t offset,
                             std::span<const std::byte> bytes, const fuse_file_info& file) {
  if (file.writepage) return make_error(EIO, "whole pages of a shared mapping are refused");
  // An append arrives at the kernel's cached size, and RWF_APPEND leaves no other sign.
  const bool has_append_flag = (file.flags & O_APPEND) != 0;
  if (has_append_flag || mount.inodes.is_possible_size(inode, offset)) {
    const auto call = inspect_write_call(thread_id, offset, has_append_flag);
    SEAMFS_RETURN_IF_ERROR(call);
    if (call->is_append) {
      SEAMFS_RETURN_IF_ERROR(mount.appender.append_piece(
          {inode, file.fh, thread_id, offset, call->byte_count, bytes}));
      return true;
    }
  }
  SEAMFS_RETURN_IF_ERROR(mount.client.write(file.fh, offset, bytes));
  // No FSYNC request follows a write with O_DSYNC, or with O_SYNC, which includes that bit.
  if ((file.flags & O_DSYNC) != 0) {
    SEAMFS_RETURN_IF_ERROR(mount.client.call(&Client::sync, file.fh));
  }
  return false;
}

Status handle_write(fuse_req_t request, fuse_ino_t inode, const char* data, size_t size,
                    off_t offset, fuse_file_info* file) {
  MountState& mount = get_mount(request);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const auto is_appended =
      write_or_append(mount, inode, thread_id, offset, std::as_bytes(std::span(data, size)), *file);
  if (!is_appended) {
    mount.inodes.record_failed_write(inode, thread_id);
    return std::unexpected(is_appended.error());
  }
  mount.inodes.record_growth(inode, offset + size);
  fuse_reply_write(request, size);
  if (*is_appended) mount.appender.wait_for_next_piece(inode);
  return {};
}

Status handle_fsync(fuse_req_t request, fuse_ino_t /*inode*/, int /*is_data_only*/,
                    fuse_file_info* file) {
  return reply_empty(request, get_client(request).call(&Client::sync, file->fh));
}

// Comes with every close(), and is the last chance to report lost writes (P7).
Status handle_flush(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  MountState& mount = get_mount(request);
  const Status status = mount.client.call(&Client::sync, file->fh);
  release_process_locks(mount, inode, *file);
  return reply_empty(request, status);
}

Status handle_release(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  MountState& mount = get_mount(request);
  mount.appender.release_handle(inode, file->fh);
  release_handle_locks(mount, inode, file->fh);
  return reply_empty(request, mount.client.call(&Client::close, file->fh));
}

// The store is a log, so no space can be reserved.
Status handle_fallocate(fuse_req_t request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                        fuse_file_info* file) {
  if (mode == FALLOC_FL_KEEP_SIZE) return reply_empty(request, Status{});
  if (mode != 0) return make_error(EOPNOTSUPP, "fallocate mode {:#x}", mode);
  BlockingClient& client = get_client(request);
  const uint64_t end = offset + length;
  const auto attributes = client.call(&Client::get_file_attributes, file->fh);
  SEAMFS_RETURN_IF_ERROR(attributes);
  // Extending freezes the file on all nodes, so it is skipped when it would change nothing.
  if (attributes->size < end) {
    SEAMFS_RETURN_IF_ERROR(client.call(&Client::extend_file, file->fh, end));
  }
  get_mount(request).inodes.record_growth(inode, end);
  return reply_empty(request, Status{});
}

Status handle_lseek(fuse_req_t request, fuse_ino_t /*inode*/, off_t offset, int whence,
                    fuse_file_info* file) {
  const auto find = whence == SEEK_DATA ? find_data : find_hole;
  const auto position = find(get_client(request), file->fh, offset);
  SEAMFS_RETURN_IF_ERROR(position);
  fuse_reply_lseek(request, static_cast<off_t>(*position));
  return {};
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = run_handler<handle_open>;
  operations.create = run_handler<handle_create>;
  operations.read = run_handler<handle_read>;
  operations.write = run_handler<handle_write>;
  operations.fsync = run_handler<handle_fsync>;
  operations.flush = run_handler<handle_flush>;
  operations.release = run_handler<handle_release>;
  operations.fallocate = run_handler<handle_fallocate>;
  operations.lseek = run_handler<handle_lseek>;
}

}  // namespace seamfs
