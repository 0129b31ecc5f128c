// Bytes that full disks refuse stay in the writer's cache (C7).

#include <gtest/gtest-spi.h>

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

class RefusedFlushTest : public ScenarioFixture {
 protected:
  RefusedFlushTest() : ScenarioFixture(make_options()) {}
  static ClusterOptions make_options() {
    ClusterOptions options;
    options.manager.trash_retention = 24h;
    return options;
  }

  void SetUp() override {
    set_capacity(kKiB);
    ASSERT_OK(write_range(file_a, kRecord));
  }

  void set_capacity(uint64_t byte_count) {
    for (size_t index = 0; index < cluster.get_server_count(); ++index) {
      cluster.get_disk(index).set_capacity(byte_count);
    }
    cluster.run_for(2s);
  }
  void restore_capacity() { set_capacity(cluster.get_options().disk.capacity_bytes); }

  Status remove_file(size_t node, const std::string& name) {
    return start_client_call<void>(cluster, node,
                                   [name](Client& client, auto callback) {
                                     client.remove(kRootInode, name, false, std::move(callback));
                                   })
        .wait_for_result();
  }

  void close_all_handles() {
    EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
    ASSERT_OK(file_b.close());
    ASSERT_OK(file_c.close());
  }

  void isolate_writer(Duration duration) {
    cluster.get_fabric().isolate_node(get_client_name(kNodeA));
    cluster.run_for(duration);
  }
  void reconnect_writer() {
    cluster.get_fabric().heal_partitions();
    cluster.run_for(10s);
  }
  void lose_bytes_of_closed_file() {
    EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
    isolate_writer(1s);
    restore_capacity();
    cluster.run_for(130s);
    reconnect_writer();
  }
  ScriptedFile open_for_process(uint32_t process_id) {
    ScriptedFile file = open_file(kNodeA);
    set_process(file, process_id);
    return file;
  }
  void set_process(const ScriptedFile& file, uint32_t process_id) {
    cluster.get_client_node(kNodeA).get_runtime().run_exclusive(
        [&] { cluster.get_client(kNodeA).set_handle_process(file.get_handle(), process_id); });
  }
  void lease_first_byte(size_t node, const ScriptedFile& file) {
    cluster.get_client_node(node).get_runtime().run_exclusive(
        [&] { cluster.get_client(node).hint_writes(file.get_handle(), {0, 1, kKiB, 2}); });
    cluster.run_for(10ms);
  }
  // Appends "bc" across a chunk boundary. Once one part is saved, it fills the disks,
  // including their reserves. Returns the expected offset and the call.
  std::pair<uint64_t, PendingCall<uint64_t>> start_append_with_refused_part(ScriptedFile& log,
                                                                            bool is_head_saved) {
    restore_capacity();
    const TargetId first_primary = log.get_group(0).primary();
    uint64_t boundary = 0;
    while (log.get_group(boundary).primary() == first_primary) boundary += kChunkBytes;
    EXPECT_TRUE(log.save(boundary - 2, "a"));
    const HoldId hold = cluster.get_fabric().hold_messages([=](const MessageView& message) {
      return (message.destination != get_server_name(first_primary)) == is_head_saved &&
             has_request(message, wire::DataRequest::kFlush);
    });
    auto append = log.start_append("bc");
    cluster.run_for(100ms);
    set_capacity(kKiB);
    cluster.get_fabric().release_messages(hold);
    return {boundary - 1, std::move(append)};
  }
  Status call_writer(void (Client::*method)(Callback<void>)) {
    return start_client_call<void>(cluster, kNodeA, std::mem_fn(method)).wait_for_result();
  }

  Status reopen_delete_and_sync() {
    close_all_handles();
    cluster.run_for(3s);
    ScriptedFile reopened = open_file(kNodeA);
    SEAMFS_RETURN_IF_ERROR(remove_file(kNodeB, "survey"));
    cluster.run_for(10s);
    restore_capacity();
    return reopened.sync();
  }

  // Reads a refused overwrite from a primary whose map lacks a truncation that the others have.
  Result<std::string> read_overwrite_during_truncation() {
    restore_capacity();
    SEAMFS_RETURN_IF_ERROR(file_a.sync());
    set_capacity(kKiB);
    const TargetId primary = file_a.get_group(kRecord.begin).primary();
    uint64_t offset = 0;
    while (file_a.get_group(offset).primary() == primary) offset += kChunkBytes;
    SEAMFS_RETURN_IF_ERROR(write_range(file_a, {offset, offset + kRecordBytes}));
    SEAMFS_RETURN_IF_ERROR(write_range(file_a, kRecord, 2));
    cluster.run_for(100ms);
    cluster.get_fabric().hold_messages([primary](const MessageView& message) {
      return message.destination == get_server_name(primary) &&
             message.header.has_manager_response();
    });
    file_b.start_truncate(0);
    cluster.run_for(100ms);
    return file_c.start_read(kRecord).wait_for_result(300ms);
  }

  static constexpr ByteRange kRecord = get_record_range(1);
};

TEST_F(RefusedFlushTest, BytesAreSavedOnceThereIsSpace) {
  EXPECT_EQ(get_error_code(file_a.sync()), ENOSPC);
  EXPECT_EQ(get_error_code(file_a.sync()), ENOSPC);
  EXPECT_EQ(get_error_code(write_range(file_a, get_record_range(2))), ENOSPC);
  ASSERT_OK(verify_range(file_a, kRecord));
  const auto read = file_b.start_read(kRecord);
  cluster.run_for(200s);
  EXPECT_FALSE(read.is_finished());

  restore_capacity();
  ASSERT_OK(file_a.sync());
  EXPECT_EQ(read.wait_for_result(), make_bytes(kRecord));
  EXPECT_EQ(file_c.get_size(), kRecord.end);
}

// rm calls stat first.
TEST_F(RefusedFlushTest, SizeQueryOfAnotherNodeDoesNotWaitForSpace) {
  EXPECT_EQ(file_b.get_size(), 0);
  EXPECT_EQ(file_a.get_size(), kRecord.end);
  const DisabledRule rule("L16.refused");
  EXPECT_EQ(get_error_code(file_b.get_size()), ETIME);
}

TEST_F(RefusedFlushTest, BytesOutliveTheirHandleAndBlockNoDeletion) {
  EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
  ASSERT_OK(open_file(kNodeA, "other").close());
  ASSERT_OK(remove_file(kNodeA, "other"));
  cluster.run_for(20s);
  restore_capacity();
  ASSERT_OK(verify_range(file_c, kRecord));
}

TEST_F(RefusedFlushTest, DeletionDropsTheBytesOfAllWritersAfterTheLastClose) {
  ASSERT_OK(write_range(file_b, get_record_range(2)));
  EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
  EXPECT_EQ(get_error_code(file_b.close()), ENOSPC);
  ASSERT_OK(file_c.close());
  ASSERT_OK(remove_file(kNodeB, "survey"));
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.get_map().is_deleted(file_a.get_inode().id()));
  EXPECT_EQ(get_statistics(kNodeA).dirty_bytes, 0);
  EXPECT_EQ(get_statistics(kNodeB).dirty_bytes, 0);
}

TEST_F(RefusedFlushTest, NodeThatHasTheDeletedFileOpenReadsItsBytes) {
  EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
  ASSERT_OK(remove_file(kNodeB, "survey"));
  cluster.run_for(10s);
  restore_capacity();
  ASSERT_OK(verify_range(file_c, kRecord));
}

TEST_F(RefusedFlushTest, FileRestoredFromTheTrashHasItsBytes) {
  restore_capacity();
  ASSERT_OK(file_a.sync());
  set_capacity(0);  // The manager takes this for an unknown capacity, and purges nothing.
  ASSERT_OK(write_range(file_a, kRecord, 2));
  close_all_handles();
  ASSERT_OK(remove_file(kNodeB, "survey"));
  cluster.run_for(10s);

  wire::NamespaceRequest request;
  request.mutable_list_events()->set_is_trash(true);
  const auto trash = execute_call(cluster, kNodeB, request);
  ASSERT_OK(trash);
  ASSERT_EQ(trash->events_size(), 1);
  request.set_inode(kRootInode);
  request.set_name("restored");
  request.set_restored_id(trash->events(0).id());
  ASSERT_OK(execute_call(cluster, kNodeB, request));
  restore_capacity();
  ScriptedFile restored = open_file(kNodeC, "restored");
  ASSERT_OK(verify_range(restored, kRecord, 2));
}

TEST_F(RefusedFlushTest, ReopenedFileOutlivesItsDeletion) { ASSERT_OK(reopen_delete_and_sync()); }

TEST_F(RefusedFlushTest, ReopenedFileIsDeletedWithoutASecondDeclaration) {
  const DisabledRule rule("C7.reopen");
  EXPECT_EQ(get_error_code(reopen_delete_and_sync()), ESTALE);
}

TEST_F(RefusedFlushTest, ClosedFileKeepsItsLeasesThroughAManagerAndAPrimaryFailover) {
  EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
  cluster.run_for(3s);
  cluster.start_manager(cluster.find_leader().value());
  cluster.run_for(8s);
  const HoldId hold = hold_requests(kNodeA, wire::DataRequest::kReport);
  cluster.start_server(file_a.get_group(kRecord.begin).primary());
  const auto read = file_c.start_read(kRecord);
  cluster.run_for(3s);
  cluster.get_fabric().release_messages(hold);
  restore_capacity();
  EXPECT_EQ(read.wait_for_result(), make_bytes(kRecord));
}

TEST_F(RefusedFlushTest, TruncationInOneGroupKeepsTheBytesOfAnother) {
  EXPECT_EQ(get_error_code(read_overwrite_during_truncation()), ETIME);
}

TEST_F(RefusedFlushTest, TruncationThatDropsTheBytesOfAllGroupsReturnsStaleBytes) {
  const DisabledRule rule("C7.group");
  EXPECT_EQ(read_overwrite_during_truncation(), make_bytes(kRecord));
}

TEST_F(RefusedFlushTest, TruncationWaitsForTheBytesThatItKeeps) {
  const auto truncation = file_b.start_truncate(kRecord.end - 1);
  cluster.run_for(30s);
  restore_capacity();
  ASSERT_OK(truncation.wait_for_result());
  ASSERT_OK(file_a.sync());
  ASSERT_OK(verify_range(file_c, {kRecord.begin, kRecord.end - 1}));
}

TEST_F(RefusedFlushTest, TruncationThatDropsAllRefusedBytesLosesThoseThatItKeeps) {
  const DisabledRule rule("C7.truncate");
  ASSERT_OK(file_b.truncate(kRecord.end - 1));
  restore_capacity();
  EXPECT_EQ(get_error_code(file_a.sync()), ENOSPC);
  EXPECT_EQ(file_c.read({kRecord.begin, kRecord.end - 1}), std::string(kRecordBytes - 1, '\0'));
}

// Seen in CephFS.
TEST_F(RefusedFlushTest, DroppedFlushFailsEveryHandleAndSparesLaterOnes) {
  ScriptedFile second_handle = open_file(kNodeA);
  ASSERT_OK(file_b.truncate(kRecord.begin));
  restore_capacity();
  ScriptedFile reopened = open_file(kNodeA);
  ASSERT_OK(save_range(reopened, get_record_range(2)));
  ASSERT_OK(verify_range(file_c, get_record_range(2)));
  EXPECT_EQ(get_error_code(file_a.sync()), ENOSPC);
  EXPECT_EQ(get_error_code(file_a.sync()), ENOSPC);
  EXPECT_EQ(get_error_code(second_handle.close()), ENOSPC);
}

TEST_F(RefusedFlushTest, WriteThatWaitsForAFullCacheFails) {
  ScriptedFile other = open_file(kNodeA, "other");
  const std::string block(kMiB, 'x');
  uint64_t end = 0;
  Status status;
  while ((status = other.write(end, block))) end += kMiB;
  EXPECT_EQ(get_error_code(status), ENOSPC);
  EXPECT_GE(end, 60 * kMiB);
  restore_capacity();
  cluster.run_for(10s);
  ASSERT_OK(other.sync());
  EXPECT_EQ(open_file(kNodeB, "other").get_size(), end);
}

TEST_F(RefusedFlushTest, SyncAfterReopeningReportsBytesLostWithTheSession) {
  lose_bytes_of_closed_file();
  ScriptedFile reopened = open_file(kNodeA);
  ScriptedFile second_handle = open_file(kNodeA);
  EXPECT_EQ(get_error_code(reopened.sync()), EIO);
  EXPECT_EQ(get_error_code(reopened.close()), EIO);
  EXPECT_EQ(get_error_code(second_handle.sync()), EIO);
  ScriptedFile later_handle = open_file(kNodeA);
  ASSERT_OK(save_range(later_handle, kRecord));
}

TEST_F(RefusedFlushTest, SyncOfAnotherProgramDoesNotTakeTheReportOfALoss) {
  lose_bytes_of_closed_file();
  ScriptedFile other_handle = open_file(kNodeA);
  EXPECT_EQ(get_error_code(other_handle.sync()), EIO);
  EXPECT_EQ(get_error_code(other_handle.close()), EIO);
  EXPECT_EQ(get_error_code(open_file(kNodeA).sync()), EIO);
}

TEST_F(RefusedFlushTest, WriteAfterAnotherProgramsReportKeepsTheLoss) {
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(open_file(kNodeA).sync()), EIO);
  ScriptedFile writer = open_file(kNodeA);
  EXPECT_EQ(get_error_code(writer.save(kRecord.end, "x")), EIO);
}

TEST_F(RefusedFlushTest, WriteAfterAReportAcknowledgesTheLossOnlyForItsProcess) {
  lose_bytes_of_closed_file();
  for (const uint32_t process_id : {1, 2}) {
    EXPECT_EQ(get_error_code(open_for_process(process_id).save(kRecord.end, "x")), EIO);
    ASSERT_OK(open_for_process(process_id).save(kRecord.end, "x"));
  }
}

TEST_F(RefusedFlushTest, FailedWriteAcknowledgesNoLoss) {
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
  ScriptedFile writer = open_for_process(1);
  EXPECT_EQ(get_error_code(writer.write(kMaxFileBytes, "x")), EFBIG);
  EXPECT_EQ(get_error_code(writer.sync()), EIO);
}

TEST_F(RefusedFlushTest, LossEndsWhenAllItsBytesAreSavedAgainOrTruncated) {
  lose_bytes_of_closed_file();
  ASSERT_OK(open_for_process(1).truncate(kRecord.begin + 2));
  EXPECT_EQ(get_error_code(open_for_process(3).sync()), EIO);
  EXPECT_EQ(get_error_code(open_for_process(2).save(kRecord.begin, "x")), EIO);
  ASSERT_OK(open_for_process(3).save(kRecord.begin + 1, "y"));
  ASSERT_OK(open_for_process(4).sync());
}

TEST_F(RefusedFlushTest, AppendOverTheLostRangeKeepsTheLoss) {
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
  ScriptedFile appender = open_for_process(1);
  EXPECT_EQ(appender.append(std::string(kRecord.end, 'x')), 0U);
  ASSERT_OK(appender.sync());
  EXPECT_EQ(get_error_code(open_for_process(2).sync()), EIO);
}

// The offset of such a write may come from lseek(SEEK_END), whose result the loss has lowered.
TEST_F(RefusedFlushTest, RewriteBeforeTheFirstReportKeepsTheLoss) {
  lose_bytes_of_closed_file();
  ScriptedFile writer = open_for_process(1);
  EXPECT_EQ(get_error_code(save_range(writer, kRecord)), EIO);
  EXPECT_EQ(get_error_code(open_for_process(2).sync()), EIO);
}

TEST_F(RefusedFlushTest, RewriteAfterAnotherProcessesReportFailsOnceAndEndsTheLoss) {
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
  ScriptedFile writer = open_for_process(2);
  EXPECT_EQ(get_error_code(save_range(writer, kRecord)), EIO);
  ASSERT_OK(open_for_process(3).sync());
}

TEST_F(RefusedFlushTest, TruncateThatRemovesNoByteKeepsTheLoss) {
  lose_bytes_of_closed_file();
  ASSERT_OK(file_b.save(0, "a"));
  ASSERT_EQ(file_b.get_size(), 1U);
  ASSERT_OK(start_client_call<void>(cluster, kNodeA, [this](Client& client, auto callback) {
              client.truncate(file_b.get_inode().id(), 1, std::move(callback));
            }).wait_for_result());
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
}

TEST_F(RefusedFlushTest, TruncateOfAnEmptyFileKeepsTheLoss) {
  lose_bytes_of_closed_file();
  ASSERT_EQ(file_b.get_size(), 0U);
  ASSERT_OK(open_for_process(1).truncate(0));
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
  ASSERT_OK(open_for_process(1).sync());
  ASSERT_OK(open_for_process(2).sync());
}

TEST_F(RefusedFlushTest, WriterGetsItsReportAfterItEmptiesTheFile) {
  set_process(file_a, 1);
  lose_bytes_of_closed_file();
  ScriptedFile writer = open_for_process(1);
  cluster.get_client_node(kNodeA).get_runtime().run_exclusive(
      [&] { cluster.get_client(kNodeA).exchange_calling_process({.process_id = 1}); });
  ASSERT_OK(writer.truncate(0));
  ASSERT_OK(open_for_process(2).sync());
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
  ASSERT_OK(open_for_process(1).sync());
}

TEST_F(RefusedFlushTest, TruncateAfterAReportEndsTheLossExceptForItsWriter) {
  set_process(file_a, 1);
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(open_for_process(2).sync()), EIO);
  ASSERT_OK(open_for_process(2).truncate(1));
  ASSERT_OK(open_for_process(3).sync());
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
}

TEST_F(RefusedFlushTest, WriterGetsItsReportAfterAnotherProcessEmptiesTheFile) {
  set_process(file_a, 1);
  lose_bytes_of_closed_file();
  ASSERT_OK(open_for_process(2).truncate(0));
  ASSERT_OK(open_for_process(2).sync());
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
}

TEST_F(RefusedFlushTest, WriterGetsItsReportAfterAnotherProcessOverwritesTheLoss) {
  set_process(file_a, 1);
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(open_for_process(2).sync()), EIO);
  ScriptedFile other_writer = open_for_process(2);
  ASSERT_OK(save_range(other_writer, kRecord, 2));
  ASSERT_OK(open_for_process(3).sync());
  EXPECT_EQ(get_error_code(open_for_process(1).sync()), EIO);
  ASSERT_OK(open_for_process(1).sync());
}

TEST_F(RefusedFlushTest, RewriteThatIsLostTooKeepsTheLoss) {
  lose_bytes_of_closed_file();
  set_capacity(kKiB);
  ScriptedFile writer = open_for_process(1);
  ASSERT_OK(write_range(writer, kRecord));
  isolate_writer(130s);
  reconnect_writer();
  EXPECT_EQ(get_error_code(open_for_process(2).sync()), EIO);
}

TEST_F(RefusedFlushTest, SyncAfterReopeningReportsSupersededBytes) {
  EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
  isolate_writer(1s);
  restore_capacity();
  ASSERT_OK(save_range(file_b, {kRecord.begin, kRecord.begin + 1}, 2));
  reconnect_writer();
  EXPECT_EQ(get_error_code(open_file(kNodeA).sync()), EIO);
}

TEST_F(RefusedFlushTest, BytesThatWereSavedAfterTheCloseAreNoLoss) {
  EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
  restore_capacity();
  ASSERT_OK(verify_range(file_b, kRecord));
  isolate_writer(130s);
  reconnect_writer();
  ASSERT_OK(open_file(kNodeA).sync());
  ASSERT_OK(call_writer(&Client::disconnect));
}

TEST_F(RefusedFlushTest, TruncationToZeroClearsTheLossOfAClosedFile) {
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(open_file(kNodeA).sync()), EIO);
  ScriptedFile reopened = open_file(kNodeA);
  ASSERT_OK(reopened.truncate(0));
  // Before the rewrite, which would end the loss without the truncate.
  ASSERT_OK(open_for_process(1).sync());
  ASSERT_OK(save_range(reopened, kRecord));
}

TEST_F(RefusedFlushTest, DisconnectReportsRefusedBytesOfAClosedFile) {
  EXPECT_EQ(get_error_code(file_a.close()), ENOSPC);
  EXPECT_EQ(get_error_code(call_writer(&Client::sync_all_files)), ENOSPC);
  EXPECT_EQ(get_error_code(call_writer(&Client::disconnect)), EIO);
}

TEST_F(RefusedFlushTest, DisconnectReportsLostBytesOfAClosedFile) {
  lose_bytes_of_closed_file();
  EXPECT_EQ(get_error_code(call_writer(&Client::sync_all_files)), EIO);
  EXPECT_EQ(get_error_code(call_writer(&Client::disconnect)), EIO);
}

TEST_F(RefusedFlushTest, OwnTruncationOfRefusedBytesLeavesTheHandleUsable) {
  EXPECT_EQ(get_error_code(file_a.sync()), ENOSPC);
  ASSERT_OK(file_a.truncate(0));
  restore_capacity();
  ASSERT_OK(save_range(file_a, get_record_range(0)));
  EXPECT_EQ(file_b.get_size(), kRecordBytes);
}

TEST(FullDiskTest, TruncationOfRefusedBytesNeedsNoSpace) {
  SimulatedCluster cluster({});
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    cluster.get_disk(index).set_capacity(kKiB);
  }
  cluster.run_for(2s);
  EXPECT_TRUE(write_range(file, get_record_range(0)));
  EXPECT_EQ(get_error_code(file.sync()), ENOSPC);
  EXPECT_TRUE(file.start_truncate(0).wait_for_result(60s));
}

TEST_F(RefusedFlushTest, TruncationInsideARefusedFlushNeedsNoSpace) {
  const ByteRange kept{kRecord.begin, kRecord.begin + 1000};
  EXPECT_EQ(get_error_code(file_a.sync()), ENOSPC);
  ASSERT_OK(file_b.truncate(kept.end));
  EXPECT_EQ(file_c.get_size(), kept.end);
  restore_capacity();
  ASSERT_OK(file_a.sync());
  EXPECT_EQ(file_c.read(kRecord), make_bytes(kept));
}

TEST_F(RefusedFlushTest, SecondTruncationInAGapOfARefusedFlushNeedsNoSpace) {
  ScriptedFile file = open_file(kNodeB, "sparse");
  ScriptedFile truncator = open_file(kNodeC, "sparse");
  ASSERT_OK(file.write(400, std::string(200, 'm')));  // Its lease causes the second revoke.
  cluster.run_for(100ms);
  const HoldId hold = hold_requests(kNodeB, wire::DataRequest::kLease);
  file.start_write(0, "a");
  const auto write = file.start_write(1000, "b");
  cluster.run_for(10ms);
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(write.wait_for_result());
  EXPECT_EQ(get_error_code(file.sync()), ENOSPC);
  ASSERT_OK(file.truncate(900));
  ASSERT_OK(truncator.truncate(500));
  restore_capacity();
  ASSERT_OK(file.sync());
  ASSERT_OK(verify_bytes(truncator, 0, "a"));
}

TEST_F(RefusedFlushTest, TruncationInsideARewriteOfRefusedBytesNeedsNoSpace) {
  const ByteRange kept{kRecord.begin, kRecord.begin + 1000};
  cluster.run_for(100ms);
  ASSERT_OK(write_range(file_a, kRecord, 2));
  ASSERT_OK(file_b.truncate(kept.end));
  EXPECT_EQ(file_c.get_size(), kept.end);
  restore_capacity();
  ASSERT_OK(file_a.sync());
  EXPECT_EQ(file_c.read(kRecord), make_bytes(kept, 2));
}

TEST_F(RefusedFlushTest, SecondTruncationAboveACroppedRewriteNeedsNoSpace) {
  ScriptedFile file = open_file(kNodeB, "sparse");
  ASSERT_OK(write_range(file, {2000, 5100}));
  cluster.run_for(300ms);
  ASSERT_OK(write_range(file, {5000, 5100}, 2));
  ASSERT_OK(write_range(file, {200, 300}, 2));
  EXPECT_EQ(get_error_code(file.sync()), ENOSPC);
  ASSERT_OK(file.truncate(3000));
  cluster.run_for(1s);
  ASSERT_OK(file.truncate(2500));
  restore_capacity();
  ASSERT_OK(file.sync());
  ScriptedFile reader = open_file(kNodeC, "sparse");
  ASSERT_OK(verify_range(reader, {200, 300}, 2));
  ASSERT_OK(verify_range(reader, {2000, 2500}));
}

TEST_F(RefusedFlushTest, SealThatWaitsForSpaceBlocksNoSizeQuery) {
  wire::NamespaceRequest request;
  request.set_inode(file_a.get_inode().id());
  request.mutable_set_protection()->set_is_sealed(true);
  const auto seal = start_client_call<wire::NamespaceReply>(
      cluster, kNodeB, [request](Client& client, auto callback) {
        client.execute_call(request, std::move(callback));
      });
  cluster.run_for(5s);
  EXPECT_EQ(file_c.get_size(), 0);
  EXPECT_FALSE(seal.is_finished());
  restore_capacity();
  ASSERT_OK(seal.wait_for_result());
  ASSERT_OK(verify_range(file_c, kRecord));
}

TEST_F(RefusedFlushTest, AppendThatFailsForSpaceIsNotSavedLater) {
  ScriptedFile log = open_file(kNodeB, "log");
  const std::string record = make_bytes({0, kChunkBytes + 100});
  EXPECT_EQ(get_error_code(log.append(record)), ENOSPC);
  restore_capacity();
  cluster.run_for(5s);
  const auto retry_offset = log.append(record);
  ASSERT_OK(retry_offset);
  EXPECT_EQ(*retry_offset, 0);
  ASSERT_OK(log.sync());
}

TEST_F(RefusedFlushTest, FailedAppendIsInvisibleToItsOwnNode) {
  ScriptedFile log = open_file(kNodeB, "log");
  const auto append = log.start_append("abc");
  ASSERT_TRUE(cluster.run_until([&] { return get_statistics(kNodeB).dirty_bytes > 0; }));
  const auto read = log.start_read({0, 3});
  const auto remote_read = open_file(kNodeC, "log").start_read({0, 3});
  EXPECT_EQ(log.get_size(), 0);
  EXPECT_EQ(read.wait_for_result(), "");
  EXPECT_EQ(remote_read.wait_for_result(), "");
  EXPECT_EQ(get_error_code(append.wait_for_result()), ENOSPC);
}

TEST_F(RefusedFlushTest, FailedAppendIsWithdrawnFromBehindARewriteOfRefusedBytes) {
  restore_capacity();
  ScriptedFile log = open_file(kNodeB, "log");
  ScriptedFile other = open_file(kNodeC, "log");
  ASSERT_OK(other.save(0, "0"));
  set_capacity(kKiB);
  lease_first_byte(kNodeB, log);
  const HoldId hold = hold_requests(kNodeB, wire::DataRequest::kListExtents);
  const auto append = log.start_append("abc");
  for (const char* header : {"1", "2"}) {
    cluster.run_for(100ms);
    ASSERT_OK(log.write(0, header));
  }
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(get_error_code(append.wait_for_result()), ENOSPC);
  restore_capacity();
  ASSERT_OK(log.sync());
  EXPECT_EQ(other.read({0, 10}), "2");
}

TEST_F(RefusedFlushTest, FailedAppendIsWithdrawnFromAFlushWithOtherBytes) {
  restore_capacity();
  ScriptedFile log = open_file(kNodeB, "log");
  ScriptedFile other = open_file(kNodeC, "log");
  ASSERT_OK(other.save(0, "0"));
  set_capacity(kKiB);
  lease_first_byte(kNodeB, log);
  const HoldId hold = hold_requests(kNodeB, wire::DataRequest::kListExtents);
  const auto append = log.start_append("abc");
  cluster.run_for(100ms);
  ASSERT_OK(log.write(0, "1"));
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(get_error_code(append.wait_for_result()), ENOSPC);
  EXPECT_EQ(get_statistics(kNodeB).flush_requests, 1);
  restore_capacity();
  ASSERT_OK(log.sync());
  EXPECT_EQ(other.read({0, 10}), "1");
}

TEST_F(RefusedFlushTest, FailedAppendKeepsAnotherWriteToItsBytes) {
  ScriptedFile log = open_file(kNodeB, "log");
  const auto append = log.start_append("abc");
  ASSERT_TRUE(cluster.run_until([&] { return get_statistics(kNodeB).dirty_bytes > 0; }));
  ASSERT_OK(log.write(1, "x"));
  EXPECT_EQ(get_error_code(append.wait_for_result()), ENOSPC);
  restore_capacity();
  ASSERT_OK(log.sync());
  ScriptedFile reader = open_file(kNodeC, "log");
  ASSERT_OK(verify_bytes(reader, 1, "x"));
}

TEST_F(RefusedFlushTest, PartlySavedAppendReturnsWhileTheDisksStayFull) {
  for (const bool is_head_saved : {true, false}) {
    const std::string name = is_head_saved ? "head" : "tail";
    ScriptedFile log = open_file(kNodeB, name);
    const auto [offset, append] = start_append_with_refused_part(log, is_head_saved);
    EXPECT_EQ(append.wait_for_result(1s), offset);
    EXPECT_EQ(get_statistics(kNodeB).dirty_bytes, 0);
    EXPECT_EQ(get_error_code(log.append("d")), ENOSPC);
    EXPECT_EQ(open_file(kNodeC, name).read({offset, offset + 10}), "bc");
  }
}

// A failure would make the caller repeat the record.
TEST_F(RefusedFlushTest, PartlySavedAppendWithoutAGrantWaitsForSpaceAndStoresOneRecord) {
  const DisabledRule rule("C9");
  for (const bool is_head_saved : {true, false}) {
    const std::string name = is_head_saved ? "head" : "tail";
    ScriptedFile log = open_file(kNodeB, name);
    const auto [offset, append] = start_append_with_refused_part(log, is_head_saved);
    cluster.run_for(20s);
    EXPECT_FALSE(append.is_finished());
    restore_capacity();
    EXPECT_EQ(append.wait_for_result(), offset);
    EXPECT_EQ(get_statistics(kNodeB).dirty_bytes, 0);
    ASSERT_OK(log.sync());
    EXPECT_EQ(open_file(kNodeC, name).read({offset, offset + 10}), "bc");
  }
}

TEST_F(RefusedFlushTest, PartlySavedAppendWithoutAGrantBlocksNoSizeQueryOrTruncate) {
  const DisabledRule rule("C9");
  ScriptedFile log = open_file(kNodeB, "log");
  const auto [offset, append] = start_append_with_refused_part(log, /*is_head_saved=*/true);
  EXPECT_EQ(log.get_size(), offset + 2);
  ASSERT_OK(log.truncate(0));
  EXPECT_EQ(append.wait_for_result(), offset);
  restore_capacity();
  EXPECT_EQ(log.append("d"), 0U);
}

TEST_F(RefusedFlushTest, SavedAppendSucceedsIfOnlyItsResendIsRefused) {
  restore_capacity();
  ScriptedFile log = open_file(kNodeB, "log");
  Fabric& fabric = cluster.get_fabric();
  const HoldId hold = hold_requests(kNodeB, wire::DataRequest::kFlush);
  const auto append = log.start_append("abc");
  ASSERT_TRUE(wait_until_held(hold));
  fabric.block_direction("", get_client_name(kNodeB));
  fabric.release_messages(hold);
  cluster.run_for(100ms);
  set_capacity(kKiB);
  fabric.reset_connections(get_client_name(kNodeB));
  fabric.heal_partitions();
  EXPECT_EQ(append.wait_for_result(), 0U);
  ASSERT_OK(log.sync());
  EXPECT_EQ(log.read({0, 10}), "abc");
  EXPECT_EQ(open_file(kNodeC, "log").read({0, 10}), "abc");
}

}  // namespace
}  // namespace seamfs::simulation
