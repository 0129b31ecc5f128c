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

}  // namespace
}  // namespace seamfs::simulation
