#pragma once

#include <map>

#include "client/filesystem/inode_cache.h"
#include "shared/cluster/manager_link.h"

namespace seamfs {

struct CallPolicy {
  // The call may be sent under a new session although the previous one has sent it.
  bool is_repeatable = false;
  // If not 0, the call fails when this session ends, even if it has not been sent.
  SessionId required_session = 0;
};

// A client's unanswered calls to the manager. A call keeps its request ID when it is resent, so
// that it takes effect once. Tells `inodes` of each change and each reply.
class ManagerCalls {
 public:
  ManagerCalls(Runtime& runtime, ManagerLink& link, InodeCache& inodes)
      : runtime_(runtime), link_(link), inodes_(inodes) {}

  uint64_t allocate_request_id() { return next_request_id_++; }
  [[nodiscard]] uint64_t get_lowest_pending_id() const;
  [[nodiscard]] bool is_pending(uint64_t request_id) const { return calls_.contains(request_id); }

  // Queues a call for send_queued(). `callback` runs from a deferred task.
  void add(wire::ManagerRequest request, CallPolicy policy,
           Callback<wire::ManagerResponse> callback);
  // Sends the calls that the current connection has not carried.
  void send_queued(SessionId session);
  void handle_reconnect() { first_queued_id_ = 0; }
  // Ignores a response that matches no call.
  void handle_response(wire::ManagerResponse response);
  // Fails the calls that cannot move to a new session, and queues the others again.
  void handle_session_end(const Error& error);
  void fail_all(const Error& error);

 private:
  struct Call {
    wire::ManagerRequest request;
    CallPolicy policy;
    Callback<wire::ManagerResponse> callback;
    bool was_sent = false;
  };

  void complete(uint64_t request_id, Result<wire::ManagerResponse> result);

  Runtime& runtime_;
  ManagerLink& link_;
  InodeCache& inodes_;
  std::map<uint64_t, Call> calls_;
  uint64_t next_request_id_ = 1;
  uint64_t first_queued_id_ = 0;
};

}  // namespace seamfs
