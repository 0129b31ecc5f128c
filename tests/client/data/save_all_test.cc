#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

// Client 0 has an unsaved write to "survey", and acts on another file.
class SaveAllTest : public ClientClusterTest {
 protected:
  void expect_call_waits_for_flush(const std::function<PendingCall<void>()>& start_call) {
    const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
    ASSERT_TRUE(files[0].write(0, "abc"));
    const PendingCall<void> call = start_call();
    cluster.run_for(std::chrono::milliseconds(300));
    EXPECT_FALSE(call.is_finished());
    cluster.get_fabric().release_messages(hold);
    ASSERT_TRUE(call.wait_for_result());
    EXPECT_EQ(get_statistics(0).saved_bytes, 3);
  }
};

TEST_F(SaveAllTest, UnlockWaitsForOtherFiles) {
  ScriptedFile lock_file(cluster, 0, "lock");
  ASSERT_TRUE(lock_file.lock(wire::FileLock::EXCLUSIVE, kWholeFile));
  expect_call_waits_for_flush(
      [&] { return lock_file.start_lock(wire::FileLock::UNLOCKED, kWholeFile); });
}

TEST_F(SaveAllTest, RemoveWaitsForOtherFiles) {
  const ScriptedFile marker(cluster, 0, "marker");
  expect_call_waits_for_flush([&] {
    return start_client_call<void>(cluster, 0, [](Client& client, Callback<void> done) {
      client.remove(kRootInode, "marker", false, std::move(done));
    });
  });
}

TEST_F(SaveAllTest, SyncAllFilesWaits) {
  expect_call_waits_for_flush(
      [&] { return start_client_call<void>(cluster, 0, std::mem_fn(&Client::sync_all_files)); });
}

}  // namespace
}  // namespace seamfs::simulation
