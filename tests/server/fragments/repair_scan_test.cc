#include "server/fragments/maintenance/repair_scan.h"

#include <gtest/gtest.h>

namespace seamfs::fragments {
namespace {

TEST(RepairScanTest, UsesNoDigestsWhileTwoFragmentsMayShareAFailureDomain) {
  MemberTable members;
  members.epoch = 2;
  for (TargetId target = 0; target < 8; ++target) members.running_members[target] = {target / 2};
  RepairScan scan;
  TimePoint now;
  // Every task fails. Returns whether the pass has used digests.
  const auto run_pass = [&](std::vector<ListedStripe> stripes) {
    scan.handle_member_change(members, now);
    now += std::chrono::seconds(10);
    const bool uses_digests = scan.select_range(members, now).value().skips_complete_buckets;
    scan.add_page({std::move(stripes), kEndKey}, members, now);
    while (const auto state = scan.take_stripe(now)) {
      scan.record_result(*state, make_error(EHOSTUNREACH, "the worker is down"), now);
    }
    return uses_digests;
  };
  EXPECT_FALSE(run_pass({}));
  EXPECT_TRUE(run_pass({{{}, 1, 2, 2, {{0, 0}, {2, 1}}}}));
  EXPECT_FALSE(run_pass({}));
  EXPECT_TRUE(run_pass({}));
}

TEST(RepairScanTest, ReportsAnErrorOnlyForAStripeThatNeedsRepair) {
  const auto get_last_error = [](const ListedStripe& stripe) {
    MemberTable members;
    members.epoch = 2;
    for (TargetId target = 0; target < 6; ++target) members.running_members[target] = {target};
    RepairScan scan;
    TimePoint now;
    scan.handle_member_change(members, now);
    now += std::chrono::seconds(10);
    EXPECT_TRUE(scan.select_range(members, now));
    scan.add_page({{stripe}, {1, 1}}, members, now);
    scan.record_result(scan.take_stripe(now).value(), make_error(EAGAIN, "retry"), now);
    return scan.get_progress().last_error();
  };
  EXPECT_EQ(get_last_error({{}, 1, 2, 2, {{0, 0}, {1, 1}, {2, 2}}}), "retry");
  EXPECT_EQ(get_last_error({{}, 1, 2, 2, {{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 3}}}), "");
}

// Returns the pages that a complete set of 4 pages lists in 10 minutes, if each pass fails to
// delete the duplicates of `stripes`.
int count_idle_pages(double share, const std::vector<ListedStripe>& stripes) {
  MemberTable members;
  members.epoch = 2;
  members.share = share;
  for (TargetId target = 0; target < 6; ++target) members.running_members[target] = {target};
  RepairScan scan;
  TimePoint now;
  scan.handle_member_change(members, now);
  int page_count = 0;
  for (const TimePoint end_time = now + std::chrono::minutes(10); now < end_time;
       now += std::chrono::milliseconds(100)) {
    if (!scan.select_range(members, now)) continue;
    for (StripeId stripe = 1; stripe < 4; ++stripe) scan.add_page({{}, {1, stripe}}, members, now);
    scan.add_page({stripes, kEndKey}, members, now);
    page_count += 4;
    while (const auto state = scan.take_stripe(now)) {
      scan.record_result(*state, make_error(EAGAIN, "a completion has deleted it"), now);
    }
  }
  return page_count;
}

TEST(RepairScanTest, CompleteSetsOfAMemberListAPageEveryTwoSecondsInAll) {
  const ListedStripe duplicated{{}, 2, 2, 2, {{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 3}}};
  for (const int set_count : {1, 16}) {
    for (const auto& stripes : {std::vector<ListedStripe>{}, {duplicated}}) {
      const int page_count = set_count * count_idle_pages(1.0 / set_count, stripes);
      EXPECT_GE(page_count, 240) << set_count << " " << stripes.size();
      EXPECT_LE(page_count, 300 + 8 * set_count) << set_count << " " << stripes.size();
    }
  }
}

class FullPassTest : public testing::Test {
 protected:
  FullPassTest() {
    members.epoch = 2;
    for (TargetId target = 0; target < 4; ++target) members.running_members[target] = {target};
    scan.handle_member_change(members, now);
  }

  // Returns how many passes read all rows within `duration`. Each of them has 2,000 pages, and
  // every pass finds `stripes`, whose tasks fail.
  int count_full_passes(Duration duration, const std::vector<ListedStripe>& stripes = {}) {
    int pass_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time;
         now += std::chrono::seconds(5)) {
      const auto range = scan.select_range(members, now);
      if (!range) continue;
      pass_count += range->skips_complete_files ? 0 : 1;
      for (StripeId stripe = 1; !range->skips_complete_files && stripe < 2000; ++stripe) {
        scan.add_page({{}, {1, stripe}}, members, now);
      }
      scan.add_page({stripes, kEndKey}, members, now);
      while (const auto state = scan.take_stripe(now)) {
        scan.record_result(*state, make_error(ENOSPC, "the destination is full"), now);
      }
    }
    return pass_count;
  }

  MemberTable members;
  RepairScan scan;
  TimePoint now;
};

TEST_F(FullPassTest, RunsEachHourDespiteRestartsOfMembers) {
  EXPECT_EQ(count_full_passes(std::chrono::minutes(1)), 1);
  int pass_count = 0;
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    scan.handle_member_change(members, now);
    pass_count += count_full_passes(std::chrono::minutes(40));
  }
  EXPECT_EQ(pass_count, 3);
}

TEST_F(FullPassTest, RunsEachHourWhileAStripeCannotBeRepaired) {
  EXPECT_EQ(count_full_passes(std::chrono::minutes(200), {{{}, 1, 2, 2, {{0, 0}, {2, 1}}}}), 3);
}

}  // namespace
}  // namespace seamfs::fragments
