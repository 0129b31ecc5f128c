#pragma once

#include <functional>
#include <map>
#include <set>

#include "server/service/leases/lease_service.h"

namespace seamfs::server {

// Carries out one group's part of the truncations in the map. Each phase can be repeated, by
// this primary or the next, because no session can write to frozen bytes.
class TruncationService {
 public:
  // Called when the group has completed a phase, and again until the map shows the next one.
  // After FREEZING, the truncation's resized_groups has the group if APPLYING will resize it.
  using ProgressHandler = std::function<void(const wire::Truncation&, GroupId)>;

  TruncationService(GroupContext& group, LeaseService& leases, ProgressHandler handle_progress);

  void process_waiters();
  void repeat_progress();
  void reset_finished_phases();

 private:
  struct Phase {
    wire::Truncation truncation;
    bool is_complete = false;
  };

  void report_freeze(wire::Truncation truncation);
  // Returns a task that ends the wait of `inode` in loading_inodes_.
  Task make_resume_task(InodeId inode);
  void apply(const wire::Truncation& truncation);
  // Succeeds if no replica has anything of `inode` to truncate (D7).
  void probe_backups(InodeId inode, Callback<void> callback);
  // Marks the phase as started and returns the callback that completes it.
  Callback<void> start_phase(const wire::Truncation& truncation);

  GroupContext& group_;
  LeaseService& leases_;
  ProgressHandler handle_progress_;
  std::map<InodeId, Phase> started_phases_;
  std::set<InodeId> loading_inodes_;  // Their truncation waits for the index or a saved map.
  std::set<InodeId> lost_inodes_;     // Only a backup has them, and their truncation is repeated.
};

}  // namespace seamfs::server
