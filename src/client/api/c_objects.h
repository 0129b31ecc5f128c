#pragma once

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "client/api/blocking_client.h"
#include "client/api/exit_handler.h"
#include "client/api/fork_detector.h"
#include "seamfs/seamfs.h"

// The objects behind the C API's opaque pointers.
// NOLINTBEGIN(readability-identifier-naming)

struct seamfs_file {
  seamfs_client* owner = nullptr;
  seamfs::HandleId handle = 0;
  int flags = 0;
  std::atomic<bool> has_locks = false;
  seamfs::ForkDetector fork_detector;
};

struct seamfs_client {
  std::shared_ptr<seamfs::BlockingClient> client;  // Shared with a running exit handler.
  std::mutex mutex;                                // Guards `files`.
  std::unordered_map<seamfs::HandleId, std::unique_ptr<seamfs_file>> files;
  seamfs::ForkDetector fork_detector;
};

// NOLINTEND(readability-identifier-naming)

namespace seamfs {

// Keeps the message for seamfs_get_error_message() and returns the negative errno.
int report_error(const Error& error);

// The state of a pointer that a C function requires.
struct RequiredPointer {
  template <typename T>
  RequiredPointer(const T* pointer) : is_null(pointer == nullptr) {
    if constexpr (requires { pointer->fork_detector; }) {
      is_inherited = !is_null && pointer->fork_detector.is_inherited();
    }
  }

  bool is_null;
  // A call in the child would write to the parent's connections, and repeat their nonces.
  bool is_inherited = false;
};

// Runs the body of a C function, which returns a Result. Its value is 0 for a Status.
template <typename Body>
int64_t run_c_call(std::initializer_list<RequiredPointer> pointers, Body body) noexcept {
  // A cancellation would unwind a stack that pending requests still refer to.
  int cancel_state = 0;
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
  const absl::Cleanup restore_state = [&] { pthread_setcancelstate(cancel_state, nullptr); };
  try {
    for (const RequiredPointer pointer : pointers) {
      if (pointer.is_null) return report_error({EINVAL, "a required argument is NULL"});
      if (pointer.is_inherited)
        return report_error({EBADF, "the client was created before fork()"});
    }
    if (const Status status = check_clients_running(); !status) return report_error(status.error());
    const auto result = body();
    if (!result) return report_error(result.error());
    if constexpr (std::is_void_v<typename decltype(result)::value_type>) {
      return 0;
    } else {
      return static_cast<int64_t>(*result);
    }
  } catch (const std::bad_alloc&) {
    return -ENOMEM;
  } catch (const std::exception& exception) {
    return report_error({EIO, exception.what()});
  }
}

}  // namespace seamfs
