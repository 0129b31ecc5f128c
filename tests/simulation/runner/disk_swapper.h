#pragma once

#include <map>
#include <optional>
#include <set>

#include "simulation/cluster/cluster_operator.h"
#include "simulation/model/history.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {

struct StoredDisk {
  DiskImage image;
  std::vector<Version> versions;  // By group.
  std::map<stripe::StripeAddress, stripe::FragmentShape> fragments;
  std::vector<ReferencedRanges> referenced_stripes;  // By group.
  std::map<StripeSetId, Version> watermarks;
};

// Opens a copy of `image` outside the cluster.
StoredDisk read_disk_image(const DiskImage& image, const ClusterOptions& options);

// The server disk faults of `--mode beyond`: while the workload runs, any number of servers
// restart late, on blank disks, on old copies of their disks, or on disks that were removed
// earlier. It destroys no disk, so the cluster must lose nothing.
//
// It stays where the nodes can tell: while a disk is old without being older than the commit
// point in the metadata store, no other disk is old.
class DiskSwapper {
 public:
  explicit DiskSwapper(SimulatedCluster& cluster)
      : cluster_(cluster), random_(cluster.get_random()), operator_(cluster) {}

  void start_swaps(Duration mean_interval);
  // Starts the servers that are still stopped.
  void stop_swaps();
  // Mounts the disks that the status names, one at a time, until the cluster is fully redundant.
  // For an undecodable stripe, it replaces the old copies of disks by those with its fragments.
  void return_missing_disks();
  // Records the bytes that may have lacked more fragments than parity replaces, until now.
  void record_missing_fragments(History& history) const;

 private:
  enum class Age { kCurrent, kDetectablyOld, kUndetectablyOld };

  void schedule_swap(Duration mean_interval);
  void swap_disks();
  void swap_disk(TargetId target);
  void store_disk(TargetId target);
  void find_incomplete_stripes();
  [[nodiscard]] Age get_age(TargetId target, const StoredDisk& disk) const;
  // Returns the group for which it has mounted a disk.
  std::optional<GroupId> return_disk_of_group(const std::vector<wire::WaitingGroup>& groups,
                                              Age max_age);
  bool return_disk(GroupId group, const wire::WaitingGroup::Disk& missing, Age max_age);
  bool return_disks_of_stripe(uint32_t corrupt_count);
  bool complete_stripe(const stripe::StripeAddress& address,
                       const std::map<TargetId, StoredDisk>& mounted_disks, uint32_t corrupt_count);
  [[nodiscard]] bool has_other_undetectably_old_disk(
      TargetId target, const std::map<TargetId, StoredDisk>& mounted_disks) const;
  void return_disk_of_set();
  void mount_disk(TargetId target, DiskImage image);
  void replace_disk(TargetId target, DiskImage image);
  void start_server(size_t index);

  SimulatedCluster& cluster_;
  Random& random_;
  ClusterOperator operator_;
  std::map<TargetId, std::vector<StoredDisk>> stored_disks_;  // Copies and removed disks.
  std::map<TargetId, Age> old_targets_;                       // Since the last full replication.
  std::set<ServerId> swapped_servers_;                        // The same.
  std::optional<Duration> parity_excess_time_;
  std::vector<IncompleteStripe> incomplete_stripes_;
  Duration rejoin_deadline_{};
  bool is_stopped_ = false;
};

// Returns the targets of a server, or of all servers.
std::vector<TargetId> list_targets(const SimulatedCluster& cluster,
                                   std::optional<size_t> server = {});

}  // namespace seamfs::simulation
