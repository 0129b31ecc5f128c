#pragma once

#include <map>
#include <optional>
#include <set>

#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"

namespace seamfs::client {

// Chooses the receivers of each round of keepalives (L10). Any of them may be down, or cut off from
// the manager as the client is.
class KeepaliveTargets {
 public:
  void record_batch(TargetId sender, bool is_keepalive_relayed);
  std::set<TargetId> select_targets(Runtime& runtime, const ClusterMap& map);

 private:
  std::optional<TargetId> last_heard_target_;
  std::optional<TargetId> relaying_target_;  // Since the last round.
  std::set<ServerId> tried_servers_;
};

// Returns, for each primary in `failing_targets`, the other targets that share a group with it and
// are not failing. Those answer its heartbeats, and so can tell it that the session is live (L9).
std::map<TargetId, std::set<TargetId>> select_relay_targets(
    const ClusterMap& map, const std::set<TargetId>& failing_targets);

}  // namespace seamfs::client
