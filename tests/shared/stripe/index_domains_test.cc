#include "shared/stripe/index_domains.h"

#include <gtest/gtest.h>

#include <string>

namespace seamfs::stripe {
namespace {

const FileLayout kLayout{.group_count = 8, .span_shift = 11};
constexpr ByteRange kBatchInFirstSpan{600 * kMiB, 1200 * kMiB};

// Group g is on the targets g, g + 1 and g + 4, so the file has 12 index members.
ClusterMap make_map(TargetId target_count) {
  ClusterMap map;
  for (TargetId id = 0; id < target_count; ++id) map.targets[id].set_host(std::to_string(id));
  for (GroupId id = 0; id < kLayout.group_count; ++id) {
    for (const TargetId distance : {0, 1, 4})
      map.groups[id].add_targets((id + distance) % target_count);
    map.groups[id].set_primary(id % target_count);
    map.groups[id].set_lease_epoch(1);
  }
  return map;
}

TEST(IndexDomainsTest, IdleIndexMembersGetMoreFragmentsOnASmallerCluster) {
  for (const auto& [target_count, expected_factor] :
       {std::pair(16, 1.0), {24, 1.0}, {40, 0.36}, {80, 0.09}}) {
    const ClusterMap map = make_map(target_count);
    const DomainFactors factors = weigh_index_domains(map, kLayout, kBatchInFirstSpan);
    EXPECT_EQ(factors.size(), 12);
    EXPECT_DOUBLE_EQ(factors.at("4"), 0.03);
    EXPECT_DOUBLE_EQ(factors.at("5"), expected_factor);
  }
}

TEST(IndexDomainsTest, NextGroupIsAvoidedOneBatchBeforeItsSpan) {
  const ClusterMap map = make_map(24);
  EXPECT_DOUBLE_EQ(weigh_index_domains(map, kLayout, {1200 * kMiB, 1800 * kMiB}).at("5"), 0.03);
}

TEST(IndexDomainsTest, PrimariesOfColumnsAreAvoidedIfTheOtherServersSuffice) {
  FileLayout layout = kLayout;
  layout.has_bands = true;
  layout.band_strides = std::make_shared<BandStrides>(BandStrides{{1, 18 * kMiB}});
  constexpr ByteRange kBatchInColumns{1100 * kMiB, 1700 * kMiB};

  ClusterMap map = make_map(40);
  map.groups[0].set_lease_epoch(0);
  const DomainFactors factors = weigh_index_domains(map, layout, kBatchInColumns);
  EXPECT_DOUBLE_EQ(factors.at("7"), 0.03);
  EXPECT_DOUBLE_EQ(factors.at("8"), 0.36) << "a backup";
  EXPECT_DOUBLE_EQ(factors.at("0"), 0.36) << "a former primary";
  EXPECT_DOUBLE_EQ(weigh_index_domains(make_map(24), layout, kBatchInColumns).at("7"), 1);
}

TEST(IndexDomainsTest, SixServersAreUsedEvenly) {
  const ClusterMap map = make_map(6);
  EXPECT_DOUBLE_EQ(weigh_index_domains(map, kLayout, kBatchInFirstSpan).at("4"), 1);
}

}  // namespace
}  // namespace seamfs::stripe
