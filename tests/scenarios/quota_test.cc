// Directory quotas (M15), and the space that only root can reserve.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "scenarios/admin_scenario.h"
#include "shared/protocol/conversions.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

using Usage = std::pair<uint64_t, uint64_t>;  // Bytes and names.

constexpr uint64_t kMaxBytes = 2 * kMiB;
constexpr Duration kMeasurementDelay = 3s;

class QuotaTest : public testing::Test, protected AdminScenario {
 protected:
  InodeId create_directory(InodeId parent, const std::string& name) {
    return create_entry(parent, name, S_IFDIR).value().id();
  }
  ScriptedFile create_file(InodeId parent, const std::string& name) {
    return {cluster, 0, create_entry(parent, name, S_IFREG).value()};
  }
  InodeId save_file(InodeId parent, const std::string& name, uint64_t size) {
    ScriptedFile file = create_file(parent, name);
    EXPECT_TRUE(write_range(file, {0, size}));
    EXPECT_TRUE(file.close());
    return file.get_inode().id();
  }
  static Call make_quota_call(InodeId directory, uint64_t max_bytes, uint64_t max_name_count) {
    Call call = make_call(directory);
    call.mutable_set_quota()->set_max_bytes(max_bytes);
    call.mutable_set_quota()->set_max_name_count(max_name_count);
    return call;
  }
  void set_quota(InodeId directory, uint64_t max_bytes, uint64_t max_name_count = UINT64_MAX) {
    EXPECT_EQ(get_error(make_quota_call(directory, max_bytes, max_name_count), kAdmin), 0);
  }
  void assign_entries(InodeId directory, const std::vector<InodeId>& inodes) {
    Call call = make_call(directory);
    call.mutable_assign_project()->mutable_inodes()->Assign(inodes.begin(), inodes.end());
    EXPECT_EQ(get_error(call, kAdmin), 0);
  }
  Usage get_usage(InodeId directory) {
    cluster.run_for(kMeasurementDelay);
    Call call = make_call(directory);
    call.mutable_list_quotas()->set_is_nearest(true);
    const auto quota = execute_call(cluster, 0, call).value().quotas().at(0);
    return {quota.used_bytes(), quota.name_count()};
  }
  wire::NamespaceReply get_capacity(InodeId inode) {
    Call call = make_call(inode);
    call.mutable_get_capacity();
    return execute_call(cluster, 0, call).value();
  }
  int remove_entry(InodeId parent, const std::string& name, bool skips_trash = false) {
    Call call = make_call(parent, name);
    call.mutable_remove()->set_skips_trash(skips_trash);
    return get_error(call);
  }
  int move_entry(InodeId parent, const std::string& name, InodeId new_parent) {
    Call call = make_call(parent, name);
    call.mutable_rename()->set_new_parent(new_parent);
    call.mutable_rename()->set_new_name(name);
    return get_error(call);
  }
  int link_file(InodeId inode, InodeId parent, const std::string& name) {
    Call call = make_call(parent, name);
    call.set_linked_inode(inode);
    return get_error(call);
  }
  int reserve_space(InodeId inode, uint64_t byte_count) {
    Call call = make_call(inode);
    encode_range({0, byte_count}, call.mutable_reserve()->mutable_range());
    return get_error(call);
  }
  uint64_t get_oldest_trash_id() {
    Call call;
    call.mutable_list_events()->set_is_trash(true);
    return execute_call(cluster, 0, call).value().events().at(0).id();
  }
  // Writes 50 records a second without a sync. Returns the end of the accepted ones.
  uint64_t write_until_refused(ScriptedFile& file) {
    for (uint64_t index = 0; index < 300; ++index) {
      const Status status = write_range(file, get_record_range(index));
      if (!status) {
        EXPECT_EQ(status.error().code, EDQUOT);
        return index * kRecordBytes;
      }
      cluster.run_for(20ms);
    }
    ADD_FAILURE() << "no write was refused";
    return 0;
  }

  const InodeId team = create_directory(kRootInode, "team");
};

TEST_F(QuotaTest, WriterIsRefusedWithinASecondAndLosesNoAcceptedByte) {
  EXPECT_EQ(get_error(make_quota_call(team, kMaxBytes, 1)), EACCES);
  set_quota(team, kMaxBytes);
  ScriptedFile file = create_file(create_directory(team, "lines"), "line");
  const uint64_t end = write_until_refused(file);
  EXPECT_GE(end, kMaxBytes);
  EXPECT_LE(end, kMaxBytes + 50 * kRecordBytes);
  ASSERT_OK(file.sync());
  ASSERT_OK(verify_range(file, {0, end}));
  EXPECT_EQ(get_usage(team), Usage(end, 2));
  EXPECT_EQ(get_capacity(team).free_bytes(), 0);
  EXPECT_THAT(ClusterOperator(cluster).get_status().notes(),
              testing::Contains(testing::HasSubstr("reached a quota")));

  EXPECT_EQ(get_error_code(file.append("x")), EDQUOT);
  EXPECT_EQ(get_error_code(create_entry(team, "other", S_IFREG)), EDQUOT);
  ASSERT_OK(save_range(file, {0, end}, 2));
  save_file(kRootInode, "outside", kMaxBytes);

  ASSERT_OK(file.truncate(100));
  EXPECT_EQ(get_usage(team), Usage(100, 2));
  ASSERT_OK(save_range(file, {100, 200}));
}

TEST_F(QuotaTest, WriterBeyondItsReservationIsRefusedInAboutASecond) {
  // The limits fall at different times of a batch.
  for (uint64_t max_bytes = 4 * kMiB; max_bytes < 7 * kMiB; max_bytes += 768 * kKiB) {
    const InodeId directory = create_directory(kRootInode, std::to_string(max_bytes));
    set_quota(directory, max_bytes);
    ScriptedFile file = create_file(directory, "line");
    ASSERT_EQ(reserve_space(file.get_inode().id(), max_bytes - 2 * kRecordBytes), 0);
    EXPECT_LE(write_until_refused(file), max_bytes + 55 * kRecordBytes);
  }
}

TEST_F(QuotaTest, FileThatIsOpenedLaterCannotGrow) {
  set_quota(team, kMaxBytes);
  const wire::Inode inode = create_entry(team, "empty", S_IFREG).value();
  save_file(team, "full", kMaxBytes);
  cluster.run_for(kMeasurementDelay);
  ScriptedFile file(cluster, 1, inode);
  EXPECT_EQ(get_error_code(file.write(0, "x")), EDQUOT);
  set_quota(team, 2 * kMaxBytes);
  ASSERT_OK(file.save(0, "x"));
}

TEST_F(QuotaTest, FileThatWasOpenedUnderASealIsMeasuredAfterIt) {
  set_quota(team, kMaxBytes);
  const wire::Inode inode = create_entry(team, "line", S_IFREG).value();
  Call call = make_call(inode.id());
  call.mutable_set_protection()->set_is_sealed(true);
  ASSERT_EQ(get_error(call), 0);
  cluster.run_for(kMeasurementDelay);
  ScriptedFile file(cluster, 1, inode);
  call.mutable_set_protection()->set_is_sealed(false);
  ASSERT_EQ(get_error(call, kAdmin), 0);
  ASSERT_OK(save_range(file, {0, 1000}));
  EXPECT_EQ(get_usage(team), Usage(1000, 1));
}

TEST_F(QuotaTest, ReservationCountsAtOnceAndCanBeWritten) {
  set_quota(team, kMaxBytes);
  ScriptedFile reserved = create_file(team, "reserved");
  ScriptedFile other = create_file(team, "other");
  EXPECT_EQ(reserve_space(reserved.get_inode().id(), kMaxBytes + 1), EDQUOT);
  ASSERT_EQ(reserve_space(reserved.get_inode().id(), kMaxBytes), 0);
  EXPECT_EQ(reserve_space(other.get_inode().id(), 1), EDQUOT);
  EXPECT_EQ(get_error_code(other.write(0, "x")), EDQUOT);
  ASSERT_OK(save_range(reserved, {0, 1000}));
  EXPECT_EQ(get_usage(team), Usage(kMaxBytes, 2));

  Call call = make_call(reserved.get_inode().id());
  call.mutable_unreserve();
  ASSERT_EQ(get_error(call), 0);
  EXPECT_EQ(get_usage(team), Usage(1000, 2));
  ASSERT_EQ(reserve_space(reserved.get_inode().id(), kMaxBytes), 0);
  EXPECT_GE(write_until_refused(reserved), kMaxBytes);
}

TEST_F(QuotaTest, TrashCountsUntilItIsPurgedOrRestoredElsewhere) {
  set_quota(team, kMaxBytes);
  for (const char* name : {"a", "b", "c"}) save_file(team, name, 1000);
  ASSERT_EQ(remove_entry(team, "a"), 0);
  ASSERT_EQ(remove_entry(team, "b"), 0);
  ASSERT_EQ(remove_entry(team, "c", /*skips_trash=*/true), 0);
  cluster.run_for(kMeasurementDelay);
  EXPECT_EQ(get_usage(team), Usage(2000, 2));

  const InodeId small = create_directory(kRootInode, "small");
  set_quota(small, 999);
  Call call = make_call(small, "a");
  call.set_restored_id(get_oldest_trash_id());
  EXPECT_EQ(get_error(call), EDQUOT);
  call.set_inode(kRootInode);
  ASSERT_EQ(get_error(call), 0);
  EXPECT_EQ(get_usage(team), Usage(1000, 1));

  call.set_purged_id(get_oldest_trash_id());
  ASSERT_EQ(get_error(call, kAdmin), 0);
  restart_managers();
  cluster.run_for(10s);
  EXPECT_EQ(get_usage(team), Usage(0, 0));
}

TEST_F(QuotaTest, RestoreChargesFilesThatWereDeletedOutsideAllQuotas) {
  set_quota(team, 2500);
  for (const char* name : {"a", "b", "c"}) save_file(kRootInode, name, 1000);
  for (const char* name : {"a", "b", "c"}) ASSERT_EQ(remove_entry(kRootInode, name), 0);
  for (const auto& [name, expected_error] : {std::pair("a", 0), {"b", 0}, {"c", EDQUOT}}) {
    Call call = make_call(team, name);
    call.set_restored_id(get_oldest_trash_id());
    EXPECT_EQ(get_error(call), expected_error) << name;
  }
  EXPECT_EQ(get_usage(team), Usage(2000, 2));
}

TEST_F(QuotaTest, NamesAreLimitedExactlyAndStayInTheirProject) {
  set_quota(team, UINT64_MAX, 3);
  const InodeId lines = create_directory(team, "lines");
  const InodeId file = save_file(team, "file", 1000);
  ASSERT_EQ(link_file(file, lines, "link"), 0);
  EXPECT_EQ(get_error_code(create_entry(lines, "fourth", S_IFDIR)), EDQUOT);
  EXPECT_EQ(link_file(file, lines, "fourth"), EDQUOT);
  EXPECT_EQ(get_capacity(lines).total_name_count(), 3);
  ASSERT_EQ(remove_entry(lines, "link"), 0);
  EXPECT_EQ(get_usage(team), Usage(1000, 2));

  EXPECT_EQ(link_file(file, kRootInode, "link"), EXDEV);
  EXPECT_EQ(move_entry(team, "file", kRootInode), EXDEV);
  EXPECT_EQ(move_entry(team, "file", lines), 0);
  const InodeId outside = create_directory(kRootInode, "outside");
  EXPECT_EQ(move_entry(kRootInode, "outside", team), EXDEV);
  EXPECT_EQ(move_entry(kRootInode, "team", outside), 0);

  set_quota(create_directory(kRootInode, "empty"), kMaxBytes);
  Call call = make_call(kRootInode, "empty");
  call.mutable_remove()->set_is_directory(true);
  EXPECT_EQ(get_error(call), EBUSY);
}

TEST_F(QuotaTest, ExistingTreeIsCountedWithItsNestedQuota) {
  const InodeId nested = create_directory(team, "nested");
  set_quota(nested, 10 * kMaxBytes);
  const InodeId inner_file = save_file(nested, "file", 300);
  const InodeId outer_file = save_file(team, "file", 1000);
  set_quota(team, kMaxBytes);
  assign_entries(team, {nested, outer_file, save_file(kRootInode, "renamed-since", 1)});
  assign_entries(team, {});
  EXPECT_EQ(get_usage(team), Usage(1300, 2));
  EXPECT_EQ(get_usage(nested), Usage(300, 1));
  EXPECT_EQ(get_capacity(nested).free_bytes(), kMaxBytes - 1300);
  EXPECT_EQ(reserve_space(inner_file, kMaxBytes), EDQUOT);

  Call call = make_call(nested);
  call.mutable_set_quota()->set_is_removal(true);
  ASSERT_EQ(get_error(call, kAdmin), 0);
  assign_entries(nested, {inner_file});
  EXPECT_EQ(get_error(call, kAdmin), ENODATA);
  EXPECT_EQ(get_usage(nested), Usage(1300, 3));
  EXPECT_EQ(move_entry(nested, "file", team), 0);
}

TEST_F(QuotaTest, FileWithANameInAnotherProjectMovesBetweenItsOwnDirectories) {
  const InodeId file = save_file(kRootInode, "file", 1000);
  ASSERT_EQ(link_file(file, team, "link"), 0);
  set_quota(team, kMaxBytes);
  assign_entries(team, {file});
  EXPECT_EQ(move_entry(kRootInode, "file", create_directory(kRootInode, "outside")), 0);
  EXPECT_EQ(move_entry(team, "link", kRootInode), EXDEV);
  EXPECT_EQ(get_usage(team), Usage(1000, 2));
}

// The passes of `quota remove` end only if no directory reverses the assignment of another.
TEST_F(QuotaTest, DirectoryWithoutAQuotaDoesNotTakeALinkedFileFromOne) {
  const InodeId file = save_file(kRootInode, "file", 1000);
  ASSERT_EQ(link_file(file, team, "link"), 0);
  set_quota(team, kMaxBytes);
  assign_entries(team, {file});
  assign_entries(kRootInode, {file});
  EXPECT_EQ(get_usage(team), Usage(1000, 2));
}

TEST_F(QuotaTest, RecoveryReleasesTheNamesThatItRemoves) {
  set_quota(team, kMaxBytes);
  const InodeId lines = create_directory(team, "lines");
  ASSERT_EQ(link_file(save_file(team, "file", 1000), lines, "link"), 0);
  ASSERT_EQ(get_usage(team), Usage(1000, 3));
  const std::string backup = read_backup();
  ASSERT_EQ(remove_entry(lines, "link"), 0);
  Call call = make_call(team, "lines");
  call.mutable_remove()->set_is_directory(true);
  ASSERT_EQ(get_error(call), 0);
  cluster.run_for(5s);
  recover_from_file(backup);
  EXPECT_EQ(get_usage(team), Usage(1000, 1));
  ASSERT_EQ(remove_entry(team, "file", /*skips_trash=*/true), 0);
  cluster.run_for(130s);  // The sessions of the replaced clients end.
  EXPECT_EQ(get_usage(team), Usage(0, 0));
}

// The simulated store aborts at a transaction of more than kMaxTransactionBytes.
class QuotaLargeRecordTest : public QuotaTest {
 protected:
  static constexpr size_t kCallCount = 1000;

  void set_attribute(InodeId inode, const std::string& name, const std::string& value) {
    Call call = make_call(inode);
    call.mutable_set_extended_attribute()->set_name(name);
    call.mutable_set_extended_attribute()->set_value(value);
    EXPECT_EQ(get_error(call), 0);
  }
  std::vector<InodeId> create_files_with_attributes() {
    std::vector<InodeId> inodes(kCallCount);
    for (size_t index = 0; index < kCallCount; ++index) {
      inodes[index] = create_entry(team, fmt::format("{:0255}", index), S_IFREG).value().id();
      set_attribute(inodes[index], "user.a", std::string(8186, 'x'));
    }
    return inodes;
  }
  // The calls reach the manager together.
  void truncate_files(const std::vector<InodeId>& inodes) {
    const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
      return message.header.manager_request().namespace_request().has_truncate();
    });
    std::vector<PendingCall<void>> calls;
    cluster.get_client_node(0).get_runtime().run_exclusive([&] {
      for (const InodeId inode : inodes) {
        cluster.get_client(0).truncate(inode, 1, calls.emplace_back(cluster).make_callback());
      }
    });
    cluster.run_for(100ms);
    cluster.get_fabric().release_messages(hold);
    for (const PendingCall<void>& call : calls) ASSERT_OK(call.wait_for_result());
  }
};

TEST_F(QuotaLargeRecordTest, AssignmentOfAPageFitsInTransactions) {
  const std::vector<InodeId> inodes = create_files_with_attributes();
  set_quota(team, kMaxBytes);
  assign_entries(team, inodes);
  EXPECT_EQ(get_usage(team), Usage(0, kCallCount));
}

TEST_F(QuotaLargeRecordTest, TruncatesOfManyFilesFitInTransactions) {
  truncate_files(create_files_with_attributes());
}

TEST_F(QuotaLargeRecordTest, TruncatesOfOneFileFitInTransactions) {
  const InodeId inode = save_file(team, "line", 0);
  for (int index = 0; index < 256; ++index) {
    set_attribute(inode, fmt::format("user.{:03}", index), std::string(24, 'x'));
  }
  truncate_files(std::vector(2 * kCallCount, inode));
}

TEST_F(QuotaTest, SurvivesFailoversARestartAndARecovery) {
  set_quota(team, kMaxBytes);
  save_file(team, "deleted", 1000);
  const InodeId inode = save_file(team, "full", kMaxBytes);
  restart_managers();  // Before a measurement.
  cluster.run_for(10s);
  EXPECT_EQ(get_usage(team), Usage(kMaxBytes + 1000, 2));
  const auto expect_refusal = [&] {
    Call call = make_call(inode);
    call.mutable_get_inode();
    ScriptedFile file(cluster, 1, execute_call(cluster, 1, call).value().inode());
    cluster.run_for(1s);
    for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
    EXPECT_EQ(get_error_code(file.write(kMaxBytes, "x")), EDQUOT);
    restart_managers();
    cluster.run_for(10s);
  };
  expect_refusal();
  restart_cluster();
  expect_refusal();

  const std::string backup = read_backup();
  ASSERT_EQ(remove_entry(team, "deleted", /*skips_trash=*/true), 0);
  cluster.run_for(130s);  // The sessions of the replaced clients end.
  recover_from_file(backup);
  EXPECT_EQ(get_usage(team), Usage(kMaxBytes, 1));
  expect_refusal();
}

TEST_F(QuotaTest, ManagerMessagesDoNotDependOnTheRecords) {
  set_quota(team, 100 * kMaxBytes);
  ScriptedFile file = create_file(team, "line");
  uint64_t message_count = 0;
  cluster.add_message_observer([&](const MessageView& message) {
    message_count += message.header.has_manager_request() ? 1 : 0;
  });
  uint64_t next_index = 0;
  const auto count_messages = [&](uint64_t record_count) {
    const Duration end_time = cluster.get_time() + 10s;
    message_count = 0;
    for (uint64_t index = 0; index < record_count; ++index) {
      EXPECT_TRUE(save_range(file, get_record_range(next_index++)));
      cluster.run_for(8000ms / record_count);
    }
    cluster.run_for(end_time - cluster.get_time());
    return message_count;
  };
  const uint64_t slow_count = count_messages(20);
  EXPECT_LT(count_messages(200), slow_count + 45);
}

TEST_F(QuotaTest, OnlyRootReservesTheLastSpace) {
  const InodeId inode = save_file(team, "line", 0);
  cluster.run_for(1s);
  const uint64_t free_bytes = get_capacity(team).free_bytes();
  const auto set_uid = [&](uint32_t uid) {
    cluster.get_client_node(0).get_runtime().run_exclusive(
        [&] { cluster.get_client(0).exchange_calling_process({.uid = uid}); });
  };
  set_uid(1000);
  EXPECT_EQ(reserve_space(inode, free_bytes / 100 * 95), ENOSPC);
  EXPECT_EQ(reserve_space(inode, free_bytes / 100 * 85), 0);
  set_uid(0);
  EXPECT_EQ(reserve_space(inode, free_bytes / 100 * 95), 0);
}

}  // namespace
}  // namespace seamfs::simulation
