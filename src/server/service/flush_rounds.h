#pragma once

#include <map>
#include <vector>

#include "server/service/leases/callback_tracker.h"

namespace seamfs::server {

// Has holders of write leases flush for the reads of one group (L3). A holder has at most one
// flush callback per file in progress. Reads that arrive meanwhile share the next one, because a
// callback that was sent before a read arrived can miss a write that preceded the read.
class FlushRounds {
 public:
  // What waits for the callbacks. wire::Callback has a flag for each of the last two.
  enum class Purpose { kRead, kSize, kPoll };

  FlushRounds(GroupContext& group, CallbackTracker& callbacks, Purpose purpose)
      : group_(group), callbacks_(callbacks), purpose_(purpose) {}

  // `on_flushed` runs once all that `holder` has written to `range` so far is committed, or the
  // holder has ended or is out of contact, or the file is deleted. It never runs from within this
  // call.
  void request_flush(SessionId holder, InodeId inode, ByteRange range, Task on_flushed);

 private:
  using Key = std::pair<SessionId, InodeId>;
  struct Round {
    ByteRange range;
    std::vector<Task> waiters;
    TimePoint request_time;  // Of the first waiter.
  };

  void start_round(Key key, Round round);
  void finish_round(Key key, std::vector<Task> waiters);

  GroupContext& group_;
  CallbackTracker& callbacks_;
  const Purpose purpose_;
  std::map<Key, Round> next_rounds_;  // Has an entry for each round in progress.
};

}  // namespace seamfs::server
