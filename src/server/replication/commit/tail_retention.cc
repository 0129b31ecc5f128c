#include "server/replication/commit/tail_retention.h"

#include "shared/common/test_hooks.h"

namespace seamfs::replication {

bool TailRetention::allows_lag() const {
  return state_.context.retained_bytes < state_.context.tail_limits.max_bytes ||
         !SEAMFS_RULE("R1.memory");
}

void TailRetention::trim_tail(absl::FunctionRef<bool(TargetId)> needs_tail) {
  uint64_t& retained_bytes = state_.context.retained_bytes;
  bool awaits_absent_member = false;
  for (const TargetId target : state_.group.targets()) {
    if (!needs_tail(target)) {
      overtaken_targets_.erase(target);
    } else if (!allows_lag() ||
               retained_bytes >= state_.context.tail_limits.max_bytes_for_absent_members ||
               !SEAMFS_RULE("R5.tail")) {
      overtaken_targets_.insert(target);
    } else if (!overtaken_targets_.contains(target)) {
      awaits_absent_member = true;
    }
  }
  const Version committed = state_.tracker.get_committed_version();
  if (!awaits_absent_member) {
    trim_version_ = SEAMFS_RULE("R3.tail") ? state_.tracker.get_replicated_version() : committed;
  }
  state_.log.record_commit(committed, trim_version_);
  retained_bytes -= std::exchange(charged_bytes_, state_.log.get_retained_bytes());
  retained_bytes += charged_bytes_;
}

}  // namespace seamfs::replication
