#include "manager/etcd/start_decision.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Kind = MemberState::Kind;

constexpr MemberState kEmpty{Kind::kStopped};
constexpr MemberState kOld{Kind::kStopped, {.term = 2, .index = 900}};
constexpr MemberState kNew{Kind::kStopped, {.term = 3, .index = 100}};
constexpr MemberState kMissing{Kind::kUnreachable};
constexpr MemberState kVoter{Kind::kVoter};

// Returns a letter per member: waits, bootstraps, starts with its data, or '-' if not stopped.
std::string decide_all(std::vector<MemberState> members, Duration elapsed = 0s) {
  for (MemberState& member : members) member.unreachable_duration = elapsed;
  std::string letters;
  for (size_t index = 0; index < members.size(); ++index) {
    letters += members[index].kind == Kind::kStopped
                   ? "wbs"[static_cast<int>(decide_start(members, index, elapsed))]
                   : '-';
  }
  return letters;
}

TEST(StartDecisionTest, BootstrapsOnlyIfAllMembersAreKnownToBeEmpty) {
  EXPECT_EQ(decide_all({kEmpty, kEmpty, kEmpty}), "bbb");
  EXPECT_EQ(decide_all({kEmpty, {Kind::kBootstrapping}, kEmpty}), "b-b");
  EXPECT_EQ(decide_all({kEmpty, kEmpty, kMissing}, 1h), "ww-");
  EXPECT_EQ(decide_all({kEmpty, kEmpty, kVoter}, 1h), "ww-");
  EXPECT_EQ(decide_all({kEmpty, kEmpty, kOld}, 1h), "www");
}

TEST(StartDecisionTest, StartsMajorityWithNewestLogs) {
  EXPECT_EQ(decide_all({kOld, kOld, kNew}), "sws");
  EXPECT_EQ(decide_all({kEmpty, kOld, kNew}), "wss");
  EXPECT_EQ(decide_all({kVoter, kOld, kNew}), "-ws");
  EXPECT_EQ(decide_all({kVoter, kVoter, kNew}), "--w");
  EXPECT_EQ(decide_all({kVoter, {Kind::kLearner}, kOld}), "--s");
}

TEST(StartDecisionTest, WaitsBoundedTimeForMissingMemberAndForQuorum) {
  EXPECT_EQ(decide_all({kOld, kNew, kMissing}), "ww-");
  EXPECT_EQ(decide_all({kOld, kNew, kMissing}, 3s), "ss-");
  EXPECT_EQ(decide_all({kNew, kMissing, kMissing}, 1h), "w--");
  EXPECT_EQ(decide_all({kVoter, kVoter, kOld}, 10s), "--s");
}

}  // namespace
}  // namespace seamfs
