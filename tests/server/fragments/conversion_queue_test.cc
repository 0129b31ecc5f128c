#include "server/fragments/maintenance/conversion_queue.h"

#include <gtest/gtest.h>

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

constexpr GroupFile kFile{.group = 1, .inode = 7};
constexpr TimePoint kStartTime;

ConversionCandidates make_candidates(uint64_t chunk_index, uint64_t sequence) {
  return {RangeSet({chunk_index, chunk_index + 1}), RangeSet(get_chunk_range(chunk_index)),
          Version{1, sequence}};
}

TEST(ConversionQueueTest, CandidatesAreDueAfterTheDelayWhileNewerOnesWait) {
  ConversionQueue queue(32s);
  ASSERT_TRUE(queue.add_delayed(kFile, make_candidates(0, 1), kStartTime));
  ASSERT_TRUE(queue.add_delayed(kFile, make_candidates(1, 2), kStartTime + 1s));
  ASSERT_TRUE(queue.add_delayed(kFile, make_candidates(2, 3), kStartTime + 3s));
  queue.advance_time(kStartTime + 31s);
  EXPECT_FALSE(queue.has_ready_file());
  queue.advance_time(kStartTime + 32s);
  ASSERT_TRUE(queue.has_ready_file());
  EXPECT_EQ(queue.take_ready_file(), kFile);
  EXPECT_EQ(queue.get_due(kFile).chunk_indexes, RangeSet({0, 2}));
  EXPECT_EQ(queue.get_due(kFile).max_version, (Version{1, 2}));
  EXPECT_TRUE(queue.has_delayed(kFile));
  queue.erase_due(kFile, {0, 1});
  EXPECT_EQ(queue.get_due(kFile).narrow_ranges, RangeSet(get_chunk_range(1)));
  queue.advance_time(kStartTime + 35s);
  EXPECT_TRUE(queue.has_ready_file());
  EXPECT_FALSE(queue.has_delayed(kFile));
}

TEST(ConversionQueueTest, FileWithABacklogDoesNotStarveOthers) {
  constexpr GroupFile kOtherFile{.group = 2, .inode = 1};
  ConversionQueue queue(0s);
  queue.add_due(kFile, make_candidates(0, 1));
  queue.add_due(kOtherFile, make_candidates(0, 1));
  EXPECT_EQ(queue.take_ready_file(), kFile);
  queue.mark_as_ready(kFile);
  EXPECT_EQ(queue.take_ready_file(), kOtherFile);
  EXPECT_EQ(queue.take_ready_file(), kFile);
}

TEST(ConversionQueueTest, FullQueueRefusesCandidatesUntilSomeAreErased) {
  ConversionQueue queue(1s);
  InodeId inode = 1;
  while (queue.add_delayed({0, inode}, make_candidates(0, 1), kStartTime)) {
    ASSERT_LT(++inode, 100'000);
  }
  queue.advance_time(kStartTime + 1s);
  EXPECT_FALSE(queue.add_delayed(kFile, make_candidates(0, 1), kStartTime + 1s));
  queue.erase_due(queue.take_ready_file(), {0, 1});
  EXPECT_TRUE(queue.add_delayed(kFile, make_candidates(0, 1), kStartTime + 1s));
}

}  // namespace
}  // namespace seamfs::fragments
