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

}  // namespace
}  // namespace seamfs::fragments
