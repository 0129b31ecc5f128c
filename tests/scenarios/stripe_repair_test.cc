// Repair of stripes after members are lost, drained or damaged (S4).
#include "scenarios/stripe_repair_fixture.h"

namespace seamfs::simulation {
namespace {

TEST_F(StripeRepairTest, DegradedReadsShareTheirSources) {
  start_cluster(6, /*batch_count=*/40, /*data_count=*/4);
  const HoldId hold = cluster->get_fabric().hold_messages([](const MessageView& message) {
    return message.header.has_fragment_requests() && message.source != "client-1";
  });
  cluster->stop_server(0);
  cluster->run_for(3s);
  const auto requested_bytes = std::make_shared<uint64_t>();
  cluster->add_message_observer([requested_bytes](const MessageView& message) {
    if (message.source != "client-1") return;
    for (const auto& request : message.header.fragment_requests().requests()) {
      *requested_bytes += request.get().range().end() - request.get().range().begin();
    }
  });
  ASSERT_OK(verify_file());
  // One parity fragment replaces each missing data fragment.
  EXPECT_GE(*requested_bytes, file_size);
  EXPECT_LE(*requested_bytes, file_size * 11 / 10);
  cluster->get_fabric().release_messages(hold);
}

TEST_F(StripeRepairTest, WaitsForDownMemberUntilItIsOutAndThenRebuildsEachFragmentOnce) {
  collection_options = {.grace_time = 200ms, .check_interval = 5ms};
  start_cluster(6, /*batch_count=*/1500);
  cluster->run_for(70s);  // Deletes the duplicates of resent fragments.
  const size_t fragment_count = count_fragments(0);
  cluster->stop_server(0);
  cluster->run_for(10s);
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::rebuilt_fragments_total), 0);
  EXPECT_EQ(administrator->get_status().degraded_stripe_sets().at(0).progress().incomplete_count(),
            fragment_count);
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::rebuilt_fragments_total), fragment_count);
  EXPECT_EQ(administrator->get_status().degraded_stripe_sets_size(), 0);
}

TEST_F(StripeRepairTest, DeletesDuplicatesOfMemberThatReturnsAfterItsReplacement) {
  start_cluster(6);
  cluster->stop_server(1);
  ASSERT_OK(wait_for_repair());
  drain_server(1);
  cluster->run_for(1s);
  cluster->start_server(1);
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(count_fragments(1), 0);
}

class StripeDrainTest : public StripeRepairTest,
                        public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(StripeDrainTest, EmptiesTheDisk) {
  const auto [server_count, data_count] = GetParam();
  start_cluster(server_count, 40, data_count);
  ASSERT_GT(count_fragments(0), 0);
  drain_server(0);
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(count_fragments(0), 0);
}

// The fragments are copied, the stripes become narrower, or their bytes become inline.
INSTANTIATE_TEST_SUITE_P(Widths, StripeDrainTest,
                         testing::Values(std::pair(6, 2), std::pair(6, 4), std::pair(4, 2)));

TEST_F(StripeRepairTest, RebuildsCorruptFragments) {
  start_cluster(6);
  cluster->run_for(5s);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(cluster->get_disk(1).corrupt_payload());
  ASSERT_OK(wait_for_repair());
  EXPECT_GT(sum_statistic(&wire::TargetStatistics::rebuilt_fragments_total), 0);
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::corrupt_fragments), 0);
}

TEST_F(StripeRepairTest, DeletesFragmentWithoutManifestOnlyIfNothingRefersToIt) {
  start_cluster(6, /*batch_count=*/1);
  for (uint64_t index = 1; index <= 40; ++index) {
    ASSERT_OK(save_range(*file, {index * kChunkBytes, index * kChunkBytes + kBatchBytes}));
  }
  const auto [referenced, fragments] = *read_stored_stripes(*cluster).rbegin();
  stripe::StripeAddress unreferenced = referenced;
  unreferenced.stripe += 1000;
  for (const StoredFragment& fragment : fragments) {
    // Only the first fragment remains, with an invalid manifest.
    ExtentList extents;
    if (&fragment == &fragments.front()) {
      extents = fragment.data->extents;
      extents.back() = copy_to_extents(kManifestPosition, std::as_bytes(std::span("x"))).front();
    }
    cluster->get_target(fragment.holder).node.get_runtime().run_exclusive([&] {
      for (const stripe::StripeAddress& address : {referenced, unreferenced}) {
        cluster->get_store(fragment.holder)
            .append(fragments::make_fragment_mutation(address, fragment.data->version.epoch,
                                                      fragment.shape, extents),
                    [] {});
      }
    });
  }
  cluster->run_for(1s);
  cluster->start_server(0);
  cluster->run_for(20s);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  EXPECT_TRUE(stripes.contains(referenced));
  EXPECT_FALSE(stripes.contains(unreferenced));
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::lost_stripes), 1);
}

TEST_F(StripeRepairTest, ScrubReplacesWrongParityThatHasValidChecksums) {
  start_cluster(6);
  const auto [address, fragments] = *read_stored_stripes(*cluster).begin();
  const StoredFragment& parity = *std::ranges::max_element(
      fragments, {}, [](const StoredFragment& fragment) { return fragment.shape.index; });
  const std::string zeros(parity.data->extents.front().get_length(), '\0');
  ExtentList extents = copy_to_extents(0, std::as_bytes(std::span(zeros)));
  extents.push_back(parity.data->extents.back());
  cluster->get_target(parity.holder).node.get_runtime().run_exclusive([&] {
    cluster->get_store(parity.holder)
        .append(fragments::make_fragment_mutation(address, parity.data->version.epoch, parity.shape,
                                                  extents),
                [] {});
  });
  ASSERT_FALSE(check_stripes(*cluster, {address}));
  wire::ManagerRequest request;
  request.mutable_start_scrub();
  cluster->send_admin_request(request);
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::wrong_fragments_total), 1);
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::rebuilt_fragments_total), 1);
}

TEST_F(StripeRepairTest, KeepsUndecodableStripesUntilADiskReturns) {
  start_cluster(6);
  const std::vector<DiskImage> disks = remove_three_disks();
  const wire::DegradedStripeSet set = administrator->get_status().degraded_stripe_sets().at(0);
  EXPECT_TRUE(set.has_loss());
  EXPECT_EQ(set.progress().lost().files().at(0).inode(), file->get_inode().id());
  EXPECT_EQ(set.disks().at(1).disk_id(), disks[1].disk_id);
  EXPECT_FALSE(cluster->wait_for_full_replication(70s));
  swap_disk(1, disks[1]);
  ASSERT_OK(wait_for_repair());
}

TEST_F(StripeRepairTest, AcceptedLossReadsAsEioUntilItIsOverwritten) {
  start_cluster(6);
  remove_three_disks();
  ASSERT_TRUE(administrator->accept_loss());
  cluster->start_server(3);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  EXPECT_GT(cluster->get_map().stripe_sets.begin()->second.accepted_loss().stripe_count(), 0);
  EXPECT_EQ(get_error_code(verify_file()), EIO);
  ASSERT_OK(save_range(*file, {0, file_size}));
  cluster->run_for(70s);
  ASSERT_OK(wait_for_repair());
  EXPECT_FALSE(cluster->get_map().stripe_sets.begin()->second.has_accepted_loss());
}

TEST_F(StripeRepairTest, DoesNotTrustAnEmptyListingAfterMoreLossesThanParity) {
  start_cluster(6, /*batch_count=*/0);
  remove_three_disks();
  EXPECT_TRUE(administrator->get_status().degraded_stripe_sets().at(0).may_have_unlisted_loss());
  EXPECT_FALSE(cluster->is_fully_replicated());
}

TEST_F(StripeRepairTest, RefusesFragmentsOfAnEpochThatWasListed) {
  write_with_delayed_fragments();
  EXPECT_EQ(read_stored_stripes(*cluster).rbegin()->second.size(), 4);
  ASSERT_OK(check_replicas(*cluster));
}

TEST_F(StripeRepairTest, MissesADelayedStripeWithoutTheSeal) {
  const DisabledRule rule("S4.seal");
  write_with_delayed_fragments();
  EXPECT_EQ(read_stored_stripes(*cluster).rbegin()->second.size(), 3);
}

}  // namespace
}  // namespace seamfs::simulation
