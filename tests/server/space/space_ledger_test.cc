#include "server/space/space_ledger.h"

#include <gtest/gtest.h>

#include <random>

namespace seamfs {
namespace {

using enum SpaceLedger::WriteKind;
using namespace std::chrono_literals;

constexpr uint64_t kMarginBytes = 100 * kMiB;  // Of a disk of 1,000 MiB.
constexpr SpaceAccount kSurvey = 7;
constexpr SpaceAccount kOther = 8;
constexpr SpaceLedger::GrantKey kKey{.group = 1, .inode = 9};
constexpr ByteRange kAppendRange{kMiB, 101 * kMiB};

class SpaceLedgerTest : public testing::Test {
 protected:
  // Writes whole MiB until one is refused, and returns their number.
  uint64_t fill_disk(SpaceAccount account, SpaceLedger::WriteKind kind = kInline) {
    uint64_t count = 0;
    for (; ledger.can_admit(account, kind, kMiB); ++count) {
      ledger.debit_account(account, kMiB);
      space.available_bytes -= kMiB;
    }
    return count;
  }
  bool update_grant(SessionId session, uint64_t file_bytes, Duration time = {}) {
    return ledger.update_grant(kKey, {session, kUnreservedAccount, kAppendRange, file_bytes},
                               TimePoint(time));
  }

  TargetSpace space{.capacity_bytes = 1000 * kMiB, .available_bytes = 1000 * kMiB};
  SpaceLedger ledger{[this] { return space; }};
};

TEST_F(SpaceLedgerTest, FragmentsStopBeforeInlineBytes) {
  EXPECT_EQ(fill_disk(kUnreservedAccount, kFragment), 850);
  EXPECT_FALSE(ledger.is_full());
  EXPECT_EQ(fill_disk(kUnreservedAccount), 150);
  EXPECT_TRUE(ledger.is_full());
}

TEST_F(SpaceLedgerTest, NoOtherFileTakesABalance) {
  ledger.set_balances(400 * kMiB, {{kSurvey, 3}, {kOther, 1}});
  EXPECT_EQ(fill_disk(kUnreservedAccount), 400);
  EXPECT_EQ(fill_disk(kOther), 200);  // Its balance and one margin.
  EXPECT_EQ(fill_disk(kUnreservedAccount), 0);
  EXPECT_EQ(fill_disk(kSurvey, kFragment), 338);  // Its balance and 3/8 of the other margin.
}

TEST_F(SpaceLedgerTest, DebitsLastUntilTheBalancesChange) {
  ledger.set_balances(800 * kMiB, {{kSurvey, 1}, {kOther, 1}});
  ledger.debit_account(kSurvey, 10 * kMiB);  // An overwrite, whose old bytes are reclaimed.
  ledger.set_balances(800 * kMiB, {{kSurvey, 1}, {kOther, 1}});
  EXPECT_TRUE(ledger.can_admit(kOther, kInline, 585 * kMiB));
  EXPECT_FALSE(ledger.can_admit(kUnreservedAccount, kInline, 1));
  ledger.set_balances(800 * kMiB, {{kSurvey, 2}, {kOther, 2}});
  EXPECT_FALSE(ledger.can_admit(kOther, kInline, 576 * kMiB));
  ledger.set_balances(0, {});
  EXPECT_EQ(fill_disk(kUnreservedAccount), 1000);
}

TEST_F(SpaceLedgerTest, HoldWithinABalanceCountsOnceAndOutlastsIt) {
  ledger.set_balances(400 * kMiB, {{kSurvey, 1}});
  ledger.add_hold(kSurvey, 50 * kMiB);
  EXPECT_EQ(fill_disk(kUnreservedAccount), 400);
  ledger.set_balances(0, {});
  EXPECT_EQ(fill_disk(kUnreservedAccount), 550);
  ledger.release_hold(kSurvey, 50 * kMiB);
  EXPECT_EQ(fill_disk(kUnreservedAccount), 50);
}

TEST_F(SpaceLedgerTest, UnreservedCreditsStayBelowHalfAMargin) {
  uint64_t held_bytes = 0;
  for (int primary = 0; primary < 1000; ++primary) {
    const uint64_t byte_count = ledger.compute_credit_bytes(kUnreservedAccount);
    ledger.add_hold(kUnreservedAccount, byte_count);
    held_bytes += byte_count;
  }
  EXPECT_GT(held_bytes, kMarginBytes / 4);
  EXPECT_LE(held_bytes, kMarginBytes / 2);
  EXPECT_FALSE(ledger.is_space_short());
  EXPECT_EQ(fill_disk(kUnreservedAccount, kFragment), 850);
  space.available_bytes = held_bytes - 1;
  EXPECT_TRUE(ledger.is_space_short());
  EXPECT_TRUE(ledger.is_full());
}

TEST_F(SpaceLedgerTest, GrantAdmitsOnlyItsAppend) {
  ASSERT_TRUE(update_grant(1, 100 * kMiB));
  EXPECT_EQ(fill_disk(kUnreservedAccount), 899);
  EXPECT_TRUE(ledger.is_granted(kKey, {kMiB, 2 * kMiB}, kMiB));
  EXPECT_FALSE(ledger.is_granted(kKey, {0, kMiB}, kMiB));
  EXPECT_FALSE(ledger.is_granted({.group = 2, .inode = kKey.inode}, kAppendRange, kMiB));
  space.available_bytes = 0;  // Another program fills the file system.
  EXPECT_FALSE(ledger.is_granted(kKey, kAppendRange, kMiB));
  space.preallocated_bytes = kMiB;
  EXPECT_TRUE(ledger.is_granted(kKey, kAppendRange, kMiB));
}

TEST_F(SpaceLedgerTest, RewritesOfAGrantedRangeAreBounded) {
  ASSERT_TRUE(update_grant(1, kMiB));
  const ExtentList extents{{kAppendRange.begin, Buffer::allocate(kMaxExtentBytes)}};
  uint64_t byte_count = 0;
  for (; ledger.is_granted(kKey, kAppendRange, kMaxExtentBytes); byte_count += kMaxExtentBytes) {
    ledger.debit_grant(kKey, extents);
  }
  EXPECT_EQ(byte_count, 5 * kMiB);
  EXPECT_EQ(ledger.get_granted_bytes(), 0);
}

TEST_F(SpaceLedgerTest, GrantEndsByItsOwnReleaseOrItsTimeout) {
  ASSERT_TRUE(update_grant(1, 100 * kMiB));
  fill_disk(kUnreservedAccount);
  EXPECT_TRUE(update_grant(1, 100 * kMiB, 5s));
  EXPECT_TRUE(update_grant(2, 0));
  ledger.expire_grants(TimePoint(14s));
  EXPECT_GT(ledger.get_granted_bytes(), 100 * kMiB);
  ledger.expire_grants(TimePoint(15s));
  EXPECT_EQ(ledger.get_granted_bytes(), 0);
  EXPECT_FALSE(update_grant(2, 101 * kMiB));
  EXPECT_TRUE(update_grant(2, 100 * kMiB));
  EXPECT_TRUE(update_grant(2, 0));
  EXPECT_EQ(ledger.get_granted_bytes(), 0);
}

TEST_F(SpaceLedgerTest, RandomWritesAndHoldsOfOthersLeaveTheWholeBalance) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    space.available_bytes = space.capacity_bytes;
    SpaceLedger fresh_ledger([this] { return space; });
    fresh_ledger.set_balances(768 * kMiB, {{kSurvey, 1}, {kOther, 2}, {kOther + 1, 1}});
    for (int step = 0; step < 1000; ++step) {
      const SpaceAccount account = random() % 3 == 0 ? kUnreservedAccount : kOther + random() % 3;
      const uint64_t byte_count = random() % (8 * kMiB);
      if (!fresh_ledger.can_admit(account, random() % 2 == 0 ? kInline : kFragment, byte_count)) {
        continue;
      }
      if (random() % 4 == 0) {
        fresh_ledger.add_hold(account, byte_count);
      } else {
        fresh_ledger.debit_account(account, byte_count);
        space.available_bytes -= byte_count;
      }
    }
    EXPECT_TRUE(fresh_ledger.can_admit(kSurvey, kFragment, 192 * kMiB)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace seamfs
