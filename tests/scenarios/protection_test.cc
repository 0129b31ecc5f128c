// Protected and sealed files (M8), and the trash (M9).
#include <gmock/gmock.h>

#include "manager/service/storage/keys.h"
#include "scenarios/scenario.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/recovery_command.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Call = wire::NamespaceRequest;

constexpr ByteRange kRange{0, 2 * kChunkBytes + 100};
constexpr ByteRange kSmallRange{0, 100};
constexpr Duration kRetention = 60s;

class ProtectionTest : public testing::Test {
 protected:
  PendingCall<wire::NamespaceReply> start_call(const Call& call) {
    return start_client_call<wire::NamespaceReply>(
        cluster, 0, [call](Client& client, Callback<wire::NamespaceReply> callback) {
          client.execute_call(call, std::move(callback));
        });
  }
  static Call make_call(InodeId inode, const std::string& name = "") {
    Call call;
    call.set_inode(inode);
    call.set_name(name);
    return call;
  }
  int get_error(const Call& call) { return get_error_code(start_call(call).wait_for_result()); }
  int remove_file(const std::string& name) {
    Call call = make_call(kRootInode, name);
    call.mutable_remove();
    return get_error(call);
  }
  PendingCall<wire::NamespaceReply> start_seal(std::optional<uint64_t> max_size = std::nullopt) {
    Call call = make_call(file.get_inode().id());
    call.mutable_set_protection()->set_is_sealed(true);
    if (max_size) call.mutable_set_protection()->set_max_sealed_size(*max_size);
    return start_call(call);
  }

  InodeId save_and_remove_file(const std::string& name, uint64_t size) {
    ScriptedFile saved_file(cluster, 0, name);
    // A simulated disk does not count the bytes by which a larger write exceeds its segment.
    for (uint64_t offset = 0; offset < size; offset += kRecordBytes) {
      EXPECT_TRUE(save_range(saved_file, {offset, std::min(size, offset + kRecordBytes)}));
    }
    EXPECT_TRUE(saved_file.close());
    EXPECT_EQ(remove_file(name), 0);
    return saved_file.get_inode().id();
  }
  wire::NamespaceReply list_trash() {
    Call call;
    call.mutable_list_events()->set_is_trash(true);
    return start_call(call).wait_for_result().value();
  }
  std::vector<std::string> list_deleted_paths() {
    const wire::NamespaceReply reply = list_trash();
    std::vector<std::string> paths;
    for (const wire::AuditEvent& event : reply.events()) paths.push_back(event.path());
    return paths;
  }
  int restore_oldest_file(const std::string& name) {
    Call call = make_call(kRootInode, name);
    call.set_restored_id(list_trash().events().at(0).id());
    return get_error(call);
  }
  void restart_managers() {
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  }
  // Loses etcd and the disks' backups. Replaces client 0.
  wire::RecoveryReport recover_from_file(const std::string& backup) {
    cluster.get_metadata().restore({});
    cluster.run_for(1s);
    cluster.remove_backups();
    const PendingCall<wire::RecoveryReport> recovery(cluster);
    command.emplace(cluster).start({backup}, recovery.make_callback());
    wire::RecoveryReport report = recovery.wait_for_result().value();
    EXPECT_TRUE(cluster.connect_client(0));
    return report;
  }

  SimulatedCluster cluster{{.client_count = 2,
                            .manager = {.group_count = 4, .trash_retention = kRetention},
                            .disk = {.capacity_bytes = 64 * kMiB}}};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 1, "survey"};
  std::optional<RecoveryCommand> command;
};

TEST_F(ProtectionTest, ProtectedFileOnlyGrows) {
  Call call = make_call(file.get_inode().id());
  call.mutable_set_protection()->set_is_protected(true);
  ASSERT_EQ(get_error(call), 0);
  ASSERT_OK(save_range(file, kRange));
  restart_managers();

  EXPECT_EQ(get_error_code(file.truncate(kRange.end - 1)), EPERM);
  EXPECT_EQ(remove_file("survey"), EPERM);
  call.mutable_set_protection()->set_is_protected(false);
  EXPECT_EQ(get_error(call), EACCES);
  call.mutable_set_protection()->Clear();
  EXPECT_EQ(get_error(call), EACCES);
  ASSERT_OK(file.truncate(kRange.end + 1));
  EXPECT_EQ(file.get_size(), kRange.end + 1);
  ASSERT_OK(verify_range(file, kRange));
}

TEST_F(ProtectionTest, SealSavesAcceptedWritesAndServersRefuseLaterOnes) {
  ASSERT_OK(write_range(file, kSmallRange));
  ASSERT_OK(start_seal().wait_for_result());
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(get_error_code(write_range(file, kSmallRange, 2)), EPERM);
    EXPECT_EQ(get_error_code(write_range(file, kRange, 2)), EPERM);
    EXPECT_EQ(get_error_code(file.truncate(kRange.end)), EPERM);
    EXPECT_EQ(remove_file("survey"), EPERM);
    ASSERT_OK(file.sync());
    EXPECT_EQ(file.read(kRange), make_bytes(kSmallRange));
    restart_managers();
    for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.start_server(index);
  }
}

TEST_F(ProtectionTest, SealFailsIfAcceptedWritesExceedTheCheckedSize) {
  for (const uint64_t index : {1, 3}) {
    ASSERT_OK(write_range(file, get_record_range(index)));
    const auto seal = start_seal(index * kRecordBytes);
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_map().files.list_seals().empty(); }));
    if (index == 3) restart_managers();
    EXPECT_EQ(get_error_code(seal.wait_for_result()), EBUSY);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.get_map().files.list_seals().empty());
  }
  ASSERT_OK(start_seal(4 * kRecordBytes).wait_for_result());
  // Only an admin may lift an earlier seal.
  ASSERT_OK(start_seal(0).wait_for_result());
  EXPECT_EQ(get_error_code(write_range(file, kSmallRange)), EPERM);
}

TEST_F(ProtectionTest, NewLeaderCompletesSeal) {
  const HoldId hold = cluster.get_fabric().hold_messages(
      [](const MessageView& message) { return message.header.manager_request().has_truncation(); });
  ASSERT_OK(write_range(file, kSmallRange));
  const auto seal = start_seal();
  cluster.run_for(200ms);
  ASSERT_FALSE(seal.is_finished());
  restart_managers();
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(seal.wait_for_result());
  EXPECT_EQ(get_error_code(write_range(file, kSmallRange, 2)), EPERM);
  ASSERT_OK(verify_range(file, kSmallRange));
}

TEST_F(ProtectionTest, DeletedFileExpiresAndRestoredFileDoesNot) {
  save_and_remove_file("restored", kRange.end);
  const InodeId expiring_inode = save_and_remove_file("expiring", kRange.end);
  restart_managers();
  cluster.run_for(kRetention - 10s);
  EXPECT_EQ(restore_oldest_file("survey"), EEXIST);
  EXPECT_EQ(restore_oldest_file("restored"), 0);
  EXPECT_EQ(list_trash().events().at(0).size(), kRange.end);

  cluster.run_for(20s);
  EXPECT_THAT(list_deleted_paths(), IsEmpty());
  EXPECT_TRUE(cluster.get_map().is_deleted(expiring_inode));
  ScriptedFile restored_file(cluster, 1, "restored");
  ASSERT_OK(verify_range(restored_file, kRange));
}

TEST_F(ProtectionTest, EmptyFileIsPurgedUnlessItIsOpen) {
  const InodeId empty_inode = save_and_remove_file("empty", 0);
  ASSERT_EQ(remove_file("survey"), 0);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_map().is_deleted(empty_inode));
  EXPECT_THAT(list_deleted_paths(), ElementsAre("/survey"));
}

TEST_F(ProtectionTest, FileWhoseBytesAreLostIsNotPurgedAsEmpty) {
  cluster.stop_server(2);
  ASSERT_OK(save_range(file, kSmallRange));
  ASSERT_OK(file.close());
  cluster.run_for(1s);
  for (const TargetId id : {0, 1}) cluster.stop_server(id);
  for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image({});
  for (const TargetId id : {0, 1, 2}) cluster.start_server(id);
  cluster.run_for(20s);
  ASSERT_TRUE(ClusterOperator(cluster).accept_loss());
  ASSERT_TRUE(cluster.wait_for_full_replication());

  ASSERT_EQ(remove_file("survey"), 0);
  cluster.run_for(10s);
  EXPECT_THAT(list_deleted_paths(), ElementsAre("/survey"));
}

TEST_F(ProtectionTest, OnlyOldestFilesGiveWayWhenSpaceIsShort) {
  Call call;
  call.mutable_get_capacity();
  const wire::NamespaceReply capacity = start_call(call).wait_for_result().value();
  const uint64_t size = (capacity.free_bytes() - capacity.total_bytes() / 2) * 2 / 5;
  for (const char* name : {"first", "second"}) save_and_remove_file(name, size);
  cluster.run_for(5s);
  ASSERT_THAT(list_deleted_paths(), ElementsAre("/first", "/second"));
  EXPECT_GT(start_call(call).wait_for_result()->free_bytes(), capacity.free_bytes() - size / 2);

  save_and_remove_file("third", size);
  cluster.run_for(25s);
  EXPECT_THAT(list_deleted_paths(), ElementsAre("/second", "/third"));
}

TEST_F(ProtectionTest, DeletedFileIsFreeSpaceOnceItIsClosed) {
  const auto get_trash_bytes = [this] {
    cluster.run_for(5s);
    return decode_head(cluster.get_metadata().get_contents().at(keys::kHead))->trash_bytes();
  };
  ASSERT_OK(save_range(file, kSmallRange));
  ASSERT_EQ(remove_file("survey"), 0);
  EXPECT_EQ(get_trash_bytes(), 0);
  ASSERT_OK(save_range(file, get_record_range(0)));
  restart_managers();
  EXPECT_EQ(get_trash_bytes(), 0);
  ASSERT_OK(file.close());
  EXPECT_EQ(get_trash_bytes(), kRecordBytes);
  ASSERT_EQ(restore_oldest_file("survey"), 0);
  EXPECT_EQ(get_trash_bytes(), 0);
}

TEST_F(ProtectionTest, OpenFileDoesNotGiveWay) {
  Call call;
  call.mutable_get_capacity();
  const wire::NamespaceReply capacity = start_call(call).wait_for_result().value();
  const uint64_t size = capacity.free_bytes() - capacity.total_bytes() / 2 + 2 * kMiB;
  for (uint64_t index = 0; index < size / kRecordBytes; ++index) {
    ASSERT_OK(save_range(file, get_record_range(index)));
  }
  ASSERT_EQ(remove_file("survey"), 0);
  cluster.run_for(5s);
  save_and_remove_file("closed", 1);
  cluster.run_for(5s);
  EXPECT_THAT(list_deleted_paths(), ElementsAre("/survey"));
  const DisabledRule rule("M9.handle");
  cluster.run_for(1s);
  EXPECT_THAT(list_deleted_paths(), IsEmpty());
}

TEST_F(ProtectionTest, InexactRecoveryKeepsLaterSealAndRestoredFile) {
  const InodeId inode = save_and_remove_file("restored", kRange.end);
  cluster.run_for(3s);
  const std::string backup = cluster.get_disk(2).get_image().metadata_files.at("backup");
  ASSERT_EQ(restore_oldest_file("restored"), 0);
  ASSERT_OK(start_seal().wait_for_result());
  EXPECT_EQ(recover_from_file(backup).found_file_count(), 1);

  cluster.run_for(2 * kRetention);
  EXPECT_FALSE(cluster.get_map().is_deleted(inode));
  EXPECT_EQ(remove_file("survey"), EPERM);
}

TEST_F(ProtectionTest, RestoredFileSurvivesItsExpiryInAnOldStore) {
  const InodeId inode = save_and_remove_file("restored", kRange.end);
  cluster.run_for(3s);
  cluster.stop_server(2);
  cluster.run_for(3s);
  const auto old_store = cluster.get_metadata().get_contents();
  ASSERT_EQ(restore_oldest_file("restored"), 0);
  cluster.run_for(3s);

  // Server 2 has seen no revision that the old store lacks, so the store serves.
  for (const size_t server : {0, 1}) cluster.stop_server(server);
  cluster.get_metadata().restore(old_store);
  restart_managers();
  cluster.start_server(2);
  cluster.run_for(2 * kRetention);
  for (const size_t server : {0, 1}) cluster.start_server(server);
  cluster.run_for(3s);
  const PendingCall<wire::RecoveryReport> recovery(cluster);
  command.emplace(cluster).start({}, recovery.make_callback());
  ASSERT_OK(recovery.wait_for_result());

  ASSERT_OK(cluster.connect_client(1));
  EXPECT_FALSE(cluster.get_map().is_deleted(inode));
  ScriptedFile restored_file(cluster, 1, "restored");
  ASSERT_EQ(restored_file.get_inode().id(), inode);
  ASSERT_OK(verify_range(restored_file, kRange));
}

TEST(ProtectedShrinkTest, TruncationBelowUnsavedWritesOfManyNodesIsRefused) {
  constexpr size_t kWriterCount = 4;
  SimulatedCluster cluster({.client_count = kWriterCount + 1});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile truncator(cluster, kWriterCount, "survey");
  wire::NamespaceRequest request;
  request.set_inode(truncator.get_inode().id());
  request.mutable_set_protection()->set_is_protected(true);
  ASSERT_OK(execute_call(cluster, kWriterCount, request));
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.client_batch().requests(),
                               &wire::DataRequest::has_flush);
  });
  std::vector<ScriptedFile> writers;
  for (size_t index = 0; index < kWriterCount; ++index) {
    ASSERT_OK(writers.emplace_back(cluster, index, "survey").write(index, "x"));
  }
  const auto truncation = truncator.start_truncate(1);
  cluster.run_for(500ms);
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(get_error_code(truncation.wait_for_result()), EPERM);
}

TEST_F(ProtectionTest, InexactRecoveryKeepsLaterDeletionAndProtection) {
  save_and_remove_file("restored", kSmallRange.end);
  ASSERT_EQ(restore_oldest_file("restored"), 0);
  ScriptedFile deleted_file(cluster, 1, "deleted");
  ASSERT_OK(save_range(deleted_file, kSmallRange));
  cluster.run_for(3s);
  const std::string backup = cluster.get_disk(2).get_image().metadata_files.at("backup");
  ASSERT_EQ(remove_file("deleted"), 0);
  ScriptedFile new_file(cluster, 1, "new");
  ASSERT_OK(save_range(new_file, kSmallRange));
  const std::array protected_inodes{file.get_inode().id(), new_file.get_inode().id()};
  for (const InodeId inode : protected_inodes) {
    Call call = make_call(inode);
    call.mutable_set_protection()->set_is_protected(true);
    ASSERT_EQ(get_error(call), 0);
  }
  restart_managers();
  cluster.run_for(5s);

  EXPECT_EQ(recover_from_file(backup).found_file_count(), 2);
  EXPECT_EQ(remove_file("deleted"), ENOENT);
  EXPECT_EQ(remove_file("restored"), 0);
  for (const InodeId inode : protected_inodes) {
    Call call = make_call(inode);
    call.mutable_truncate();
    EXPECT_EQ(get_error(call), EPERM);
  }
}

}  // namespace
}  // namespace seamfs::simulation
