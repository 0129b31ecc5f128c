#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <vector>

#include "shared/common/result.h"
#include "shared/common/types.h"

// Reads from /proc what a FUSE request omits about the system call that caused it. `thread_id` is
// the request's. Its system call is visible only with the permission to trace it, which root has.

namespace seamfs {

struct SystemCall {
  long number = 0;
  std::array<uint64_t, 6> arguments{};
};

// Returns nothing if the call is not visible. An io_uring worker appears as io_uring_enter().
// Without `is_waiting`, the thread may have left the call that sent the request.
std::optional<SystemCall> read_system_call(pid_t thread_id, bool is_waiting);

struct DescriptorState {
  uint64_t inode = 0;
  uint64_t position = 0;  // Before the current call.
};

std::optional<DescriptorState> read_descriptor(pid_t thread_id, int descriptor);

// Returns the soft RLIMIT_FSIZE, unless it is unlimited or /proc hides the thread.
std::optional<uint64_t> read_file_size_limit(pid_t thread_id);

// Returns the name of the thread's program, unless /proc hides the thread. Needs no permission.
std::optional<std::string> read_program_name(pid_t thread_id);

// Returns the uids of the thread's user namespace if it has CAP_CHOWN or CAP_FOWNER there.
std::vector<ByteRange> list_overridden_uids(pid_t thread_id);

// Returns the supplementary groups, unless /proc hides the thread.
std::optional<std::vector<gid_t>> read_groups(pid_t thread_id);

// True if the thread has CAP_DAC_OVERRIDE in a user namespace with our own ID mapping.
bool can_override_permissions(pid_t thread_id);

// True if a fatal signal is ending the thread, which then ignores the reply. Needs no permission.
bool is_thread_killed(pid_t thread_id);

}  // namespace seamfs
