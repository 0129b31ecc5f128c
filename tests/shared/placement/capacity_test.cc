#include <gtest/gtest.h>

#include "shared/placement/planned_sets.h"

namespace seamfs {
namespace {

TEST(CapacityTest, ReplicasFollowCapacity) {
  PlannedSets cluster(12);
  cluster.add_server(3 * kDiskBytes);
  cluster.add_server(kDiskBytes / 2);
  cluster.add_server(kDiskBytes / 2);
  cluster.apply_plans();
  EXPECT_NEAR(cluster.count_replicas(0), 24, 1);
  EXPECT_NEAR(cluster.count_replicas(12), 72, 2);
  EXPECT_NEAR(cluster.count_replicas(13), 12, 1);
  EXPECT_EQ(cluster.apply_plans(), 0);
}

TEST(CapacityTest, TwoRemainingDomainsKeepTheirFreeSpace) {
  PlannedSets cluster(3);
  const FileCapacity healthy = compute_file_capacity(cluster.map, cluster.space);
  cluster.mark_out(0);
  EXPECT_GT(healthy.free_bytes, 0);
  EXPECT_EQ(compute_file_capacity(cluster.map, cluster.space).free_bytes, healthy.free_bytes);
}

TEST(CapacityTest, SixRacksHoldSevenTenthsOfTheirDisks) {
  const PlannedSets cluster(18, 6, 2);
  EXPECT_NEAR(static_cast<double>(compute_file_capacity(cluster.map, cluster.space).total_bytes),
              0.7 * 36 * kDiskBytes, kMiB);
}

TEST(CapacityTest, CapacityCountsTheNarrowerSetsOfUnequalRacks) {
  for (const std::vector<uint32_t>& host_counts :
       {std::vector<uint32_t>{40, 40, 40, 10}, {20, 20, 20, 20, 5, 5}}) {
    PlannedSets cluster(0, 0, 0);
    TargetId target_count = 0;
    for (uint32_t rack = 0; rack < host_counts.size(); ++rack) {
      for (uint32_t host = 0; host < host_counts[rack]; ++host) {
        cluster.add_target(target_count++, rack);
      }
    }
    cluster.apply_plans();
    double mean_ratio = 0;
    for (const auto& [id, set] : cluster.map.stripe_sets) {
      mean_ratio += (1 + static_cast<double>(set.parity_count()) / set.max_data_count()) /
                    static_cast<double>(cluster.map.stripe_sets.size());
    }
    const FileCapacity capacity = compute_file_capacity(cluster.map, cluster.space);
    EXPECT_NEAR(static_cast<double>(capacity.total_bytes) * mean_ratio / kDiskBytes, target_count,
                0.1);
  }
}

TEST(CapacityTest, SlightlyDifferentCapacitiesMoveNothing) {
  PlannedSets cluster(5);
  for (auto& [id, target] : cluster.map.targets) target.set_weight(target.weight() + id);
  EXPECT_EQ(cluster.apply_plans(), 0);
}

TEST(CapacityTest, BalancingFitsTheReportedSpace) {
  PlannedSets cluster(6);
  cluster.fill_disks(72);  // 2.25% for each replica.
  cluster.add_server();
  cluster.space.erase(6);
  cluster.apply_plans();
  EXPECT_EQ(cluster.count_replicas(6), 0);
  cluster.space[6] = {kDiskBytes, 0, kDiskBytes / 5};
  cluster.apply_plans();
  EXPECT_EQ(cluster.count_replicas(6), 7);
  EXPECT_EQ(cluster.apply_plans(), 0);
}

TEST(CapacityTest, NearlyFullDiskIsRelievedOnlyByDisksWithSpace) {
  PlannedSets cluster(6);
  cluster.fill_disks(88);
  cluster.fill_disk(0, 96);
  cluster.apply_plans();
  EXPECT_EQ(cluster.count_replicas(0), 32);
  cluster.fill_disks(50);
  cluster.fill_disk(0, 96);
  cluster.apply_plans();
  EXPECT_EQ(cluster.count_replicas(0), 24);
  EXPECT_EQ(cluster.apply_plans(), 0);
}

TEST(CapacityTest, WeightsChangeRarelyAndReachZeroBeforeDisksAreFull) {
  PlannedSets cluster(6);
  const auto get_weight = [&] { return cluster.get_newest_set().members(0).weight(); };
  size_t change_count = 0;
  for (uint64_t percent = 0; percent <= 91; ++percent) {
    cluster.fill_disks(percent);
    change_count += cluster.apply_plans();
    ASSERT_GT(get_weight(), 0);
  }
  EXPECT_LE(change_count, 12);
  for (const auto& [percent, has_weight] : {std::pair(93, false), {91, false}, {89, true}}) {
    cluster.fill_disks(percent);
    cluster.apply_plans();
    EXPECT_EQ(get_weight() > 0, has_weight) << "percent=" << percent;
  }
}

TEST(CapacityTest, FileCapacityFollowsCodingAndFailureDomains) {
  const auto get_total = [](const PlannedSets& cluster) {
    return compute_file_capacity(cluster.map, cluster.space).total_bytes;
  };
  EXPECT_EQ(get_total(PlannedSets(3)), kDiskBytes);
  EXPECT_NEAR(get_total(PlannedSets(6)), 6.0 * kDiskBytes * 3 / 5, kKiB);
  EXPECT_NEAR(get_total(PlannedSets(12)), 12.0 * kDiskBytes * 7 / 10, kKiB);
  PlannedSets cluster(5);
  cluster.add_server(100 * kDiskBytes);
  cluster.apply_plans();
  EXPECT_NEAR(get_total(cluster), 5.0 * kDiskBytes * 3 / 4, kKiB);
  cluster.fill_disks(42);
  EXPECT_NEAR(compute_file_capacity(cluster.map, cluster.space).free_bytes,
              2.5 * kDiskBytes * 3 / 4, kMiB);
}

TEST(CapacityTest, RebuildShortfallCountsNarrowerStripes) {
  // Five servers store 3 + 2 fragments in 96% of their space.
  for (const auto& [data_count, percent] : {std::pair(3, 80), {4, 72}}) {
    PlannedSets cluster(6);
    cluster.map.stripe_sets.begin()->second.set_max_data_count(data_count);
    cluster.fill_disks(percent - 1);
    EXPECT_FALSE(find_rebuild_shortfall(cluster.map, cluster.space));
    cluster.fill_disks(percent + 1);
    EXPECT_TRUE(find_rebuild_shortfall(cluster.map, cluster.space));
  }
}

// Three of four servers can hold the replicas of disks that are up to 72% full.
TEST(CapacityTest, MinRebuildShortfallCountsOnlyReplicasThatDoNotFit) {
  PlannedSets cluster(4);
  const auto get_min_file_bytes = [&](int percent) {
    cluster.fill_disks(percent);
    const auto shortfall = find_rebuild_shortfall(cluster.map, cluster.space);
    return shortfall.value_or(RebuildShortfall{}).min_file_bytes;
  };
  EXPECT_EQ(get_min_file_bytes(71), 0);
  EXPECT_NEAR(get_min_file_bytes(75), 4 * 0.03 * kDiskBytes / 3, kMiB);
}

}  // namespace
}  // namespace seamfs
