#pragma once

#include <memory>

#include "server/replication/commit/backup_replica.h"
#include "server/replication/commit/primary_replica.h"
#include "server/replication/repair/surplus_comparer.h"

namespace seamfs::replication {

// This target's role in one group: primary, backup of one stream, or neither.
class Replica {
 public:
  // `old_lease` stands for what earlier processes of this target may have granted.
  Replica(ReplicationContext& context, GroupId group, OutstandingLease old_lease);

  // Takes the group's description from the map or from its primary, unless a newer one is known.
  // Returns true if this target has stopped being the primary.
  bool update_view(const wire::Group& group);
  [[nodiscard]] const wire::Group& get_view() const { return view_; }
  [[nodiscard]] const GroupLog& get_log() const { return log_; }
  // Returns the map revision since which this target is known to be no holder, or 0 if it is one.
  [[nodiscard]] Revision get_surplus_revision() const { return surplus_revision_; }
  void save_commit_point() { log_.save_commit_point(); }

  Status handle_request(TargetId sender, const Route& route, const wire::GroupMessage& request,
                        MessagePayload payload);

  // True if this target serves the group, or did so just before an interruption or a handover.
  [[nodiscard]] bool has_served_recently() const;

  // These return null if this target does not have the role.
  [[nodiscard]] PrimaryReplica* get_primary_role() const { return primary_replica_.get(); }
  [[nodiscard]] BackupReplica* get_backup_role() const { return backup_.get(); }
  // Returns null if this target is a holder.
  [[nodiscard]] SurplusComparer* get_surplus_comparer() const { return surplus_comparer_.get(); }
  [[nodiscard]] bool has_surplus_verdict(SurplusComparer::Verdict verdict) const {
    return surplus_comparer_ && surplus_comparer_->get_verdict() == verdict;
  }

 private:
  void handle_attach(const Route& route, const wire::Attach& attach);

  ReplicationContext& context_;
  GroupLog log_;
  wire::Group view_;
  Revision surplus_revision_ = 0;
  std::optional<MemberId> lease_holder_;  // The primary of this lease epoch, once it has attached.
  std::vector<OutstandingLease> old_leases_;
  TimePoint handover_deadline_ = TimePoint::min();  // See has_served_recently().
  std::unique_ptr<PrimaryReplica> primary_replica_;
  std::unique_ptr<BackupReplica> backup_;
  std::unique_ptr<SurplusComparer> surplus_comparer_;
};

}  // namespace seamfs::replication
