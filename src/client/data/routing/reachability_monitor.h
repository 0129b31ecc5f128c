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
  void check_links(std::map<TargetId, ServerLink>& links, const ClusterMap& map);

  // While this is true, all links must be probed, so that they can be compared.
  [[nodiscard]] bool has_failing_link() const { return failing_server_count_ > 0; }
  [[nodiscard]] const std::set<TargetId>& get_failing_targets() const { return failing_targets_; }
  // While most links fail, has one target of each running server that the client has no link to.
  [[nodiscard]] const std::vector<TargetId>& get_unprobed_targets() const {
    return unprobed_targets_;
  }
  void fill_report(wire::DataPathReport& report) const;

 private:
  [[nodiscard]] bool is_isolated() const { return failing_server_count_ > working_server_count_; }

  // These count only servers that the map shows as up.
  size_t failing_server_count_ = 0;
  size_t working_server_count_ = 0;
  int recovery_interval_count_ = 0;  // Left until links are judged again after an isolation.
  std::set<TargetId> failing_targets_;
  std::vector<TargetId> unreachable_targets_;
  std::vector<TargetId> unprobed_targets_;
};

}  // namespace seamfs::client
