// The end of a session's leases while primaries change (L5).
#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord = get_record_range(0);

class SessionFenceTest : public ScenarioFixture {
 protected:
  // Returns false if a write to a dead client's bytes takes over 40 s, while a server that does not
  // lead their group restarts every 6 s.
  bool can_overwrite_during_restarts() {
    EXPECT_TRUE(write_range(file_a, kRecord));
    cluster.stop_client(kNodeA);
    const size_t server = (file_b.get_group(0).primary() + 1) % cluster.get_server_count();
    const auto write = file_b.start_write(kRecord.begin, make_bytes(kRecord, 2));
    for (int count = 0; count < 7 && !write.is_finished(); ++count) {
      cluster.start_server(server);
      cluster.run_for(6s);
    }
    return write.is_finished() && write.wait_for_result();
  }

  // Returns false if an evicted client reads its cache after another one has overwritten the bytes.
  bool is_cache_expired_before_overwrite() {
    EXPECT_TRUE(save_range(file_b, kRecord));
    EXPECT_TRUE(fill_cache(kNodeA, file_a, kRecord));
    cluster.get_fabric().isolate_node(get_client_name(kNodeA));
    wire::ManagerRequest request;
    request.mutable_evict_session()->set_session(cluster.get_client(kNodeA).get_session_id());
    cluster.send_admin_request(std::move(request));
    cluster.start_server(file_b.get_group(0).primary());
    EXPECT_TRUE(save_range(file_b, kRecord, 2));
    return !file_a.start_read(kRecord).wait_for_result(100ms);
  }
};

TEST_F(SessionFenceTest, DeadClientIsFencedWhileAServerKeepsRestarting) {
  EXPECT_TRUE(can_overwrite_during_restarts());
}

TEST_F(SessionFenceTest, RestartsBlockTheFenceWithoutRefusalReports) {
  const DisabledRule rule("L5.refusal");
  EXPECT_FALSE(can_overwrite_during_restarts());
}

TEST_F(SessionFenceTest, FenceAwaitsTheRenewalOfAnEarlierPrimary) {
  EXPECT_TRUE(is_cache_expired_before_overwrite());
}

TEST_F(SessionFenceTest, EvictedClientReadsOldBytesWithoutTheWait) {
  const DisabledRule rule("L5.refusal_bound");
  EXPECT_FALSE(is_cache_expired_before_overwrite());
}

}  // namespace
}  // namespace seamfs::simulation
