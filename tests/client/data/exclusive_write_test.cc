#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

class ExclusiveWriteTest : public ClientClusterTest {
 protected:
  static constexpr uint64_t kLength = kRecordBytes;

  // Writes record `index` from client 0, and returns the error code.
  int write_record(uint64_t index) {
    const auto start = [this, index](Client& client, Callback<void> done) {
      const std::vector bytes(kLength, std::byte{'x'});
      client.write_exclusive(files[0].get_handle(), copy_to_extents(index * kLength, bytes),
                             std::move(done));
    };
    return get_error_code(start_client_call<void>(cluster, 0, start).wait_for_result());
  }
};

TEST_F(ExclusiveWriteTest, FailsOnSavedAndUnsavedBytesOfAnyClient) {
  uint64_t index = 0;
  for (const size_t writer : {0, 1}) {
    for (const bool is_saved : {false, true}) {
      // The client now has leases ahead of its records, and has listed the hole there.
      for (int count = 0; count < 20; ++count) ASSERT_EQ(write_record(index++), 0);
      const uint64_t offset = (index + 2) * kLength - 1;
      ASSERT_TRUE(is_saved ? files[writer].save(offset, "y") : files[writer].write(offset, "y"));
      EXPECT_EQ(write_record(index++), 0);
      EXPECT_EQ(write_record(index++), EEXIST);
      EXPECT_EQ(files[2].read({offset - 1, offset + 1}), std::string("\0y", 2));
    }
  }
}

TEST_F(ExclusiveWriteTest, SequentialWritesShareListings) {
  const auto listing_count = std::make_shared<size_t>();
  cluster.add_message_observer([listing_count](const MessageView& message) {
    *listing_count += std::ranges::count_if(message.header.client_batch().requests(),
                                            &wire::DataRequest::has_list_extents);
  });
  for (uint64_t index = 0; index < 1000; ++index) ASSERT_EQ(write_record(index), 0);
  EXPECT_LT(*listing_count, 100);  // Two for each of the 45 records that straddle chunks.
}

}  // namespace
}  // namespace seamfs::simulation
