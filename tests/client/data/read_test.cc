#include "client/data/cluster_fixture.h"
#include "client/data/prefetch/read_stream_counter.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;
using namespace std::string_literals;

using ClientReadTest = ClientClusterTest;

TEST_F(ClientReadTest, MergesOwnDirtyBytesWithHolesAndOtherWriters) {
  ASSERT_TRUE(files[1].write(2, "bb"));
  ASSERT_TRUE(files[0].write(6, "aa"));
  EXPECT_EQ(files[0].get_size(), 8);
  EXPECT_EQ(files[0].read({0, 100}), "\0\0bb\0\0aa"s);
  EXPECT_EQ(files[0].read({4, 6}), "\0\0"s);
  EXPECT_EQ(files[0].read({8, 100}), "");
}

TEST_F(ClientReadTest, ReadThatRacesAWriteAcrossChunksSeesNoZeroedTail) {
  ASSERT_TRUE(files[0].save(5 * kChunkBytes, "end"));
  const HoldId hold = hold_requests(1, [](const wire::DataRequest& request) {
    return request.read().range().end() == kChunkBytes ||
           std::ranges::count(request.lookup().offsets(), kChunkBytes - 2) > 0;
  });
  const auto read = files[1].start_read({kChunkBytes - 2, kChunkBytes + 2});
  cluster.run_for(100ms);
  ASSERT_TRUE(files[0].write(kChunkBytes - 2, "abcd"));
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(read.wait_for_result(), "abcd");
}

TEST_F(ClientReadTest, RepeatedReadIsCachedUntilAnotherNodeWrites) {
  ASSERT_TRUE(files[0].save(0, "version 1"));
  cluster.run_for(500ms);
  for (int count = 0; count < 5; ++count) EXPECT_EQ(files[1].read({0, 9}), "version 1");
  EXPECT_EQ(get_statistics(1).cache_hit_bytes, 3 * 9);
  ASSERT_TRUE(files[0].write(8, "2"));
  EXPECT_EQ(files[1].read({0, 9}), "version 2");
}

TEST_F(ClientReadTest, SequentialReadsAreServedByReadAhead) {
  constexpr uint64_t kReadBytes = 64 * kKiB;
  const std::string bytes = generate_bytes(1, 4 * kMiB);
  ASSERT_TRUE(files[0].save(0, bytes));
  ASSERT_TRUE(files[0].close());
  for (uint64_t offset = 0; offset < bytes.size(); offset += kReadBytes) {
    ASSERT_EQ(files[1].read({offset, offset + kReadBytes}), bytes.substr(offset, kReadBytes));
  }
  EXPECT_EQ(get_statistics(1).cache_hit_bytes, bytes.size() - 2 * kReadBytes);
  ASSERT_TRUE(files[1].close());
  EXPECT_EQ(get_statistics(1).cached_bytes, 0);
}

TEST_F(ClientReadTest, HeaderScanIsServedByReadAheadAndStaysCoherent) {
  std::string bytes = generate_bytes(1, 60 * kRecordBytes);
  ASSERT_TRUE(files[0].save(0, bytes));
  cluster.run_for(500ms);
  for (uint64_t index = 0; index < 60; ++index) {
    const uint64_t offset = index * kRecordBytes;
    if (index == 30) {
      bytes[offset] = '\0';
      ASSERT_TRUE(files[0].write(offset, bytes.substr(offset, 1)));
    }
    ASSERT_EQ(files[1].read({offset, offset + 240}), bytes.substr(offset, 240));
  }
  EXPECT_EQ(get_statistics(1).cache_hit_bytes, 57 * 240 - 1);
}

TEST_F(ClientReadTest, BatchedStridedReadsCauseNoReadAhead) {
  const std::string bytes = generate_bytes(1, 60 * kRecordBytes);
  ASSERT_TRUE(files[0].save(0, bytes));
  cluster.run_for(500ms);
  std::vector<PendingCall<std::string>> reads;
  reads.reserve(10);
  cluster.get_client_node(1).get_runtime().run_exclusive([&] {
    for (uint64_t offset = 0; offset < 10 * kRecordBytes; offset += kRecordBytes) {
      cluster.get_client(1).read(files[1].get_handle(), {offset, offset + 240},
                                 [offset, callback = reads.emplace_back(cluster).make_callback()](
                                     const Result<ReadResult>& result) mutable {
                                   callback(flatten_read_result(offset, result.value()));
                                 });
    }
  });
  for (uint64_t index = 0; index < reads.size(); ++index) {
    ASSERT_EQ(reads[index].wait_for_result(), bytes.substr(index * kRecordBytes, 240));
  }
  cluster.run_for(100ms);
  EXPECT_EQ(get_statistics(1).cached_bytes, 0);
}

TEST_F(ClientReadTest, InterleavedStreamsOfOneHandleAreServedByReadAhead) {
  const std::string bytes = generate_bytes(1, 4 * kMiB);
  ASSERT_TRUE(files[0].save(0, bytes));
  cluster.run_for(500ms);
  // The slots of the first two patterns are adjacent.
  const std::array<StridedRange, 4> patterns{{{0, 1000, 1000, 50},
                                              {kMiB, 1000, 1000, 50},
                                              {2 * kMiB, 1000, 7000, 50},
                                              {3 * kMiB + 1, 1000, 9000, 50}}};
  for (uint64_t index = 0; index < 50; ++index) {
    for (const StridedRange& pattern : patterns) {
      const uint64_t offset = pattern.offset + index * pattern.stride;
      ASSERT_EQ(files[1].read({offset, offset + 1000}), bytes.substr(offset, 1000));
    }
  }
  EXPECT_GE(get_statistics(1).cache_hit_bytes, patterns.size() * (50 - 4) * 1000);
}

TEST_F(ClientReadTest, HeaderAndSamplesOfScatteredRecordsCauseNoReadAhead) {
  const std::string bytes = generate_bytes(1, 60 * kRecordBytes);
  ASSERT_TRUE(files[0].save(0, bytes));
  cluster.run_for(500ms);
  for (const uint64_t index : {40, 3, 22, 9, 51}) {
    const uint64_t offset = index * kRecordBytes;
    ASSERT_EQ(files[1].read({offset, offset + 240}), bytes.substr(offset, 240));
    ASSERT_EQ(files[1].read({offset + 240, offset + kRecordBytes}),
              bytes.substr(offset + 240, kRecordBytes - 240));
  }
  cluster.run_for(100ms);
  EXPECT_EQ(get_statistics(1).cached_bytes, 0);
}

TEST(ReadStreamCounterTest, CountsStreamsUntilTheyEndOrStayIdle) {
  client::ReadStreamCounter counter;
  std::array<client::ReadStreamCounter::Token, 3> tokens;
  EXPECT_EQ(counter.renew_token(tokens[0], TimePoint(10s)), 1);
  EXPECT_EQ(counter.renew_token(tokens[1], TimePoint(10s)), 2);
  EXPECT_EQ(counter.renew_token(tokens[2], TimePoint(11s)), 3);
  tokens[0].reset();
  EXPECT_EQ(counter.renew_token(tokens[2], TimePoint(11s)), 2);
  EXPECT_EQ(counter.renew_token(tokens[2], TimePoint(12s)), 1);
}

TEST_F(ClientReadTest, SizeIsNeverAnsweredByAnEarlierQuery) {
  ASSERT_TRUE(files[0].write(0, "a"));
  const HoldId hold = hold_responses(1, &wire::DataResponse::has_size);
  const auto earlier = files[1].start_get_size();
  wait_until_held(hold);
  cluster.run_for(100ms);  // Every primary has answered by then.
  ASSERT_TRUE(files[0].save(0, "abc"));
  const auto later = files[1].start_get_size();
  cluster.run_for(100ms);
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(earlier.wait_for_result(), 1);
  EXPECT_EQ(later.wait_for_result(), 3);
}

TEST_F(ClientReadTest, ReadWhenSavedWaitsForEveryByteOrTimesOut) {
  const ByteRange range{kChunkBytes - 2, kChunkBytes + 2};
  const auto short_read = files[1].start_read_when_saved(range, 1s);
  const auto long_read = files[1].start_read_when_saved(range, 30s);
  ASSERT_TRUE(files[0].save(range.begin, "abc"));
  EXPECT_EQ(get_error_code(short_read.wait_for_result()), ETIMEDOUT);
  EXPECT_FALSE(long_read.is_finished());
  ASSERT_TRUE(files[2].save(range.end - 1, "d"));
  EXPECT_EQ(long_read.wait_for_result(), "abcd");
}

TEST_F(ClientReadTest, ReadWhenSavedKeepsNoChunkFromBeforeItsWait) {
  const ByteRange range{kChunkBytes - 2, kChunkBytes + 2};
  ASSERT_TRUE(files[0].save(range.begin, "ab"));
  const auto read = files[1].start_read_when_saved(range, 30s);
  cluster.run_for(1s);
  ASSERT_TRUE(files[0].truncate(0));
  ASSERT_TRUE(files[0].save(kChunkBytes, "CD"));
  cluster.run_for(1s);
  EXPECT_FALSE(read.is_finished());
  ASSERT_TRUE(files[0].save(range.begin, "AB"));
  EXPECT_EQ(read.wait_for_result(), "ABCD");
}

TEST_F(ClientReadTest, ReadWhenSavedWithoutATimeoutTellsSavedFromUnsavedBytes) {
  ASSERT_TRUE(files[0].save(0, "abc"));
  EXPECT_EQ(files[1].start_read_when_saved({0, 3}, 0s).wait_for_result(), "abc");
  const auto unsaved = files[1].start_read_when_saved({2, 4}, 0s).wait_for_result(100ms);
  EXPECT_EQ(get_error_code(unsaved), ETIMEDOUT);
}

TEST_F(ClientReadTest, TimeoutOfReadWhenSavedExcludesTheTransfer) {
  const std::string bytes = generate_bytes(3, 4 * kMiB);
  ASSERT_TRUE(files[0].save(0, bytes));
  cluster.get_fabric().set_link_rates(get_client_name(1), 0, 2 * kMiB);
  EXPECT_TRUE(files[1].start_read_when_saved({0, bytes.size()}, 1s).wait_for_result() == bytes);
}

TEST_F(ClientReadTest, ReadWhenSavedTimesOutWithoutServers) {
  ASSERT_TRUE(files[0].save(0, "abc"));
  cluster.get_fabric().isolate_node(get_client_name(1));
  const auto read = files[1].start_read_when_saved({0, 3}, 1s).wait_for_result(2100ms);
  EXPECT_EQ(get_error_code(read), ETIMEDOUT);
}

TEST_F(ClientReadTest, WaitingReadsDoNotBlockReadsOfSavedBytes) {
  ASSERT_TRUE(files[0].save(0, "abc"));
  for (uint64_t index = 0; index < 33000; ++index) {
    files[1].start_read_when_saved({10 + index, 11 + index}, 600s);
  }
  cluster.run_for(1s);
  EXPECT_EQ(files[1].start_read({0, 3}).wait_for_result(1s), "abc");
  EXPECT_EQ(files[1].start_read_when_saved({0, 3}, 600s).wait_for_result(1s), "abc");
}

TEST_F(ClientReadTest, MoreWaitingReadsThanTheServerLimitAllComplete) {
  constexpr uint64_t kReadCount = 70000;
  std::vector<PendingCall<std::string>> reads;
  reads.reserve(kReadCount);
  for (uint64_t offset = 0; offset < kReadCount; ++offset) {
    reads.push_back(files[1].start_read_when_saved({offset, offset + 1}, 600s));
  }
  const std::string bytes = generate_bytes(2, kReadCount);
  ASSERT_TRUE(files[1].save(0, bytes));
  for (uint64_t offset = 0; offset < kReadCount; ++offset) {
    ASSERT_EQ(reads[offset].wait_for_result(), bytes.substr(offset, 1));
  }
}

TEST_F(ClientReadTest, ListsExtentsAcrossGroupsByWriter) {
  ASSERT_TRUE(files[0].write(kChunkBytes - 1, "aa"));
  ASSERT_TRUE(files[1].write(kChunkBytes + 1, "b"));
  const auto listing =
      start_client_call<ExtentListing>(cluster, 1, [&](Client& client, auto callback) {
        client.list_extents(files[1].get_handle(), kWholeFile, true, std::move(callback));
      }).wait_for_result();
  ASSERT_TRUE(listing);
  ASSERT_EQ(listing->entries.size(), 2);
  EXPECT_EQ(listing->entries[0].range().begin(), kChunkBytes - 1);
  EXPECT_EQ(listing->entries[0].range().end(), kChunkBytes + 1);
  EXPECT_EQ(listing->entries[1].writer_session(), cluster.get_client(1).get_session_id());
  EXPECT_EQ(listing->listed_end, kMaxFileBytes);
}

}  // namespace
}  // namespace seamfs::simulation
