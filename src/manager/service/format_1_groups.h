#pragma once

#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/common/disk_id.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// A member of format 1, with an incarnation up to `max_incarnation`, names only its server, which
// kept the group on any one of its disks. Returns the groups whose member changes now that
// `heartbeat`, the first of a process, lists each disk's groups.
std::vector<wire::Group> locate_format_1_members(const ClusterMap& map,
                                                 const wire::ServerHeartbeat& heartbeat,
                                                 uint64_t max_incarnation, Revision revision);

// True if a target or member of `server` names `disk_id`, or may stand for it since format 1.
bool may_refer_to_disk(const ClusterMap& map, ServerId server, DiskId disk_id);

}  // namespace seamfs
