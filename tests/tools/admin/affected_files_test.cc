#include "tools/admin/affected_files.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

void expect_unnamed_file_counts(const wire::ClusterStatus& status, wire::LostStripes& lost) {
  wire::LostStripes::File& file = *lost.add_files();
  file.set_inode(5);
  file.set_stripe_count(2);
  lost.set_stripe_count(2);
  EXPECT_TRUE(may_have_lost_stripes(status, 5));
  EXPECT_FALSE(may_have_lost_stripes(status, 6));
  lost.set_stripe_count(3);
  EXPECT_TRUE(may_have_lost_stripes(status, 6));
}

TEST(AffectedFilesTest, TruncatedListOfARepairExcludesNoFile) {
  wire::ClusterStatus status;
  expect_unnamed_file_counts(
      status, *status.add_degraded_stripe_sets()->mutable_progress()->mutable_lost());
}

TEST(AffectedFilesTest, TruncatedListOfAnAcceptedLossExcludesNoFile) {
  wire::ClusterStatus status;
  expect_unnamed_file_counts(status,
                             *status.mutable_map()->add_stripe_sets()->mutable_accepted_loss());
}

TEST(AffectedFilesTest, UnlistedLossExcludesOnlyLaterFiles) {
  wire::ClusterStatus status;
  status.mutable_map()->add_stripe_sets()->set_last_inode_with_unlisted_loss(5);
  EXPECT_TRUE(may_have_lost_stripes(status, 5));
  EXPECT_FALSE(may_have_lost_stripes(status, 6));
}

}  // namespace
}  // namespace seamfs
