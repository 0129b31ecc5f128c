// Corrupt, missing and revived records in the metadata store (M6).

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scenarios/metadata_recovery_fixture.h"

namespace seamfs::simulation {
namespace {

TEST_F(MetadataRecoveryTest, CorruptTombstoneDeletesNothing) {
  ASSERT_OK(start_create(kRootInode, "scratch", S_IFDIR).wait_for_result());
  ASSERT_OK(remove_entry("scratch", true));
  save_file("survey");
  edit_store([](RecordMap& contents) {
    char& deleted_bitmap = contents.at(keys::make_key(keys::kTombstone, 0)).at(4);
    ASSERT_EQ(std::exchange(deleted_bitmap, 0b1111100), 0b100);
  });
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey"));
}

TEST_F(MetadataRecoveryTest, CorruptInodeIsNeitherServedNorBackedUp) {
  const InodeId inode = std::stoull(save_file("survey"));
  // These bytes are in the checksum, in its tag and in the record.
  for (const size_t distance_from_end : {1, 7, 12}) {
    edit_store([=](RecordMap& contents) {
      std::string& value = contents.at(keys::make_key(keys::kInode, inode));
      value.at(value.size() - distance_from_end) ^= 2;
    });
    cluster.run_for(5s);
    ASSERT_OK(recover_and_reconnect());
    ASSERT_OK(verify_file("survey"));
  }
}

TEST_F(MetadataRecoveryTest, MissingStateRecordIsDetected) {
  ASSERT_OK(start_create(kRootInode, "scratch", S_IFDIR).wait_for_result());
  ASSERT_OK(remove_entry("scratch", true));
  const std::string key = keys::make_key(keys::kTombstone, 0);
  edit_store([&key](RecordMap& contents) { contents.erase(key); });
  ASSERT_OK(recover_and_reconnect());
  EXPECT_TRUE(cluster.get_metadata().get_contents().contains(key));
}

class RevivedEntryTest : public MetadataRecoveryTest {
 protected:
  RevivedEntryTest() : MetadataRecoveryTest(make_options()) {}
  static ClusterOptions make_options() {
    ClusterOptions options{.client_count = 1};
    options.manager.trash_retention = 24h;
    return options;
  }

  // Runs `change`, and puts the earlier record of the entry "old" back into the store.
  void revive_entry_after(const std::function<Status()>& change) {
    cluster.run_for(1s);
    const std::string key = keys::make_entry_key(kRootInode, "old");
    const std::string value = cluster.get_metadata().get_contents().at(key);
    ASSERT_OK(change());
    edit_store([&](RecordMap& contents) { contents[key] = value; });
  }
  std::vector<std::string> list_names() {
    const auto page = start_call<DirectoryPage>(&Client::read_directory, kRootInode, std::string())
                          .wait_for_result();
    std::vector<std::string> names;
    for (const auto& entry : page.value().entries) names.push_back(entry.name());
    return names;
  }
};

TEST_F(RevivedEntryTest, NameOfDeletedDirectoryCanBeUsedAgain) {
  ASSERT_OK(start_create(kRootInode, "old", S_IFDIR).wait_for_result());
  revive_entry_after([this] { return remove_entry("old", true); });
  {
    const DisabledRule rule("M6.entry");
    EXPECT_EQ(get_error_code(remove_entry("old", true)), ESTALE);
  }
  EXPECT_THAT(list_names(), testing::IsEmpty());
  save_file("old");
  ASSERT_OK(verify_file("old"));
  EXPECT_EQ(look_up(kRootInode, ".").value().link_count(), 2);
}

TEST_F(RevivedEntryTest, FileInTheTrashGetsNoName) {
  save_file("old");
  revive_entry_after([this] { return remove_entry("old"); });
  {
    const DisabledRule rule("M6.entry");
    wire::NamespaceRequest request;  // Asks for no lease on the name.
    request.set_inode(kRootInode);
    request.set_name("old");
    request.mutable_lookup();
    ASSERT_OK(execute_call(cluster, 0, request));
  }
  EXPECT_EQ(get_error_code(look_up(kRootInode, "old")), ENOENT);
  EXPECT_THAT(list_names(), testing::IsEmpty());
}

TEST_F(RevivedEntryTest, RenamedFileKeepsOnlyItsNewName) {
  save_file("old");
  revive_entry_after([this] { return rename_entry(kRootInode, "old", kRootInode, "new"); });
  {
    const DisabledRule rule("M6.entry");
    EXPECT_EQ(get_error_code(remove_entry("old")), EIO);
  }
  EXPECT_EQ(get_error_code(remove_entry("old")), ENOENT);
  EXPECT_THAT(list_names(), testing::ElementsAre("new"));
  ASSERT_OK(verify_file("new"));
}

// A known issue, which is expected to fail. See journal/decisions/deletion-proofs-in-managers.md.
TEST_F(RevivedEntryTest, ListingOmitsTheOldNameBeforeAnyCallUsesIt) {
  save_file("old");
  revive_entry_after([this] { return rename_entry(kRootInode, "old", kRootInode, "new"); });
  const bool lists_old_name = std::ranges::count(list_names(), "old") != 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lists_old_name), "lists_old_name");
}

TEST_F(RevivedEntryTest, LastNameOfAFileStays) {
  save_file("old");
  revive_entry_after([this] { return rename_entry(kRootInode, "old", kRootInode, "new"); });
  edit_store([](RecordMap& contents) { contents.erase(keys::make_entry_key(kRootInode, "new")); });
  EXPECT_EQ(get_error_code(remove_entry("old")), EIO);
  EXPECT_THAT(list_names(), testing::ElementsAre("old"));
}

}  // namespace
}  // namespace seamfs::simulation
