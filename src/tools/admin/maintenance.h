#pragma once

#include <set>

#include "shared/common/result.h"
#include "tools/admin/health.h"

namespace seamfs {

// True unless the running disks that are not draining have the current metadata backup in three
// failure domains, or in all of theirs.
bool lacks_backup_copies(const wire::ClusterStatus& status);

// Fails if the other disks cannot take the data of the draining ones and of `new_targets`.
Status check_drain(const Health& health, const std::set<TargetId>& new_targets = {});

// True only if the cluster serves, `targets` are draining and hold no data, and other disks have
// the metadata backup. Fails if the drain has been cancelled or cannot complete.
Result<bool> is_drain_complete(const Health& health, const std::set<TargetId>& targets);

// Succeeds only if all data keeps a spare copy while the failure domain is stopped.
Status check_safe_to_stop(const Health& health, const std::string& failure_domain);

// True once a server in maintenance has no fragment that an incomplete stripe relies on (S11).
bool is_ready_for_maintenance(const ServerHealth& server);

// Reports servers that are dead or in maintenance, and drains that cannot complete.
void assess_maintenance(Health& health);

}  // namespace seamfs
