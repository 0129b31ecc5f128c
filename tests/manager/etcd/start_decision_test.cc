#include "manager/etcd/start_decision.h"

#include <gtest/gtest.h>

#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Kind = MemberProbe::Kind;

const DataSummary kBlank;
const DataSummary kCatchingUp{.is_catching_up = true};
const DataSummary kOutdated{.log = {{.term = 9, .index = 50}, 6, 6}};
const DataSummary kLagging{.log = {{.term = 2, .index = 900}, 7, 7}};
const DataSummary kRestored{.log = kLagging.log, .is_restored = true};
const DataSummary kNewest{.log = {{.term = 3, .index = 100}, 8, 7}};
constexpr std::nullopt_t kMissing = std::nullopt;

// Returns a letter per stopped member: waits, bootstraps, rejoins, moves its data aside or starts.
std::string decide_all(const std::vector<std::optional<DataSummary>>& members,
                       Duration elapsed = 0s, bool is_forced = false) {
  std::string letters;
  for (const auto& own : members) {
    std::vector<PeerState> peers;
    for (const auto& data : members) {
      if (&data == &own) continue;
      peers.push_back({.has_lower_index = &data < &own});
      peers.back().record_probe({data ? Kind::kStopped : Kind::kUnreachable, data}, true,
                                TimePoint());
      peers.back().has_read_own_data = true;
    }
    letters +=
        own ? "wbrms"[static_cast<int>(decide_start(*own, peers, TimePoint(elapsed), is_forced))]
            : '-';
  }
  return letters;
}

TEST(StartDecisionTest, BootstrapsOnlyIfAllMembersAreKnownToBeBlank) {
  EXPECT_EQ(decide_all({kBlank, kBlank, kBlank}), "bbb");
  EXPECT_EQ(decide_all({kBlank, kBlank, kMissing}, 1h), "ww-");
  EXPECT_EQ(decide_all({kBlank, kBlank, kCatchingUp}, 1h), "www");
  EXPECT_EQ(decide_all({kBlank, kBlank, kLagging}, 1h), "www");
}

TEST(StartDecisionTest, ThreeOfFiveMembersStart) {
  EXPECT_EQ(decide_all({kLagging, kLagging, kLagging, kLagging, kNewest}), "sswws");
  EXPECT_EQ(decide_all({kBlank, kBlank, kLagging, kLagging, kNewest}), "wwsss");
  EXPECT_EQ(decide_all({kRestored, kRestored, kLagging, kLagging, kNewest}, 1h), "sswws");
  EXPECT_EQ(decide_all({kMissing, kMissing, kLagging, kLagging, kNewest}, 3s), "--sss");
  EXPECT_EQ(decide_all({kMissing, kRestored, kLagging, kLagging, kNewest}, 3s), "-wsss");
}

TEST(StartDecisionTest, FiveMembersWaitWithoutThreeOriginalDisks) {
  EXPECT_EQ(decide_all({kMissing, kMissing, kMissing, kLagging, kNewest}, 1h), "---ww");
  EXPECT_EQ(decide_all({kMissing, kMissing, kRestored, kLagging, kNewest}, 1h), "--www");
  EXPECT_EQ(decide_all({kMissing, kBlank, kRestored, kLagging, kNewest}, 1h), "-wwww");
  EXPECT_EQ(decide_all({kBlank, kBlank, kBlank, kBlank, kMissing}, 1h), "wwww-");
  EXPECT_EQ(decide_all({kBlank, kBlank, kBlank, kLagging, kNewest}, 1h), "wwwww");
  EXPECT_EQ(decide_all({kBlank, kBlank, kBlank, kLagging, kNewest}, 0s, true), "mmmww");
}

TEST(StartDecisionTest, MemberWithTheOnlyLogWaitsLongerAfterEachFailedStart) {
  const PeerState empty_peer{.probe = {Kind::kUnreachable, kCatchingUp}};
  const PeerState lagging_peer{.probe = {Kind::kStopped, kLagging}};
  EXPECT_EQ(compute_next_allowance(0s, {empty_peer, empty_peer}), 4s);
  EXPECT_EQ(compute_next_allowance(4s, {empty_peer, empty_peer}), 16s);
  EXPECT_EQ(compute_next_allowance(32s, {empty_peer, empty_peer}), 32s);
  EXPECT_EQ(compute_next_allowance(16s, {empty_peer, lagging_peer}), 4s);
}

TEST(StartDecisionTest, StartsTheTwoNewestLogsAndLaterTheThird) {
  EXPECT_EQ(decide_all({kLagging, kNewest, kNewest}), "wss");
  EXPECT_EQ(decide_all({kLagging, kNewest, kNewest}, 10s), "sss");
  EXPECT_EQ(decide_all({kLagging, kLagging, kNewest}), "sws");
  EXPECT_EQ(decide_all({kRestored, kNewest, kNewest}, 1h), "wss");
  EXPECT_EQ(decide_all({kBlank, kLagging, kNewest}, 1h), "wss");
}

TEST(StartDecisionTest, LogWithoutCommittedChangeIsMovedAsideDespiteItsHigherTerm) {
  EXPECT_EQ(decide_all({kOutdated, kOutdated, kNewest}), "mmw");
  EXPECT_EQ(decide_all({kCatchingUp, kCatchingUp, kNewest}), "wws");
}

TEST(StartDecisionTest, StartsWithoutMissingMemberUnlessADirectoryIsRestored) {
  EXPECT_EQ(decide_all({kLagging, kNewest, kMissing}), "ww-");
  EXPECT_EQ(decide_all({kLagging, kNewest, kMissing}, 3s), "ss-");
  EXPECT_EQ(decide_all({kRestored, kNewest, kMissing}, 1h), "ww-");
  EXPECT_EQ(decide_all({kBlank, kNewest, kMissing}, 1h), "ww-");
  EXPECT_EQ(decide_all({kNewest, kMissing, kMissing}, 1h), "w--");
}

TEST(StartDecisionTest, NewerLogStartsFirstBesideUnsupervisedMember) {
  const auto is_started = [](const DataSummary& own, const std::optional<DataSummary>& other,
                             Duration elapsed) {
    std::vector<PeerState> peers(2);
    peers[0].record_probe({.kind = Kind::kRunning}, false, TimePoint());
    peers[1].record_probe({other ? Kind::kStopped : Kind::kUnreachable, other}, true, TimePoint());
    peers[1].has_read_own_data = true;
    return decide_start(own, peers, TimePoint(elapsed)) == StartDecision::kStartAsVoter;
  };
  EXPECT_FALSE(is_started(kNewest, kLagging, 9s));
  EXPECT_TRUE(is_started(kNewest, kLagging, 10s));
  EXPECT_FALSE(is_started(kLagging, kNewest, 19s));
  EXPECT_TRUE(is_started(kLagging, kNewest, 20s));
  EXPECT_FALSE(is_started(kNewest, kMissing, 1h));
  for (const DataSummary& data : {kBlank, kOutdated, kRestored}) {
    EXPECT_FALSE(is_started(kNewest, data, 1h));
    EXPECT_FALSE(is_started(data, kNewest, 1h));
  }
}

TEST(StartDecisionTest, MemberOfAnotherInstallationCountsAsMissing) {
  const DataSummary own{.log = {.position = {3, 100}, .last_revision = 8, .revision_key = 1}};
  const DataSummary foreign{.log = {{.term = 9, .index = 900}, 50, 50, "", 2}};
  EXPECT_EQ(decide_all({own, own, foreign}, 3s), "ssw");
  EXPECT_EQ(decide_all({own, kMissing, foreign}, 1h), "w-w");
  EXPECT_EQ(decide_all({own, kCatchingUp, foreign}, 1h), "www");
  EXPECT_EQ(decide_all({own, kBlank, foreign}, 1h, true), "www");
  EXPECT_FALSE(should_stop({.revision = 8, .revision_key = 1},
                           {{.probe = {Kind::kStopped, foreign}}}, TimePoint()));
  metadata::Head head;
  head.set_revision(100);
  head.set_revision_key(1);
  EXPECT_FALSE(is_contained_in_history(foreign.log, head));
}

TEST(StartDecisionTest, ForcedQuorumNeedsAllMembersAndASingleLog) {
  EXPECT_EQ(decide_all({kBlank, kBlank, kNewest}, 0s, true), "mmw");
  EXPECT_EQ(decide_all({kBlank, kMissing, kNewest}, 1h, true), "w-w");
  EXPECT_EQ(decide_all({kBlank, kLagging, kNewest}, 0s, true), "wss");
}

TEST(StartDecisionTest, ColdStartIsAbandonedEarlyOnlyIfBothPeersAreStopped) {
  const auto should_stop_after = [](Duration elapsed, Kind partner_kind) {
    return should_stop({}, {{.probe = {.kind = partner_kind}}, {.probe = {.kind = Kind::kStopped}}},
                       TimePoint(elapsed));
  };
  EXPECT_FALSE(should_stop_after(1s, Kind::kStopped));
  EXPECT_TRUE(should_stop_after(2s, Kind::kStopped));
  for (const Kind kind : {Kind::kUnreachable, Kind::kRunning, Kind::kServing}) {
    EXPECT_FALSE(should_stop_after(9s, kind));
    EXPECT_TRUE(should_stop_after(10s, kind));
  }
}

TEST(StartDecisionTest, MemberIsAheadOfOneOldPeerOnlyIfTheOtherIsStopped) {
  const auto is_ahead = [](Kind other_kind) {
    return is_ahead_of_quorum({.applied_revision = 5}, {{.probe = {.kind = Kind::kServing}},
                                                        {.probe = {.kind = other_kind}}});
  };
  EXPECT_TRUE(is_ahead(Kind::kServing));
  EXPECT_TRUE(is_ahead(Kind::kStopped));
  EXPECT_FALSE(is_ahead(Kind::kUnreachable));
}

TEST(StartDecisionTest, CopyIsRedundantOnlyIfItsRevisionIsKnownToBeInTheHistory) {
  metadata::Head head;
  head.set_revision(300);
  encode_range({100, 200}, head.add_skipped_revisions());
  for (const Revision revision : {99, 200, 300}) {
    EXPECT_TRUE(is_contained_in_history({.last_revision = revision}, head)) << revision;
  }
  for (const Revision revision : {0, 98, 100, 199, 301}) {
    EXPECT_FALSE(is_contained_in_history({.last_revision = revision}, head)) << revision;
  }
}

TEST(DamagedHeadTest, MemberWithALowerRevisionThanBothPeersHasDiverged) {
  metadata::Head own_head;
  own_head.set_revision(5);
  own_head.set_sequence(100);
  std::vector<PeerState> peers(2);
  for (PeerState& peer : peers) {
    peer.probe.kind = MemberProbe::Kind::kServing;
    peer.probe.head.set_revision(9);
    peer.probe.head.set_sequence(20);
  }
  EXPECT_TRUE(has_damaged_head(own_head, peers));
  peers[0].probe.head.set_revision(5);
  EXPECT_FALSE(has_damaged_head(own_head, peers));
}

}  // namespace
}  // namespace seamfs
