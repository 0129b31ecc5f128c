#include "manager/service/recovery/image_recovery.h"

#include <gtest/gtest.h>

#include "manager/service/storage/revision_check.h"
#include "shared/protocol/conversions.h"
#include "simulation/runtime/simulation.h"

namespace seamfs {
namespace {

// The backup has revision 100. An old store then served disk 0, which was blank, and skipped from
// revision 110 to 1000. Disk 1 has seen revision 120 of the real history.
class ImageRecoveryTest : public testing::Test {
 protected:
  static constexpr ByteRange kSkippedRange{110, 1000};

  void expect_refusal_of_unseen_revisions() {
    MetadataImage image;
    image.head.set_revision(100);
    inventory.disks[0].description.set_seen_revision(1005);
    inventory.disks[1].description.set_seen_revision(120);
    simulation::Simulation simulation(1);
    recover_image(inventory, {}, simulation.add_node("manager", Role::kManager).get_runtime(),
                  store_head, image);
    EXPECT_TRUE(RevisionCheck::has_revision(image.head, 120));
    EXPECT_TRUE(RevisionCheck::has_revision(image.head, 1005));
    EXPECT_FALSE(RevisionCheck::has_revision(image.head, 121));
    EXPECT_FALSE(RevisionCheck::has_revision(image.head, 1006));
  }

  DiskInventory inventory;
  metadata::Head store_head;
};

TEST_F(ImageRecoveryTest, KeepsSkippedRevisionsThatOnlyDiskRecords) {
  encode_range(kSkippedRange,
               inventory.disks[0].description.mutable_state()->add_skipped_revisions());
  expect_refusal_of_unseen_revisions();
}

TEST_F(ImageRecoveryTest, KeepsSkippedRevisionsThatOnlyStoreRecords) {
  encode_range(kSkippedRange, store_head.add_skipped_revisions());
  expect_refusal_of_unseen_revisions();
}

TEST_F(ImageRecoveryTest, EndedSessionsKeepTheirNodeNames) {
  MetadataImage image;
  image.head.set_revision(100);
  metadata::SessionRecord record;
  record.mutable_session()->set_id(7);
  record.set_node_name("recorder");
  image.put_record(keys::make_key(keys::kSession, 7), record);
  inventory.disks[0].description.set_seen_revision(120);
  simulation::Simulation simulation(1);
  recover_image(inventory, {}, simulation.add_node("manager", Role::kManager).get_runtime(),
                store_head, image);
  EXPECT_FALSE(image.records.contains(keys::make_key(keys::kSession, 7)));
  record = image.get_record<metadata::SessionRecord>(keys::make_key(keys::kSessionHistory, 7));
  EXPECT_EQ(record.node_name(), "recorder");
  EXPECT_EQ(record.session().state(), wire::Session::ENDED);
}

TEST_F(ImageRecoveryTest, ForgetsNoUnlistedDiskUntilItIsPresent) {
  constexpr TargetId kDiskCount = 300;
  MetadataImage image;
  image.head.set_revision(100);
  wire::Group group;
  for (TargetId id = 1; id <= kDiskCount; ++id) {
    wire::Member& member = *group.add_in_sync();
    member.set_target(id);
    member.set_disk_id(id);
  }
  image.put_record(keys::make_key(keys::kGroup, 0), group);
  for (const DiskId id : {1000, 1002})
    image.head.mutable_last_recovery()->add_unlisted_disk_ids(id);
  inventory.disks[0].disk.target.set_disk_id(1000);
  simulation::Simulation simulation(1);
  recover_image(inventory, {}, simulation.add_node("manager", Role::kManager).get_runtime(),
                store_head, image);
  const auto& disk_ids = image.head.last_recovery().unlisted_disk_ids();
  ASSERT_EQ(disk_ids.size(), kDiskCount + 1);
  EXPECT_EQ(*disk_ids.rbegin(), 1002);
}

}  // namespace
}  // namespace seamfs
