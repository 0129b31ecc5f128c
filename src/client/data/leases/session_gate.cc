#include "client/data/leases/session_gate.h"

#include <algorithm>
#include <utility>

#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

// The rest of a renewal is given up for clock drift, which is at most 1% on each side.
constexpr int kUsablePercent = 95;
constexpr int kDuePercent = 33;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxClockLag = std::chrono::seconds(1);

}  // namespace

bool SessionGate::try_pass(const FileLayout& layout, ByteRange range) {
  bool is_renewed = true;
  for_each_piece(range,
                 [&](ByteRange piece) { is_renewed &= try_pass(layout.get_group(piece.begin)); });
  return is_renewed;
}

bool SessionGate::try_pass(GroupId group) {
  const TimePoint now = runtime_.get_time();
  Renewal& renewal = renewals_[group];
  if (renewal.hold_count > 0 && SEAMFS_RULE("L13.gate")) return false;
  if (now < renewal.end_time) {
    if (now >= renewal.due_time) renew_if_due(group);
    return true;
  }
  if (!std::exchange(renewal.is_awaited, true)) request_renewal(group, /*is_lazy=*/false);
  return !SEAMFS_RULE("L6");
}

void SessionGate::release_group(GroupId group) {
  if (--renewals_[group].hold_count == 0) resume_waiters();
}

void SessionGate::renew_if_due(GroupId group) {
  if (runtime_.get_time() >= renewals_[group].due_time &&
      lazily_asked_primaries_.insert(router_.get_route(group).primary).second) {
    request_renewal(group, /*is_lazy=*/true);
  }
}

void SessionGate::request_renewal(GroupId group, bool is_lazy) {
  wire::DataRequest request = make_request(group, 0);
  request.mutable_renewal()->set_is_lazy(is_lazy);
  auto handle_reply = [this, group, is_lazy, primary = router_.get_route(group).primary,
                       send_time = runtime_.get_time()](const Result<Reply>& reply) {
    if (reply) apply_renewal(reply->response->renewal(), send_time);
    if (is_lazy) {
      lazily_asked_primaries_.erase(primary);
      return;
    }
    renewals_[group].is_awaited = false;
    if (reply) {
      resume_waiters();
    } else {
      retry_timer_.start(kRetryDelay, [this] { resume_waiters(); });
    }
  };
  router_.submit(scope_, std::move(request), std::move(handle_reply));
}

void SessionGate::apply_renewal(const wire::Renewal& grant, TimePoint send_time) {
  const Duration timeout = std::chrono::milliseconds(grant.timeout_ms());
  if (!SEAMFS_RULE("L6.send_time")) send_time = runtime_.get_time();
  if (grant.wall_time_ns() <= runtime_.get_wall_time_ns() + kMaxClockLag.count()) {
    clock_confirmation_end_ = runtime_.get_time() + timeout;
  }
  for (const GroupId group : grant.groups()) {
    Renewal& renewal = renewals_[group];
    renewal.end_time = std::max(renewal.end_time, send_time + timeout * kUsablePercent / 100);
    renewal.due_time = std::max(renewal.due_time, send_time + timeout * kDuePercent / 100);
  }
}

void SessionGate::resume_waiters() {
  for (Task& task : std::exchange(waiting_tasks_, {})) task();
  on_renewal_();
}

}  // namespace seamfs::client
