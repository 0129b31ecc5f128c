#pragma once

#include <vector>

#include "manager/etcd/raft_log.h"
#include "shared/common/types.h"

namespace seamfs {

// What a supervisor has found out about a member.
struct MemberState {
  enum class Kind {
    kUnreachable,
    kStopped,        // Its supervisor reports `position`.
    kBootstrapping,  // Running in a cluster that has never had a quorum.
    kLearner,        // Running without a vote.
    kVoter,
  };
  Kind kind = Kind::kUnreachable;
  LogPosition position;
  Duration unreachable_duration{};
};

enum class StartDecision { kWait, kBootstrap, kStartWithData };

// True if the members that run or have data are a majority.
bool is_quorum_possible(const std::vector<MemberState>& members);

// Decides for the stopped member `own_index`, while the others have no quorum (M2). A member
// with an old disk could vote for a log that lacks an acknowledged write, so only the majority
// with the newest logs starts. `since_quorum_possible` is how long is_quorum_possible() has held.
StartDecision decide_start(const std::vector<MemberState>& members, size_t own_index,
                           Duration since_quorum_possible);

}  // namespace seamfs
