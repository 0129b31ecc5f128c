#include "server/fragments/maintenance/completion_scan.h"

#include <gtest/gtest.h>

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

// One stripe of 2 + 2 fragments.
class CompletionScanTest : public testing::Test {
 protected:
  void report_indexes(std::initializer_list<uint32_t> indexes) {
    wire::FragmentRequest::ReportRecent report;
    for (const uint32_t index : indexes) {
      report.add_inodes(1);
      report.add_stripes(1);
      report.add_indexes(index);
      report.add_data_counts(2);
      report.add_parity_counts(2);
    }
    ASSERT_TRUE(scan.add_report(report, now));
  }

  [[nodiscard]] uint64_t count_overdue_stripes(bool is_immutable = false) const {
    return scan.count_overdue_stripes(now + 5s, [=](InodeId) { return is_immutable; });
  }

  // Returns the number of tasks.
  int run_tasks(const Result<wire::MaintenanceResult>& result = wire::MaintenanceResult()) {
    now += 5s;
    int task_count = 0;
    for (; const auto state = scan.take_stripe(now); ++task_count) {
      scan.record_result(*state, result, now);
    }
    return task_count;
  }

  CompletionScan scan{1, 1};
  TimePoint now;
};

TEST_F(CompletionScanTest, DuplicateDoesNotHideAMissingIndex) {
  report_indexes({0, 0, 1, 2});
  EXPECT_EQ(count_overdue_stripes(), 1);
}

TEST_F(CompletionScanTest, CompleteStripeWithADuplicateCountsOnlyInAnImmutableFile) {
  report_indexes({0, 0, 1, 2, 3});
  EXPECT_EQ(count_overdue_stripes(), 0);
  EXPECT_EQ(count_overdue_stripes(/*is_immutable=*/true), 1);
  EXPECT_EQ(run_tasks(), 1);
  EXPECT_EQ(count_overdue_stripes(/*is_immutable=*/true), 0);
}

TEST_F(CompletionScanTest, DuplicateOfASettledStripeCountsOnlyInAnImmutableFile) {
  report_indexes({0, 1, 2, 3});
  EXPECT_EQ(run_tasks(), 0);
  report_indexes({0});
  EXPECT_EQ(count_overdue_stripes(), 0);
  EXPECT_EQ(count_overdue_stripes(/*is_immutable=*/true), 1);
  EXPECT_EQ(run_tasks(), 1);
}

TEST_F(CompletionScanTest, QueuedStripeCountsUntilItsLastIndexIsReported) {
  report_indexes({0, 1, 2});
  EXPECT_EQ(run_tasks(make_error(EAGAIN, "retry")), 1);
  now += 100s;
  report_indexes({});
  EXPECT_EQ(count_overdue_stripes(), 1);
  report_indexes({3});
  EXPECT_EQ(count_overdue_stripes(), 0);
  EXPECT_EQ(run_tasks(), 2);
}

TEST_F(CompletionScanTest, HistoryOfASettledStripeExpires) {
  report_indexes({0, 1, 2, 3});
  now += 100s;
  report_indexes({0});
  EXPECT_EQ(count_overdue_stripes(), 1);
}

}  // namespace
}  // namespace seamfs::fragments
