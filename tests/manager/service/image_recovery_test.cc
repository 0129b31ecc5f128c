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

wire::FilePart make_part(uint64_t size, int64_t modification_time_ns, uint64_t sequence) {
  wire::FilePart part;
  part.set_size(size);
  part.set_modification_time_ns(modification_time_ns);
  part.mutable_last_chunk_version()->set_sequence(sequence);
  return part;
}

TEST_F(ImageRecoveryTest, OnlyAnUnchangedPartProvesThatATruncationIsUnfinished) {
  constexpr uint64_t kSize = 3 * kChunkBytes;
  const wire::FilePart frozen = make_part(kSize, 100, 7);
  const auto is_unfinished = [&](uint64_t new_size, std::vector<wire::FilePart> copies) {
    wire::Truncation truncation;
    truncation.set_size(new_size);
    *truncation.add_frozen_parts() = frozen;
    inventory.part_copies[{0, 0}] = std::move(copies);
    return inventory.has_unapplied_part(truncation);
  };
  EXPECT_TRUE(is_unfinished(1, {frozen, make_part(10, 50, 2)}));
  EXPECT_FALSE(is_unfinished(1, {make_part(10, 50, 2)}));
  // One copy has missed the truncation and a rewrite.
  EXPECT_FALSE(is_unfinished(1, {frozen, make_part(kSize, 101, 9)}));
  // A write to an earlier chunk. The last chunk is evidence only if the truncation drops it.
  EXPECT_TRUE(is_unfinished(1, {make_part(kSize, 101, 7)}));
  EXPECT_FALSE(is_unfinished(kSize + 1, {make_part(kSize, 101, 7)}));
}

}  // namespace
}  // namespace seamfs
