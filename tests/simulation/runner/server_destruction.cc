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
  const auto may_lose_commit = [&](const auto& entry) {
    return std::ranges::count_if(entry.second.in_sync(), [&](const wire::Member& member) {
             return !destroyed.contains(get_server_id(member.target()));
           }) <= entry.second.max_lagging_count();
  };
  for (int attempt = 0; attempt < 100 && destroyed.size() < count; ++attempt) {
    const auto entry = destroyed.insert(random_.draw_index(cluster_.get_server_count())).first;
    if (std::ranges::any_of(cluster_.get_map().groups, may_lose_commit)) destroyed.erase(entry);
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
  // The manager cannot tell the loss of most servers from a partition (L11).
  std::erase_if(destroyed,
                [this](size_t server) { return !cluster_.get_server_node(server).is_crashed(); });
  // With exactly half lost, only a peer's report marks one down. A server in no group has no peer.
  const bool is_half_unreported =
      2 * destroyed.size() == cluster_.get_server_count() &&
      std::ranges::all_of(destroyed, [this](size_t server) {
        const auto is_on_server = [server](TargetId id) { return get_server_id(id) == server; };
        return cluster_.get_map().targets.at(server).is_up() &&
               std::ranges::none_of(cluster_.get_map().groups, [&](const auto& entry) {
                 return std::ranges::any_of(entry.second.targets(), is_on_server);
               });
      });
  // A drained server counts toward no majority, so fewer losses can be a majority.
  size_t counted_server_count = 0;
  for (size_t server = 0; server < cluster_.get_server_count(); ++server) {
    if (!cluster_.get_map().targets.contains(server)) continue;
    const wire::Target& target = cluster_.get_map().targets.at(server);
    if (destroyed.contains(server) || !target.is_draining()) ++counted_server_count;
  }
  const bool is_majority_lost = 2 * destroyed.size() > counted_server_count;
  ClusterOperator administrator(cluster_);
  const auto advises_removal = [&administrator] {
    return std::ranges::any_of(
        administrator.get_status().problems(),
        [](const std::string& problem) { return problem.contains("remove-server"); });
  };
  if ((is_majority_lost || is_half_unreported) && advises_removal()) {
    for (const size_t server : destroyed) {
      wire::ManagerRequest request;
      request.mutable_remove_server()->set_server(server);
      for (int attempt = 0; attempt < 30 && !cluster_.get_map().targets.at(server).is_out();
           ++attempt) {
        cluster_.send_admin_request(request);
        cluster_.run_for(1s);
      }
    }
    cluster_.run_for(30s);
  }
  if (!std::ranges::all_of(administrator.list_waiting_groups(),
                           &wire::WaitingGroup::is_best_complete)) {
    return make_violation("a group with an intact replica reports a loss");
  }
  administrator.accept_loss();
  return {};
}

}  // namespace seamfs::simulation
