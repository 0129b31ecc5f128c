#pragma once

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// True if the running in-sync members are in three failure domains. Members share one during a move
// within it, or after a change of the setting.
bool has_separate_domains(const ClusterMap& map, const wire::Group& group);

}  // namespace seamfs
