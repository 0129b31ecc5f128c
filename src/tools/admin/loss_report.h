#pragma once

#include "tools/admin/admin_connection.h"
#include "tools/admin/health.h"

namespace seamfs {

// Returns a sentence that identifies the disk and states its condition.
std::string describe_disk(const wire::ClusterStatus& status, const wire::WaitingGroup::Disk& disk);

// Adds the missing disks, the remedy for waiting groups, and the accepted losses.
void assess_losses(const wire::ClusterStatus& status, Health& health);

// Returns why `status` may lack a loss that `seamfs accept-loss` would accept a moment later.
std::optional<std::string> find_pending_assessment(const wire::ClusterStatus& status);

// Runs `seamfs accept-loss` and returns its exit status.
Result<int> run_accept_loss(AdminConnection& admin);
// Prints what run_accept_loss() would do now. It sends the manager no change.
Result<int> preview_accept_loss(AdminConnection& admin, const std::filesystem::path& cluster_file);

}  // namespace seamfs
