#pragma once

#include "manager/service/files/quota_meter.h"

namespace seamfs {

// The namespace calls on quotas (M15). They may fail with kCacheMiss, and have no effect if they
// fail.
class QuotaService {
 public:
  QuotaService(ControlState& state, InodeTable& inodes, const ReservationTable& reservations,
               QuotaMeter& meter)
      : state_(state), inodes_(inodes), reservations_(reservations), meter_(meter) {}

  Result<wire::NamespaceReply> set_quota(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> assign_project(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> list_quotas(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> get_capacity(const wire::NamespaceRequest& call);
  void fill_status(wire::ClusterStatus& status) const;

 private:
  [[nodiscard]] bool needs_assignment(const metadata::InodeRecord& record,
                                      const metadata::InodeRecord& directory) const;
  void assign_inode(metadata::InodeRecord& record, ProjectId id);
  Status add_quota(const ProjectTable::Project& project, wire::NamespaceReply& reply);

  ControlState& state_;
  InodeTable& inodes_;
  ProjectTable& projects_ = inodes_.get_projects();
  const ReservationTable& reservations_;
  QuotaMeter& meter_;
};

}  // namespace seamfs
