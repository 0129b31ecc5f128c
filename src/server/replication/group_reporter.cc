#include "server/replication/group_reporter.h"

namespace seamfs::replication {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(500);

}  // namespace

void GroupReporter::send_report_if_due(const std::map<GroupId, Replica>& replicas) {
  const TimePoint now = context_.runtime.get_time();
  if (now < next_report_time_) return;
  next_report_time_ = now + kReportInterval;

  wire::ManagerRequest request;
  wire::GroupReport& report = *request.mutable_group_report();
  report.set_revision(context_.map.revision);
  report.set_incarnation(context_.self.incarnation);
  const DiskId disk_id = context_.map.targets.at(context_.target).disk_id();
  for (const auto& [id, replica] : replicas) {
    const PrimaryReplica* primary = replica.get_primary_role();
    if (primary != nullptr) {
      wire::GroupReport::Commit& commit = *report.add_commits();
      commit.set_group(id);
      encode_version(replica.get_log().get_state().committed_version, commit.mutable_version());
      primary->fill_verification(commit);
    }
    CopyState state = replica.get_log().get_state();
    state.has_corrupt_chunk = primary != nullptr && primary->is_blocked_by_damage();
    const wire::Group& view = replica.get_view();
    // Unlike the view, the map also has the changes of gaps within an epoch.
    const auto group = context_.map.groups.find(id);
    if (!context_.map.is_fully_replicated(view) || has_lost_history(view, state) ||
        (group != context_.map.groups.end() && awaits_disk(group->second, disk_id))) {
      wire::GroupReport::Copy& copy = *report.add_copies();
      copy.set_group(id);
      encode_copy_state(state, copy.mutable_state());
    }
    if (replica.get_surplus_revision() != 0 && !has_lost_history(view, state)) {
      wire::GroupReport::SurplusCopy& copy = *report.add_surplus_copies();
      copy.set_group(id);
      copy.set_revision(replica.get_surplus_revision());
      copy.set_has_unique_bytes(replica.has_surplus_verdict(SurplusComparer::Verdict::kUnique));
    }
  }
  context_.send_to_manager(std::move(request));
}

}  // namespace seamfs::replication
