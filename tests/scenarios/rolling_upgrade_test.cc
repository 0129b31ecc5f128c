// Open bugs of rolling upgrades. Each test has an expected failure and a passing control. The
// simulator cannot run version 0.2.0, so the tests remove the fields and rules that it lacks.

#include <gtest/gtest-spi.h>

#include "scenarios/scenario.h"
#include "server/replication/commit/log_entry.h"
#include "shared/protocol/conversions.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord{0, 1000};

// Returns false if the collector deletes a stripe whose reference only the primary has lost.
bool is_stripe_of_backups_kept() {
  ClusterOptions options{.server_count = 4, .client_count = 1, .manager = {.group_count = 1}};
  options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
  options.disk.store.scrub_interval = 10'000h;
  SimulatedCluster cluster(options);
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.fragment_requests().requests(),
                               &wire::FragmentRequest::has_close);
  });
  constexpr size_t kStripeCount = 8;
  for (uint64_t index = 0; index < kStripeCount; ++index) {
    EXPECT_TRUE(save_range(file, {index * kChunkBytes, index * kChunkBytes + 4 * kKiB}));
  }
  EXPECT_EQ(read_stored_stripes(cluster).size(), kStripeCount);
  const TargetId primary = file.get_group(0).primary();
  const Mutation deletion = replication::make_chunk_replacement(
      {0, decode_layout(file.get_inode().layout()).inode, 3}, {}, {});
  cluster.get_target(primary).node.get_runtime().run_exclusive(
      [&] { cluster.get_store(primary).append(deletion, [] {}); });
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(300s);
  return read_stored_stripes(cluster).size() == kStripeCount;
}

// See journal/bugs/stripes/collection-of-a-stripe-that-backups-refer-to.md.
TEST(RollingUpgradeTest, OldCollectorKeepsAStripeOfTheBackups) {
  EXPECT_TRUE(is_stripe_of_backups_kept());
  const DisabledRule rule("S5.backups");
  const bool is_kept = is_stripe_of_backups_kept();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

// Stops the managers, and partitions client 0 from the primary and `backup_count` backups.
// Returns false if client 1 reads the bytes that client 0 has overwritten.
bool is_write_visible_without_managers(SimulatedCluster& cluster, size_t backup_count) {
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  ScriptedFile reader(cluster, 1, "survey");
  EXPECT_TRUE(save_range(reader, kRecord, 1));
  EXPECT_TRUE(write_range(writer, kRecord, 2));
  const wire::Group group = reader.get_group(0);
  for (const TargetId member : group.targets()) {
    if (member != group.primary()) {
      if (backup_count == 0) continue;
      --backup_count;
    }
    cluster.get_fabric().partition_nodes(get_client_name(0),
                                         get_server_name(get_server_id(member)));
  }
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  const auto read = reader.start_read(kRecord);
  cluster.run_for(60s);
  cluster.get_fabric().heal_partitions();
  const auto bytes = read.wait_for_result();
  EXPECT_TRUE(bytes == make_bytes(kRecord, 1) || bytes == make_bytes(kRecord, 2));
  EXPECT_TRUE(writer.sync());
  EXPECT_TRUE(verify_range(reader, kRecord, 2));
  return bytes == make_bytes(kRecord, 2);
}

// See journal/bugs/sessions/broken-link-without-managers.md.
TEST(RollingUpgradeTest, ReadWithoutManagersSeesAnOldClientThatMissesAServer) {
  const auto run_scenario = [](bool is_old_client) {
    SimulatedCluster cluster({.client_count = 2});
    cluster.add_message_observer([is_old_client](const MessageView& message) {
      if (!is_old_client || !message.header.has_client_batch()) return;
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
      const_cast<wire::ClientBatch&>(message.header.client_batch()).clear_unreachable_primaries();
    });
    return is_write_visible_without_managers(cluster, /*backup_count=*/0);
  };
  EXPECT_TRUE(run_scenario(/*is_old_client=*/false));
  const bool is_visible = run_scenario(/*is_old_client=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_visible), "is_visible");
}

// See journal/bugs/sessions/broken-link-without-managers.md.
TEST(RollingUpgradeTest, ReadWithoutManagersSeesAWriterThatMissesAWholeGroup) {
  const auto run_scenario = [](FeatureSet initial_features) {
    SimulatedCluster cluster({.server_count = 6,
                              .client_count = 2,
                              .manager = {.group_count = 1},
                              .initial_features = initial_features});
    return is_write_visible_without_managers(cluster, /*backup_count=*/2);
  };
  EXPECT_TRUE(run_scenario(kSupportedFeatures));
  const bool is_visible = run_scenario(/*initial_features=*/0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_visible), "is_visible");
}

}  // namespace
}  // namespace seamfs::simulation
