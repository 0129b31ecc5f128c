#include <gmock/gmock.h>

#include "server/service/server_fixture.h"

namespace seamfs::server {
namespace {

using ReadTest = ThreeSessionFixture;

TEST_F(ReadTest, CoherentReadHasHolderFlushAndLeavesItsLease) {
  first.acquire({0, 10});
  wire::DataRequest request = make_read_request({0, 10});
  request.mutable_read()->set_is_lease_requested(true);
  const uint64_t read = second.send(request);
  ASSERT_EQ(first.callbacks.size(), 1);
  EXPECT_EQ(first.callbacks[0].kind(), wire::Callback::FLUSH);
  first.flush(0, "abc");
  EXPECT_EQ(second.get_error(read), kPending);
  first.reply_to_callback(0);
  EXPECT_EQ(second.get_bytes(read), "abc");
  EXPECT_EQ(second.get_windows(read), Windows{});
  EXPECT_EQ(first.get_error(first.flush(0, "xyz")), 0);
}

TEST_F(ReadTest, LaterReadsShareOneLaterCallback) {
  first.acquire({0, 10});
  const uint64_t early = second.read({0, 3});
  const uint64_t late = second.read({0, 3});
  const uint64_t other_late = third.read({5, 8});
  ASSERT_EQ(first.callbacks.size(), 1);
  first.reply_to_callback(0);
  EXPECT_EQ(second.get_error(early), 0);
  EXPECT_EQ(second.get_error(late), kPending);

  ASSERT_EQ(first.callbacks.size(), 2);
  first.flush(0, "abcdefgh");
  first.reply_to_callback(1);
  EXPECT_EQ(second.get_bytes(late), "abc");
  EXPECT_EQ(third.get_bytes(other_late), "fgh");
}

TEST_F(ReadTest, PollingReaderIsPacedAndOthersAreNot) {
  first.acquire({0, 10});
  for (ProtocolClient* client : {&first, &second}) client->response_delay = 0ms;
  const Duration end_time = simulation.get_time() + 2s;
  while (simulation.get_time() < end_time) {
    const size_t index = first.callbacks.size();
    const uint64_t read = second.read({0, 10});
    ASSERT_TRUE(simulation.run_until([&] { return first.callbacks.size() > index; }));
    first.reply_to_callback(index);
    ASSERT_TRUE(simulation.run_until([&] { return second.get_error(read) == 0; }));
  }
  // A burst of 64, then one per 4 ms of simulated time.
  EXPECT_NEAR(first.callbacks.size(), 64 + 500, 10);

  const size_t callback_count = first.callbacks.size();
  third.response_delay = 1ms;
  third.read({0, 10});
  EXPECT_EQ(first.callbacks.size(), callback_count + 1);
}

TEST_F(ReadTest, ReadLeasesOnlyWrittenUncontendedBytes) {
  first.save(0, "abc");
  first.save(10, "def");
  first.acquire({10, 13});
  wire::DataRequest request = make_read_request({0, 100});
  request.mutable_read()->set_is_lease_requested(true);
  const uint64_t read = second.send(std::move(request));
  first.reply_to_callback(0);
  EXPECT_EQ(second.get_bytes(read), "abcdef");
  EXPECT_EQ(second.get_windows(read), (Windows{{0, 3}}));
  EXPECT_EQ(second.get_error(second.flush(0, "x")), ENOLCK);

  const uint64_t write_lease = first.acquire({0, 1});
  EXPECT_EQ(first.get_error(write_lease), kPending);
  second.reply_to_callback(0);
  EXPECT_EQ(first.get_error(write_lease), 0);
}

TEST_F(ReadTest, OvertakenReadGetsNoLease) {
  first.save(0, "old");
  // The reply waits for this flush to commit, with the bytes from the time of the request.
  set_backup_disk_hung(true);
  const uint64_t uncommitted_lease = first.acquire({0, 3});
  first.flush(0, "old");
  first.release(uncommitted_lease);
  wire::DataRequest request = make_read_request({0, 3});
  request.mutable_read()->set_is_lease_requested(true);
  const uint64_t read = second.send(request);
  const uint64_t lease = first.acquire({0, 3});
  first.flush(0, "new");
  first.release(lease);
  set_backup_disk_hung(false);

  ASSERT_EQ(second.get_bytes(read), "old");
  EXPECT_EQ(second.get_windows(read), Windows{});
}

TEST_F(ReadTest, WaitReadReturnsOnceEveryByteIsCommitted) {
  first.acquire({0, 6});
  const uint64_t read = second.send(make_read_request({0, 6}, wire::ReadRequest::WAIT));
  first.flush(4, "ef");
  first.flush(0, "ab");
  set_backup_disk_hung(true);
  first.flush(2, "cd");
  EXPECT_EQ(second.get_error(read), kPending);
  set_backup_disk_hung(false);
  EXPECT_EQ(second.get_bytes(read), "abcdef");
  EXPECT_TRUE(first.callbacks.empty());
}

TEST_F(ReadTest, AnswersProbeWithEmptyBatch) {
  wire::Envelope envelope;
  envelope.mutable_client_batch()->set_is_probe(true);
  first.send_envelope(envelope);
  EXPECT_EQ(first.batch_count, 1);
}

TEST_F(ReadTest, CancelsWaitRead) {
  const uint64_t read = second.send(make_read_request({0, 3}, wire::ReadRequest::WAIT));
  second.cancel(read);
  first.save(0, "abc");
  EXPECT_EQ(second.get_error(read), ECANCELED);
}

wire::DataRequest make_lookup(const Windows& ranges) {
  wire::DataRequest request;
  wire::LookupRequest& lookup = *request.mutable_lookup();
  lookup.set_mode(wire::ReadRequest::WAIT);
  for (const ByteRange range : ranges) {
    lookup.add_id_offsets(100 * lookup.id_offsets_size());
    lookup.add_offsets(range.begin);
    lookup.add_lengths(range.size());
  }
  return request;
}

TEST_F(ReadTest, CancelsOneRangeOfALookup) {
  const uint64_t lookup = second.send(make_lookup({{0, 3}, {3, 6}}));
  second.cancel(lookup);
  first.save(0, "abcdef");
  EXPECT_EQ(second.get_error(lookup), ECANCELED);
  EXPECT_EQ(second.get_bytes(lookup + 100), "def");
}

TEST_F(ReadTest, InvalidLookupFailsEachOfItsRanges) {
  wire::DataRequest truncated = make_lookup({{0, 3}, {3, 6}});
  truncated.mutable_lookup()->mutable_lengths()->RemoveLast();
  for (const auto& request : {truncated, make_lookup({{0, 3}, {3, kChunkBytes + 1}})}) {
    const uint64_t lookup = second.send(request);
    EXPECT_EQ(second.get_error(lookup), EINVAL);
    EXPECT_EQ(second.get_error(lookup + 100), EINVAL);
  }
  EXPECT_EQ(second.get_error(second.send(make_lookup({}))), EINVAL);
  EXPECT_EQ(second.get_error(second.send(make_lookup(Windows(1025, {0, 3})))), EINVAL);
}

TEST_F(ReadTest, PrefetchWaitsForTheWriterAndReturnsAPrefix) {
  const uint64_t read = second.send(make_read_request({0, 100}, wire::ReadRequest::PREFETCH));
  const uint64_t lease = first.acquire({0, 6});
  first.flush(0, "abcdef");
  EXPECT_TRUE(second.get_response(read).is_deferred());
  first.release(lease, {0, 4});
  EXPECT_EQ(second.get_bytes(read), "abcd");
  EXPECT_NEAR(second.get_response(read).read().lookup_lease_ms(), 3 * 50 + 500, 2);
  EXPECT_TRUE(first.callbacks.empty());
}

TEST_F(ReadTest, QueuedWriteWaitsForNoNewLookupLease) {
  first.save(0, "abc");
  second.send(make_read_request({0, 3}, wire::ReadRequest::PREFETCH));
  const uint64_t lease = first.acquire({0, 1});
  EXPECT_EQ(third.get_bytes(third.send(make_read_request({0, 3}, wire::ReadRequest::PREFETCH))),
            "");
  simulation.run_for(340ms);
  EXPECT_EQ(first.get_error(lease), kPending);
  simulation.run_for(20ms);
  EXPECT_EQ(first.get_error(lease), 0);
}

TEST_F(ReadTest, ReleaseEndsOnlyTheRevokedBytesOfEarlierLookupLeases) {
  first.save(0, "abc");
  second.send(make_read_request({0, 3}, wire::ReadRequest::PREFETCH));
  const uint64_t lease = first.acquire({1, 2});
  wire::DataRequest release;
  *release.mutable_lookup_release() = second.get_response(0).lookup_revoke();
  wire::DataRequest outdated_release = release;
  outdated_release.mutable_lookup_release()->set_serial_number(0);
  second.send(outdated_release);
  third.send(release);
  EXPECT_EQ(first.get_error(lease), kPending);
  second.send(release);
  EXPECT_EQ(first.get_error(lease), 0);
  EXPECT_EQ(first.get_error(first.acquire({0, 1})), kPending);
  EXPECT_EQ(first.get_error(first.acquire({2, 3})), kPending);
}

TEST_F(ReadTest, ListsExtentsByWriterInPages) {
  first.save(kChunkBytes - 2, "ab");
  first.save(kChunkBytes, "cd");
  second.save(kChunkBytes + 2, "ef");
  wire::DataRequest request;
  encode_range(kWholeFile, request.mutable_list_extents()->mutable_range());
  request.mutable_list_extents()->set_max_count(1);

  const auto page = third.get_response(third.send(request)).extent_list();
  ASSERT_EQ(page.entries_size(), 1);
  EXPECT_EQ(decode_range(page.entries(0).range()), (ByteRange{kChunkBytes - 2, kChunkBytes + 2}));
  EXPECT_EQ(page.entries(0).writer_session(), first.session);

  request.mutable_list_extents()->mutable_range()->set_begin(page.listed_end());
  const auto last_page = third.get_response(third.send(request)).extent_list();
  ASSERT_EQ(last_page.entries_size(), 1);
  EXPECT_EQ(last_page.entries(0).writer_session(), second.session);
  EXPECT_EQ(last_page.listed_end(), kMaxFileBytes);
}

TEST_F(ReadTest, ListsChunksThatChangedAfterWatermark) {
  first.save(0, "ab");
  first.save(kChunkBytes, "cd");
  wire::DataRequest request;
  wire::ExtentListRequest& list = *request.mutable_list_extents();
  encode_range(kWholeFile, list.mutable_range());
  list.set_max_count(1);
  list.mutable_changed_since();
  const auto page = third.get_response(third.send(request)).extent_list();
  EXPECT_THAT(page.changes().chunk_indexes(), testing::ElementsAre(0));
  EXPECT_EQ(page.listed_end(), kChunkBytes);

  list.set_max_count(100);
  *list.mutable_changed_since() = page.changes().watermark();
  EXPECT_EQ(third.get_response(third.send(request)).extent_list().changes().chunk_indexes_size(),
            0);
  second.save(kChunkBytes + 2, "ef");
  const auto changes = third.get_response(third.send(request)).extent_list().changes();
  EXPECT_THAT(changes.chunk_indexes(), testing::ElementsAre(1));
  EXPECT_EQ(changes.truncated_offset(), kMaxFileBytes);
}

TEST_F(ReadTest, StopsReadingForClientThatDoesNotReceive) {
  constexpr uint64_t kReadCount = 40;
  const std::string chunk(kChunkBytes, 'a');
  first.save(0, chunk);
  simulation.get_fabric().block_direction("", second.node.get_name());
  uint64_t last_read = 0;
  for (uint64_t index = 0; index < kReadCount; ++index) last_read = second.read({0, kChunkBytes});
  simulation.run_for(1s);
  EXPECT_LE(manager.last_heartbeats[get_primary()].targets(0).statistics().reads_total(), 4);

  simulation.get_fabric().heal_partitions();
  ASSERT_TRUE(simulation.run_until([&] { return second.get_error(last_read) == 0; }));
  EXPECT_TRUE(second.get_bytes(last_read) == chunk);
}

}  // namespace
}  // namespace seamfs::server
