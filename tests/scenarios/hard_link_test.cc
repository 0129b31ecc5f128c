// Hard links, extended attributes and special files, through leases, the trash and a recovery.
#include "manager/service/files/inode_links.h"
#include "scenarios/metadata_recovery_fixture.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/extended_attributes.h"

namespace seamfs::simulation {
namespace {

class HardLinkTest : public MetadataRecoveryTest {
 protected:
  HardLinkTest()
      : MetadataRecoveryTest(
            {.client_count = 2, .manager = {.trash_retention = 60s}, .admin_client_index = 1}) {}

  InodeId save_inode(const std::string& name) { return std::stoull(save_file(name)); }
  PendingCall<wire::Inode> start_link(InodeId inode, const std::string& name,
                                      InodeId parent = kRootInode) {
    return start_call<wire::Inode>(&Client::link, inode, parent, name);
  }
  Result<wire::Inode> link_file(InodeId inode, const std::string& name,
                                InodeId parent = kRootInode) {
    return start_link(inode, name, parent).wait_for_result();
  }
  wire::Inode get_inode(InodeId inode) {
    return start_call<wire::Inode>(&Client::get_inode, inode).wait_for_result().value();
  }
  PendingCall<void> start_attribute_change(InodeId inode, const std::string& name,
                                           const std::optional<std::string>& value) {
    ExtendedAttributeChange change;
    change.set_name(name);
    if (value) change.set_value(*value);
    return start_call<void>(&Client::set_extended_attribute, inode, change);
  }
  Status set_attribute(InodeId inode, const std::string& name,
                       const std::optional<std::string>& value) {
    return start_attribute_change(inode, name, value).wait_for_result();
  }
  Result<wire::NamespaceReply> send_call(InodeId inode,
                                         const std::function<void(wire::NamespaceRequest&)>& fill) {
    wire::NamespaceRequest request;
    request.set_inode(inode);
    fill(request);
    return execute_call(cluster, 0, request);
  }
  Result<wire::NamespaceReply> protect_file(InodeId inode) {
    return send_call(inode,
                     [](auto& call) { call.mutable_set_protection()->set_is_protected(true); });
  }
  Result<wire::NamespaceReply> seal_file(InodeId inode) {
    return send_call(inode, [](auto& call) { call.mutable_set_protection()->set_is_sealed(true); });
  }
  std::vector<wire::AuditEvent> list_trash() {
    const auto reply =
        send_call(0, [](auto& call) { call.mutable_list_events()->set_is_trash(true); }).value();
    return {reply.events().begin(), reply.events().end()};
  }
  Result<wire::NamespaceReply> restore_entry(const wire::AuditEvent& entry) {
    return send_call(kRootInode, [&](auto& call) {
      call.set_name(entry.path().substr(1));
      call.set_restored_id(entry.id());
    });
  }
  Result<wire::NamespaceReply> remove_permanently(const std::string& name) {
    return send_call(kRootInode, [&](auto& call) {
      call.set_name(name);
      call.mutable_remove()->set_skips_trash(true);
    });
  }
  Result<wire::NamespaceReply> purge_entry(const wire::AuditEvent& entry) {
    wire::NamespaceRequest request;
    request.set_purged_id(entry.id());
    return execute_call(cluster, 1, request);
  }
  uint64_t get_trash_bytes() {
    cluster.run_for(5s);
    return decode_backup(get_backup()).value().head.trash_bytes();
  }
};

TEST_F(HardLinkTest, FileLivesUntilItsLastNameIsRemoved) {
  const InodeId inode = save_inode("first");
  EXPECT_EQ(link_file(inode, "second").value().link_count(), 2);
  EXPECT_EQ(get_error_code(link_file(inode, "first")), EEXIST);
  EXPECT_EQ(get_error_code(link_file(kRootInode, "root")), EPERM);
  ASSERT_OK(rename_entry(kRootInode, "first", kRootInode, "second"));
  ASSERT_OK(rename_entry(kRootInode, "first", kRootInode, "third"));
  save_file("other", 2);
  ASSERT_OK(rename_entry(kRootInode, "other", kRootInode, "second"));
  cluster.run_for(90s);
  EXPECT_TRUE(list_trash().empty());
  EXPECT_EQ(look_up(kRootInode, "third").value().link_count(), 1);
  ASSERT_OK(verify_file("second", 2));
  ASSERT_OK(verify_file("third"));
  ASSERT_OK(remove_entry("third"));
  EXPECT_EQ(get_error_code(link_file(inode, "fourth")), ENOENT);
}

TEST_F(HardLinkTest, OwnRemovalRevokesTheLease) {
  const InodeId inode = save_inode("first");
  ASSERT_OK(link_file(inode, "second"));
  ASSERT_EQ(get_inode(inode).link_count(), 2);
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_response().namespace_reply().has_directory();
  });
  start_call<void>(&Client::remove, kRootInode, "second", false);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  // The removal has taken effect, and its reply may never arrive.
  const auto read = start_call<wire::Inode>(&Client::get_inode, inode);
  cluster.run_for(10ms);
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(read.wait_for_result().value().link_count(), 1);
}

TEST_F(HardLinkTest, PurgeOfAnEarlierNameKeepsTheFile) {
  ASSERT_OK(link_file(save_inode("first"), "second"));
  ASSERT_OK(remove_entry("first"));
  cluster.run_for(40s);
  ASSERT_OK(remove_entry("second"));
  cluster.run_for(40s);
  const auto entries = list_trash();
  ASSERT_EQ(entries.size(), 1);
  ASSERT_OK(restore_entry(entries[0]));
  ASSERT_OK(verify_file("second"));
}

TEST_F(HardLinkTest, TrashRestoresEveryNameAndCountsTheBytesOnce) {
  const InodeId inode = save_inode("first");
  ASSERT_OK(set_attribute(inode, "user.line", "7"));
  ASSERT_OK(link_file(inode, "second"));
  ASSERT_OK(remove_entry("first"));
  EXPECT_EQ(get_trash_bytes(), 0);
  ASSERT_OK(remove_entry("second"));
  EXPECT_EQ(get_trash_bytes(), kRange.size());
  const auto entries = list_trash();
  ASSERT_EQ(entries.size(), 2);
  ASSERT_OK(restore_entry(entries[0]));
  EXPECT_EQ(get_trash_bytes(), 0);
  ASSERT_OK(restore_entry(entries[1]));
  cluster.run_for(90s);
  EXPECT_EQ(look_up(kRootInode, "second").value().link_count(), 2);
  EXPECT_EQ(get_extended_attribute(get_inode(inode), "user.line"), "7");
  ASSERT_OK(verify_file("first"));
}

TEST_F(HardLinkTest, SealDoesNotPreventTheRestoreOfAnEarlierName) {
  const InodeId inode = save_inode("first");
  ASSERT_OK(link_file(inode, "second"));
  ASSERT_OK(remove_entry("first"));
  ASSERT_OK(seal_file(inode));
  ASSERT_OK(restore_entry(list_trash().at(0)));
  EXPECT_TRUE(look_up(kRootInode, "first").value().is_sealed());
  EXPECT_EQ(get_error_code(remove_entry("first")), EPERM);
  ASSERT_OK(verify_file("first"));
}

TEST_F(HardLinkTest, PermanentRemovalOfTheLastNameKeepsAnEarlierOneRestorable) {
  ScriptedFile open_file(cluster, 0, "first");
  ASSERT_OK(save_range(open_file, kRange));
  ASSERT_OK(link_file(open_file.get_inode().id(), "second"));
  ASSERT_OK(remove_entry("first"));
  cluster.run_for(5s);
  ASSERT_OK(remove_permanently("second"));
  ASSERT_OK(open_file.close());
  EXPECT_EQ(get_trash_bytes(), kRange.size());
  ASSERT_OK(restore_entry(list_trash().at(0)));
  EXPECT_EQ(get_trash_bytes(), 0);
  cluster.run_for(90s);
  ASSERT_OK(verify_file("first"));
}

TEST_F(HardLinkTest, PermanentlyRemovedFileExpiresWithItsEarlierName) {
  const InodeId inode = save_inode("first");
  ASSERT_OK(link_file(inode, "second"));
  ASSERT_OK(remove_entry("first"));
  ASSERT_OK(remove_permanently("second"));
  cluster.run_for(70s);
  EXPECT_TRUE(cluster.get_map().is_deleted(inode));
  EXPECT_EQ(get_trash_bytes(), 0);
}

TEST_F(HardLinkTest, NameOfAPurgedFileCannotBeRestored) {
  ScriptedFile open_file(cluster, 0, "first");
  ASSERT_OK(save_range(open_file, kRange));
  ASSERT_OK(remove_entry("first"));
  const wire::AuditEvent entry = list_trash().at(0);
  ASSERT_OK(purge_entry(entry));
  EXPECT_EQ(get_error_code(restore_entry(entry)), ENOENT);
}

// Release 0.4.0 did not link the entries of a file, so they can outlive it.
TEST_F(HardLinkTest, UnlinkedEntryOfAPurgedFileCannotBeRestored) {
  ScriptedFile open_file(cluster, 0, "first");
  const InodeId inode = open_file.get_inode().id();
  ASSERT_OK(save_range(open_file, kRange));
  ASSERT_OK(link_file(inode, "second"));
  for (const char* name : {"first", "second"}) ASSERT_OK(remove_entry(name));
  edit_store([](RecordMap& records) {
    std::erase_if(records, [](const auto& record) {
      return record.first.starts_with(keys::kTrashNeighbors);
    });
  });
  const auto entries = list_trash();
  ASSERT_OK(purge_entry(entries.at(1)));
  for (const bool is_open : {true, false}) {
    if (!is_open) ASSERT_OK(open_file.close());
    cluster.run_for(5s);
    ASSERT_EQ(cluster.get_map().is_deleted(inode), !is_open);
    const auto restore = restore_entry(entries.at(0));
    ASSERT_EQ(get_error_code(restore), ENOENT);
    EXPECT_TRUE(restore.error().message.ends_with("was purged")) << restore.error().message;
    EXPECT_EQ(get_error_code(look_up(kRootInode, "first")), ENOENT);
    EXPECT_EQ(list_trash().size(), 1);
  }
}

TEST_F(HardLinkTest, FileLivesUntilItsLastEntryIsPurgedInAnyOrder) {
  const std::vector<std::string> names = {"a", "b", "c", "d"};
  std::vector<size_t> order = {0, 1, 2, 3};
  do {
    SCOPED_TRACE(testing::PrintToString(order));
    const InodeId inode = save_inode("a");
    for (size_t index = 1; index < names.size(); ++index) ASSERT_OK(link_file(inode, names[index]));
    for (const std::string& name : names) ASSERT_OK(remove_entry(name));
    const auto entries = list_trash();
    for (const size_t index : order) {
      ASSERT_EQ(get_trash_bytes(), kRange.size());
      ASSERT_FALSE(cluster.get_map().is_deleted(inode));
      if (index == 1) edit_store([](RecordMap& /*records*/) {});  // Empties the manager's cache.
      ASSERT_OK(purge_entry(entries.at(index)));
    }
    ASSERT_EQ(get_trash_bytes(), 0);
    ASSERT_TRUE(cluster.get_map().is_deleted(inode));
  } while (std::ranges::next_permutation(order).found);
  for (const auto& [key, value] : cluster.get_metadata().get_contents()) {
    EXPECT_FALSE(key.starts_with(keys::kTrashNeighbors)) << key;
  }
}

TEST_F(HardLinkTest, PurgeOfARestoredAndRemovedNameKeepsTheOtherEntry) {
  ASSERT_OK(link_file(save_inode("first"), "second"));
  ASSERT_OK(remove_entry("first"));
  ASSERT_OK(remove_entry("second"));
  ASSERT_OK(restore_entry(list_trash().at(1)));
  ASSERT_OK(remove_entry("second"));
  ASSERT_OK(purge_entry(list_trash().at(1)));
  EXPECT_EQ(get_trash_bytes(), kRange.size());
  ASSERT_OK(restore_entry(list_trash().at(0)));
  ASSERT_OK(verify_file("first"));
}

TEST_F(HardLinkTest, ProtectedFileKeepsItsLastNameAndItsGeometry) {
  const InodeId inode = save_inode("first");
  ASSERT_OK(protect_file(inode));
  ASSERT_OK(link_file(inode, "second"));
  ASSERT_OK(remove_entry("first"));
  EXPECT_EQ(get_error_code(remove_entry("second")), EPERM);
  for (const std::string name : {"user.seamfs.survey", "user.seamfs.survey", "user.note"}) {
    ASSERT_OK(set_attribute(inode, name, "1"));
  }
  EXPECT_EQ(get_error_code(set_attribute(inode, "user.seamfs.survey", "2")), EPERM);
  EXPECT_EQ(get_error_code(set_attribute(inode, "user.seamfs.survey", std::nullopt)), EPERM);
  ASSERT_OK(set_attribute(inode, "user.note", "2"));

  ASSERT_OK(link_file(inode, "third"));
  ASSERT_OK(seal_file(inode));
  EXPECT_EQ(get_error_code(link_file(inode, "fourth")), EPERM);
  EXPECT_EQ(get_error_code(remove_entry("third")), EPERM);
  EXPECT_EQ(get_error_code(set_attribute(inode, "user.note", "3")), EPERM);
  EXPECT_EQ(get_error_code(set_attribute(inode, "user.other", "3")), EPERM);
}

TEST_F(HardLinkTest, ReservationEndsWithTheLastName) {
  const InodeId inode = start_create(kRootInode, "first", S_IFREG).wait_for_result()->inode.id();
  cluster.run_for(5s);
  ASSERT_OK(send_call(
      inode, [](auto& call) { encode_range(kRange, call.mutable_reserve()->mutable_range()); }));
  const auto list_reservations = [this] {
    return send_call(0, [](auto& call) { call.mutable_list_reservations()->set_max_count(9); });
  };
  ASSERT_OK(link_file(inode, "second"));
  ASSERT_OK(remove_entry("first"));
  ASSERT_EQ(list_reservations()->reservations_size(), 1);
  EXPECT_EQ(list_reservations()->reservations(0).path(), "/second");
  ASSERT_OK(remove_entry("second"));
  EXPECT_EQ(list_reservations()->reservations_size(), 0);
}

TEST_F(HardLinkTest, NamesAreLimited) {
  const InodeId inode = start_create(kRootInode, "0", S_IFIFO).wait_for_result()->inode.id();
  for (int index = 1; index < kMaxLinkCount; ++index) {
    ASSERT_OK(link_file(inode, fmt::format("{:032}", index)));
  }
  EXPECT_EQ(get_error_code(link_file(inode, "excess")), EMLINK);
  const auto lengthen_name = [this](int index) {
    return rename_entry(kRootInode, fmt::format("{:032}", index), kRootInode,
                        fmt::format("{:0255}", index));
  };
  for (const int index : {1, 2, 3}) ASSERT_OK(lengthen_name(index));
  EXPECT_EQ(get_error_code(lengthen_name(4)), EMLINK);
}

TEST_F(HardLinkTest, RecoveryKeepsNamesAttributesAndSpecialFiles) {
  const InodeId inode = save_inode("first");
  ASSERT_OK(link_file(inode, "second"));
  ASSERT_OK(set_attribute(inode, "user.seamfs.survey", "writers=400"));
  ASSERT_OK(send_call(kRootInode, [](auto& call) {
    call.set_name("device");
    call.mutable_create()->set_mode(S_IFCHR);
    call.mutable_create()->set_device_number(0x103);
  }));
  lose_store();
  ASSERT_OK(recover_and_reconnect());
  EXPECT_EQ(look_up(kRootInode, "device").value().device_number(), 0x103);
  EXPECT_EQ(get_extended_attribute(get_inode(inode), "user.seamfs.survey"), "writers=400");
  ASSERT_OK(remove_entry("first"));
  EXPECT_EQ(look_up(kRootInode, "second").value().link_count(), 1);
  ASSERT_OK(verify_file("second"));
}

TEST_F(HardLinkTest, RecoveryFromAnOldBackupCountsTheRemainingNames) {
  const InodeId kept = save_inode("kept");
  const InodeId deleted = save_inode("deleted");
  const InodeId trashed = save_inode("trashed");
  const InodeId directory = start_create(kRootInode, "dir", S_IFDIR).wait_for_result()->inode.id();
  ASSERT_OK(link_file(kept, "kept", directory));
  ASSERT_OK(link_file(deleted, "deleted", directory));
  ASSERT_OK(link_file(trashed, "trashed-2"));
  ASSERT_OK(remove_entry("trashed"));
  ASSERT_OK(remove_entry("trashed-2"));
  const std::string backup = get_backup();
  for (const std::string name : {"kept", "deleted"}) {
    ASSERT_OK(start_call<void>(&Client::remove, directory, name, false).wait_for_result());
  }
  ASSERT_OK(remove_entry("deleted"));
  ASSERT_OK(remove_entry("dir", true));
  cluster.run_for(5s);
  lose_store();

  const auto report = recover_from_file(backup);
  ASSERT_OK(report);
  EXPECT_EQ(report->found_file_count(), 2);
  EXPECT_EQ(look_up(kRootInode, "kept").value().link_count(), 1);
  EXPECT_EQ(get_inode(deleted).link_count(), 1);
  ASSERT_OK(verify_found_file(fmt::format("{}-deleted", deleted)));
  ASSERT_OK(verify_found_file(fmt::format("{}-trashed-2", trashed)));
  ASSERT_OK(remove_entry("lost+found", true));
}

TEST_F(HardLinkTest, BackupOfLargeRecordsHasBoundedFrames) {
  constexpr int kFileCount = 1000;
  const std::string value(kMaxExtendedAttributeBytes - std::string_view("user.a").size(), 'x');
  create_directories(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(set_attribute(look_up(kRootInode, std::to_string(index))->id(), "user.a", value));
  }
  cluster.run_for(3s);
  auto max_frame_bytes = std::make_shared<size_t>();
  cluster.add_message_observer([max_frame_bytes](const MessageView& message) {
    const auto& write = message.header.manager_response().disk_command().write_backup();
    *max_frame_bytes = std::max(*max_frame_bytes, write.frame().size());
  });
  edit_store([](RecordMap& /*records*/) {});
  cluster.run_for(30s);
  expect_current_backup(2);
  EXPECT_GT(*max_frame_bytes, kMiB);
  EXPECT_LT(*max_frame_bytes, 5 * kMiB);
}

}  // namespace
}  // namespace seamfs::simulation
