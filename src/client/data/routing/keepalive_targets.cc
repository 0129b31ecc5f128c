#include "client/data/routing/keepalive_targets.h"

#include <utility>
#include <vector>

#include "shared/placement/membership.h"

namespace seamfs::client {
namespace {

// Also beside a relay, which notices the loss of its manager only after seconds.
constexpr size_t kFurtherServerCount = 4;

}  // namespace

void KeepaliveTargets::record_batch(TargetId sender, bool is_keepalive_relayed) {
  last_heard_target_ = sender;
  if (is_keepalive_relayed) relaying_target_ = sender;
}

std::set<TargetId> KeepaliveTargets::select_targets(Runtime& runtime, const ClusterMap& map) {
  const std::optional<TargetId> relay = std::exchange(relaying_target_, std::nullopt);
  std::set<TargetId> targets;
  if (relay) targets.insert(*relay);
  if (last_heard_target_) targets.insert(*last_heard_target_);
  std::set<ServerId> drawn_servers;
  while (drawn_servers.size() < kFurtherServerCount) {
    std::vector<TargetId> candidates;
    for (const auto& [id, target] : map.targets) {
      if (!tried_servers_.contains(get_server_id(id))) candidates.push_back(id);
    }
    if (candidates.empty()) {
      if (tried_servers_ == drawn_servers) break;
      tried_servers_ = drawn_servers;
      continue;
    }
    const TargetId target = candidates[runtime.generate_random() % candidates.size()];
    tried_servers_.insert(get_server_id(target));
    drawn_servers.insert(get_server_id(target));
    targets.insert(target);
  }
  return targets;
}

std::map<TargetId, std::set<TargetId>> select_relay_targets(
    const ClusterMap& map, const std::set<TargetId>& failing_targets) {
  std::map<TargetId, std::set<TargetId>> peers_by_primary;
  if (failing_targets.empty()) return peers_by_primary;
  for (const auto& [id, group] : map.groups) {
    if (group.lease_epoch() != 0 && failing_targets.contains(group.primary())) {
      peers_by_primary.try_emplace(group.primary());
    }
  }
  for (const auto& [id, group] : map.groups) {
    const std::set<TargetId> holders = list_holders(group);
    for (const TargetId holder : holders) {
      const auto entry = peers_by_primary.find(holder);
      if (entry == peers_by_primary.end()) continue;
      for (const TargetId peer : holders) {
        const auto target = map.targets.find(peer);
        if (target != map.targets.end() && target->second.is_up() &&
            !failing_targets.contains(peer)) {
          entry->second.insert(peer);
        }
      }
    }
  }
  return peers_by_primary;
}

}  // namespace seamfs::client
