#include "server/service/server_fixture.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

class WriteOnceFlushTest : public ServerFixture {
 protected:
  WriteOnceFlushTest() {
    wire::MapUpdate update;
    update.add_stripe_sets()->set_id(0);
    wire::InodeMark& mark = *update.add_inode_marks();
    mark.set_kind(wire::InodeMark::WRITE_ONCE);
    encode_range({kInode, kInode + 1}, mark.mutable_inodes());
    manager.publish(std::move(update));
    writer.acquire({0, kChunkBytes});
  }

  uint64_t flush_reference(SessionId stripe_writer) {
    wire::DataRequest request;
    encode_extent({0, {}, 0, {.stripe = (stripe_writer << 32) + 1, .stored_bytes = 4, .length = 4}},
                  request.mutable_flush()->add_extents());
    request.mutable_flush()->set_stripe_revision(manager.get_map().revision);
    return writer.send(std::move(request));
  }

  ProtocolClient& writer = connect_client();
};

TEST_F(WriteOnceFlushTest, SecondFlushDoesNotReplaceAnUncommittedOne) {
  set_backup_disk_hung(true);
  writer.flush(0, "abcd");
  const uint64_t repeat_id = writer.flush(0, "abcd");
  const uint64_t overwrite_id = writer.flush(2, "wxyz");
  EXPECT_EQ(writer.get_error(repeat_id), kPending);
  set_backup_disk_hung(false);
  EXPECT_EQ(writer.get_response(repeat_id).refused_ranges_size(), 0);
  ASSERT_EQ(writer.get_response(overwrite_id).refused_ranges_size(), 1);
  EXPECT_EQ(decode_range(writer.get_response(overwrite_id).refused_ranges(0)), (ByteRange{2, 4}));
  EXPECT_EQ(writer.get_bytes(writer.read({0, 10})), "abcdyz");
}

TEST_F(WriteOnceFlushTest, ReferenceToAStripeOfAnotherSessionIsRefused) {
  EXPECT_EQ(writer.get_error(flush_reference(writer.session + 1)), EPERM);
  EXPECT_EQ(writer.get_error(flush_reference(writer.session)), 0);
}

}  // namespace
}  // namespace seamfs::server
