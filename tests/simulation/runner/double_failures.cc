// The faults of FaultInjector that hit two servers at once.
#include "shared/common/test_hooks.h"
#include "shared/placement/membership.h"
#include "simulation/runner/disk_swapper.h"
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {

using namespace std::chrono_literals;

std::set<size_t> FaultInjector::prepare_double_failure() {
  const auto& groups = cluster_.get_map().groups;
  std::set<size_t> servers;
  if (!groups.empty() && random_.draw_boolean(0.9)) {
    const wire::Group& group = groups.at(random_.draw_index(groups.size()));
    const auto draw_member = [&] {
      return group.targets(random_.draw_index(group.targets_size()));
    };
    servers.insert(get_server_id(random_.draw_boolean(0.7) ? group.primary() : draw_member()));
    for (int attempt = 0; attempt < 8 && servers.size() < 2; ++attempt) {
      servers.insert(get_server_id(draw_member()));
    }
    const std::string primary_name = get_server_name(get_server_id(group.primary()));
    const std::string laggard_name = get_server_name(get_server_id(draw_member()));
    cluster_.get_fabric().stall_connections(primary_name, laggard_name,
                                            random_.draw_duration(0s, 400ms));
  }
  while (servers.size() < 2) servers.insert(random_.draw_index(cluster_.get_server_count()));
  return servers;
}

void FaultInjector::inject_two_server_crashes() {
  schedule_recovery(random_.draw_duration(0s, 30ms), [this, servers = prepare_double_failure()] {
    for (const size_t server : servers) crash_server(server);
  });
}

bool FaultInjector::can_lose_two_servers() const {
  const ClusterMap& map = cluster_.get_map();
  std::set<ServerId> servers;
  for (const auto& [id, target] : map.targets) {
    if (target.is_up() && !target.is_draining()) servers.insert(get_server_id(id));
  }
  return !has_bit_rot_ && servers.size() >= kMinServerCountForLargeGroups &&
         cluster_.is_fully_replicated() && std::ranges::all_of(map.groups, [](const auto& entry) {
           return entry.second.max_lagging_count() > 0;
         });
}

void FaultInjector::lose_two_servers() {
  SEAMFS_COVER("fault.two_servers_lost");
  const std::set<size_t> servers = prepare_double_failure();
  std::map<TargetId, DiskImage> images;
  for (const size_t server : servers) {
    const uint64_t choice = may_damage_data_ ? random_.draw_index(3) : 0;
    if (choice == 0) continue;
    for (const TargetId target : list_targets(cluster_, server)) {
      images[target] = choice == 1 ? DiskImage() : cluster_.get_disk(target).get_image();
    }
  }
  cluster_.run_for(random_.draw_duration(0s, 30ms));
  for (const size_t server : servers) {
    cluster_.print_trace("FAULT lost server={}", server);
    cluster_.stop_server(server, draw_stop_mode());
    // Some return while the survivors recover, and the others stay away.
    const Duration delay = random_.draw_boolean(0.3) ? random_.draw_duration(0s, 2s) : 1h;
    schedule_recovery(delay, [this, server] { restart_server(server); });
  }
  for (auto& [target, image] : images) cluster_.get_disk(target).restore_image(std::move(image));
}

}  // namespace seamfs::simulation
