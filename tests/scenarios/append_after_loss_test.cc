// An append that fails for the loss of other bytes must add none, or its retry repeats the record.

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

TEST_F(AppendAfterLossTest, SavedAppendSucceedsIfOtherBytesAreLostMeanwhile) {
  EXPECT_EQ(file_a.append("record"), 0U);
  EXPECT_EQ(file_b.read({0, 100}), "record");
  EXPECT_EQ(get_error_code(file_a.sync()), EIO);
}

}  // namespace
}  // namespace seamfs::simulation
