#include "manager/service/servers/target_health.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr TargetId kSelf = 0;

TEST(TargetHealthTest, HoldDownDoublesWithinASeriesOfFailures) {
  TargetHealth health;
  TimePoint now(1min);
  for (const Duration expected : {500ms, 1000ms, 2000ms, 4000ms, 8000ms, 16000ms, 16000ms}) {
    health.record_down(/*is_in_contact=*/true, now);
    EXPECT_TRUE(health.is_held_down(kSelf, now + expected - 1ms));
    now += expected;
    EXPECT_FALSE(health.is_held_down(kSelf, now));
    health.record_up(/*is_recovery=*/true, now);
  }
  EXPECT_EQ(health.get_outage_start(), TimePoint(1min));

  now += TargetHealth::kFlapWindow;
  health.record_down(/*is_in_contact=*/false, now);
  EXPECT_FALSE(health.has_flapped());
  EXPECT_FALSE(health.is_held_down(kSelf, now));
  EXPECT_EQ(health.get_outage_start(), now);
}

TEST(TargetHealthTest, RecentReportsOfTwoServersOrOfItselfHoldItDown) {
  TargetHealth health;
  const TimePoint now(1min);
  health.add_report(make_target_id(1, 0), now);
  health.add_report(make_target_id(1, 1), now);
  EXPECT_FALSE(health.is_held_down(kSelf, now));
  health.add_report(make_target_id(2, 0), now);
  EXPECT_TRUE(health.is_held_down(kSelf, now));

  health.erase_old_reports(now + 2s);
  EXPECT_FALSE(health.is_held_down(kSelf, now + 2s));
  health.add_report(kSelf, now + 2s);
  EXPECT_TRUE(health.is_held_down(kSelf, now + 2s));
  health.record_restart(/*was_up=*/false, now + 2s);
  EXPECT_FALSE(health.is_held_down(kSelf, now + 2s));
}

}  // namespace
}  // namespace seamfs
