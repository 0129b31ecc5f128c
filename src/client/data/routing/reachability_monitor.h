#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/data/routing/server_link.h"

namespace seamfs::client {

// Tells the targets that this client cannot reach from a fault of its own network (L14).
class ReachabilityMonitor {
 public:
  // Called once per ServerLink::kLivenessInterval.
  void check_links(std::map<TargetId, ServerLink>& links);

  // While this is true, all links must be probed, so that they can be compared.
  [[nodiscard]] bool has_failing_link() const { return failing_server_count_ > 0; }
  [[nodiscard]] const std::set<TargetId>& get_failing_targets() const { return failing_targets_; }
  // True if the client has links to too few servers for that comparison.
  [[nodiscard]] bool needs_more_links() const;
  void fill_report(wire::DataPathReport& report) const;

 private:
  [[nodiscard]] bool is_isolated() const { return failing_server_count_ > working_server_count_; }

  size_t failing_server_count_ = 0;
  size_t working_server_count_ = 0;
  int recovery_interval_count_ = 0;  // Left until links are judged again after an isolation.
  std::set<TargetId> failing_targets_;
  std::vector<TargetId> unreachable_targets_;
};

}  // namespace seamfs::client
