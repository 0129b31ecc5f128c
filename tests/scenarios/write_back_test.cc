// Faults of write-back and file size that other file systems have shipped.

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

using WriteBackTest = ScenarioFixture;

// Seen in CephFS with lazy I/O and in FUSE.
TEST_F(WriteBackTest, CachedRecordDoesNotOverwriteSavedNeighbor) {
  ASSERT_OK(write_with_dirty_tail(file_a, get_record_range(0)));
  ASSERT_OK(save_range(file_b, get_record_range(1)));
  ASSERT_GT(get_statistics(kNodeA).dirty_bytes, 0);
  ASSERT_OK(save_range(file_a, get_record_range(3)));
  ASSERT_OK(verify_range(file_c, {0, 2 * kRecordBytes}));
}

// Seen in Linux FUSE. The write starts after each possible number of events of the flush.
TEST_F(WriteBackTest, ExtendingWriteSurvivesConcurrentFlush) {
  const ByteRange extension{kRecordBytes, kRecordBytes + 100};
  int finished_flush_count = 0;
  uint64_t event_count = 0;
  for (; finished_flush_count < 5; ++event_count) {
    SCOPED_TRACE(event_count);
    ScriptedFile writer = open_file(kNodeA, std::to_string(event_count));
    ScriptedFile reader = open_file(kNodeC, std::to_string(event_count));
    ASSERT_OK(write_with_dirty_tail(writer, get_record_range(0)));
    const auto flush = writer.start_sync();
    const uint64_t last_event = cluster.get_event_count() + event_count;
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_event_count() >= last_event; }));
    finished_flush_count = flush.is_finished() ? finished_flush_count + 1 : 0;

    ASSERT_OK(save_range(writer, extension));
    ASSERT_OK(flush.wait_for_result());
    for (ScriptedFile* file : {&writer, &reader}) {
      ASSERT_OK(verify_range(*file, {0, extension.end}));
      ASSERT_EQ(file->get_size(), extension.end);
    }
  }
  EXPECT_GT(event_count, 10);
}

// Seen in Lustre.
TEST_F(WriteBackTest, SizeNeverFallsWhileRevokedFlushIsInFlight) {
  ASSERT_OK(save_range(file_a, get_record_range(0)));
  const HoldId hold = hold_requests(kNodeA, wire::DataRequest::kFlush);
  ASSERT_OK(write_range(file_a, get_record_range(1)));
  ASSERT_TRUE(wait_until_held(hold));
  const auto competing_write = file_b.start_write(kRecordBytes, "b");
  ASSERT_TRUE(cluster.run_until([&] { return get_statistics(kNodeA).revokes > 0; }));

  const auto size = file_c.start_get_size();
  cluster.run_for(100ms);
  ASSERT_FALSE(competing_write.is_finished());
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(size.wait_for_result(), 2 * kRecordBytes);
  for (int query = 0; query < 50; ++query) ASSERT_EQ(file_c.get_size(), 2 * kRecordBytes);
  ASSERT_OK(competing_write.wait_for_result());
}

// The parameters are the node whose flush finishes last, and the index of A's record. Record 22
// ends in the second chunk, and so in another group.
class FlushOrderTest : public ScenarioFixture,
                       public testing::WithParamInterface<std::tuple<size_t, uint64_t>> {};

// Seen in Lustre.
TEST_P(FlushOrderTest, SizeCoversBothFlushesAlsoAfterRestart) {
  const auto [late_node, first_record] = GetParam();
  const std::array files{&file_a, &file_b};
  const HoldId hold = hold_requests(late_node, wire::DataRequest::kFlush);
  ASSERT_OK(write_range(file_a, get_record_range(first_record)));
  ASSERT_OK(write_range(file_b, get_record_range(first_record + 1)));
  const auto late_sync = files.at(late_node)->start_sync();
  ASSERT_OK(files.at(1 - late_node)->sync());
  ASSERT_FALSE(late_sync.is_finished());
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(late_sync.wait_for_result());
  const ByteRange written{first_record * kRecordBytes, (first_record + 2) * kRecordBytes};
  EXPECT_EQ(file_c.get_size(), written.end);

  for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.start_server(index);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  EXPECT_EQ(file_c.get_size(), written.end);
  ASSERT_OK(verify_range(file_c, written));
}

INSTANTIATE_TEST_SUITE_P(Orders, FlushOrderTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(0, 21)));

// Seen in Lustre. The first copy of a flush is delayed until A has resent it and saved again.
class DuplicateFlushTest : public ScenarioFixture {
 protected:
  Status run_late_duplicate() {
    const HoldId hold = cluster.get_fabric().hold_messages(
        [has_seen_flush = false](const MessageView& message) mutable {
          return has_request(message, wire::DataRequest::kFlush) &&
                 !std::exchange(has_seen_flush, true);
        });
    // A keeps the lease on bytes that it rewrites, so the duplicate would pass the lease check.
    for (const uint64_t version : {1, 2, 2}) {
      SEAMFS_RETURN_IF_ERROR(save_range(file_a, get_record_range(0), version));
    }
    EXPECT_EQ(cluster.get_fabric().get_held_count(hold), 1);
    cluster.get_fabric().release_messages(hold);
    cluster.run_for(20ms);
    return verify_range(file_c, get_record_range(0), 2);
  }
};

TEST_F(DuplicateFlushTest, NewerVersionStays) { ASSERT_OK(run_late_duplicate()); }

TEST_F(DuplicateFlushTest, DetectsUnfencedConnection) {
  const DisabledRule fault("L8");
  EXPECT_EQ(get_error_code(run_late_duplicate()), EILSEQ);
}

// Seen in SeaweedFS.
TEST_F(WriteBackTest, NothingReportsSuccessWithoutStorageServers) {
  ScriptedFile created = open_file(kNodeA, "created");
  const HoldId hold = hold_requests(kNodeB, wire::DataRequest::kFlush);
  ASSERT_OK(write_range(file_b, get_record_range(0)));
  for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.stop_server(index);
  cluster.get_fabric().release_messages(hold);

  const auto rename = [](Client& client, Callback<void> callback) {
    wire::NamespaceRequest::Rename request;
    request.set_new_parent(kRootInode);
    request.set_new_name("renamed");
    client.rename(kRootInode, "survey", request, std::move(callback));
  };
  const std::vector calls{created.start_write(0, make_bytes(get_record_range(0))),
                          file_b.start_sync(), file_b.start_close(),
                          start_client_call<void>(cluster, kNodeC, rename)};
  cluster.run_for(30s);
  for (const auto& call : calls) EXPECT_FALSE(call.is_finished());

  for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.start_server(index);
  for (const auto& call : calls) ASSERT_OK(call.wait_for_result());
  ASSERT_OK(created.close());
  ScriptedFile reader = open_file(kNodeC, "created");
  ASSERT_OK(verify_range(reader, get_record_range(0)));
  ASSERT_OK(verify_range(file_c, get_record_range(0)));
}

}  // namespace
}  // namespace seamfs::simulation
