#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <vector>

#include "client/data/data_client.h"

namespace seamfs {

// One WRITE request. The kernel splits a call after 256 pages or segments.
struct WritePiece {
  InodeId inode = 0;
  HandleId handle = 0;
  int open_flags = 0;
  pid_t thread_id = 0;
  uint64_t kernel_offset = 0;  // Stale for an append, but consecutive within a call.
  std::span<const std::byte> bytes;
  bool follows_own_piece = false;  // As in KernelSize::WriteEvidence.
};

// The last two may each be a positioned write or one with RWF_APPEND. kAmbiguous may fill a hole:
// the caller is not visible, or has asked for a positioned write of these bytes. kPossibleAppend
// must be at the end of the file.
enum class WriteKind { kPositioned, kAppend, kAmbiguous, kPossibleAppend };

struct WriteCall {
  struct Segment {  // As iovec, in the caller's address space.
    uint64_t address = 0;
    uint64_t length = 0;
  };

  WriteKind kind = WriteKind::kAmbiguous;
  std::optional<uint64_t> byte_count;  // Of a whole append, if known.
  std::vector<Segment> segments;       // Likewise.
  // Of an append of several pieces, if known. It differs in the thread's next call.
  std::optional<uint64_t> call_index;

  // Returns whether the kernel ends the append after `kernel_range`, the range of its pieces so
  // far, because of RLIMIT_FSIZE or an unreadable address. No request reports that.
  [[nodiscard]] bool ends_short(pid_t thread_id, ByteRange kernel_range) const;
};

// Describes the system call that caused `piece`, from /proc. Without `is_caller_waiting`, the
// thread may have left that call. If nothing proves the kind, O_APPEND makes it an append.
WriteCall inspect_write_call(const WritePiece& piece, bool is_caller_waiting);

}  // namespace seamfs
