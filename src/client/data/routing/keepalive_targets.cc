#include "client/data/routing/keepalive_targets.h"

#include <utility>
#include <vector>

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

}  // namespace seamfs::client
