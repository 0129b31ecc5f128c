#pragma once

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

}  // namespace seamfs::client
