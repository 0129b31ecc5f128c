#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <vector>

#include "client/data/routing/request_router.h"
#include "shared/cluster/file_layout.h"

namespace seamfs::client {

// Holds back the use of the cache for a group until its primary has renewed the session (L6).
// Renewals are requested only when the cache is used, so an idle client sends none.
class SessionGate {
 public:
  // `on_renewal` runs after each renewal that a failed try_pass() has requested.
  SessionGate(Runtime& runtime, RequestRouter& router, std::function<void()> on_renewal)
      : runtime_(runtime),
        router_(router),
        on_renewal_(std::move(on_renewal)),
        retry_timer_(runtime) {}

  // Returns true if the cache may be used for `range` now. Requests the renewals that are missing
  // or due.
  bool try_pass(const FileLayout& layout, ByteRange range);
  bool try_pass(GroupId group);
  // Returns when the group's renewal ends, unless another one is granted.
  [[nodiscard]] TimePoint get_end_time(GroupId group) { return renewals_[group].end_time; }
  // Requests the group's renewal, if it is due, with the next message to its primary.
  void renew_if_due(GroupId group);
  // try_pass() fails for a group until each hold has been released (L13).
  void hold_group(GroupId group) { ++renewals_[group].hold_count; }
  void release_group(GroupId group);
  // Runs `task` once, when a try_pass() that has just failed should be repeated.
  void wait_for_renewal(Task task) { waiting_tasks_.push_back(std::move(task)); }
  // True if the wall clock was over 1 s behind that of every primary whose renewal is valid.
  [[nodiscard]] bool is_wall_clock_slow() const {
    return runtime_.get_time() >= clock_confirmation_end_;
  }

 private:
  struct Renewal {
    TimePoint end_time = TimePoint::min();
    TimePoint due_time = TimePoint::min();
    bool is_awaited = false;
    int hold_count = 0;
  };

  void request_renewal(GroupId group, bool is_lazy);
  void apply_renewal(const wire::Renewal& grant, TimePoint send_time);
  void resume_waiters();

  Runtime& runtime_;
  RequestRouter& router_;
  std::function<void()> on_renewal_;
  CallbackScope scope_;
  absl::flat_hash_map<GroupId, Renewal> renewals_;
  absl::flat_hash_set<TargetId> lazily_asked_primaries_;
  std::vector<Task> waiting_tasks_;
  TimePoint clock_confirmation_end_ = TimePoint::min();
  Timer retry_timer_;
};

}  // namespace seamfs::client
