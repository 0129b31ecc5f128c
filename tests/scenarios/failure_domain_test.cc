// Racks of several servers, which fail together.
#include "scenarios/scenario.h"
#include "shared/placement/membership.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 6;
constexpr ByteRange kFirstRange{0, 1000};
constexpr ByteRange kSecondRange{1000, 2000};

class FailureDomainTest : public ScenarioFixture {
 protected:
  FailureDomainTest()
      : ScenarioFixture({.server_count = kServerCount,
                         .failure_domains = {"a", "b", "c"},
                         .manager = {.group_count = 6}}) {}

  void SetUp() override {
    ASSERT_OK(connection_status);
    ASSERT_OK(save_range(file_a, kFirstRange));
    primary = file_a.get_group(0).primary();
    for (size_t server = 0; server < kServerCount; ++server) {
      const bool is_own = cluster.get_failure_domain(server) == cluster.get_failure_domain(primary);
      (is_own ? own_rack : other_racks).push_back(server);
    }
  }

  void stop_servers(const std::vector<size_t>& servers) {
    for (const size_t server : servers) cluster.stop_server(server);
  }
  void start_servers(const std::vector<size_t>& servers) {
    for (const size_t server : servers) cluster.start_server(server);
  }
  void drain_primary() {
    wire::ManagerRequest request;
    request.mutable_set_draining()->set_server(primary);
    request.mutable_set_draining()->set_is_draining(true);
    cluster.send_admin_request(std::move(request));
  }

  // Returns the fsync of a write, 20 s after the primary was drained while only its rack ran.
  PendingCall<void> start_sync_in_one_rack() {
    EXPECT_TRUE(write_range(file_a, kSecondRange));
    stop_servers(other_racks);
    drain_primary();
    const PendingCall<void> sync = file_a.start_sync();
    cluster.run_for(20s);
    return sync;
  }

  ServerId primary = 0;
  std::vector<size_t> own_rack;
  std::vector<size_t> other_racks;
};

TEST_F(FailureDomainTest, SyncDuringDrainWaitsForSecondRack) {
  const PendingCall<void> sync = start_sync_in_one_rack();
  ASSERT_FALSE(sync.is_finished());
  start_servers(other_racks);
  ASSERT_OK(sync.wait_for_result());
  ASSERT_TRUE(cluster.wait_for_full_replication());
  stop_servers(own_rack);
  ASSERT_OK(verify_range(file_b, {kFirstRange.begin, kSecondRange.end}));
}

TEST_F(FailureDomainTest, SyncSucceedsInOneRackWithoutTheRule) {
  const DisabledRule rule("R1.domains");
  ASSERT_OK(start_sync_in_one_rack().wait_for_result(1s));
}

TEST_F(FailureDomainTest, StalledGroupGetsPartnerInAnotherRackAtOnce) {
  std::set<TargetId> backups = list_holders(file_a.get_group(0));
  backups.erase(primary);
  stop_servers({backups.begin(), backups.end()});
  drain_primary();
  const Duration start_time = cluster.get_time();
  ASSERT_OK(save_range(file_a, kSecondRange));
  EXPECT_LT(cluster.get_time() - start_time, 10s);
}

TEST_F(FailureDomainTest, GroupWhoseServersAreRelabelledAsOneRackMovesOutOfIt) {
  std::vector<std::string> domains;
  for (size_t server = 0; server < kServerCount; ++server) {
    domains.push_back(is_holder(file_a.get_group(0), server) ? "new" : get_server_name(server));
    cluster.stop_server(server);
  }
  cluster.set_failure_domains(domains);
  start_servers(own_rack);
  start_servers(other_racks);
  ASSERT_OK(save_range(file_a, kSecondRange));
  EXPECT_GE(count_failure_domains(cluster.get_map(), list_holders(file_a.get_group(0))), 2);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(verify_range(file_b, {kFirstRange.begin, kSecondRange.end}));
}

bool has_at_most_two_fragments_per_rack() {
  SimulatedCluster cluster(
      {.server_count = 12, .client_count = 1, .failure_domains = {"a", "b", "c", "d"}});
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  for (uint64_t index = 0; index < 16; ++index) {
    EXPECT_TRUE(save_range(file, {index * kChunkBytes, index * kChunkBytes + 4 * kRecordBytes}));
  }
  const StoredStripes stripes = read_stored_stripes(cluster);
  EXPECT_FALSE(stripes.empty());
  return std::ranges::all_of(stripes, [&cluster](const auto& entry) {
    std::multiset<std::string> racks;
    for (const StoredFragment& fragment : entry.second)
      racks.insert(cluster.get_failure_domain(fragment.holder));
    return std::ranges::all_of(racks, [&](const auto& rack) { return racks.count(rack) <= 2; });
  });
}

TEST(FailureDomainStripeTest, RackHasAtMostTwoFragmentsOnlyWithTheRule) {
  EXPECT_TRUE(has_at_most_two_fragments_per_rack());
  const DisabledRule rule("S2.domains");
  EXPECT_FALSE(has_at_most_two_fragments_per_rack());
}

TEST(FailureDomainLabelTest, TwoSpellingsOfALabelAreOneRack) {
  SimulatedCluster cluster(
      {.server_count = 4, .failure_domains = {"rack a", "rack\u00a0a", "b", "c"}});
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(cluster.get_map().targets.at(0).host(), cluster.get_map().targets.at(1).host());
  for (const auto& [id, group] : cluster.get_map().groups) {
    EXPECT_FALSE(is_holder(group, 0) && is_holder(group, 1)) << "group=" << id;
  }
}

}  // namespace
}  // namespace seamfs::simulation
