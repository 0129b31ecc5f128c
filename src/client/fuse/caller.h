#pragma once

#include <sys/types.h>

#include <array>
#include <optional>

#include "shared/common/result.h"

// Reads from /proc what a FUSE request omits about the system call that caused it. `thread_id` is
// the request's, and that thread must be waiting for the reply. Its system call is visible only
// with the permission to trace it, which root has.

namespace seamfs {

struct SystemCall {
  long number = 0;
  std::array<uint64_t, 6> arguments{};
};

// Returns nothing if the call is not visible. An io_uring worker appears as io_uring_enter().
std::optional<SystemCall> read_system_call(pid_t thread_id);

struct WriteCall {
  bool is_append = false;
  std::optional<uint64_t> byte_count;  // Of a whole append, if known.
};

// Describes the call that caused a WRITE request at `offset`. If the call or its flags are not
// visible, `has_append_flag`, the descriptor's O_APPEND, decides.
Result<WriteCall> inspect_write_call(pid_t thread_id, uint64_t offset, bool has_append_flag);

// True if a fatal signal is ending the thread, which then ignores the reply. Needs no permission.
bool is_thread_killed(pid_t thread_id);

}  // namespace seamfs
