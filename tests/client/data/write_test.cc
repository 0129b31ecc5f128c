#include "client/data/cluster_fixture.h"
#include "shared/common/test_hooks.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

class WriteTest : public ClientClusterTest {
 protected:
  const std::string record = generate_bytes(1, kRecordBytes);
};

TEST_F(WriteTest, InterleavedWritersNeedNoRoundTripOnceThePatternIsLearned) {
  for (uint64_t index = 0; index < 1500; ++index) {
    ScriptedFile& file = files[index % 3];
    const uint64_t offset = 3000 * kGiB + index * 4700;
    ASSERT_TRUE(file.write(offset, record.substr(0, 240)));
    ASSERT_TRUE(file.write(offset + 240, record.substr(240, 4460)));
    if (index / 3 % 32 == 31) {
      ASSERT_TRUE(file.sync());
    }
  }
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_statistics(index).lease_round_trips, 5);
    EXPECT_EQ(get_statistics(index).revokes, 0);
  }
}

TEST_F(WriteTest, OutOfOrderRecordKeepsItsLease) {
  for (const uint64_t index : {0, 1, 2, 4, 5, 3, 7, 6, 10, 9, 8}) {
    ASSERT_TRUE(files[0].save(index * 2 * kRecordBytes, record));
  }
  EXPECT_EQ(get_statistics(0).lease_round_trips, 3);
}

TEST_F(WriteTest, SequentialWriterGetsAGrowingRange) {
  for (uint64_t index = 0; index < 5000; ++index) {
    ASSERT_TRUE(files[0].write(index * 1000, record.substr(0, 1000)));
  }
  EXPECT_LE(get_statistics(0).lease_round_trips, 8);
}

TEST_F(WriteTest, HintLeasesTheFirstRecordToo) {
  cluster.get_client_node(0).get_runtime().run_exclusive([&] {
    cluster.get_client(0).hint_writes(files[0].get_handle(), {0, kRecordBytes, 900'000, 20});
  });
  for (uint64_t index = 0; index < 20; ++index) ASSERT_TRUE(files[0].save(index * 900'000, record));
  EXPECT_EQ(get_statistics(0).lease_round_trips, 1);
}

TEST_F(WriteTest, WriteWithoutPatternCostsOneRoundTripAlsoAcrossChunks) {
  ASSERT_TRUE(files[0].write(kChunkBytes - 100, record));
  EXPECT_EQ(get_statistics(0).lease_round_trips, 1);
}

TEST_F(WriteTest, OneRevokeEndsTheSpeculation) {
  for (uint64_t index = 0; index < 3; ++index) ASSERT_TRUE(files[0].save(index * 500'000, "abc"));
  for (const uint64_t index : {3, 9, 14, 100, 1000}) {
    ASSERT_TRUE(files[1].save(index * 500'000, "xyz"));
  }
  EXPECT_EQ(get_statistics(0).revokes, 1);
}

TEST_F(WriteTest, HeaderAndSamplesAreFlushedAsOneExtent) {
  std::vector<uint32_t> lengths;
  cluster.add_message_observer([&](const MessageView& message) {
    for (const auto& request : message.header.client_batch().requests()) {
      for (const auto& extent : request.flush().extents()) lengths.push_back(extent.length());
    }
  });
  ASSERT_TRUE(files[0].write(0, record.substr(0, 240)));
  ASSERT_TRUE(files[0].save(240, record.substr(240)));
  EXPECT_EQ(lengths, std::vector<uint32_t>{kRecordBytes});
  EXPECT_EQ(files[1].read({0, kRecordBytes}), record);
}

TEST_F(WriteTest, RecordsBeforeAnFsyncShareOneMessagePerServer) {
  for (uint64_t index = 0; index < 3; ++index) ASSERT_TRUE(files[0].save(index * kMiB, record));
  cluster.run_for(10ms);
  std::map<std::string, int> message_counts;
  cluster.add_message_observer([&](const MessageView& message) {
    const auto& requests = message.header.client_batch().requests();
    if (std::ranges::any_of(requests, &wire::DataRequest::has_flush)) {
      ++message_counts[std::string(message.destination)];
    }
  });
  for (uint64_t index = 3; index < 35; ++index) ASSERT_TRUE(files[0].write(index * kMiB, record));
  ASSERT_TRUE(files[0].sync());
  EXPECT_FALSE(message_counts.empty());
  for (const auto& [server, count] : message_counts) EXPECT_EQ(count, 1) << server;
}

TEST_F(WriteTest, WriteBackStartsWithoutSyncAfterAPauseOfAnyLength) {
  uint64_t byte_count = 0;
  for (const Duration pause : {0ms, 30ms, 900ms, 1000ms, 5000ms}) {
    cluster.run_for(pause);
    ASSERT_TRUE(files[0].write(byte_count, "abc"));
    byte_count += 3;
    cluster.run_for(100ms);
    EXPECT_EQ(get_statistics(0).saved_bytes, byte_count);
  }
}

TEST_F(WriteTest, FullBatchIsSentWithoutDelay) {
  ASSERT_TRUE(files[0].write(0, generate_bytes(2, kChunkBytes)));
  EXPECT_EQ(get_statistics(0).flush_requests, 1);
}

TEST_F(WriteTest, SmallWriteIsSavedReleasedAndDroppedWithoutSync) {
  ASSERT_TRUE(files[0].write(0, "abc"));
  cluster.run_for(500ms);
  EXPECT_EQ(get_statistics(0).saved_bytes, 3);
  EXPECT_EQ(get_statistics(0).cached_bytes, 0);
  EXPECT_EQ(files[1].read({0, 3}), "abc");
  EXPECT_EQ(get_statistics(0).callbacks, 0);
}

TEST_F(WriteTest, RewriterKeepsItsLease) {
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(files[0].save(0, "header"));
  EXPECT_EQ(get_statistics(0).lease_round_trips, 2);
}

TEST_F(WriteTest, QueuedWriteOfTheSameBytesSharesTheCommitOfAnother) {
  ASSERT_TRUE(files[0].write(0, "aaa"));
  const HoldId first_hold = hold_requests(0, &wire::DataRequest::has_flush);
  const HoldId second_hold = hold_requests(1, &wire::DataRequest::has_flush);
  const auto granted = files[1].start_write(0, "bbb");
  wait_until_held(first_hold);
  const auto overwritten = files[2].start_write(0, "ccc");
  cluster.run_for(10ms);
  cluster.get_fabric().release_messages(first_hold);
  ASSERT_TRUE(granted.wait_for_result());
  cluster.run_for(100ms);
  EXPECT_FALSE(overwritten.is_finished());
  // This write begins after "bbb" has returned, so it must not be ordered before it.
  const auto later = files[0].start_write(0, "d");
  cluster.run_for(10ms);
  cluster.get_fabric().release_messages(second_hold);
  ASSERT_TRUE(overwritten.wait_for_result());
  ASSERT_TRUE(files[2].sync());
  EXPECT_EQ(get_statistics(2).flush_requests, 0);
  ASSERT_TRUE(later.wait_for_result());
  EXPECT_EQ(files[2].read({0, 3}), "dbb");
}

TEST_F(WriteTest, RewriteWaitsForTheFlushInFlightAndStaysDirty) {
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  ASSERT_TRUE(files[0].write(0, record));
  wait_until_held(hold);
  ASSERT_TRUE(files[0].write(10, "new"));
  const auto sync = files[0].start_sync();
  cluster.run_for(200ms);
  EXPECT_EQ(get_statistics(0).flush_requests, 1);
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(sync.wait_for_result());
  EXPECT_EQ(files[1].read({9, 14}), record.substr(9, 1) + "new" + record.substr(13, 1));
}

TEST_F(WriteTest, WriteIntoAChunkThatIsAlreadyQueuedIsSaved) {
  uint64_t last_chunk = 1;
  while (files[0].get_group(last_chunk * kChunkBytes).primary() !=
         files[0].get_group(0).primary()) {
    ++last_chunk;
  }
  const uint64_t last_begin = last_chunk * kChunkBytes;
  const ByteRange range{kChunkBytes / 4, last_begin + 10};
  cluster.get_client_node(0).get_runtime().run_exclusive([&] {
    cluster.get_client(0).hint_writes(files[0].get_handle(), StridedRange::from_range(kWholeFile));
  });
  cluster.run_for(10ms);
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  ASSERT_TRUE(files[0].write(0, record));
  ASSERT_TRUE(files[0].write(last_begin + 100, record));
  ASSERT_TRUE(files[0].write(range.begin, generate_bytes(2, range.size())));
  cluster.get_fabric().release_messages(hold);
  EXPECT_TRUE(files[0].sync());
}

TEST_F(WriteTest, WriteThatWaitsForItsSecondChunkGivesUpItsFirst) {
  const HoldId hold = hold_requests(0, [](const wire::DataRequest& request) {
    return request.lease().needed().begin() == kChunkBytes;
  });
  ASSERT_NE(files[0].get_group(0).primary(), files[0].get_group(kChunkBytes).primary());
  const auto write = files[0].start_write(kChunkBytes - 2, "aaaa");
  cluster.run_for(10ms);
  ASSERT_TRUE(files[1].start_write(kChunkBytes - 2, "b").wait_for_result(1s));
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(write.wait_for_result());
  EXPECT_EQ(files[2].read({kChunkBytes - 2, kChunkBytes + 2}), "aaaa");
}

TEST_F(WriteTest, ReplacesASilentConnection) {
  bool is_first = true;
  const HoldId hold = hold_requests(0, [&](const wire::DataRequest& request) {
    return request.has_flush() && std::exchange(is_first, false);
  });
  ASSERT_TRUE(files[0].save(0, record));
  ASSERT_TRUE(files[0].save(0, "new"));
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(100ms);
  EXPECT_EQ(files[1].read({0, 3}), "new");
}

TEST_F(WriteTest, LostWriteFailsEveryOpenHandleButNotALaterOne) {
  ScriptedFile second_handle(cluster, 0, "survey");
  const auto set_capacity = [&](uint64_t byte_count) {
    for (size_t index = 0; index < 3; ++index) cluster.get_disk(index).set_capacity(byte_count);
    cluster.run_for(3s);
  };
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  ASSERT_TRUE(files[0].write(0, record));
  set_capacity(0);
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(get_error_code(files[0].sync()), ENOSPC);
  ASSERT_TRUE(files[1].truncate(0));
  set_capacity(kGiB);
  EXPECT_FALSE(files[0].sync());
  EXPECT_FALSE(second_handle.close());
  EXPECT_TRUE(ScriptedFile(cluster, 0, "survey").save(kRecordBytes, record));
}

class SmallCacheTest : public ClientClusterTest {
 protected:
  static constexpr uint64_t kCacheBytes = 256 * kKiB;
  SmallCacheTest() : ClientClusterTest(kCacheBytes) {}
};

TEST_F(SmallCacheTest, FullCacheBlocksWritesUntilTheyAreFlushed) {
  const std::string bytes = generate_bytes(2, 20 * kRecordBytes);
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  std::vector<PendingCall<void>> writes;
  for (uint64_t offset = 0; offset < bytes.size(); offset += kRecordBytes) {
    writes.push_back(files[0].start_write(offset, bytes.substr(offset, kRecordBytes)));
  }
  cluster.run_for(500ms);
  EXPECT_FALSE(writes.back().is_finished());
  EXPECT_LE(get_statistics(0).cached_bytes, kCacheBytes);
  cluster.get_fabric().release_messages(hold);
  for (const auto& write : writes) ASSERT_TRUE(write.wait_for_result());
  EXPECT_EQ(files[1].read({0, bytes.size()}), bytes);
}

TEST_F(SmallCacheTest, WriteLargerThanTheCacheCompletes) {
  const std::string bytes = generate_bytes(3, 8 * kCacheBytes);
  ASSERT_TRUE(files[0].write(100, bytes));
  ASSERT_TRUE(files[0].write(0, bytes.substr(0, 100)));
  EXPECT_EQ(files[1].read({100, 100 + bytes.size()}), bytes);
}

// The work runs under the runtime lock, where it delays the renewals of the session.
TEST_F(WriteTest, WorkOfConcurrentWritesIsLinearInTheirCount) {
  constexpr uint64_t kWriteCount = 8192;
  Random random(1);
  std::vector<PendingCall<void>> writes;
  writes.reserve(kWriteCount);
  test_hooks::path_counts.erase("client.waiting_write_checked");
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    const uint64_t record_index = random.draw_integer(0, 4 * kWriteCount);
    writes.push_back(files[0].start_write(record_index * kRecordBytes, std::string(240, 'h')));
  }
  for (const auto& write : writes) ASSERT_TRUE(write.wait_for_result());
  ASSERT_TRUE(files[0].sync());
  const uint64_t check_count = test_hooks::path_counts["client.waiting_write_checked"];
  EXPECT_GT(check_count, 0);
  EXPECT_LT(check_count, 20 * kWriteCount);
}

TEST_F(WriteTest, WorkOfContendedWritesIsLinearInTheirCount) {
  constexpr uint64_t kWriteCount = 1024;
  constexpr uint64_t kRevokeCount = 100;
  hold_requests(2, [](const auto& request) { return request.has_flush(); });
  ASSERT_TRUE(files[2].write(kChunkBytes, std::string(kWriteCount, 'c')));
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    files[0].start_write(kChunkBytes + index * 37 % kWriteCount, "a");
  }
  cluster.run_for(100ms);
  test_hooks::path_counts.erase("client.waiting_write_checked");
  for (uint64_t index = 0; index < 2 * kRevokeCount; ++index) {
    ASSERT_TRUE(files[index % 2].write(0, "b"));
  }
  EXPECT_GE(get_statistics(0).revokes, kRevokeCount);
  EXPECT_LT(test_hooks::path_counts["client.waiting_write_checked"], 10 * kWriteCount);
}

TEST_F(WriteTest, WorkOfBlockedRevokesIsLinearInTheirCount) {
  constexpr uint64_t kWriteCount = 512;
  hold_requests(2, [](const auto& request) { return request.has_flush(); });
  const auto start_writes = [&](size_t node, uint64_t offset, const std::string& bytes) {
    Random random(1);
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      files[node].start_write(random.draw_integer(0, 1'000'000) * kChunkBytes + offset, bytes);
    }
  };
  start_writes(2, kChunkBytes, "c");
  cluster.run_for(100ms);
  start_writes(0, kChunkBytes - 1, "aa");  // Each pins its first byte and waits for the second.
  cluster.run_for(100ms);
  test_hooks::path_counts.erase("client.revoke_checked");
  test_hooks::path_counts.erase("client.revoke_waits_for_write");
  start_writes(1, kChunkBytes - 1, "b");
  ASSERT_TRUE(cluster.run_until(
      [] { return test_hooks::path_counts["client.revoke_waits_for_write"] >= kWriteCount / 2; }));
  start_writes(0, kKiB, "d");
  cluster.run_for(100ms);
  EXPECT_LT(test_hooks::path_counts["client.revoke_checked"], 20 * kWriteCount);
}

}  // namespace
}  // namespace seamfs::simulation
