// Writes to a write-once file whose saved bytes are lost or unreadable (M14).
#include "scenarios/replica_integrity_fixture.h"

namespace seamfs::simulation {
namespace {

class WriteOnceLossTest : public ReplicaIntegrityTest {
 protected:
  void SetUp() override {
    save_chunks(1, kInlineBytes);
    wire::NamespaceRequest request;
    request.set_inode(inode);
    request.mutable_set_protection()->set_is_protected(true);
    request.mutable_set_protection()->set_is_write_once(true);
    ASSERT_OK(execute_call(cluster, 0, request));
  }

  // Returns the error code.
  int save_on_new_handle(ByteRange range, uint64_t version) {
    ScriptedFile handle(cluster, 0, file.get_inode());
    return get_error_code(save_range(handle, range, version));
  }
};

TEST_F(WriteOnceLossTest, LostRecordIsNoHoleUntilTheSalvage) {
  const ByteRange range = get_range(1, kInlineBytes);
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, range));
  cluster.run_for(7s);
  for (const TargetId target : {primary, other_backup}) cluster.stop_server(target);
  for (const TargetId target : {primary, other_backup}) cluster.get_disk(target).restore_image({});
  restart_servers();
  ASSERT_TRUE(administrator.accept_loss());
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(save_on_new_handle(range, 2), EIO);
  administrator.salvage_files({inode});
  EXPECT_EQ(get_error_code(open_reader().read(range)), EIO);
  EXPECT_EQ(save_on_new_handle(range, 1), 0);
}

TEST_F(WriteOnceLossTest, RepeatOfUnreadableBytesIsNoRefusedOverwrite) {
  const ByteRange inline_range = get_range(0, kInlineBytes);
  const ByteRange striped_range = get_range(1, kStripedBytes);
  ASSERT_OK(save_range(file, striped_range));
  cluster.run_for(7s);
  const StripeReference reference =
      cluster.get_store(primary).list_references({0, inode, 1}, kWholeFile).extents.at(0).reference;
  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    change_store(target, {.kind = Mutation::Kind::kReplaceChunk,
                          .group = kFirstFragmentGroup + reference.set,
                          .chunk_index = reference.stripe});
  }
  cluster.run_for(7s);
  const std::string bytes = make_bytes(inline_range);
  for (const TargetId target : {primary, other_backup, backup}) {
    ASSERT_TRUE(cluster.get_disk(target).corrupt_extent(
        copy_to_extents(0, std::as_bytes(std::span(bytes))).front().data));
  }
  restart_servers();
  EXPECT_EQ(save_on_new_handle(inline_range, 1), EIO);
  EXPECT_EQ(save_on_new_handle(striped_range, 1), EIO);
}

}  // namespace
}  // namespace seamfs::simulation
