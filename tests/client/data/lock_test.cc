#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

using wire::FileLock;

class ClientLockTest : public ClientClusterTest {
 protected:
  static constexpr ByteRange kRange{0, 100};

  void fail_over() {
    const wire::Group group = files[0].get_group(0);
    cluster.stop_server(group.primary());
    ASSERT_TRUE(cluster.run_until(
        [&] { return files[0].get_group(0).lease_epoch() > group.lease_epoch(); }));
  }
  HoldId hold_lock_replies(size_t index) {
    return hold_responses(index, [epoch = files[0].get_group(0).lease_epoch()](const auto& reply) {
      return reply.lease_epoch() == epoch;
    });
  }
};

TEST_F(ClientLockTest, UnlockSavesDirtyBytesFirst) {
  ASSERT_TRUE(files[0].lock(FileLock::EXCLUSIVE, kRange));
  ASSERT_TRUE(files[0].write(kChunkBytes, "abc"));
  ASSERT_TRUE(files[0].lock(FileLock::UNLOCKED, kRange));
  EXPECT_EQ(get_statistics(0).saved_bytes, 3);
}

TEST_F(ClientLockTest, UnlockWhoseReplyIsLostInAFailoverStaysUnlocked) {
  ASSERT_TRUE(files[0].lock(FileLock::EXCLUSIVE, kRange));
  const HoldId hold = hold_lock_replies(0);
  const auto unlock = files[0].start_lock(FileLock::UNLOCKED, kRange);
  wait_until_held(hold);
  ASSERT_TRUE(files[1].lock(FileLock::EXCLUSIVE, kRange));
  fail_over();
  ASSERT_TRUE(unlock.wait_for_result());
  EXPECT_EQ(get_error_code(files[0].lock(FileLock::SHARED, kRange, false)), EAGAIN);
}

TEST_F(ClientLockTest, GrantThatIsLostInAFailoverIsRequestedAgain) {
  const HoldId hold = hold_lock_replies(0);
  const auto lock = files[0].start_lock(FileLock::EXCLUSIVE, kRange);
  wait_until_held(hold);
  fail_over();
  ASSERT_TRUE(lock.wait_for_result());
  EXPECT_EQ(get_error_code(files[1].lock(FileLock::SHARED, kRange, false)), EAGAIN);
}

TEST_F(ClientLockTest, RefusedDowngradeIsStillExclusiveAfterAFailover) {
  ASSERT_TRUE(files[0].lock(FileLock::EXCLUSIVE, kRange));
  ASSERT_TRUE(files[1].lock(FileLock::EXCLUSIVE, {100, 200}));
  EXPECT_EQ(get_error_code(files[0].lock(FileLock::SHARED, {0, 200}, false)), EAGAIN);
  fail_over();
  EXPECT_EQ(get_error_code(files[2].lock(FileLock::SHARED, kRange, false)), EAGAIN);
}

TEST_F(ClientLockTest, DowngradeThatIsRefusedDuringAFailoverChangesNothing) {
  ASSERT_TRUE(files[0].lock(FileLock::EXCLUSIVE, kRange));
  ASSERT_TRUE(files[1].lock(FileLock::EXCLUSIVE, {100, 200}));
  const HoldId hold = hold_lock_replies(0);
  const auto downgrade = files[0].start_lock(FileLock::SHARED, {0, 300}, false);
  wait_until_held(hold);
  fail_over();
  EXPECT_EQ(get_error_code(downgrade.wait_for_result()), EAGAIN);
  EXPECT_EQ(get_error_code(files[2].lock(FileLock::SHARED, kRange, false)), EAGAIN);
  EXPECT_TRUE(files[2].lock(FileLock::EXCLUSIVE, {200, 300}, false));
}

TEST_F(ClientLockTest, SharedLockAroundAnExclusiveLockDowngradesIt) {
  ASSERT_TRUE(files[0].lock(FileLock::EXCLUSIVE, {100, 200}));
  ASSERT_TRUE(files[0].lock(FileLock::SHARED, {0, 300}));
  EXPECT_EQ(get_error_code(files[1].lock(FileLock::EXCLUSIVE, kRange, false)), EAGAIN);
  EXPECT_EQ(get_error_code(files[1].lock(FileLock::EXCLUSIVE, {200, 300}, false)), EAGAIN);
  EXPECT_TRUE(files[1].lock(FileLock::SHARED, {0, 300}, false));
}

TEST_F(ClientLockTest, AppendFollowsATruncationBetweenItsSizeAndItsLease) {
  ASSERT_TRUE(files[0].save(0, "old bytes"));
  cluster.run_for(std::chrono::seconds(1));
  const HoldId hold = hold_requests(1, &wire::DataRequest::has_lease);
  const auto append = files[1].start_append("new");
  wait_until_held(hold);
  ASSERT_TRUE(files[0].truncate(0));
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(append.wait_for_result(), 0);
  EXPECT_EQ(files[0].read({0, 100}), "new");
}

TEST_F(ClientLockTest, AppendFailsIfItsOwnBytesAreLost) {
  const HoldId hold = hold_requests(0, &wire::DataRequest::has_flush);
  const auto append = files[0].start_append("old");
  wait_until_held(hold);
  cluster.get_client_node(0).pause();
  ASSERT_TRUE(files[1].save(0, "new"));
  cluster.get_fabric().release_messages(hold);
  cluster.get_client_node(0).resume();
  EXPECT_EQ(get_error_code(append.wait_for_result()), EIO);
  EXPECT_EQ(files[1].read(kRange), "new");
}

TEST_F(ClientLockTest, ConcurrentAppendsDoNotOverlap) {
  std::vector<PendingCall<uint64_t>> appends;
  appends.reserve(12);
  for (size_t index = 0; index < 12; ++index) {
    appends.push_back(files[index % 3].start_append(generate_bytes(index, 100'000)));
  }
  for (size_t index = 0; index < 12; ++index) {
    const auto offset = appends[index].wait_for_result();
    ASSERT_TRUE(offset);
    EXPECT_EQ(files[0].read({*offset, *offset + 100'000}), generate_bytes(index, 100'000));
  }
  EXPECT_EQ(files[0].get_size(), 12 * 100'000);
}

}  // namespace
}  // namespace seamfs::simulation
