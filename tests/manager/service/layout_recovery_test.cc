#include "manager/service/recovery/layout_recovery.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>
#include <set>

namespace seamfs {
namespace {

constexpr uint32_t kClusterGroupCount = 48;

std::vector<wire::StoredFile> store_chunks(const FileLayout& layout,
                                           const std::set<uint64_t>& chunks) {
  std::map<GroupId, wire::StoredFile> parts;
  for (const uint64_t index : chunks) {
    const GroupId group = layout.get_group(index * kChunkBytes);
    parts[group].set_group(group);
    add_stored_chunk(index, parts[group]);
  }
  const auto values = std::views::values(parts);
  return {values.begin(), values.end()};
}

FileLayout draw_layout(std::mt19937& random, InodeId inode) {
  FileLayout layout{.inode = inode};
  layout.group_count = 1 + random() % (random() % 2 == 0 ? 8 : kClusterGroupCount);
  layout.first_group = random() % (kClusterGroupCount - layout.group_count + 1);
  return layout;
}

TEST(LayoutRecoveryTest, EveryChunkOfSparseFileKeepsItsGroup) {
  for (InodeId inode = 2; inode < 5000; ++inode) {
    std::mt19937 random(inode);
    const FileLayout original = draw_layout(random, inode);
    // The regular chunks fit many layouts, most of which only the last chunk excludes.
    std::set<uint64_t> chunks{100'000 + random() % 100};
    const uint64_t stride = 1 + random() % 48;
    for (uint64_t count = random() % 200; count > 0; --count) chunks.insert(count * stride);

    const auto derived = derive_layout(draw_layout(random, inode), kClusterGroupCount,
                                       store_chunks(original, chunks));
    ASSERT_TRUE(derived) << "inode=" << inode;
    ASSERT_LE(derived->first_group + derived->group_count, kClusterGroupCount);
    for (const uint64_t index : chunks) {
      ASSERT_EQ(derived->get_group(index * kChunkBytes), original.get_group(index * kChunkBytes))
          << "inode=" << inode;
    }
  }
}

TEST(LayoutRecoveryTest, AmbiguousChunksGivePreferredLayout) {
  const FileLayout layout{.inode = 7, .group_count = 8, .first_group = 16};
  EXPECT_EQ(derive_layout(layout, kClusterGroupCount, store_chunks(layout, {3})), layout);
}

TEST(LayoutRecoveryTest, ChunkInTwoGroupsFitsNoLayout) {
  const FileLayout layout{.inode = 7, .group_count = 8};
  auto parts = store_chunks(layout, {3});
  parts.push_back(parts.front());
  parts.back().set_group(20);
  EXPECT_FALSE(derive_layout(layout, kClusterGroupCount, parts));
}

}  // namespace
}  // namespace seamfs
