#include "server/replication/commit/commit_tracker.h"

#include <gtest/gtest.h>

namespace seamfs::replication {
namespace {

constexpr MemberId kSelf{0, 1};
constexpr MemberId kFirst{1, 1};
constexpr MemberId kSecond{2, 1};
constexpr uint64_t kEpoch = 7;

// The marker and three mutations are appended, and durable on the primary.
class CommitTrackerTest : public ::testing::Test {
 protected:
  CommitTrackerTest() {
    tracker.set_in_sync({kSelf, kFirst, kSecond}, /*can_commit=*/true);
    for (uint64_t sequence = 0; sequence <= 3; ++sequence)
      tracker.record_append({kEpoch, sequence});
    tracker.record_durable(kSelf, {kEpoch, 3});
  }

  Version acknowledge_entry(MemberId member, uint64_t sequence) {
    if (!tracker.is_streaming(member)) tracker.add_stream(member);
    tracker.record_durable(member, {kEpoch, sequence});
    return tracker.advance_commit();
  }

  CommitTracker tracker{kSelf, {kEpoch, 0}};
};

TEST_F(CommitTrackerTest, CommitsLowestDurableVersion) {
  EXPECT_EQ(acknowledge_entry(kFirst, 3), Version{});
  EXPECT_FALSE(tracker.has_committed());
  EXPECT_EQ(acknowledge_entry(kSecond, 1), (Version{kEpoch, 1}));
  tracker.record_append({kEpoch, 4});
  acknowledge_entry(kFirst, 4);
  EXPECT_EQ(acknowledge_entry(kSecond, 4), (Version{kEpoch, 3}));
}

TEST_F(CommitTrackerTest, WaitsForRemovedMemberUntilMapConfirmsRemoval) {
  tracker.add_requested_set({kSelf, kFirst});
  EXPECT_EQ(acknowledge_entry(kFirst, 3), Version{});
  tracker.set_in_sync({kSelf, kFirst}, /*can_commit=*/true);
  EXPECT_EQ(tracker.advance_commit(), (Version{kEpoch, 3}));
}

TEST_F(CommitTrackerTest, WaitsForRequestedMemberUntilNextEpoch) {
  tracker.set_in_sync({kSelf, kFirst}, /*can_commit=*/true);
  acknowledge_entry(kSecond, 1);
  acknowledge_entry(kFirst, 1);
  tracker.add_requested_set({kSelf, kFirst, kSecond});
  tracker.remove_stream(kSecond);
  EXPECT_EQ(acknowledge_entry(kFirst, 3), (Version{kEpoch, 1}));
  tracker.set_in_sync({kSelf, kFirst}, /*can_commit=*/true);
  EXPECT_EQ(tracker.advance_commit(), (Version{kEpoch, 3}));
}

TEST_F(CommitTrackerTest, NewIncarnationDoesNotCountForOldOne) {
  acknowledge_entry(kFirst, 3);
  EXPECT_EQ(acknowledge_entry({kSecond.target, kSecond.incarnation + 1}, 3), Version{});
}

TEST_F(CommitTrackerTest, NeverCommitsInOneFailureDomain) {
  tracker.set_in_sync({kSelf, kFirst}, /*can_commit=*/false);
  EXPECT_EQ(acknowledge_entry(kFirst, 3), Version{});
}

TEST_F(CommitTrackerTest, NewStreamIsCompleteAtCommitPointAndDoesNotLowerIt) {
  tracker.set_in_sync({kSelf, kFirst}, /*can_commit=*/true);
  acknowledge_entry(kFirst, 2);
  EXPECT_EQ(acknowledge_entry(kSecond, 1), (Version{kEpoch, 2}));
  EXPECT_FALSE(tracker.is_complete(kSecond));
  acknowledge_entry(kSecond, 2);
  EXPECT_TRUE(tracker.is_complete(kSecond));
}

using CommitTrackerDeathTest = CommitTrackerTest;

TEST_F(CommitTrackerDeathTest, AbortsOnViolatedInvariant) {
  EXPECT_DEATH(tracker.record_append({kEpoch, 5}), "sequence=5");
  EXPECT_DEATH(acknowledge_entry(kFirst, 4), "sequence=4");
  EXPECT_DEATH(tracker.add_requested_set({kSelf, {3, 1}}), "target=3");
}

}  // namespace
}  // namespace seamfs::replication
