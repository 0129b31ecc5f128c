// Faults of lease handling and locking that other file systems have shipped.

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

class LeaseScenarioTest : public ScenarioFixture {
 protected:
  // Shows that A holds no lease on `range`: B writes it while A cannot answer a revoke.
  void expect_no_lease_on_node_a(ByteRange range) {
    cluster.run_for(500ms);
    cluster.get_fabric().isolate_node(get_client_name(kNodeA));
    ASSERT_OK(file_b.start_write(range.begin, make_bytes(range, 9)).wait_for_result(1s));
    cluster.get_fabric().heal_partitions();
  }
};

// Seen in Lustre.
TEST_F(LeaseScenarioTest, SlowRevokeKeepsSessionAndDirtyBytes) {
  const ByteRange cached{0, 4 * kChunkBytes};
  const ByteRange record = get_record_range(5);
  const ByteRange overlap{record.end - 100, record.end + 100};
  ASSERT_OK(save_range(file_a, cached));
  ASSERT_OK(fill_cache(kNodeA, file_a, cached));
  const auto set_backup_disks_hung = [this, primary = file_a.get_group(0).primary()](bool is_hung) {
    for (size_t index = 0; index < cluster.get_server_count(); ++index) {
      if (index != primary) cluster.get_disk(index).set_hung(is_hung);
    }
  };

  set_backup_disks_hung(true);
  ASSERT_OK(write_range(file_a, record, 2));
  const auto competing_write = file_b.start_write(overlap.begin, make_bytes(overlap, 3));
  cluster.run_for(4 * cluster.get_options().manager.session_timeout);
  ASSERT_GT(get_statistics(kNodeA).revokes, 0);
  ASSERT_FALSE(competing_write.is_finished());
  set_backup_disks_hung(false);

  ASSERT_OK(competing_write.wait_for_result());
  ASSERT_OK(file_a.sync());
  ASSERT_OK(verify_bytes(file_a, record.begin,
                         make_bytes({record.begin, overlap.begin}, 2) + make_bytes(overlap, 3)));
}

// Seen in CephFS.
TEST_F(LeaseScenarioTest, NodeThatWasCutOffDropsItsCache) {
  const ByteRange record = get_record_range(0);
  ASSERT_OK(save_range(file_b, record, 1));
  ASSERT_OK(fill_cache(kNodeA, file_a, record));
  cluster.get_fabric().isolate_node(get_client_name(kNodeA));
  ASSERT_OK(save_range(file_b, record, 2));

  const auto isolated_read = file_a.start_read(record);
  cluster.run_for(1s);
  cluster.get_fabric().heal_partitions();
  EXPECT_TRUE(isolated_read.wait_for_result() != make_bytes(record, 1));
  ASSERT_TRUE(isolated_read.is_finished());
  ScriptedFile reopened = open_file(kNodeA);
  ASSERT_OK(verify_range(reopened, record, 2));
}

// Seen in JuiceFS.
TEST_F(LeaseScenarioTest, ConcurrentAppendsKeepEveryRecord) {
  constexpr uint64_t kRoundCount = 100;
  const auto make_record = [](uint64_t version) {
    return make_bytes(get_record_range(0), version);
  };
  std::map<uint64_t, uint64_t> version_by_offset;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    std::array files{open_file(kNodeA), open_file(kNodeB)};
    const std::array appends{files[0].start_append(make_record(2 * round)),
                             files[1].start_append(make_record(2 * round + 1))};
    for (size_t node = 0; node < files.size(); ++node) {
      version_by_offset[appends.at(node).wait_for_result().value()] = 2 * round + node;
      ASSERT_OK(files.at(node).close());
    }
  }
  ASSERT_EQ(version_by_offset.size(), 2 * kRoundCount);
  EXPECT_EQ(file_c.get_size(), 2 * kRoundCount * kRecordBytes);
  for (const auto& [offset, version] : version_by_offset) {
    ASSERT_OK(verify_bytes(file_c, offset, make_record(version)));
  }
}

// Seen in UnifyFS with the data sieving of MPI-IO.
TEST_F(LeaseScenarioTest, LockedReadModifyWriteKeepsBothWordSets) {
  constexpr ByteRange kSpan{0, 40'000};
  constexpr uint64_t kWordBytes = 4;
  const std::string expected = make_bytes(kSpan, 2);
  const std::array files{&file_a, &file_b};
  ASSERT_OK(save_range(file_c, kSpan, 1));
  for (const size_t node : {kNodeA, kNodeB}) ASSERT_OK(fill_cache(node, *files.at(node), kSpan));

  ASSERT_OK(file_a.lock(wire::FileLock::EXCLUSIVE, kSpan));
  const auto second_lock = file_b.start_lock(wire::FileLock::EXCLUSIVE, kSpan);
  for (const size_t node : {kNodeA, kNodeB}) {
    ScriptedFile& file = *files.at(node);
    std::string bytes = file.read(kSpan).value();
    for (uint64_t offset = node * kWordBytes; offset < kSpan.end; offset += 2 * kWordBytes) {
      bytes.replace(offset, kWordBytes, expected, offset, kWordBytes);
    }
    ASSERT_OK(file.write(0, bytes));
    ASSERT_EQ(second_lock.is_finished(), node == kNodeB);
    ASSERT_OK(file.lock(wire::FileLock::UNLOCKED, kSpan));
    ASSERT_OK(second_lock.wait_for_result());
  }
  ASSERT_OK(verify_bytes(file_c, 0, expected));
}

// Seen in FUSE clients. A's read spans its cached record and one that C has yet to flush.
TEST_F(LeaseScenarioTest, RevokeCompletesWhileLocalReadWaits) {
  ASSERT_OK(save_range(file_b, get_record_range(0)));
  ASSERT_OK(fill_cache(kNodeA, file_a, get_record_range(0)));
  const HoldId hold = hold_requests(kNodeC, wire::DataRequest::kFlush);
  ASSERT_OK(write_range(file_c, get_record_range(1)));
  const auto read = file_a.start_read({0, 2 * kRecordBytes});
  ASSERT_TRUE(cluster.run_until([&] { return get_statistics(kNodeC).callbacks > 0; }));

  ASSERT_OK(save_range(file_b, get_record_range(0), 2));
  ASSERT_FALSE(read.is_finished());
  cluster.get_fabric().release_messages(hold);
  EXPECT_TRUE(read.wait_for_result().value().ends_with(make_bytes(get_record_range(1))));
  expect_no_lease_on_node_a(get_record_range(0));
  ASSERT_OK(verify_range(file_a, get_record_range(0), 9));
}

// Seen in FUSE clients. A connection is ordered, so the closest case is a revoke that the
// primary sends before the client has seen the grant.
TEST_F(LeaseScenarioTest, RevokeOfUndeliveredGrantCompletes) {
  const ByteRange record = get_record_range(0);
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return message.destination == get_client_name(kNodeA) &&
           !message.header.server_batch().responses().empty();
  });
  const auto first_write = file_a.start_write(0, make_bytes(record, 1));
  ASSERT_TRUE(wait_until_held(hold));
  const auto second_write = file_b.start_write(0, make_bytes(record, 2));
  cluster.run_for(100ms);
  ASSERT_FALSE(first_write.is_finished() || second_write.is_finished());

  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(first_write.wait_for_result());
  ASSERT_OK(second_write.wait_for_result());
  ASSERT_OK(verify_range(file_c, record, 2));
  expect_no_lease_on_node_a(record);
}

// Seen in CephFS. A's release is lost with its connection.
TEST_F(LeaseScenarioTest, LeaseThatOnlyTheServerRemembersIsRegranted) {
  const ByteRange record = get_record_range(0);
  const HoldId hold = hold_requests(kNodeA, wire::DataRequest::kRelease);
  ASSERT_OK(save_range(file_a, record, 1));
  ASSERT_TRUE(wait_until_held(hold));
  const auto write = file_b.start_write(0, make_bytes(record, 2));
  cluster.run_for(100ms);
  ASSERT_FALSE(write.is_finished());

  cluster.get_fabric().reset_connections(get_client_name(kNodeA),
                                         get_server_name(file_a.get_group(0).primary()));
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(write.wait_for_result());
  ASSERT_OK(verify_range(file_a, record, 2));
}

}  // namespace
}  // namespace seamfs::simulation
