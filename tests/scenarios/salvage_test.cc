// `seamfs salvage --all` with many files of uncertain layout.

#include <gtest/gtest-spi.h>

#include <deque>

#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

class SalvageAllTest : public MetadataRecoveryTest {
 protected:
  // Stores for each file the LossLimit that a recovery writes for an ambiguous layout.
  void create_uncertain_files(int file_count) {
    std::deque<PendingCall<CreateResult>> creations;
    for (int index = 0; index < file_count; ++index) {
      creations.push_back(start_create(kRootInode, std::to_string(index), S_IFREG));
    }
    for (const auto& creation : creations) ASSERT_OK(creation.wait_for_result());
    const DisabledRule digest_rule("M6.digest");  // The stored digest omits the added records.
    edit_store([&](RecordMap& records) {
      for (const auto& creation : creations) {
        wire::LossLimit limit;
        limit.set_inode(creation.wait_for_result()->inode.id());
        limit.set_uncertain_layout_revision(cluster.get_map().revision);
        const std::string key = keys::make_key(keys::kLossLimit, limit.inode());
        records[key] = limit.SerializeAsString();
        append_record_checksum(key, records[key]);
      }
    });
    cluster.run_for(10s);
    ASSERT_EQ(count_uncertain_files(), file_count);
  }

  int64_t count_uncertain_files() {
    return std::ranges::count_if(cluster.get_map().loss_limits, [](const auto& entry) {
      return entry.second.uncertain_layout_revision() > entry.second.salvage_revision();
    });
  }
};

TEST_F(SalvageAllTest, Salvages2000UncertainFiles) {
  ASSERT_NO_FATAL_FAILURE(create_uncertain_files(2000));
  ClusterOperator(cluster).salvage_files();
  EXPECT_EQ(count_uncertain_files(), 0);
}

// An open bug, marked as an expected failure. See journal/salvage-all-file-limit.md.
TEST_F(SalvageAllTest, Salvages2001UncertainFiles) {
  ASSERT_NO_FATAL_FAILURE(create_uncertain_files(2001));
  ClusterOperator(cluster).salvage_files();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_uncertain_files(), 0), "count_uncertain_files");
}

}  // namespace
}  // namespace seamfs::simulation
