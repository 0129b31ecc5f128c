#pragma once

#include <sys/types.h>
#include <sys/uio.h>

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

// Returns nothing if the thread is not visible, and the number -1 if it runs or is outside any
// call. An io_uring worker appears as io_uring_enter(). Without `is_waiting`, the thread may have
// left the call that sent the request.
std::optional<SystemCall> read_system_call(pid_t thread_id, bool is_waiting);

// Returns how many write, writev, pwrite and sendfile calls the thread has finished.
std::optional<uint64_t> read_write_call_count(pid_t thread_id);

// Copies `count` values from the thread's memory. Returns none on failure.
template <typename T>
std::vector<T> read_array(pid_t thread_id, uint64_t address, size_t count) {
  std::vector<T> values(count);
  const iovec local{values.data(), count * sizeof(T)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) !=
      static_cast<ssize_t>(local.iov_len)) {
    values.clear();
  }
  return values;
}

struct Mapping {
  ByteRange addresses;
  uint64_t file_offset = 0;
};

// Lists the thread's mappings of the file `path`, in the spelling of /proc.
std::vector<Mapping> list_mappings(pid_t thread_id, std::string_view path);

struct DescriptorState {
  uint64_t inode = 0;
  uint64_t position = 0;  // Before the current call.
};

std::optional<DescriptorState> read_descriptor(pid_t thread_id, int descriptor);

// Returns the soft RLIMIT_FSIZE, unless it is unlimited or /proc hides the thread.
std::optional<uint64_t> read_file_size_limit(pid_t thread_id);

// A thread that waits for a locked page is kUninterruptible. One that /proc hides is kOther.
enum class ThreadState { kRunnable, kUninterruptible, kOther };

// Needs no permission.
ThreadState read_thread_state(pid_t thread_id);

// Returns the uids of the thread's user namespace if it has CAP_CHOWN or CAP_FOWNER there.
std::vector<ByteRange> list_overridden_uids(pid_t thread_id);

// Returns the ID of the thread's process, or 0 if /proc hides the thread.
uint32_t read_process_id(pid_t thread_id);

// Returns the supplementary groups, unless /proc hides the thread.
std::optional<std::vector<gid_t>> read_groups(pid_t thread_id);

// True if the thread has CAP_DAC_OVERRIDE in a user namespace with our own ID mapping.
bool can_override_permissions(pid_t thread_id);

// True if a fatal signal is ending the thread, which then ignores the reply. Needs no permission.
bool is_thread_killed(pid_t thread_id);

}  // namespace seamfs
