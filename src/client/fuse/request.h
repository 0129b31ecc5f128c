#pragma once

#include <absl/functional/function_ref.h>
#include <fuse_lowlevel.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "client/filesystem/client.h"
#include "client/fuse/kernel/kernel_size.h"
#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

struct MountState;

// The manager, which is in the same program, defines seamfs::Request.
inline namespace fuse_client {

// A FUSE request while its handler runs. Sends at most one reply. Thread-safe.
class Request {
 public:
  explicit Request(fuse_req_t request);

  MountState& mount;
  const fuse_ctx caller;
  const RequestOrigin origin;
  bool has_flushed_files = false;  // For get_process(). Only the handler uses it.

  // Calls `send(request, arguments...)` with a fuse_reply_* function, unless a reply has been
  // sent. Returns whether the kernel has taken this one.
  template <typename Send, typename... Arguments>
  bool reply(Send send, Arguments... arguments) {
    auto* const request = take_request();
    return request != nullptr && send(request, arguments...) == 0;
  }

  // Names the calling thread only if /proc hides its process.
  [[nodiscard]] CallingProcess get_process() const;
  // Fails with EINTR if a reply has been sent. The caller may then have left its system call, so
  // what was read about that call is valid only if this succeeds afterwards.
  Status check_unanswered();
  // Returns a token that any signal to the caller stops.
  std::stop_token watch_interrupts();
  // Returns a token that a reply stops. Before the handler's own, that means an abandoned request.
  std::stop_token watch_reply();

 private:
  fuse_req_t take_request();

  std::mutex mutex_;
  fuse_req_t request_;  // Null once taken, because a reply frees it.
  std::optional<std::stop_source> interruption_;
  std::optional<std::stop_source> reply_source_;
};

}  // namespace fuse_client

// A query changes nothing, so it needs no order with abandoned requests. A control request changes
// handles or locks, but no bytes or names. A rename also changes a directory other than its inode.
enum class HandlerKind { kChange, kRename, kControl, kQuery };

// Lets a killed process exit while its request is blocked. The kernel waits for the reply even
// then, and reports only a request's first signal, so a thread polls the callers of slow requests.
// Such a request is abandoned: it fails with EINTR, and its handler runs on. Thread-safe.
class RequestTable {
 public:
  RequestTable();

  // Returns the ID for erase(). A change first waits for the abandoned changes of `inode`, so that
  // no change takes effect after one that began later.
  uint64_t insert(Request& request, InodeId inode, HandlerKind kind);
  void erase(uint64_t id);
  // Waits for the earlier abandoned requests that may change a name in `directory`.
  void wait_for_name_changes(const Request& request, InodeId directory);
  // True if the caller of a request holds the kernel's lock of `directory`, or that of renames.
  [[nodiscard]] bool has_running_change(InodeId directory);
  // Waits for the abandoned changes of any file that began under the lock of `lock_request_id`.
  void wait_for_guarded_changes(const Request& request, std::optional<uint64_t> lock_request_id);

 private:
  struct Entry {
    Request* request = nullptr;
    InodeId inode = 0;
    HandlerKind kind = HandlerKind::kChange;
    bool is_abandoned = false;
  };

  void wait_for_changes(std::unique_lock<std::mutex>& lock, const Request& request,
                        absl::FunctionRef<bool(const Entry&)> matches);
  void poll_callers(const std::stop_token& stop_token);
  void abandon_request(uint64_t id);

  std::mutex mutex_;
  std::condition_variable_any abandoned_request_ended_;
  std::map<uint64_t, Entry> entries_;
  size_t abandoned_count_ = 0;
  uint64_t next_id_ = 0;
  std::jthread thread_;
};

}  // namespace seamfs
