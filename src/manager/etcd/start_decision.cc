#include "manager/etcd/start_decision.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Kind = MemberState::Kind;

constexpr Duration kMissingMemberTimeout = 3s;
// The chosen members form no quorum if one of them is damaged, or was a learner.
constexpr Duration kQuorumTimeout = 10s;

bool has_data(const MemberState& member) {
  return member.kind == Kind::kStopped && !member.position.empty();
}

bool is_new(const MemberState& member) {
  return member.kind == Kind::kBootstrapping ||
         (member.kind == Kind::kStopped && member.position.empty());
}

// A bootstrapping member may also be one that replays its log after a restore from a snapshot.
bool is_voting(const MemberState& member) {
  return member.kind == Kind::kVoter || member.kind == Kind::kBootstrapping;
}

}  // namespace

bool is_quorum_possible(const std::vector<MemberState>& members) {
  const size_t count = std::ranges::count_if(
      members, [](const MemberState& member) { return is_voting(member) || has_data(member); });
  return count > members.size() / 2;
}

StartDecision decide_start(const std::vector<MemberState>& members, size_t own_index,
                           Duration since_quorum_possible) {
  if (std::ranges::all_of(members, is_new)) return StartDecision::kBootstrap;
  const MemberState& own = members[own_index];
  if (!has_data(own) || !is_quorum_possible(members)) return StartDecision::kWait;
  if (since_quorum_possible >= kQuorumTimeout) return StartDecision::kStartWithData;

  // If no member runs, the wait for a missing one starts when a majority is present.
  const bool has_majority_waited =
      since_quorum_possible >= kMissingMemberTimeout || std::ranges::any_of(members, is_voting);
  size_t preferred_count = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    const MemberState& member = members[index];
    if (member.kind == Kind::kUnreachable &&
        (!has_majority_waited || member.unreachable_duration < kMissingMemberTimeout)) {
      return StartDecision::kWait;
    }
    const bool is_newer =
        member.position > own.position || (member.position == own.position && index < own_index);
    if (is_voting(member) || (has_data(member) && is_newer)) ++preferred_count;
  }
  return preferred_count > members.size() / 2 ? StartDecision::kWait
                                              : StartDecision::kStartWithData;
}

}  // namespace seamfs
