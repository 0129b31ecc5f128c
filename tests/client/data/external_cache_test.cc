#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kPage{0, 4096};

class RecordingCache : public ExternalCache {
 public:
  virtual ~RecordingCache() = default;

  RangeSet granted_ranges;
  std::vector<Task> invalidations;

 private:
  void handle_grant(InodeId /*inode*/, ByteRange piece) override { granted_ranges.insert(piece); }
  void invalidate(InodeId /*inode*/, ByteRange range, Task task) override {
    granted_ranges.erase(range);
    invalidations.push_back(std::move(task));
  }
};

// The cache is the first base class, because it must outlive the clients.
class ExternalCacheTest : protected RecordingCache, public ClientClusterTest {
 protected:
  PendingCall<void> start_lease(size_t index) {
    return start_client_call<void>(
        cluster, index, [this, index](Client& client, Callback<void> done) {
          client.lease_for_external_cache(files[index].get_handle(), kPage, this, std::move(done));
        });
  }

  Result<TimePoint> lease_file(size_t index, bool may_request = true) {
    const auto start = [=, this](Client& client, Callback<TimePoint> done) {
      client.lease_file_for_external_cache(files[index].get_handle(), may_request, this,
                                           std::move(done));
    };
    return start_client_call<TimePoint>(cluster, index, start).wait_for_result();
  }

  void expect_call_waits_for_invalidation(const PendingCall<void>& call) {
    ASSERT_TRUE(cluster.run_until([&] { return !invalidations.empty(); }));
    cluster.run_for(300ms);
    EXPECT_FALSE(call.is_finished());
    cluster.get_client_node(0).get_runtime().run_exclusive([this] {
      for (Task& task : std::exchange(invalidations, {})) task();
    });
    EXPECT_TRUE(call.wait_for_result());
  }
};

TEST_F(ExternalCacheTest, WriteIntoACachedHoleWaitsForTheInvalidation) {
  ASSERT_TRUE(start_lease(0).wait_for_result());
  expect_call_waits_for_invalidation(files[1].start_write(100, "abc"));
}

TEST_F(ExternalCacheTest, TruncateWaitsForTheInvalidation) {
  ASSERT_TRUE(start_lease(0).wait_for_result());
  expect_call_waits_for_invalidation(files[1].start_truncate(10));
}

TEST_F(ExternalCacheTest, LeaseRevokesAWriterAndIsSharedWithReaders) {
  ASSERT_TRUE(files[1].write(0, "abc"));
  ASSERT_TRUE(start_lease(0).wait_for_result());
  EXPECT_EQ(get_statistics(1).saved_bytes, 3);
  ASSERT_TRUE(start_lease(2).wait_for_result());
  EXPECT_TRUE(invalidations.empty());
}

TEST_F(ExternalCacheTest, NothingIsGrantedDuringAnInvalidation) {
  ASSERT_TRUE(start_lease(0).wait_for_result());
  files[1].start_write(100, "abc");
  ASSERT_TRUE(cluster.run_until([&] { return !invalidations.empty(); }));
  expect_call_waits_for_invalidation(start_lease(0));
  EXPECT_TRUE(granted_ranges.contains(kPage));
}

TEST_F(ExternalCacheTest, LeaseSurvivesAFailover) {
  ASSERT_TRUE(start_lease(0).wait_for_result());
  cluster.stop_server(get_server_id(files[0].get_group(0).primary()));
  ASSERT_TRUE(files[1].save(kPage.end, "abc"));
  expect_call_waits_for_invalidation(files[1].start_write(100, "abc"));
}

TEST_F(ExternalCacheTest, IsolatedClientInvalidatesBeforeAnotherWrites) {
  ASSERT_TRUE(start_lease(0).wait_for_result());
  cluster.get_fabric().isolate_node(get_client_name(0));
  ASSERT_TRUE(files[1].write(100, "abc"));
  EXPECT_TRUE(granted_ranges.empty());
}

TEST_F(ExternalCacheTest, FileLeaseIsSharedAndCoversEveryPage) {
  EXPECT_FALSE(lease_file(0, /*may_request=*/false));
  ASSERT_TRUE(lease_file(0));
  ASSERT_TRUE(lease_file(1));
  hold_requests(0, &wire::DataRequest::has_lease);
  EXPECT_TRUE(lease_file(0, /*may_request=*/false));
  EXPECT_TRUE(start_lease(0).wait_for_result());
  EXPECT_TRUE(invalidations.empty());
}

TEST_F(ExternalCacheTest, FirstRevokeEndsTheWholeFileLease) {
  ASSERT_TRUE(lease_file(0));
  expect_call_waits_for_invalidation(files[1].start_write(100 * kChunkBytes, "abc"));
  EXPECT_FALSE(lease_file(0, /*may_request=*/false));
  const uint64_t revoke_count = get_statistics(0).revokes;
  for (uint64_t index = 0; index < 64; ++index) {
    ASSERT_TRUE(files[1].write(index * index * kChunkBytes, "abc"));
  }
  EXPECT_EQ(get_statistics(0).revokes, revoke_count);
}

TEST_F(ExternalCacheTest, FileLeaseIsRefusedBesideAWriterAndRevokesNothing) {
  const HoldId hold = hold_requests(1, &wire::DataRequest::has_flush);
  ASSERT_TRUE(files[1].write(100 * kChunkBytes, "abc"));
  const auto lease = lease_file(0);
  ASSERT_FALSE(lease);
  EXPECT_EQ(lease.error().code, EAGAIN);
  cluster.run_for(100ms);
  for (uint64_t index = 0; index < 64; ++index) {
    ASSERT_TRUE(files[2].write(index * index * kChunkBytes + 10, "abc"));
  }
  EXPECT_EQ(get_statistics(0).revokes + get_statistics(1).revokes, 0);
  cluster.get_fabric().release_messages(hold);
  ASSERT_TRUE(files[1].close());
  ASSERT_TRUE(files[2].close());
  cluster.run_for(100ms);
  EXPECT_TRUE(lease_file(0));
}

TEST_F(ExternalCacheTest, FileLeaseSurvivesAFailover) {
  ASSERT_TRUE(lease_file(0));
  cluster.stop_server(get_server_id(files[0].get_group(0).primary()));
  ASSERT_TRUE(files[1].get_size());
  expect_call_waits_for_invalidation(files[1].start_write(100, "abc"));
}

TEST_F(ExternalCacheTest, FileLeaseOfAnIsolatedClientEndsBeforeAnotherWrites) {
  const auto end_time = lease_file(0);
  ASSERT_TRUE(end_time);
  cluster.get_fabric().isolate_node(get_client_name(0));
  ASSERT_TRUE(files[1].write(100, "abc"));
  EXPECT_GT(cluster.get_client_node(0).get_runtime().get_time(), *end_time);
}

}  // namespace
}  // namespace seamfs::simulation
