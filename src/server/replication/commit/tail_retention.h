#pragma once

#include <set>

#include "server/replication/commit/primary_state.h"

namespace seamfs::replication {

// Decides how far back the tails of a group reach, so that a member that lags or is absent needs no
// resync. All groups that a target leads share one memory budget.
class TailRetention {
 public:
  explicit TailRetention(PrimaryState& state) : state_(state) {}
  TailRetention(const TailRetention&) = delete;
  TailRetention& operator=(const TailRetention&) = delete;
  ~TailRetention() { state_.context.retained_bytes -= charged_bytes_; }

  // False if commits must wait for the slowest member, because the budget is used up.
  [[nodiscard]] bool allows_lag() const;
  // Applies the tracker's commit point to the log. `needs_tail` is true for an assigned target that
  // is absent or catches up.
  void trim_tail(absl::FunctionRef<bool(TargetId)> needs_tail);
  // Returns the version up to which no member gets entries from a tail.
  [[nodiscard]] Version get_trim_version() const { return trim_version_; }

 private:
  PrimaryState& state_;
  std::set<TargetId> overtaken_targets_;  // Absent, and the tail no longer reaches their versions.
  Version trim_version_;
  uint64_t charged_bytes_ = 0;  // This group's part of the context's `retained_bytes`.
};

}  // namespace seamfs::replication
