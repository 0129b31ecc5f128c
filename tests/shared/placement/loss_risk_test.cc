// The rate of data loss by independent server failures, from the planners' real output. The
// assumptions and results are in journal/decisions/parity-count.md.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "shared/placement/planned_sets.h"

namespace seamfs {
namespace {

constexpr double kSecondsPerYear = 365.0 * 86400;
constexpr double kFailuresPerSecond = 0.04 / kSecondsPerYear;  // Of one server.
constexpr double kFileBytesPerServer = 2e12;
constexpr double kRebuildBytesPerSecond = 250e6;  // Of one server, in each direction.
// The same for stripes: the lowest rate that was measured under a survey on separate machines.
constexpr double kStripeRebuildBytesPerSecond = 38e6;
constexpr double kReplacementSeconds = 60;
// The share of a striped cluster's file bytes that groups hold: references and small batches.
constexpr double kIndexShare = 0.02;

struct Risk {
  double fatal_count = 0;  // Of the combinations of servers whose loss loses data.
  double rebuild_seconds = 0;
  uint32_t failure_count = kReplicaCount;  // The size of a combination.

  // All others of a combination must fail during the rebuild of the first.
  [[nodiscard]] double get_losses_per_year() const {
    return fatal_count * failure_count * kFailuresPerSecond * kSecondsPerYear *
           std::pow(kFailuresPerSecond * rebuild_seconds, failure_count - 1);
  }
  [[nodiscard]] std::string format_cells() const {
    return fmt::format("{:.0f}, {:.0f} min, {:.1e}", fatal_count, rebuild_seconds / 60,
                       get_losses_per_year());
  }
};

// Counts only three members of each group, which is what a commit waits for.
Risk assess_groups(PlannedSets cluster, double stored_share,
                   double bytes_per_second = kRebuildBytesPerSecond) {
  std::set<std::set<TargetId>> triples;
  for (const auto& [id, group] : cluster.map.groups) {
    triples.emplace(group.targets().begin(), group.targets().begin() + kReplicaCount);
  }
  const auto old_groups = cluster.map.groups;
  cluster.mark_out(0);
  cluster.apply_plans();
  std::map<TargetId, int> sent_counts;
  std::map<TargetId, int> received_counts;
  // The lost server's share of the copies, spread perfectly over the others.
  const size_t server_count = cluster.map.targets.size();
  auto max_count = static_cast<int>(
      std::ceil(1.0 * kReplicaCount * cluster.group_count / server_count / (server_count - 1)));
  for (const auto& [id, group] : cluster.map.groups) {
    for (const TargetId target : group.targets()) {
      if (std::ranges::count(old_groups.at(id).targets(), target) > 0) continue;
      max_count = std::max({max_count, ++sent_counts[group.primary()], ++received_counts[target]});
    }
  }
  const double group_bytes = stored_share * kFileBytesPerServer *
                             static_cast<double>(cluster.map.targets.size()) / cluster.group_count;
  return {static_cast<double>(triples.size()),
          kReplacementSeconds + max_count * group_bytes / bytes_per_second};
}

double count_combinations(double size, uint32_t count) {
  double combination_count = 1;
  for (uint32_t index = 0; index < count; ++index)
    combination_count *= (size - index) / (index + 1);
  return combination_count;
}

// The sets count as independent samples of all combinations of servers, and a combination that
// several have counts once.
Risk assess_stripes(const PlannedSets& cluster, uint32_t parity_count,
                    double bytes_per_second = kStripeRebuildBytesPerSecond) {
  Risk risk{.failure_count = parity_count + 1};
  const auto server_count = static_cast<uint32_t>(cluster.map.targets.size());
  const double total_count = count_combinations(server_count, risk.failure_count);
  double safe_share = 1;
  double size_sum = 0;
  for (const auto& [id, set] : cluster.map.stripe_sets) {
    safe_share *= 1 - count_combinations(set.members_size(), risk.failure_count) / total_count;
    size_sum += set.members_size();
  }
  risk.fatal_count = total_count * (1 - safe_share);
  const double size = size_sum / static_cast<double>(cluster.map.stripe_sets.size());
  double busiest_share = 0;
  for (ServerId server = 0; server < server_count; ++server) {
    busiest_share += cluster.compute_busiest_share(server) / server_count;
  }
  // A member stores (k + m) / k of its file bytes, and each is decoded from k others. Without a
  // spare failure domain, the stripes are also written again.
  const double width =
      std::min<double>(size, cluster.get_newest_set().max_data_count() + parity_count);
  const double rewrite_factor = width == size ? (width - 1) / (width - 1 - parity_count) : 0;
  const double total_bytes = kFileBytesPerServer * width * (1 + rewrite_factor);
  risk.rebuild_seconds =
      kReplacementSeconds + busiest_share * total_bytes / (size - 1) / bytes_per_second;
  return risk;
}

TEST(LossRiskTest, OverlapShortensRebuildsByMoreThanItAddsFatalCombinations) {
  fmt::print("| Servers | Disjoint sets | Overlapping sets | Share of fatal quadruples |\n");
  for (const uint32_t server_count : {40, 80, 120, 250}) {
    PlannedSets cluster(server_count, 0, 1);
    const Risk overlapping = assess_stripes(cluster, 3, 70e6);
    cluster.map.stripe_sets.clear();
    cluster.options.max_overlap_count = 1;
    cluster.apply_plans();
    const Risk disjoint = assess_stripes(cluster, 3, 70e6);
    const double total_count = count_combinations(server_count, 4);
    fmt::print("| {} | {} | {} | {:.2g}, {:.2g} |\n", server_count, disjoint.format_cells(),
               overlapping.format_cells(), disjoint.fatal_count / total_count,
               overlapping.fatal_count / total_count);
    EXPECT_LT(overlapping.get_losses_per_year(), 1.05 * disjoint.get_losses_per_year());
  }
}

TEST(LossRiskTest, DefaultAboveSixServersIsSmallestParityThatIsSaferThanReplicas) {
  fmt::print("| Servers | Replicas | Index | 2 parities | 3 parities |\n");
  for (const uint32_t server_count : {6, 7, 10, 12, 24, 39, 80, 320}) {
    const PlannedSets cluster(server_count);
    const Risk replicas = assess_groups(cluster, 1);
    const Risk index = assess_groups(cluster, kIndexShare);
    fmt::print("| {} | {} | {} | {} | {} |\n", server_count, replicas.format_cells(),
               index.format_cells(), assess_stripes(cluster, 2).format_cells(),
               assess_stripes(cluster, 3).format_cells());
    const auto is_safer = [&](uint32_t parity_count) {
      return index.get_losses_per_year() +
                 assess_stripes(cluster, parity_count).get_losses_per_year() <
             replicas.get_losses_per_year();
    };
    EXPECT_FALSE(is_safer(2)) << "server_count=" << server_count;
    EXPECT_TRUE(is_safer(3)) << "server_count=" << server_count;
    EXPECT_EQ(cluster.get_newest_set().parity_count(), server_count > 6 ? 3 : 2);
  }
}

TEST(LossRiskTest, DefaultAtTheMeasuredRatesIsSaferThanReplicasAboveFourServers) {
  // Of one server of 40, under a survey.
  constexpr double kStripeRate = 70e6;
  constexpr double kGroupRate = 36e6;
  fmt::print("| Servers | Losses per year | Over replicas | The same, pessimistic |\n");
  for (const uint32_t server_count : {4, 5, 6, 7, 12, 24, 80, 320}) {
    const PlannedSets cluster(server_count);
    const uint32_t parity_count = cluster.get_newest_set().parity_count();
    const double losses = assess_groups(cluster, kIndexShare, kGroupRate).get_losses_per_year() +
                          assess_stripes(cluster, parity_count, kStripeRate).get_losses_per_year();
    const double ratio = losses / assess_groups(cluster, 1, kGroupRate).get_losses_per_year();
    const double pessimistic_ratio = (assess_groups(cluster, kIndexShare).get_losses_per_year() +
                                      assess_stripes(cluster, parity_count).get_losses_per_year()) /
                                     assess_groups(cluster, 1).get_losses_per_year();
    fmt::print("| {} | {:.1e} | {:.2g} | {:.2g} |\n", server_count, losses, ratio,
               pessimistic_ratio);
    EXPECT_EQ(ratio < 1, server_count > 4) << "server_count=" << server_count;
  }
}

}  // namespace
}  // namespace seamfs
