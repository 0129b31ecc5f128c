#include "client/data/routing/reachability_monitor.h"

#include <set>

namespace seamfs::client {
namespace {

// In units of ServerLink::kLivenessInterval. The second includes two on a new connection, which
// even an overloaded server answers.
constexpr int kFailingIntervalCount = 2;
constexpr int kUnreachableIntervalCount = 5;

}  // namespace

void ReachabilityMonitor::check_links(std::map<TargetId, ServerLink>& links,
                                      const ClusterMap& map) {
  const bool was_isolated = is_isolated();
  std::set<ServerId> servers;
  std::set<ServerId> failing_servers;
  failing_targets_.clear();
  for (const auto& [target, link] : links) {
    const auto entry = map.targets.find(target);
    if (!link.is_in_use() || entry == map.targets.end() || !entry->second.is_up()) continue;
    servers.insert(get_server_id(target));
    if (link.get_unanswered_interval_count() >= kFailingIntervalCount) {
      failing_servers.insert(get_server_id(target));
      failing_targets_.insert(target);
    }
  }
  failing_server_count_ = failing_servers.size();
  working_server_count_ = servers.size() - failing_servers.size();
  recovery_interval_count_ =
      is_isolated() ? kUnreachableIntervalCount : std::max(recovery_interval_count_ - 1, 0);

  unprobed_targets_.clear();
  if (is_isolated()) {
    for (const auto& [id, target] : map.targets) {
      if (target.is_up() && servers.insert(get_server_id(id)).second)
        unprobed_targets_.push_back(id);
    }
  }

  unreachable_targets_.clear();
  for (auto& [target, link] : links) {
    if (!link.is_in_use() || link.get_unanswered_interval_count() < kUnreachableIntervalCount) {
      continue;
    }
    unreachable_targets_.push_back(target);
    // The back-off has grown during the isolation.
    if (was_isolated && !is_isolated()) link.connect();
  }
}

void ReachabilityMonitor::fill_report(wire::DataPathReport& report) const {
  const bool misses_most_servers =
      failing_server_count_ > working_server_count_ + unprobed_targets_.size();
  report.set_is_isolated(misses_most_servers && !unreachable_targets_.empty());
  if (recovery_interval_count_ > 0) return;
  report.mutable_unreachable_targets()->Add(unreachable_targets_.begin(),
                                            unreachable_targets_.end());
}

}  // namespace seamfs::client
