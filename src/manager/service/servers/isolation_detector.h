#pragma once

#include <functional>
#include <set>

#include "manager/service/servers/server_registry.h"

namespace seamfs {

// Tells the failure of servers from a partition that cuts this manager off (L11).
class IsolationDetector {
 public:
  IsolationDetector(const ControlState& state, const ServerRegistry& registry)
      : state_(state), registry_(registry) {}

  // Called periodically.
  void update_drained_servers();

  // While this is false, the fault may be this manager's, so silence counts against nobody.
  [[nodiscard]] bool is_in_contact_with_most_servers() const;
  // True if most servers are silent or all are down, which suggests that this manager is cut off.
  [[nodiscard]] bool is_majority_silent() const;
  // True if one server's report may mark another one down.
  [[nodiscard]] bool can_judge_peers() const;

 private:
  using ContactTest = std::function<bool(const RegisteredServer&)>;

  // True if `is_heard` holds for most servers outside the failure domain with the most silent
  // ones, in at least two domains. The fault model covers its loss, however many servers it has.
  [[nodiscard]] bool is_domain_lost(const ContactTest& is_heard) const;
  // True if `is_heard` holds for fewer than half of the servers that are neither out nor drained,
  // and the loss of one failure domain does not explain that.
  [[nodiscard]] bool has_minority_contact(const ContactTest& is_heard) const;

  const ControlState& state_;
  const ServerRegistry& registry_;
  std::set<ServerId> drained_servers_;  // They drain and hold nothing, so no majority counts them.
};

}  // namespace seamfs
