#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <functional>
#include <future>
#include <mutex>

#include "shared/common/file_descriptor.h"
#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// Reads and writes /dev/fuse for libfuse, and adds what libfuse 3.14 cannot express: the order of
// requests, newer capabilities, and SYNCFS, which arrives as FSYNCDIR with handle 0. Thread-safe.
class DeviceFilter {
 public:
  // Call after fuse_session_mount(). The session's user data must be the MountState of this object.
  // A worker calls `on_connection_end` once, when the kernel has ended or aborted the connection.
  Status install(fuse_session* session, bool is_read_only, std::function<void()> on_connection_end);

  // True once the kernel has taken a successful reply to INIT.
  [[nodiscard]] bool is_initialized() const { return is_initialized_; }
  // True from before the call of `on_connection_end`.
  [[nodiscard]] bool has_connection_ended() const { return has_connection_ended_; }
  // Returns the ID of the request that this thread handles.
  static uint64_t get_request_id();
  // Returns whether the kernel held an inode lock when it sent that request.
  static bool has_inode_lock();
  // The kernel sends the pieces of an asynchronous write without waiting. If this thread's request
  // was sent under an inode lock, waits for the earlier such requests of that inode.
  static void wait_for_earlier_requests();
  // Lets the next of those requests run. Does nothing when repeated.
  void finish_request();

 private:
  struct LastRequest {
    uint64_t request_id = 0;
    std::future<void> finished;
  };

  ssize_t read_request(int device, void* buffer, size_t size);
  ssize_t try_read_request(int device, void* buffer, size_t size);
  ssize_t write_reply(int device, iovec* parts, int part_count);

  uint64_t requested_flags_ = 0;
  std::atomic<bool> is_initialized_ = false;
  std::atomic<bool> has_connection_ended_ = false;
  std::function<void()> on_connection_end_;
  FileDescriptor epoll_;
  std::mutex read_mutex_;
  std::mutex order_mutex_;
  absl::flat_hash_map<InodeId, LastRequest> last_requests_;
};

}  // namespace seamfs
