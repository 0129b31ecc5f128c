#include "manager/service/sessions/session_fence.h"

#include "shared/common/test_hooks.h"

namespace seamfs {

void SessionFence::add_report(const wire::SessionReport::Fence& report, TimePoint now) {
  for (const uint64_t group : report.groups()) {
    fenced_groups_.insert({group, group + 1});
    refusing_groups_.insert({group, group + 1});
  }
  for (const uint64_t group : report.refusing_groups()) {
    if (refusing_groups_.contains_value(group)) continue;
    refusing_groups_.insert({group, group + 1});
    last_refusal_time_ = now;
  }
}

bool SessionFence::is_complete(size_t group_count, Duration renewal_bound, TimePoint now) const {
  if (fenced_groups_.contains({0, group_count})) return true;
  return refusing_groups_.contains({0, group_count}) && SEAMFS_RULE("L5.refusal") &&
         (now > last_refusal_time_ + renewal_bound || !SEAMFS_RULE("L5.refusal_bound"));
}

}  // namespace seamfs
