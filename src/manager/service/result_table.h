#pragma once

#include <map>

#include "manager/service/control_state.h"

namespace seamfs {

// The replies to namespace calls that changed something. Each is committed with its change, so a
// call that is resent, also to a new leader, takes effect once.
class ResultTable {
 public:
  explicit ResultTable(ControlState& state) : state_(state) {}

  void load_result(const metadata::ResultRecord& record);

  // Returns the saved reply to `request`, or nullptr. Fails with EAGAIN if there is none and the
  // session has no room for another.
  Result<const wire::NamespaceReply*> find_result(const wire::ManagerRequest& request);
  // Also discards results that the client has received.
  void save_result(SessionId session, uint64_t request_id, const wire::NamespaceReply& reply);
  // Discards the results of sessions that have ended. Called periodically.
  void collect_garbage();

 private:
  struct SessionResults {
    uint64_t lowest_pending_request_id = 0;
    std::map<uint64_t, wire::NamespaceReply> replies;
  };

  void discard_oldest_result(SessionId session, SessionResults& results);

  ControlState& state_;
  std::map<SessionId, SessionResults> sessions_;
};

}  // namespace seamfs
