#pragma once

#include <vector>

#include "server/replication/commit/commit_tracker.h"
#include "server/replication/commit/member_delays.h"

namespace seamfs::replication {

// Times one commit of a group after another, and attributes to each member the time in which the
// commit waited for it alone. All members have the same mutations, so the load of a hot group is
// attributed to no backup. The wait for the first of the backups is attributed to the primary,
// whose link they share.
class CommitTimer {
 public:
  CommitTimer(MemberId self, const CommitTracker& tracker, MemberDelays& delays)
      : self_(self), tracker_(tracker), delays_(delays) {}

  // To be called after each append and each acknowledgement.
  void update_sample(TimePoint now);
  // Adds the delay so far of the commit that is being timed.
  void add_pending_delay(TimePoint now) const;
  // Returns the member for which that commit has waited for `min_delay`, if any.
  [[nodiscard]] std::optional<TargetId> find_stalling_member(TimePoint now,
                                                             Duration min_delay) const;

 private:
  struct Blocker {
    TargetId target = 0;
    Duration delay{};
  };

  void start_sample(TimePoint now);
  [[nodiscard]] std::optional<Blocker> find_blocker(TimePoint now) const;

  const MemberId self_;
  const CommitTracker& tracker_;
  MemberDelays& delays_;

  // The sample.
  Version version_;
  std::vector<MemberId> members_;
  std::vector<MemberId> awaited_members_;  // Empty without a sample.
  TimePoint start_time_;
  TimePoint last_acknowledgement_time_;
  Blocker longest_blocker_;
};

}  // namespace seamfs::replication
