#include "manager/service/servers/witness_tracker.h"

#include <fmt/format.h>

#include "manager/service/servers/server_registry.h"
#include "shared/common/disk_id.h"

namespace seamfs {
namespace {

bool is_retired(const wire::Target& target) {
  return target.is_removed() || (target.is_draining() && target.is_out());
}

void erase_servers(metadata::Head& head, const auto& predicate) {
  auto& servers = *head.mutable_unchecked_servers();
  servers.erase(std::remove_if(servers.begin(), servers.end(), predicate), servers.end());
}

}  // namespace

void WitnessTracker::handle_cold_start() {
  const std::set<ServerId> servers = list_expected_servers();
  state_.head.mutable_unchecked_servers()->Assign(servers.begin(), servers.end());
}

void WitnessTracker::record_heartbeat(const wire::ServerHeartbeat& heartbeat) {
  if (std::ranges::count(state_.head.unchecked_servers(), heartbeat.server()) == 0) return;
  bool has_all_disks = true;
  for (uint32_t index = 0; index < kMaxDisksPerServer; ++index) {
    const auto target = state_.map.targets.find(make_target_id(heartbeat.server(), index));
    if (target == state_.map.targets.end() || is_retired(target->second)) continue;
    const auto report = std::ranges::find_if(heartbeat.targets(), [index](const auto& candidate) {
      return candidate.state() == wire::TargetReport::RUNNING && candidate.disk_index() == index;
    });
    if (report == heartbeat.targets().end()) {
      has_all_disks = false;
    } else if (!matches_disk(target->second.disk_id(), report->disk_id())) {
      state_.head.set_has_replaced_witness(true);
    }
  }
  if (std::ranges::count(heartbeat.targets(), wire::TargetReport::OPENING,
                         &wire::TargetReport::state) != 0) {
    return;
  }
  if (!has_all_disks) state_.head.set_has_replaced_witness(true);
  erase_servers(state_.head, [&heartbeat](ServerId id) { return id == heartbeat.server(); });
}

void WitnessTracker::update_witnesses() {
  metadata::Head& head = state_.head;
  if (!is_state_confirmed()) {
    const std::set<ServerId> expected_servers = list_expected_servers();
    erase_servers(head, [&](ServerId id) { return !expected_servers.contains(id); });
  }
  // A replaced disk is no witness, so the last silent server may be the only one.
  if (head.unchecked_servers_size() > (head.has_replaced_witness() ? 0 : 1)) return;
  head.clear_unchecked_servers();
  head.clear_has_replaced_witness();
}

void WitnessTracker::fill_status(wire::ClusterStatus& status) const {
  if (is_state_confirmed() || state_.get_active_time() < TimePoint(kReconnectTimeout)) return;
  status.add_warnings(fmt::format(
      "The trash does not expire and deletions free no space, because these servers have not "
      "reported since the managers started and may know of a restore: server-{}. Start them, or "
      "retire those that are lost with `seamfs remove-server ADMIN_FILE ID`.",
      fmt::join(state_.head.unchecked_servers(), ", server-")));
}

std::set<ServerId> WitnessTracker::list_expected_servers() const {
  std::set<ServerId> servers;
  for (const auto& [id, target] : state_.map.targets) {
    if (!is_retired(target)) servers.insert(get_server_id(id));
  }
  return servers;
}

}  // namespace seamfs
