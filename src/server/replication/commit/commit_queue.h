#pragma once

#include <absl/container/btree_map.h>

#include "server/replication/context.h"

namespace seamfs::replication {

// The callbacks that wait for a group's commit point. They run in the order of their versions,
// after the current event.
class CommitQueue {
 public:
  explicit CommitQueue(ReplicationContext& context) : context_(context) {}

  [[nodiscard]] Version get_committed_version() const { return committed_version_; }
  // `byte_count` counts as uncommitted until the callback is due.
  void add_waiter(Version version, uint64_t byte_count, Callback<void> callback);
  void advance_commit(Version version);
  void cancel_waiters(const Error& error);

 private:
  struct Waiter {
    uint64_t byte_count = 0;
    Callback<void> callback;
  };

  void release_waiters(Version limit, const Status& status);

  ReplicationContext& context_;
  Version committed_version_;
  absl::btree_multimap<Version, Waiter> waiters_;
};

}  // namespace seamfs::replication
