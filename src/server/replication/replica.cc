#include "server/replication/replica.h"

#include "shared/common/test_hooks.h"

namespace seamfs::replication {

Replica::Replica(ReplicationContext& context, GroupId group, OutstandingLease old_lease)
    : context_(context), log_(context, group), old_leases_{old_lease} {}

bool Replica::update_view(const wire::Group& group) {
  if (group.epoch() <= view_.epoch()) return false;
  const bool has_same_primary = group.lease_epoch() == view_.lease_epoch();
  view_ = group;
  if (is_holder(group, context_.target)) {
    surplus_revision_ = 0;
    surplus_comparer_.reset();
  } else if (surplus_revision_ == 0 || !has_same_primary) {
    // The primary that has the bytes must also be the one that has read them from its disk.
    surplus_revision_ = std::max(context_.map.revision, group.epoch());
    surplus_comparer_ = std::make_unique<SurplusComparer>(context_, log_, view_);
  }
  if (has_same_primary) {
    if (primary_replica_) primary_replica_->set_group(group);
    return false;
  }

  const bool was_primary = primary_replica_ != nullptr;
  if (was_primary) {
    handover_deadline_ = primary_replica_->get_service_deadline();
    std::exchange(primary_replica_, nullptr)->step_down();
  }
  backup_.reset();
  std::erase_if(old_leases_,
                [this](const auto& lease) { return context_.monitor.has_ended(lease); });
  if (lease_holder_) {
    old_leases_.push_back(context_.monitor.revoke_lease(*lease_holder_, group.epoch()));
    lease_holder_.reset();
  }
  if (group.lease_epoch() != 0 && get_primary(group) == context_.self) {
    primary_replica_ = std::make_unique<PrimaryReplica>(context_, log_, group, old_leases_);
  }
  return was_primary;
}

bool Replica::has_served_recently() const {
  const TimePoint now = context_.runtime.get_time();
  return (primary_replica_ && now < primary_replica_->get_service_deadline()) ||
         now < handover_deadline_;
}

Status Replica::handle_request(TargetId sender, const Route& route,
                               const wire::GroupMessage& request, MessagePayload payload) {
  if (request.has_attach() || request.has_view()) {
    const wire::Group& group = request.has_view() ? request.view() : request.attach().group();
    if (group.id() != route.group || group.primary() != sender || sender == context_.self.target) {
      return make_error(EPROTO, "target={} describes group={} with primary={}", sender, group.id(),
                        group.primary());
    }
    update_view(group);
  }
  if (request.has_attach()) {
    handle_attach(route, request.attach());
  } else if (backup_ && backup_->get_route() == route) {
    return backup_->handle_request(request, std::move(payload));
  } else {
    SEAMFS_COVER("replication.sealed_stream");
    context_.channels.add_message(route).set_is_detached(true);
  }
  return {};
}

void Replica::handle_attach(const Route& route, const wire::Attach& attach) {
  if (primary_replica_ || attach.group().lease_epoch() != view_.lease_epoch() ||
      !is_holder(view_, context_.self.target)) {
    context_.channels.add_message(route).set_is_detached(true);
    return;
  }
  lease_holder_ = get_primary(view_);
  backup_ = std::make_unique<BackupReplica>(context_, log_, view_, route);
  backup_->reply_to_attach(attach, old_leases_);
}

}  // namespace seamfs::replication
