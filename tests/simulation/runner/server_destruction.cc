#include <set>

#include "shared/common/test_hooks.h"
#include "simulation/model/checker.h"
#include "simulation/runner/disk_swapper.h"
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {

using namespace std::chrono_literals;

Status FaultInjector::destroy_servers(size_t count) {
  SEAMFS_COVER("fault.servers_destroyed");
  count = std::min(count, cluster_.get_server_count() - 2);  // A group serves from two servers.
  std::set<size_t> destroyed;
  if (has_bit_rot_) destroyed.insert(choose_damaged_server());
  const auto has_no_replica = [&](const auto& entry) {
    return std::ranges::all_of(entry.second.in_sync(), [&](const wire::Member& member) {
      return destroyed.contains(get_server_id(member.target()));
    });
  };
  for (int attempt = 0; attempt < 100 && destroyed.size() < count; ++attempt) {
    const auto entry = destroyed.insert(random_.draw_index(cluster_.get_server_count())).first;
    if (std::ranges::any_of(cluster_.get_map().groups, has_no_replica)) destroyed.erase(entry);
  }
  for (const size_t server : destroyed) {
    cluster_.print_trace("FAULT destroyed server={}", server);
    cluster_.stop_server(server, StopMode::kPowerLoss);
    for (const TargetId target : list_targets(cluster_, server)) {
      cluster_.get_disk(target).restore_image({});
    }
  }
  restart_cluster(std::nullopt);
  for (const size_t server : destroyed) {
    if (random_.draw_boolean(0.5)) cluster_.stop_server(server, StopMode::kPowerLoss);
  }
  cluster_.run_for(30s);
  ClusterOperator administrator(cluster_);
  if (!std::ranges::all_of(administrator.list_waiting_groups(),
                           &wire::WaitingGroup::is_best_complete)) {
    return make_violation("a group with an intact replica reports a loss");
  }
  administrator.accept_loss();
  return {};
}

}  // namespace seamfs::simulation
