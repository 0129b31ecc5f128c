#include "client/data/cluster_fixture.h"
#include "shared/common/test_hooks.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

class DisconnectTest : public ClientClusterTest {
 protected:
  DisconnectTest() : ClientClusterTest(kMiB) {}

  PendingCall<void> start_disconnect() {
    return start_client_call<void>(
        cluster, 0, [](Client& client, auto callback) { client.disconnect(std::move(callback)); });
  }
};

TEST_F(DisconnectTest, WriteThatWaitsForCacheSpaceIsSavedOrFails) {
  const std::string record = generate_bytes(1, kRecordBytes);
  ASSERT_TRUE(files[0].save(0, record));
  const HoldId hold = hold_requests(0, [](const auto& request) { return request.has_flush(); });
  std::vector<PendingCall<void>> writes;
  while (writes.size() < 100) {
    writes.push_back(files[0].start_write(writes.size() * kRecordBytes, record));
  }
  cluster.run_for(100ms);
  ASSERT_TRUE(writes.front().is_finished());
  ASSERT_FALSE(writes.back().is_finished());
  const auto disconnect = start_disconnect();
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(disconnect.wait_for_result());
  for (uint64_t index = 0; index < writes.size(); ++index) {
    const Result<std::string> saved =
        files[1].read({index * kRecordBytes, (index + 1) * kRecordBytes});
    EXPECT_TRUE(saved == (writes[index].wait_for_result() ? record : "")) << "index=" << index;
  }
}

TEST_F(DisconnectTest, WriteThatWaitsForALeaseFailsAfterTheCloseOfItsHandle) {
  const HoldId hold = hold_requests(0, [](const auto& request) { return request.has_lease(); });
  ASSERT_TRUE(files[1].save(0, "old"));
  const auto write = files[0].start_write(0, "new");
  wait_until_held(hold);
  ASSERT_TRUE(files[0].close());
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(get_error_code(write.wait_for_result()), EIO);
  EXPECT_EQ(files[1].read({0, 3}), "old");
}

// The work runs under the runtime lock, where it delays the flushes.
TEST_F(DisconnectTest, WorkIsLinearInTheCountOfLockedFiles) {
  constexpr uint64_t kFileCount = 200;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    ScriptedFile file(cluster, 0, std::to_string(index));
    ASSERT_TRUE(file.lock(wire::FileLock::EXCLUSIVE, {0, 1}));
    ASSERT_TRUE(file.write(0, "r"));
  }
  test_hooks::path_counts.erase("client.holding_checked");
  ASSERT_TRUE(start_disconnect().wait_for_result());
  const uint64_t check_count = test_hooks::path_counts["client.holding_checked"];
  EXPECT_GT(check_count, 0);
  EXPECT_LT(check_count, 5 * kFileCount);
  ScriptedFile last_file(cluster, 1, std::to_string(kFileCount - 1));
  EXPECT_TRUE(last_file.lock(wire::FileLock::EXCLUSIVE, {0, 1}));
  EXPECT_EQ(last_file.read({0, 1}), "r");
}

}  // namespace
}  // namespace seamfs::simulation
