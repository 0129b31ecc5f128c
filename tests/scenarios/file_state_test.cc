#include <numeric>

#include "scenarios/metadata_recovery_fixture.h"
#include "server/service/state_log.h"
#include "shared/cluster/checksummed_frame.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/record_checksum.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServer = 2;

// Servers get all sections that they lack before they are registered.
class FileStateTest : public MetadataRecoveryTest {
 protected:
  static constexpr InodeId kFirstOldInode = InodeId{1} << 30;
  static constexpr uint64_t kOldPageCount = 1000;

  FileStateTest()
      : MetadataRecoveryTest(
            {.client_count = 1, .manager = {.group_count = 4, .max_snapshot_file_bytes = 0}}) {
    cluster.add_message_observer([this](const MessageView& message) {
      const wire::ManagerResponse& response = message.header.manager_response();
      sent_page_count += std::transform_reduce(
          response.staged_files().file_sections().begin(),
          response.staged_files().file_sections().end(), 0, std::plus(),
          [](const wire::FileSection& section) { return section.pages_size(); });
    });
  }

  // Stores scattered tombstones as format 3 did.
  void add_old_tombstones() {
    edit_store([](RecordMap& records) {
      metadata::Head head = decode_head(records.at(keys::kHead)).value();
      for (uint64_t page = 0; page < kOldPageCount; ++page) {
        const InodeId first = kFirstOldInode + page * kInodesPerPage;
        metadata::TombstoneRecord record;
        for (InodeId id = first; id < first + kInodesPerPage; id += 100) {
          encode_range({id, id + 1}, record.add_inodes());
        }
        const std::string key = keys::make_key(keys::kTombstone, first);
        std::string& value = records[key] = record.SerializeAsString();
        head.set_state_digest(head.state_digest() + compute_record_checksum(key, value));
        append_record_checksum(key, value);
      }
      records[keys::kHead] = encode_head(head);
    });
    cluster.run_for(10s);
    ASSERT_TRUE(read_state(kServer).map.is_deleted(kFirstOldInode + 100));
  }

  void delete_file(const std::string& name, InodeId inode) {
    ASSERT_OK(remove_entry(name));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_map().is_deleted(inode); }));
  }

  const std::string& get_state_file(size_t server) {
    return cluster.get_disk(server).get_image().metadata_files.at("state");
  }
  server::StoredState read_state(size_t server) {
    return server::parse_state_file(get_state_file(server));
  }
  uint64_t get_stored_bytes(size_t server) {
    uint64_t byte_count = 0;
    cluster.get_server_node(server).get_runtime().run_exclusive(
        [&] { byte_count = cluster.get_store(server).get_statistics().stored_bytes; });
    return byte_count;
  }

  // The server's transfer has sent its sections when a file is deleted.
  void delete_file_during_transfer() {
    const InodeId first = std::stoull(save_file("first"));
    const InodeId second = std::stoull(save_file("second"));
    delete_file("first", first);
    ASSERT_OK(remove_entry("second"));
    test_hooks::path_counts.clear();
    const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
      return message.source == get_server_name(kServer) &&
             message.header.manager_request().has_heartbeat() &&
             test_hooks::path_counts.contains("manager.file_state_sent_ahead");
    });
    cluster.start_server(kServer);
    ASSERT_TRUE(cluster.run_until([&] { return sent_page_count > 0; }));
    ASSERT_FALSE(cluster.get_map().is_deleted(second));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_map().is_deleted(second); }));
    cluster.get_fabric().release_messages(hold);
    ASSERT_TRUE(cluster.wait_for_full_replication());
    cluster.run_for(3s);
    EXPECT_TRUE(read_state(kServer).map.is_deleted(second));
    EXPECT_EQ(get_stored_bytes(kServer), 0);
  }

  uint64_t sent_page_count = 0;
};

TEST_F(FileStateTest, DeletionAppendsAFewBytesAndAFailoverSendsNoPage) {
  add_old_tombstones();
  const InodeId inode = std::stoull(save_file("file"));
  cluster.run_for(3s);
  const std::string old_file = get_state_file(kServer);
  delete_file("file", inode);
  cluster.run_for(3s);
  EXPECT_TRUE(get_state_file(kServer).starts_with(old_file));
  EXPECT_LT(get_state_file(kServer).size(), old_file.size() + 1000);
  EXPECT_TRUE(read_state(kServer).map.is_deleted(inode));

  sent_page_count = 0;
  cluster.stop_manager(cluster.find_leader().value());
  cluster.run_for(10s);
  save_file("later");
  EXPECT_EQ(sent_page_count, 0);
}

TEST_F(FileStateTest, ReturningDiskDeletesOnlyTheFilesWithTombstones) {
  add_old_tombstones();
  save_file("kept");
  cluster.run_for(3s);
  const uint64_t kept_bytes = get_stored_bytes(kServer);
  const InodeId inode = std::stoull(save_file("deleted"));
  cluster.stop_server(kServer, StopMode::kPowerLoss);
  cluster.run_for(10s);
  delete_file("deleted", inode);
  cluster.start_server(kServer);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  cluster.run_for(3s);
  EXPECT_EQ(get_stored_bytes(kServer), kept_bytes);
  ASSERT_OK(verify_file("kept"));
}

TEST_F(FileStateTest, ServerDeletesTheFilesThatItMissedWhileItWasCutOff) {
  const InodeId inode = std::stoull(save_file("deleted"));
  cluster.get_fabric().isolate_node(get_server_name(kServer));
  cluster.run_for(10s);
  delete_file("deleted", inode);
  cluster.get_fabric().heal_partitions();
  cluster.run_for(10s);
  EXPECT_EQ(get_stored_bytes(kServer), 0);
}

TEST_F(FileStateTest, DeletionDuringATransferPrecedesTheSnapshot) {
  delete_file_during_transfer();
  EXPECT_FALSE(test_hooks::path_counts.contains("server.wrong_file_state"));
}

TEST_F(FileStateTest, ServerRefusesASnapshotThatDoesNotMatchItsFiles) {
  const DisabledRule disabled_rule("M13");
  delete_file_during_transfer();
  EXPECT_TRUE(test_hooks::path_counts.contains("server.wrong_file_state"));
}

TEST_F(FileStateTest, RecoveryTakesTombstonesFromStateFilesOfFormat3) {
  const InodeId inode = std::stoull(save_file("deleted"));
  save_file("kept");
  const std::string backup = get_backup();
  delete_file("deleted", inode);
  cluster.run_for(3s);
  lose_store();
  for (size_t server = 0; server < cluster.get_server_count(); ++server) {
    edit_metadata_files(server, [&](RecordMap& files) {
      const server::StoredState state = server::parse_state_file(files.at("state"));
      wire::SavedState frame = state.counters;
      frame.clear_scrub_generation();
      *frame.mutable_map() = state.map.make_snapshot();
      encode_range({inode, inode + 1}, frame.mutable_map()->add_deleted_inodes());
      wire::ServerGrant grant;
      grant.set_scrub_generation(7);
      files["state"] = encode_checksummed_frame(frame) + encode_checksummed_frame(grant);
    });
  }
  EXPECT_EQ(read_state(kServer).counters.scrub_generation(), 7);
  ASSERT_OK(recover_from_file(backup));
  EXPECT_EQ(get_error_code(look_up(kRootInode, "deleted")), ENOENT);
  ASSERT_OK(verify_file("kept"));
}

TEST_F(FileStateTest, TornAppendLeavesTheEarlierState) {
  const InodeId first = std::stoull(save_file("first"));
  const InodeId second = std::stoull(save_file("second"));
  delete_file("first", first);
  cluster.run_for(3s);
  delete_file("second", second);
  cluster.run_for(3s);
  const std::string& file = get_state_file(kServer);
  const server::StoredState state = server::parse_state_file(file.substr(0, file.size() - 1));
  EXPECT_TRUE(state.map.is_deleted(first));
  EXPECT_FALSE(state.map.is_deleted(second));
  EXPECT_EQ(state.map.groups.size(), 4);
}

}  // namespace
}  // namespace seamfs::simulation
