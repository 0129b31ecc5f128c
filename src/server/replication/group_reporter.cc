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
    if (!context_.map.is_fully_replicated(view) || has_lost_history(view, state)) {
      wire::GroupReport::Copy& copy = *report.add_copies();
      copy.set_group(id);
      encode_copy_state(state, copy.mutable_state());
    }
    if (replica.get_surplus_revision() != 0 && !has_lost_history(view, state)) {
      wire::GroupReport::SurplusCopy& copy = *report.add_surplus_copies();
      copy.set_group(id);
      copy.set_revision(replica.get_surplus_revision());
    }
  }
  context_.send_to_manager(std::move(request));
}

}  // namespace seamfs::replication
