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

TEST(IndexDomainsTest, SixServersAreUsedEvenly) {
  const ClusterMap map = make_map(6);
  EXPECT_DOUBLE_EQ(weigh_index_domains(map, kLayout, kBatchInFirstSpan).at("4"), 1);
}

}  // namespace
}  // namespace seamfs::stripe
