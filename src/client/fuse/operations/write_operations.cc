// Requests that write bytes.
#include <fcntl.h>

#include "client/api/batch_read.h"
#include "client/fuse/hold_point.h"
#include "client/fuse/operations/operations.h"
#include "client/fuse/write_call.h"

namespace seamfs {
namespace {

void record_written_range(MountState& mount, KernelInode& inode, ByteRange range) {
  mount.sizes.record_growth(inode, range.end);
  mount.pages.drop_written_pages(inode, range);
}

// An append at an outdated size raises the cached one to `kernel_end`, beyond the end of the file.
void drop_pages_beyond_end(MountState& mount, const KernelInode& inode, uint64_t kernel_end) {
  if (const uint64_t known_size = inode.size.get_known_size(); known_size < kernel_end) {
    mount.pages.drop_written_pages(inode, {known_size, kernel_end});
  }
}

// An append arrives at the kernel's cached size, and RWF_APPEND leaves no other sign.
Result<WriteCall> classify_write(Request& request, const WritePiece& piece,
                                 const KernelSize::WriteEvidence& evidence) {
  if (evidence.follows_failed_piece) {
    return make_error(ESTALE, "the piece before offset={} has failed", piece.kernel_offset);
  }
  if (!evidence.may_be_append && (piece.open_flags & O_APPEND) == 0) {
    return WriteCall{WriteKind::kPositioned};
  }
  wait_at_hold_point("write_inspection");
  WriteCall call = inspect_write_call(piece, evidence.is_locked);
  SEAMFS_RETURN_IF_ERROR(request.check_unanswered());
  return call;
}

// Writes only into a hole. Otherwise the kernel gets the true size, so that the retry of an append
// moves there and the retry of a positioned write is unambiguous.
Status write_without_loss(MountState& mount, KernelInode& inode, const WritePiece& piece) {
  if (piece.kernel_offset >= kMaxFileBytes) {
    const auto attributes = mount.sizes.query_attributes(inode);
    SEAMFS_RETURN_IF_ERROR(attributes);
    if (attributes->is_size_lower_bound) {
      return make_error(EIO, "inode={} may have lost its end; truncate it to append", inode.id);
    }
    const int code = attributes->size == kMaxFileBytes ? EFBIG : ESTALE;
    SEAMFS_RETURN_IF_ERROR(mount.sizes.lower_size(inode));
    return make_error(code, "offset={} is not below the maximum file size", piece.kernel_offset);
  }
  Status status = mount.appender.write_into_hole(piece);
  if (status || status.error().code != EEXIST) return status;
  SEAMFS_RETURN_IF_ERROR(mount.sizes.query_attributes(inode));
  return make_error(ESTALE, "inode={} has grown beyond offset={}", inode.id, piece.kernel_offset);
}

// Only at the end of the file do an append and a positioned write have the same effect.
Status check_file_end(MountState& mount, KernelInode& inode, uint64_t offset) {
  const auto attributes = mount.sizes.query_attributes(inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  if (attributes->size == offset) return {};
  return make_error(ESTALE, "the size of inode={} is no longer {}", inode.id, offset);
}

// Returns the range of the piece in the file, which is empty if a truncate has removed it.
Result<ByteRange> write_piece(MountState& mount, KernelInode& inode, const WritePiece& piece,
                              const WriteCall& call) {
  if (call.kind == WriteKind::kAppend) return mount.appender.append_piece(piece, call);
  if (call.kind != WriteKind::kPositioned) inode.size.expect_unproven_writes();
  if (call.kind == WriteKind::kPossibleAppend) {
    SEAMFS_RETURN_IF_ERROR(check_file_end(mount, inode, piece.kernel_offset));
  }
  SEAMFS_RETURN_IF_ERROR(call.kind == WriteKind::kPositioned
                             ? mount.client.write(piece.handle, piece.kernel_offset, piece.bytes)
                             : write_without_loss(mount, inode, piece));
  // No FSYNC request follows a write with O_DSYNC, or with O_SYNC, which includes that bit.
  if ((piece.open_flags & O_DSYNC) != 0) {
    SEAMFS_RETURN_IF_ERROR(mount.client.call(&Client::sync, piece.handle));
  }
  return ByteRange{piece.kernel_offset, piece.kernel_offset + piece.bytes.size()};
}

Status handle_write(Request& request, fuse_ino_t inode_id, const char* data, size_t size,
                    off_t offset, fuse_file_info* file) {
  if (file->writepage) return make_error(EIO, "whole pages of a shared mapping are refused");
  MountState& mount = request.mount;
  const auto inode = mount.inodes.get_inode(inode_id);
  remove_set_id_bits(request, inode->id);
  // No request reports an fcntl() that sets this flag.
  if ((file->flags & O_DIRECT) != 0) inode->size.expect_unproven_writes();
  WritePiece piece{inode_id,
                   file->fh,
                   file->flags,
                   request.caller.pid,
                   static_cast<uint64_t>(offset),
                   std::as_bytes(std::span(data, size))};
  uint64_t end = offset + size;
  auto evidence = inode->size.start_write(request.origin, file->fh, {piece.kernel_offset, end});
  piece.follows_own_piece = evidence.follows_own_piece;
  if (evidence.may_be_append && mount.appender.is_next_piece(piece)) evidence.is_locked = true;
  if (evidence.is_locked) inode->permissions.record_locked_request();

  const auto call = classify_write(request, piece, evidence);
  // Earlier replies belong to calls that have ended, so no READ needs to wait for this one.
  if (call && call->byte_count == size && evidence.is_locked) inode->size.record_locked_request();
  const auto file_range =
      call ? write_piece(mount, *inode, piece, *call) : std::unexpected(call.error());
  if (file_range && !file_range->empty()) {
    record_written_range(mount, *inode, *file_range);
    end = piece.kernel_offset + file_range->size();
  }
  // An append below the kernel's offset may be the first sign of another node's truncate.
  if (file_range && !file_range->empty() &&
      file_range->end < std::min(end, inode->size.get_known_size())) {
    std::ignore = mount.sizes.query_attributes(*inode);
  }
  // If a piece of an asynchronous call fails, the kernel does not count the others.
  if (file_range != ByteRange{piece.kernel_offset, end} || evidence.may_continue_failed_call) {
    mount.sizes.raise_size(*inode);
  }
  if (!file_range && call && call->kind == WriteKind::kPossibleAppend) {
    std::ignore = mount.sizes.lower_size(*inode);  // For the retry.
  }
  if (!call || call->kind != WriteKind::kPositioned) {
    inode->size.record_append_piece(end, !file_range);
  }
  wait_at_hold_point("write");
  if (file_range) mount.sizes.prepare_write_reply(*inode, end);
  const bool is_answered = request.reply([&](fuse_req_t fuse_request) {
    if (!file_range) {
      inode->size.finish_write();
      drop_pages_beyond_end(mount, *inode, piece.kernel_offset);  // The end of the earlier pieces.
      return fuse_reply_err(fuse_request, file_range.error().code);
    }
    inode->size.record_write_reply(request.origin, end, evidence.is_locked);
    drop_pages_beyond_end(mount, *inode, end);
    return fuse_reply_write(fuse_request, end - piece.kernel_offset);
  });
  if (!is_answered || !file_range) inode->size.record_failed_write(end, !is_answered);
  const bool is_appended = file_range && call->kind == WriteKind::kAppend;
  if (is_appended) mount.appender.start_timeout(inode_id);
  mount.device.finish_request();
  if (is_appended) mount.appender.wait_for_next_piece(inode_id);
  return {};
}

// Returns the number of copied bytes, which is less than that of `range` at the end of the input.
Result<uint64_t> copy_piece(MountState& mount, HandleId input, ByteRange range, KernelInode& inode,
                            HandleId output, uint64_t output_offset) {
  const auto result = mount.client.call(&Client::read, input, range);
  SEAMFS_RETURN_IF_ERROR(result);
  if (result->length == 0) return 0;
  std::vector<std::byte> bytes;
  bytes.reserve(result->length);
  visit_read_result(*result, range.begin, [&](std::span<const std::byte> part) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  });
  SEAMFS_RETURN_IF_ERROR(mount.client.write(output, output_offset, bytes));
  record_written_range(mount, inode, {output_offset, output_offset + bytes.size()});
  return bytes.size();
}

// Without this handler the kernel would copy through its page cache.
Status handle_copy(Request& request, fuse_ino_t output_inode, HandleId output,
                   uint64_t output_offset, HandleId input, ByteRange range) {
  MountState& mount = request.mount;
  const auto inode = record_locked_request(request, output_inode);
  remove_set_id_bits(request, inode->id);
  size_t copied_bytes = 0;
  while (!range.empty()) {
    SEAMFS_RETURN_IF_ERROR(request.check_unanswered());
    const ByteRange piece = get_first_piece(range);
    const auto length =
        copy_piece(mount, input, piece, *inode, output, output_offset + copied_bytes);
    if (copied_bytes == 0) SEAMFS_RETURN_IF_ERROR(length);
    copied_bytes += length.value_or(0);
    if (length != piece.size()) break;
    range.begin = piece.end;
  }
  // The request does not say whether the output has O_DSYNC.
  SEAMFS_RETURN_IF_ERROR(mount.client.call(&Client::sync, output));
  request.reply([&](fuse_req_t fuse_request) {
    if (copied_bytes > 0)
      inode->size.record_write_reply(request.origin, output_offset + copied_bytes, true);
    return fuse_reply_write(fuse_request, copied_bytes);
  });
  return {};
}

}  // namespace

void remove_set_id_bits(Request& request, InodeId inode) {
  BlockingClient& client = request.mount.client;
  if (request.caller.uid == 0 || !client.may_have_set_id_files()) return;
  // This fails only if the session or the file has ended or is sealed, and then so does the change.
  std::ignore = client.call(&Client::remove_set_id_bits, inode);
}

void add_write_operations(fuse_lowlevel_ops& operations) {
  operations.write = run_handler<handle_write>;
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t /*input_inode*/,
                                  off_t input_offset, fuse_file_info* input,
                                  fuse_ino_t output_inode, off_t output_offset,
                                  fuse_file_info* output, size_t length, int /*flags*/) {
    run_handler<handle_copy>(request, output_inode, output->fh, output_offset, input->fh,
                             get_read_range(input_offset, length));
  };
}

}  // namespace seamfs
