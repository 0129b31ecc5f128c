#include "shared/cluster/file_state_table.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "shared/cluster/cluster_map.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

constexpr InodeId kRowInodeCount = kInodesPerPage * kFileSectionCount;

// The same state in plain collections.
struct Model {
  RangeSet deleted_inodes;
  RangeSet trashed_inodes;
  std::map<InodeId, Revision> seals;
  std::set<InodeId> used_inodes;
};

// Chooses inodes around the boundaries of pages and rows.
wire::MapUpdate make_random_update(std::mt19937_64& random, Model& model) {
  const InodeId inode = random() % 3 * kRowInodeCount + random() % 20 * kInodesPerPage +
                        (kInodesPerPage - 3 + random() % 6);
  const ByteRange inodes{inode, inode + 1 + (random() % 8 == 0 ? random() % 2500 : 0)};
  model.used_inodes.insert({inode - 1, inode, inodes.end - 1, inodes.end});
  wire::MapUpdate update;
  const bool is_set = random() % 3 != 0;
  if (const uint64_t kind = random() % 5; kind == 0) {
    encode_range(inodes, update.add_deleted_inodes());
    model.deleted_inodes.insert(inodes);
  } else if (kind < 3) {
    wire::InodeMark& mark = *update.add_inode_marks();
    encode_range(inodes, mark.mutable_inodes());
    mark.set_is_cleared(!is_set);
    is_set ? model.trashed_inodes.insert(inodes) : model.trashed_inodes.erase(inodes);
  } else {
    wire::Seal& seal = *update.add_seals();
    seal.set_inode(inode);
    seal.set_revision(model.seals[inode] = is_set ? 1 + random() % 100 : 0);
  }
  return update;
}

void expect_equal_state(const FileStateTable& files, const Model& model) {
  EXPECT_EQ(files.list_deletions_absent_from({}), model.deleted_inodes);
  for (const InodeId inode : model.used_inodes) {
    const bool is_deleted = model.deleted_inodes.contains_value(inode);
    ASSERT_EQ(files.is_deleted(inode), is_deleted) << inode;
    ASSERT_EQ(files.has_mark(inode, wire::InodeMark::TRASHED),
              !is_deleted && model.trashed_inodes.contains_value(inode));
    const wire::Seal* seal = files.find_seal(inode);
    ASSERT_EQ(seal != nullptr ? seal->revision() : 0,
              !is_deleted && model.seals.contains(inode) ? model.seals.at(inode) : 0);
  }
}

TEST(FileStateTableTest, MatchesAModelAndIsSynchronizedByItsDifferingSections) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    Model model;
    FileStateTable files;
    FileStateTable copy;
    for (int round = 0; round < 10; ++round) {
      const RangeSet old_deletions = model.deleted_inodes;
      for (int step = 0; step < 30; ++step) files.apply_update(make_random_update(random, model));
      expect_equal_state(files, model);
      RangeSet new_deletions = model.deleted_inodes;
      for (const ByteRange range : old_deletions.list_ranges()) new_deletions.erase(range);
      EXPECT_EQ(files.list_deletions_absent_from(copy), new_deletions);
      for (const uint32_t index : files.list_differing_sections(copy.list_section_digests())) {
        copy.replace_section(files.encode_section(index));
      }
      EXPECT_EQ(copy.get_digest(), files.get_digest());
      expect_equal_state(copy, model);
    }
  }
}

TEST(FileStateTableTest, DigestIsIndependentOfTheHistory) {
  const ByteRange inodes{5, 2 * kRowInodeCount + 7};
  FileStateTable at_once;
  at_once.delete_inodes(inodes);
  FileStateTable in_steps;
  wire::MapUpdate update;
  for (const InodeId inode : {InodeId{6}, kRowInodeCount, 9 * kRowInodeCount}) {
    update.add_seals()->set_inode(inode);
    update.mutable_seals()->rbegin()->set_revision(1);
  }
  update.add_seals()->set_inode(9 * kRowInodeCount);
  in_steps.apply_update(update);
  for (InodeId end = inodes.end; end > inodes.begin; end -= std::min<InodeId>(end - 5, 999)) {
    EXPECT_NE(in_steps.get_digest(), at_once.get_digest());
    in_steps.delete_inodes({end - std::min<InodeId>(end - 5, 999), end});
  }
  EXPECT_THAT(in_steps.list_differing_sections(at_once.list_section_digests()), testing::IsEmpty());
  EXPECT_LT(in_steps.estimate_section_bytes(1), 20);
}

TEST(FileStateTableTest, ScatteredDeletionsTakeTwoBitsEachAndLeaveTheSnapshotAsItWas) {
  constexpr uint64_t kDeletionCount = 500'000;
  ClusterMap map;
  map.files.delete_inodes({1, 2});
  const size_t snapshot_bytes = map.make_snapshot().ByteSizeLong();
  wire::MapUpdate update;
  for (InodeId id = 2; id <= 2 * kDeletionCount; id += 2) {
    encode_range({id, id + 1}, update.add_deleted_inodes());
  }
  map.apply_update(update);
  EXPECT_EQ(map.make_snapshot().ByteSizeLong(), snapshot_bytes);
  size_t byte_count = 0;
  for (uint32_t index = 0; index < kFileSectionCount; ++index) {
    byte_count += map.files.encode_section(index).ByteSizeLong();
  }
  EXPECT_LT(byte_count, kDeletionCount * 3 / 10);
}

}  // namespace
}  // namespace seamfs
