#include "client/fuse/write_call.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <vector>

#include "client/fuse/caller.h"

namespace seamfs {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;            // RWF_NOAPPEND, of Linux 6.9.
constexpr uint64_t kMaxCallBytes = 0x7fff'f000;     // Linux shortens a longer write.
constexpr uint64_t kMaxControlBlockCount = 65'536;  // The default of fs.aio-max-nr.
constexpr uint64_t kFilePosition = UINT64_MAX;      // As the offset -1 of pwritev2().
// The system call numbers of 32-bit programs.
#ifdef __x86_64__
constexpr long kCompatIoSubmit = 248;
constexpr long kCompatPwritev2 = 379;
#else  // Arm.
constexpr long kCompatIoSubmit = 246;
constexpr long kCompatPwritev2 = 393;
#endif

using Segment = WriteCall::Segment;

std::vector<Segment> read_segments(pid_t thread_id, bool is_vectored, uint64_t address,
                                   uint64_t count) {
  if (!is_vectored) return {{address, count}};
  return read_array<Segment>(thread_id, address, std::min<uint64_t>(count, IOV_MAX));
}

// The arguments of one write, of which a system call has one or several.
struct WriteArguments {
  uint64_t descriptor = 0;
  std::vector<Segment> segments;
  uint64_t offset = kFilePosition;
  uint64_t flags = 0;

  [[nodiscard]] bool is_append(int open_flags) const {
    return (flags & RWF_APPEND) != 0 ||
           ((open_flags & O_APPEND) != 0 && (flags & kNoAppendFlag) == 0);
  }

  [[nodiscard]] uint64_t get_byte_count() const {
    uint64_t byte_count = 0;
    for (const Segment& segment : segments) byte_count += std::min(segment.length, kMaxCallBytes);
    return std::min(byte_count, kMaxCallBytes);
  }
};

std::vector<WriteArguments> list_aio_writes(pid_t thread_id, const SystemCall& submit) {
  std::vector<WriteArguments> writes;
  const uint64_t count = std::min(submit.arguments[1], kMaxControlBlockCount);
  for (const uint64_t address : read_array<uint64_t>(thread_id, submit.arguments[2], count)) {
    for (const iocb& block : read_array<iocb>(thread_id, address, 1)) {
      const bool is_vectored = block.aio_lio_opcode == IOCB_CMD_PWRITEV;
      if (!is_vectored && block.aio_lio_opcode != IOCB_CMD_PWRITE) continue;
      writes.push_back(
          {block.aio_fildes, read_segments(thread_id, is_vectored, block.aio_buf, block.aio_nbytes),
           static_cast<uint64_t>(block.aio_offset), static_cast<uint64_t>(block.aio_rw_flags)});
    }
  }
  return writes;
}

std::vector<WriteArguments> list_writes(pid_t thread_id, const SystemCall& call) {
  const auto& arguments = call.arguments;
  const auto get_segments = [&](bool is_vectored) {
    return read_segments(thread_id, is_vectored, arguments[1], arguments[2]);
  };
  switch (call.number) {
    case SYS_write:
    case SYS_writev:
      return {{arguments[0], get_segments(call.number == SYS_writev)}};
    case SYS_pwrite64:
    case SYS_pwritev:
      return {{arguments[0], get_segments(call.number == SYS_pwritev), arguments[3]}};
    case SYS_pwritev2:
      return {{arguments[0], get_segments(true), arguments[3], arguments[5]}};
    case SYS_sendfile:
      return {{arguments[0], {{0, arguments[3]}}}};
    case SYS_splice:
    case SYS_copy_file_range: {
      const auto offset = read_array<uint64_t>(thread_id, arguments[3], 1);
      return {{arguments[2], {{0, arguments[4]}}, offset.empty() ? kFilePosition : offset[0]}};
    }
    case SYS_io_submit:
      return list_aio_writes(thread_id, call);
    default:
      return {};
  }
}

// For a call that list_writes() does not know, which is one of io_uring or of a 32-bit program.
bool may_have_append_flag(const SystemCall& call) {
  return call.number < 0 || call.number == SYS_io_uring_enter || call.number == kCompatIoSubmit ||
         (call.number == kCompatPwritev2 && (call.arguments[5] & RWF_APPEND) != 0);
}

// An append matches by the bytes of its first piece, and any other write by its range.
bool matches_piece(const WriteArguments& write, const WritePiece& piece, bool is_caller_waiting) {
  const auto descriptor = read_descriptor(piece.thread_id, static_cast<int>(write.descriptor));
  if (!descriptor || descriptor->inode != piece.inode || write.segments.empty()) return false;
  if (!write.is_append(piece.open_flags)) {
    const uint64_t begin = write.offset == kFilePosition ? descriptor->position : write.offset;
    return piece.kernel_offset - begin < write.get_byte_count();
  }
  if (is_caller_waiting) return true;
  const Segment first = write.segments.front();
  const auto expected = piece.bytes.first(std::min<uint64_t>(first.length, piece.bytes.size()));
  return std::ranges::equal(read_array<std::byte>(piece.thread_id, first.address, expected.size()),
                            expected);
}

// Returns the submission entries of the thread's rings, or none if they are not visible. An entry
// stays until the program reuses its slot, so each may be outdated or missing.
std::vector<io_uring_sqe> list_uring_entries(pid_t thread_id) {
  std::vector<io_uring_sqe> entries;
  for (const auto& [addresses, file_offset] : list_mappings(thread_id, "anon_inode:[io_uring]")) {
    if (file_offset != IORING_OFF_SQES) continue;
    const auto ring = read_array<io_uring_sqe>(thread_id, addresses.begin,
                                               addresses.size() / sizeof(io_uring_sqe));
    entries.insert(entries.end(), ring.begin(), ring.end());
  }
  return entries;
}

// True if the caller's memory has the bytes of `piece` at `offset` of `segments`.
bool has_piece_bytes(const WritePiece& piece, const std::vector<Segment>& segments,
                     uint64_t offset) {
  std::span<const std::byte> rest = piece.bytes;
  for (const Segment& segment : segments) {
    const uint64_t skipped_length = std::min(offset, segment.length);
    offset -= skipped_length;
    const auto expected =
        rest.first(std::min<uint64_t>(rest.size(), segment.length - skipped_length));
    if (!std::ranges::equal(read_array<std::byte>(piece.thread_id, segment.address + skipped_length,
                                                  expected.size()),
                            expected)) {
      return false;
    }
    rest = rest.subspan(expected.size());
  }
  return rest.empty();
}

bool is_write_entry(const io_uring_sqe& entry) {
  return entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV ||
         entry.opcode == IORING_OP_WRITE_FIXED;
}

// Compares no bytes, because a program may reuse its vectors once it has submitted them.
bool may_append_to_file(const io_uring_sqe& entry, const WritePiece& piece) {
  if (!is_write_entry(entry) || (entry.rw_flags & RWF_APPEND) == 0) return false;
  if ((entry.flags & IOSQE_FIXED_FILE) != 0) return true;
  const auto descriptor = read_descriptor(piece.thread_id, entry.fd);
  return !descriptor || descriptor->inode == piece.inode;
}

// True if an entry describes `piece` as a positioned write, and none may append to its file. A
// completed entry can match too, because descriptor numbers and buffers are reused. The entry of a
// fixed file names no inode, and that of a splice no bytes.
bool is_positioned_uring_write(const WritePiece& piece) {
  std::vector<io_uring_sqe> entries = list_uring_entries(piece.thread_id);
  if (std::ranges::any_of(
          entries, [&](const io_uring_sqe& entry) { return may_append_to_file(entry, piece); })) {
    return false;
  }
  // The nearest entry usually matches, and each comparison needs system calls.
  std::ranges::sort(entries, {},
                    [&](const io_uring_sqe& entry) { return piece.kernel_offset - entry.off; });
  return std::ranges::any_of(entries, [&](const io_uring_sqe& entry) {
    const bool is_splice = entry.opcode == IORING_OP_SPLICE;
    const bool is_vectored = entry.opcode == IORING_OP_WRITEV;
    if (is_write_entry(entry) ? (entry.rw_flags & RWF_APPEND) != 0 : !is_splice) return false;
    const uint64_t max_length = is_vectored ? kMaxCallBytes : entry.len;
    if (entry.off != kFilePosition && piece.kernel_offset - entry.off >= max_length) return false;
    uint64_t begin = entry.off;
    if ((entry.flags & IOSQE_FIXED_FILE) == 0) {
      const auto descriptor = read_descriptor(piece.thread_id, entry.fd);
      if (!descriptor || descriptor->inode != piece.inode) return false;
      if (begin == kFilePosition) begin = descriptor->position;
    } else if (is_splice || begin == kFilePosition) {
      return false;
    }
    const uint64_t offset = piece.kernel_offset - begin;
    return offset < max_length &&
           (is_splice ||
            has_piece_bytes(
                piece, read_segments(piece.thread_id, is_vectored, entry.addr, entry.len), offset));
  });
}

WriteCall classify_unproven_write(const WritePiece& piece, WriteKind kind) {
  return {(piece.open_flags & O_APPEND) != 0 ? WriteKind::kAppend : kind};
}

}  // namespace

bool WriteCall::ends_short(pid_t thread_id, ByteRange kernel_range) const {
  if (read_file_size_limit(thread_id) == kernel_range.end) return true;
  uint64_t offset = kernel_range.size();
  for (const Segment& segment : segments) {
    if (offset < segment.length) {
      return read_array<std::byte>(thread_id, segment.address + offset, 1).empty() &&
             errno == EFAULT;
    }
    offset -= segment.length;
  }
  return false;
}

WriteCall inspect_write_call(const WritePiece& piece, bool is_caller_waiting) {
  const auto system_call = read_system_call(piece.thread_id, is_caller_waiting);
  if (!system_call) return classify_unproven_write(piece, WriteKind::kAmbiguous);
  // A linked io_uring write with O_DIRECT runs inside any other system call of its thread.
  const bool is_cause = is_caller_waiting && (piece.open_flags & O_DIRECT) == 0 &&
                        system_call->number != SYS_io_submit;
  std::optional<WriteCall> result;
  for (const WriteArguments& write : list_writes(piece.thread_id, *system_call)) {
    if (!is_cause && !matches_piece(write, piece, is_caller_waiting)) continue;
    WriteCall call{WriteKind::kPositioned};
    if (write.is_append(piece.open_flags))
      call = {WriteKind::kAppend, write.get_byte_count(), write.segments};
    if (result && result->kind != call.kind)
      return classify_unproven_write(piece, WriteKind::kPossibleAppend);
    if (result && result->byte_count != call.byte_count) call.byte_count.reset();
    if (result) call.segments.clear();
    result = std::move(call);
  }
  if (result) {
    if (result->byte_count > piece.bytes.size())
      result->call_index = read_write_call_count(piece.thread_id);
    return *std::move(result);
  }
  const bool is_positioned =
      (is_cause && !may_have_append_flag(*system_call)) || is_positioned_uring_write(piece);
  return classify_unproven_write(
      piece, is_positioned ? WriteKind::kAmbiguous : WriteKind::kPossibleAppend);
}

}  // namespace seamfs
