#pragma once

#include <map>
#include <set>

#include "manager/service/control_state.h"
#include "shared/placement/evidence.h"
#include "shared/placement/surplus_copy_tracker.h"

namespace seamfs {

// What the manager knows about the groups' histories: commit points (R6), conflicting copies (R7),
// accepted losses (R8) and surplus copies (D8).
class LossTable {
 public:
  explicit LossTable(ControlState& state) : state_(state) {}

  void load_limit(const wire::LossLimit& limit) { *state_.loaded_files.add_loss_limits() = limit; }

  void handle_report(TargetId sender, const wire::GroupReport& report);
  // EAGAIN: a target has not described its copies yet, and nothing was changed.
  // `is_repair_blocked`: a stripe set waits for a rewrite that S6 forbids.
  Result<wire::AcceptLossReply> accept_loss(bool is_repair_blocked);
  Status salvage_files(const wire::SalvageFiles& request);
  // Stores the commit points. Called periodically.
  void save_changes();
  void fill_status(wire::ClusterStatus& status) const;

 private:
  struct Report {
    uint64_t incarnation = 0;
    Revision revision = 0;
    std::map<GroupId, CopyState> copies;
  };

  // Omits a group until every target that is up has reported since its last change.
  [[nodiscard]] std::map<GroupId, CopyTable> collect_degraded_copies() const;
  void record_present_disk(TargetId sender, const wire::GroupReport& report);
  void save_group(const wire::Group& group);

  ControlState& state_;
  std::map<TargetId, Report> reports_;
  SurplusCopyTracker surplus_copies_;
  std::set<GroupId> unsaved_groups_;  // Their commit point in the map is ahead of the stored one.
  TimePoint next_save_time_;
  std::set<std::pair<uint64_t, GroupId>> absent_disks_;  // Those that the groups' gaps name.
  Revision absent_disks_revision_ = 0;
};

// Records that the file has no bytes from `size` on, so that no earlier loss covers them.
void limit_file_loss(ControlState& state, InodeId inode, uint64_t size);

}  // namespace seamfs
