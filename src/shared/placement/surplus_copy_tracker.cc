#include "shared/placement/surplus_copy_tracker.h"

#include "shared/placement/evidence.h"

namespace seamfs {
namespace {

wire::Group record_verification(wire::Group group, Revision verified_revision, Revision revision) {
  group.set_verified_revision(verified_revision);
  if (!group.retained_targets().empty() && verified_revision >= group.verification_revision()) {
    group.clear_retained_targets();
    group.set_epoch(revision);
  }
  return group;
}

}  // namespace

std::vector<wire::Group> SurplusCopyTracker::handle_report(const ClusterMap& map, TargetId sender,
                                                           const wire::GroupReport& report,
                                                           Revision revision) {
  std::vector<wire::Group> changes;
  const auto target = map.targets.find(sender);
  if (target == map.targets.end() || target->second.incarnation() != report.incarnation()) {
    return changes;
  }
  for (const wire::GroupReport::Commit& commit : report.commits()) {
    const auto group = map.groups.find(commit.group());
    if (group == map.groups.end() || !is_report_of_primary(group->second, sender, report)) continue;
    if (commit.is_damaged()) {
      damaged_groups_.insert(commit.group());
      continue;
    }
    damaged_groups_.erase(commit.group());
    if (commit.verified_revision() > group->second.verified_revision() &&
        map.is_fully_replicated(group->second)) {
      changes.push_back(record_verification(group->second, commit.verified_revision(), revision));
    }
  }
  for (const wire::GroupReport::SurplusCopy& copy : report.surplus_copies()) {
    const auto found = map.groups.find(copy.group());
    if (found == map.groups.end() || is_holder(found->second, sender)) continue;
    const bool is_damaged = copy.has_unique_bytes() || damaged_groups_.contains(copy.group());
    if (!is_damaged && found->second.verification_revision() >= copy.revision()) continue;
    wire::Group& group = changes.emplace_back(found->second);
    group.set_verification_revision(revision);
    if (!is_damaged) continue;
    SEAMFS_COVER("manager.copy_retained");
    group.add_retained_targets(sender);
    group.set_epoch(revision);
  }
  return changes;
}

}  // namespace seamfs
