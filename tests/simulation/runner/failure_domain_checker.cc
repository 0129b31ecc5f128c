#include "simulation/runner/failure_domain_checker.h"

#include <set>

#include "simulation/model/checker.h"

namespace seamfs::simulation {

FailureDomainChecker::FailureDomainChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.add_message_observer([this](const MessageView& /*message*/) {
    const ClusterMap& map = cluster_.get_map();
    if (std::exchange(checked_revision_, map.revision) == map.revision) return;
    for (const auto& [id, group] : map.groups) check_group(group);
  });
}

void FailureDomainChecker::check_group(const wire::Group& group) {
  // An accepted loss leaves one member, and a member that has restarted acknowledges nothing.
  const auto is_running = std::bind_front(&ClusterMap::is_running, &cluster_.get_map());
  if (!status_ || group.in_sync_size() < 2 || !std::ranges::all_of(group.in_sync(), is_running)) {
    return;
  }
  std::set<std::string> domains;
  for (const wire::Member& member : group.in_sync()) {
    domains.insert(cluster_.get_failure_domain(get_server_id(member.target())));
  }
  if (domains.size() >= 2) return;
  status_ = make_violation("an in-sync set is within one failure domain\n  at {}: {}",
                           format_time(cluster_.get_time()), group.ShortDebugString());
}

}  // namespace seamfs::simulation
