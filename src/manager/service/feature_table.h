#pragma once

#include <set>

#include "manager/service/control_state.h"

namespace seamfs {

// Enables kFormat3Feature once the servers support it, and knows which peers still lack it.
class FeatureTable {
 public:
  explicit FeatureTable(ControlState& state) : state_(state) {}

  // Fails with EPROTONOSUPPORT if the heartbeat's sender lacks an enabled feature.
  [[nodiscard]] Status check_heartbeat(const Request& request) const;
  // Fails with EPROTONOSUPPORT if the sender of `request` cannot locate the chunks of `inode`.
  [[nodiscard]] static Status check_layout(const Request& request, const wire::Inode& inode);
  // Records the features of the sender of a request that has succeeded.
  void record_request(const Request& request);
  // Enables the feature if every server that is not out supports it. From that commit on, older
  // managers refuse the head's format, and so cannot lead.
  void enable_supported_features();

  // True if all servers, and the clients of all sessions, can use a layout with spans.
  [[nodiscard]] bool can_issue_spans() const;

 private:
  ControlState& state_;
  // Those that have shown the feature in this term.
  std::set<ServerId> upgraded_servers_;
  std::set<SessionId> upgraded_sessions_;  // Only up to Head.last_format2_session.
};

}  // namespace seamfs
