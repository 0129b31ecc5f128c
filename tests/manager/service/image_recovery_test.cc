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

}  // namespace
}  // namespace seamfs
