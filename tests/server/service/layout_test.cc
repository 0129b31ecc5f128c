#include "server/service/server_fixture.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::server {
namespace {

class LayoutTest : public ServerFixture {
 protected:
  static inline const FileLayout kLayout{kInode, 2};

  LayoutTest() : ServerFixture(kLayout.group_count) {}

  // Sends each kind of request for the first bytes of the file.
  void expect_result_of_all_requests(const FileLayout& layout, int expected_error) {
    std::vector requests{make_lease_request({0, 4}), make_read_request({0, 4}),
                         make_lock_request(wire::FileLock::SHARED, {0, 4}, false)};
    wire::SizeRequest& size = *requests.emplace_back().mutable_size();
    size.add_groups(kLayout.get_group(0));
    size.add_lease_epochs(manager.get_map().groups.at(size.groups(0)).lease_epoch());
    wire::ExtentListRequest& list = *requests.emplace_back().mutable_list_extents();
    encode_range({0, 4}, list.mutable_range());
    list.set_max_count(1);
    BufferList payload;
    encode_extents(copy_to_extents(0, std::vector<std::byte>(4)),
                   requests.emplace_back().mutable_flush()->mutable_extents(), payload);
    for (wire::DataRequest& request : requests) {
      encode_layout(layout, request.mutable_layout());
      const uint64_t id = head.send(request, request.has_flush() ? payload : BufferList{});
      EXPECT_EQ(head.get_error(id), expected_error) << request.ShortDebugString();
    }
  }

  ProtocolClient& head = connect_client(kLayout.get_group(0));
  ProtocolClient& tail = connect_client(kLayout.get_group(kChunkBytes));
};

TEST_F(LayoutTest, RefusesLayoutsThatTheManagerDidNotIssue) {
  const FileLayout issued = head.get_layout();
  const FileLayout previous_file = sign_layout(kRevisionKey, {kInode - 1, issued.group_count});
  const std::vector<FileLayout> wrong_layouts{
      {},
      previous_file,
      {kInode, issued.group_count, 0, previous_file.signature},
      {kInode, issued.group_count + 2, 0, issued.signature},
      {kInode, issued.group_count, 1, issued.signature},
      sign_layout(kRevisionKey + 1, issued)};
  for (const FileLayout& layout : wrong_layouts) expect_result_of_all_requests(layout, EINVAL);
  EXPECT_EQ(head.get_response(head.query_size()).size().size(), 0);

  // Neither the cached layout nor the lease admits a wrong one.
  expect_result_of_all_requests(issued, 0);
  for (const FileLayout& layout : wrong_layouts) expect_result_of_all_requests(layout, EINVAL);
}

TEST_F(LayoutTest, RefusesChunkOfAnotherGroup) {
  EXPECT_EQ(tail.get_error(tail.acquire({0, 4})), EINVAL);
  EXPECT_EQ(tail.get_error(tail.read({0, 4})), EINVAL);
  EXPECT_EQ(tail.get_error(tail.send(make_lock_request(wire::FileLock::SHARED, {0, 4}, false))),
            EINVAL);
  ASSERT_EQ(tail.get_error(tail.send(make_lease_request(StridedRange::from_range(kWholeFile), {}))),
            0);
  EXPECT_EQ(tail.get_error(tail.flush(0, "abcd")), EINVAL);
  EXPECT_EQ(tail.get_error(tail.flush(kChunkBytes, "abcd")), 0);
}

TEST_F(LayoutTest, ChecksEveryChunkOfAFlush) {
  const auto flush_references = [this](const std::vector<uint64_t>& offsets) {
    ExtentList references;
    references.reserve(offsets.size());
    for (const uint64_t offset : offsets) {
      references.push_back({offset, {}, 0, {.stripe = 1, .stored_bytes = 4, .length = 4}});
    }
    wire::DataRequest request;
    request.mutable_flush()->set_packed_references(pack_references(references));
    return head.get_error(head.send(request));
  };
  ASSERT_EQ(head.get_error(
                head.send(make_lease_request(StridedRange::from_range({0, 3 * kChunkBytes}), {}))),
            0);
  // Only the last check, for the unknown stripe set, refuses this one.
  EXPECT_EQ(flush_references({0, 2 * kChunkBytes}), ETIME);
  EXPECT_EQ(flush_references({0, 4 * kChunkBytes}), ENOLCK);
  EXPECT_EQ(flush_references({0, kChunkBytes}), EINVAL);  // Of the other group.
  EXPECT_EQ(flush_references({2 * kChunkBytes, 0}), EINVAL);
  EXPECT_EQ(flush_references({0, 2}), EINVAL);
  EXPECT_EQ(flush_references({0, kChunkBytes - 2}), EINVAL);
  EXPECT_EQ(flush_references({0, UINT64_MAX - 1}), EINVAL);
}

}  // namespace
}  // namespace seamfs::server
