#include <fcntl.h>
#include <unistd.h>

#include <climits>

#include "client/api/batch_read.h"
#include "client/api/open_path.h"
#include "client/api/seek.h"
#include "client/fuse/caller.h"
#include "client/fuse/operations.h"

namespace seamfs {
namespace {

// `send_reply` returns whether the kernel has taken the handle.
template <typename SendReply>
Status open_and_reply(Request& request, InodeId inode, bool is_truncated, fuse_file_info* file,
                      SendReply send_reply) {
  BlockingClient& client = request.mount.client;
  const auto handle = open_inode(client, inode, is_truncated);
  SEAMFS_RETURN_IF_ERROR(handle);
  if (is_truncated) request.mount.inodes.record_size(inode, 0);
  file->fh = *handle;
  // The kernel's page cache writes whole pages, which would overwrite other nodes' bytes (P2).
  file->direct_io = 1;
  if (!send_reply()) std::ignore = client.call(&Client::close, *handle);
  return {};
}

Status handle_open(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  if (request.caller.uid != 0) {  // The kernel does not do this for direct_io.
    SEAMFS_RETURN_IF_ERROR(clear_set_id_bits(request.mount.client, inode, file->flags));
  }
  return open_and_reply(request, inode, (file->flags & O_TRUNC) != 0, file,
                        [&] { return request.reply(fuse_reply_open, file); });
}

Status handle_create(Request& request, fuse_ino_t parent, const char* name, mode_t mode,
                     fuse_file_info* file) {
  const auto created = create_entry(request, parent, name, S_IFREG | (mode & ALLPERMS));
  if (!created && created.error().code == EEXIST && (file->flags & O_EXCL) == 0) {
    // The kernel repeats the open on ESTALE, and then checks the existing file's permissions.
    return make_error(ESTALE, "another node has created {}", name);
  }
  SEAMFS_RETURN_IF_ERROR(created);
  const fuse_entry_param entry = register_entry(request.mount, *created);
  return open_and_reply(request, entry.ino, false, file,
                        [&] { return request.reply(fuse_reply_create, &entry, file); });
}

Status handle_read(Request& request, fuse_ino_t inode, size_t size, off_t offset,
                   fuse_file_info* file) {
  const ByteRange range = get_read_range(offset, size);
  const auto result =
      range.empty() ? ReadResult{} : request.mount.client.call(&Client::read, file->fh, range);
  SEAMFS_RETURN_IF_ERROR(result);
  // A short read into the page cache, for a private mapping, lowers the cached size.
  if (result->length < size) request.mount.inodes.record_size(inode, offset + result->length);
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

// The kernel raises its cached size to `end` only if the request has not been abandoned.
template <typename Value>
bool reply_with_growth(Request& request, InodeId inode, uint64_t end,
                       int (*send)(fuse_req_t, Value), Value value) {
  return request.reply([&](fuse_req_t fuse_request) {
    request.mount.inodes.record_growth(inode, end);
    return send(fuse_request, value);
  });
}

// Returns whether the bytes were appended.
Result<bool> write_or_append(Request& request, InodeId inode, uint64_t offset,
                             std::span<const std::byte> bytes, const fuse_file_info& file) {
  if (file.writepage) return make_error(EIO, "whole pages of a shared mapping are refused");
  MountState& mount = request.mount;
  const pid_t thread_id = request.caller.pid;
  // An append arrives at the kernel's cached size, and RWF_APPEND leaves no other sign.
  const bool has_append_flag = (file.flags & O_APPEND) != 0;
  if (has_append_flag || mount.inodes.is_possible_size(inode, offset)) {
    const auto call = inspect_write_call(thread_id, offset, has_append_flag);
    SEAMFS_RETURN_IF_ERROR(request.check_unanswered());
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

Status handle_write(Request& request, fuse_ino_t inode, const char* data, size_t size, off_t offset,
                    fuse_file_info* file) {
  MountState& mount = request.mount;
  const auto is_appended =
      write_or_append(request, inode, offset, std::as_bytes(std::span(data, size)), *file);
  if (!is_appended || !reply_with_growth(request, inode, offset + size, fuse_reply_write, size)) {
    mount.inodes.record_failed_write(inode, request.caller.pid);
  }
  SEAMFS_RETURN_IF_ERROR(is_appended);
  if (*is_appended) mount.appender.wait_for_next_piece(inode);
  return {};
}

Status handle_fsync(Request& request, fuse_ino_t /*inode*/, int /*is_data_only*/,
                    fuse_file_info* file) {
  return request.mount.client.call(&Client::sync, file->fh);
}

// Comes with every close(), and is the last chance to report lost writes (P7).
Status handle_flush(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  MountState& mount = request.mount;
  Status status = mount.client.call(&Client::sync, file->fh);
  release_process_locks(mount, inode, *file);
  return status;
}

Status handle_release(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  MountState& mount = request.mount;
  mount.appender.release_handle(inode, file->fh);
  release_handle_locks(mount, inode, file->fh);
  return mount.client.call(&Client::close, file->fh);
}

// The store is a log, so no space can be reserved.
Status handle_fallocate(Request& request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                        fuse_file_info* file) {
  if (mode == FALLOC_FL_KEEP_SIZE) return {};
  if (mode != 0) return make_error(EOPNOTSUPP, "fallocate mode {:#x}", mode);
  BlockingClient& client = request.mount.client;
  const uint64_t end = offset + length;
  const auto attributes = client.call(&Client::get_file_attributes, file->fh);
  SEAMFS_RETURN_IF_ERROR(attributes);
  // Extending freezes the file on all nodes, so it is skipped when it would change nothing.
  if (attributes->size < end) {
    SEAMFS_RETURN_IF_ERROR(client.call(&Client::extend_file, file->fh, end));
  }
  reply_with_growth(request, inode, end, fuse_reply_err, 0);
  return {};
}

Status handle_lseek(Request& request, fuse_ino_t /*inode*/, off_t offset, int whence,
                    fuse_file_info* file) {
  const auto find = whence == SEEK_DATA ? find_data : find_hole;
  const auto position = find(request.mount.client, file->fh, offset);
  SEAMFS_RETURN_IF_ERROR(position);
  request.reply(fuse_reply_lseek, static_cast<off_t>(*position));
  return {};
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = run_handler<handle_open>;
  operations.create = run_handler<handle_create>;
  operations.read = run_handler<handle_read, HandlerKind::kQuery>;
  operations.write = run_handler<handle_write>;
  operations.fsync = run_handler<handle_fsync>;
  operations.flush = run_handler<handle_flush>;
  operations.release = run_handler<handle_release>;
  operations.fallocate = run_handler<handle_fallocate>;
  operations.lseek = run_handler<handle_lseek, HandlerKind::kQuery>;
}

}  // namespace seamfs
