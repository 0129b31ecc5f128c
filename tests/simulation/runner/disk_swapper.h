#pragma once

#include <map>
#include <optional>
#include <set>

#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {

// The server disk faults of `--mode beyond`: while the workload runs, any number of servers
// restart late, on blank disks, on old copies of their disks, or on disks that were removed
// earlier. It destroys no disk, so the cluster must lose nothing.
//
// It stays where the nodes can tell: while a disk is old without being older than the commit
// point in the map, no other disk is old. With stripes, it changes the disks of no more servers
// than there are parity fragments until the cluster is repaired.
class DiskSwapper {
 public:
  explicit DiskSwapper(SimulatedCluster& cluster)
      : cluster_(cluster), random_(cluster.get_random()), operator_(cluster) {}

  void start_swaps(Duration mean_interval);
  // Starts the servers that are still stopped.
  void stop_swaps();
  // Mounts the disks that the status names, one at a time, until the groups are replicated.
  void return_missing_disks();

 private:
  enum class Age { kCurrent, kDetectablyOld, kUndetectablyOld };
  struct StoredDisk {
    DiskImage image;
    std::vector<Version> versions;  // By group.
  };

  void schedule_swap(Duration mean_interval);
  void swap_disks();
  void swap_disk(TargetId target);
  void store_disk(TargetId target);
  [[nodiscard]] Age get_age(TargetId target, const StoredDisk& disk) const;
  bool return_disk(GroupId group, const wire::WaitingGroup::Disk& missing);
  void start_server(size_t index);

  SimulatedCluster& cluster_;
  Random& random_;
  ClusterOperator operator_;
  std::map<TargetId, std::vector<StoredDisk>> stored_disks_;  // Copies and removed disks.
  std::map<TargetId, Age> old_targets_;                       // Since the last full replication.
  std::set<ServerId> swapped_servers_;                        // The same.
  bool is_stopped_ = false;
};

// Returns the targets of a server, or of all servers.
std::vector<TargetId> list_targets(const SimulatedCluster& cluster,
                                   std::optional<size_t> server = {});

}  // namespace seamfs::simulation
