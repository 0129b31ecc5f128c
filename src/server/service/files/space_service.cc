#include "server/service/files/space_service.h"

#include <algorithm>

#include "shared/protocol/conversions.h"

namespace seamfs::server {

// A reservation covers stripes, so bytes that may still become one take only unreserved space.
SpaceAccount SpaceService::select_account(const Request& request) const {
  const wire::DataRequest& message = request.message;
  const bool may_become_stripe =
      message.flush().may_become_stripe() || message.space_grant().may_become_stripe();
  return !may_become_stripe && group_.server.map.reserved_inodes.contains(message.inode())
             ? message.inode()
             : kUnreservedAccount;
}

SpaceDemand SpaceService::make_demand(const Request& request) const {
  return make_space_demand(select_account(request), request.get_inode(), request.extents);
}

bool SpaceService::prepare_flush(Request& request) {
  if (!request.message.has_flush() || count_inline_bytes(request.extents) == 0) return true;
  if (is_waiting_) return false;
  Replicator& replicator = group_.server.replicator;
  const SpaceDemand demand = make_demand(request);
  if ((request.has_awaited_space && is_refused_) ||
      replicator.check_space(group_.id, demand) != SpaceVerdict::kUnknown) {
    return true;
  }
  request.has_awaited_space = true;
  is_waiting_ = true;
  replicator.request_space(group_.id, demand, group_.scope.bind([this](const Status& status) {
    is_waiting_ = false;
    is_refused_ = !status && status.error().code == ENOSPC;
    group_.schedule_advance();
  }));
  return false;
}

Status SpaceService::check_flush(const Request& request) const {
  const SpaceDemand demand = make_demand(request);
  if (demand.byte_count == 0) return {};
  const ServerContext& server = group_.server;
  if (server.replicator.check_space(group_.id, demand) != SpaceVerdict::kAdmitted) {
    return make_error(ENOSPC, "a target of group={} is full, or its free space is reserved",
                      group_.id);
  }
  if (server.ledger.is_granted({group_.id, demand.inode}, demand.range, demand.byte_count)) {
    return {};
  }
  return check_collection(count_inline_bytes(request.extents));
}

Status SpaceService::check_collection(uint64_t byte_count) const {
  constexpr uint64_t kMinRefusedBytes = 16 * kKiB;
  const ServerContext& server = group_.server;
  const auto awaits_space = [&server](const auto& entry) {
    const wire::StripeSet& set = entry.second;
    return set.is_reclaiming() && !set.is_retired() &&
           (std::ranges::count(set.members(), 0U, &wire::StripeSet::Member::weight) > 0 ||
            !server.store.get_space().is_above(TargetSpace::Limit::kBalancing));
  };
  if (byte_count < kMinRefusedBytes || std::ranges::none_of(server.map.stripe_sets, awaits_space)) {
    return {};
  }
  return make_error(ENOSPC, "target {} awaits the collection of stripes", server.target);
}

void SpaceService::handle_grant_request(Request request) {
  const wire::SpaceGrantRequest& message = request.message.space_grant();
  if (!message.is_renewal()) {
    if (const Status status = check_collection(message.byte_count()); !status) {
      return request.fail(status.error());
    }
  }
  const InodeId inode = request.get_inode();
  const SpaceLedger::GrantRequest grant{request.get_session(), select_account(request),
                                        decode_range(message.range()), message.byte_count()};
  group_.server.replicator.update_grant(group_.id, inode, grant,
                                        [request = std::move(request)](const Status& status) {
                                          if (status) return request.respond();
                                          // After ECANCELED the client resends the request to the
                                          // next primary.
                                          if (status.error().code != ECANCELED)
                                            request.fail(status.error());
                                        });
}

}  // namespace seamfs::server
