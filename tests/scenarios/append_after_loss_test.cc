// An append that fails for the loss of other bytes must add none, or its retry repeats the record.

#include <gtest/gtest-spi.h>

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

class AppendAfterLossTest : public ScenarioFixture {
 protected:
  // Another node truncates the file while `file_a` is cut off with unsaved bytes.
  void SetUp() override {
    ASSERT_OK(file_a.write(0, "lost"));
    cluster.get_fabric().isolate_node(get_client_name(kNodeA));
    ASSERT_OK(file_b.truncate(0));
    cluster.get_fabric().heal_partitions();
  }
};

TEST_F(AppendAfterLossTest, AppendThroughAFailedHandleAddsNoBytes) {
  ASSERT_FALSE(file_a.sync());
  EXPECT_FALSE(file_a.append("record"));
  EXPECT_EQ(file_b.get_size(), 0U);
  EXPECT_EQ(open_file(kNodeA).append("record"), 0U);
}

// Open bug: the append cannot tell that loss from one of its own bytes.
TEST_F(AppendAfterLossTest, AppendThatOverlapsTheDiscoveryOfALossAddsNoBytes) {
  EXPECT_FALSE(file_a.append("record"));
  const auto size = file_b.get_size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(size, 0U), "size");
}

}  // namespace
}  // namespace seamfs::simulation
