#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "shared/common/types.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

struct DiskHealth {
  wire::Target target;
  std::string directory;
  std::string failure;  // Why its server, which runs, does not use it.
  wire::TargetStatistics statistics;
  std::string state;       // up, draining, drained, down or out.
  size_t group_count = 0;  // Groups in which it is an in-sync member.
  size_t stripe_set_count = 0;
  size_t primary_count = 0;
  bool is_awaited = false;  // A group cannot recover without it.
};

// The sums over its disks. It is up if one of them is, and out if all are.
struct ServerHealth {
  std::vector<DiskHealth> disks;
  wire::TargetStatistics statistics;
  std::string state;
  size_t group_count = 0;
  size_t stripe_set_count = 0;
  size_t primary_count = 0;

  // Returns an entry with the server's ID, address, failure domain and incarnation.
  [[nodiscard]] const wire::Target& get_entry() const { return disks.front().target; }
};

struct Health {
  bool is_serving = false;  // Every group accepts reads and writes.
  bool is_fully_replicated = false;
  bool has_differing_replicas = false;
  bool has_accepted_stripe_loss = false;
  bool lacks_backup_copies = false;  // Of the metadata, on the disks that are not draining.
  size_t group_count = 0;
  size_t degraded_group_count = 0;
  size_t moving_group_count = 0;  // Fully replicated, and being copied to another server.
  uint64_t incomplete_stripe_count = 0;
  uint64_t lost_stripe_count = 0;  // In sets with a loss that has not been accepted.
  std::map<ServerId, ServerHealth> servers;
  std::set<ServerId> silent_servers;  // Still marked up.
  std::vector<std::string> problems;  // Each says what is wrong and what to do.
  std::vector<std::string> warnings;  // The same, for conditions that do not affect service yet.
  std::vector<std::string> notes;     // Past events that need no action.

  [[nodiscard]] bool needs_attention() const {
    return !is_serving || !is_fully_replicated || !problems.empty() || !warnings.empty();
  }
};

Health assess_health(const wire::ClusterStatus& status);

}  // namespace seamfs
