// What repair and scrubs read and transfer, and that their shortcuts miss no damage.

#include "scenarios/stripe_repair_fixture.h"

namespace seamfs::simulation {
namespace {

class RepairCostTest : public StripeRepairTest {
 protected:
  struct Traffic {
    uint64_t row_listing_count = 0;
    std::map<std::string, uint64_t> received_bytes;  // From other servers.
  };

  RepairCostTest() {
    disk_options.store.scrub_interval = 1000h;
    spare_domain_count = 1;
  }

  std::shared_ptr<Traffic> observe_traffic() {
    auto traffic = std::make_shared<Traffic>();
    cluster->add_message_observer([traffic](const MessageView& message) {
      for (const auto& request : message.header.fragment_requests().requests()) {
        traffic->row_listing_count += request.list().returns_digests() ? 1 : 0;
      }
      if (!message.destination.starts_with("server")) return;
      for (const auto& response : message.header.fragment_responses().responses()) {
        for (const wire::Extent& extent : response.extents()) {
          if (extent.has_reference()) continue;
          traffic->received_bytes[std::string(message.destination)] += extent.length();
        }
      }
    });
    return traffic;
  }

  // Writes one stripe of 4 + 3 fragments, and returns it with these in the order of their indexes.
  std::pair<stripe::StripeAddress, std::vector<StoredFragment>> write_wide_stripe() {
    start_cluster(8, /*batch_count=*/0, /*data_count=*/4);
    file_size = 4 * kFragmentBytes;
    EXPECT_TRUE(save_range(*file, {0, file_size}));
    cluster->run_for(5s);
    std::pair<stripe::StripeAddress, std::vector<StoredFragment>> stripe =
        *read_stored_stripes(*cluster).begin();
    std::ranges::sort(stripe.second, {}, [](const auto& fragment) { return fragment.shape.index; });
    EXPECT_EQ(stripe.second.size(), 7);
    return stripe;
  }

  // Changes one byte, and stores a checksum that matches.
  void falsify_fragment(const stripe::StripeAddress& address, StoredFragment fragment) {
    Extent& extent = fragment.data->extents.front();
    std::vector bytes(extent.data.get_bytes().begin(), extent.data.get_bytes().end());
    bytes.back() ^= std::byte{1};
    extent = copy_to_extents(0, bytes).front();
    copy_fragment(address, fragment, fragment.holder);
    cluster->run_for(1s);
  }

  void run_scrub() {
    wire::ManagerRequest request;
    request.mutable_start_scrub();
    cluster->send_admin_request(request);
    cluster->run_for(5s);
  }

  // The file must be readable after the loss of as many data fragments as there is parity.
  void verify_parity(const stripe::StripeAddress& address) {
    ASSERT_OK(check_stripes(*cluster, {address}));
    const StoredStripes stripes = read_stored_stripes(*cluster);
    for (const StoredFragment& fragment : stripes.at(address)) {
      if (fragment.shape.index >= fragment.shape.parity_count) continue;
      copy_fragment(address, {fragment.holder, fragment.shape, ChunkData()}, fragment.holder);
    }
    ASSERT_OK(verify_file());
  }

  static constexpr uint64_t kFragmentBytes = 8 * kKiB;
};

TEST_F(RepairCostTest, NoServerReceivesMoreThanOneFragmentForARebuild) {
  const auto [address, fragments] = write_wide_stripe();
  const auto traffic = observe_traffic();
  swap_disk(fragments[0].holder);
  ASSERT_OK(wait_for_repair());
  EXPECT_GE(traffic->received_bytes.size(), 3);
  for (const auto& [server, byte_count] : traffic->received_bytes) {
    EXPECT_LT(byte_count, 2.5 * kFragmentBytes) << server;  // It may be a source too.
  }
}

TEST_F(RepairCostTest, SumWithWrongParityIsNotStored) {
  const auto [address, fragments] = write_wide_stripe();
  // Every chain of four of the five remaining fragments has parity.
  falsify_fragment(address, fragments[4]);
  for (const size_t index : {0, 1}) swap_disk(fragments[index].holder);
  test_hooks::path_counts.clear();
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  EXPECT_GT(test_hooks::path_counts["repair.failed_sum"], 0);
  ASSERT_OK(verify_file());
}

TEST_F(RepairCostTest, ScrubTransfersNoIntactFragmentAndFindsOneWrongBit) {
  const auto [address, fragments] = write_wide_stripe();
  const auto traffic = observe_traffic();
  run_scrub();
  for (const auto& [server, byte_count] : traffic->received_bytes) {
    EXPECT_LT(byte_count, kFragmentBytes / 2) << server;  // The collector reads manifests.
  }
  for (const size_t index : {4, 5, 6}) falsify_fragment(address, fragments[index]);
  run_scrub();
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::wrong_fragments_total), 3);
  ASSERT_OK(check_stripes(*cluster, {address}));
}

TEST_F(RepairCostTest, ParityIsNotRebuiltFromWrongData) {
  const auto [address, fragments] = write_wide_stripe();
  falsify_fragment(address, fragments[3]);
  for (const size_t index : {4, 5}) swap_disk(fragments[index].holder);
  ASSERT_OK(wait_for_repair());
  verify_parity(address);
}

TEST_F(RepairCostTest, ParityIsNotRebuiltFromWrongParity) {
  const auto [address, fragments] = write_wide_stripe();
  for (const size_t index : {4, 5}) falsify_fragment(address, fragments[index]);
  // Two absent members delay the rebuild of the data fragment, so each chain includes parity.
  for (TargetId target = 0; target < cluster->get_server_count(); ++target) {
    if (target == fragments[0].holder ||
        std::ranges::count(fragments, target, &StoredFragment::holder) == 0) {
      cluster->stop_server(target);
    }
  }
  const StoredFragment& parity = fragments[6];
  ASSERT_TRUE(cluster->get_disk(parity.holder).corrupt_extent(parity.data->extents.front().data));
  cluster->run_for(3s);
  run_scrub();
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::corrupt_fragments), 1);
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::rebuilt_fragments_total), 0);
  cluster->start_server(fragments[0].holder);
  cluster->run_for(5s);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  const auto rebuilt =
      std::ranges::find(stripes.at(address), parity.holder, &StoredFragment::holder);
  ASSERT_OK(rebuilt->data);
  EXPECT_TRUE(std::ranges::equal(concatenate_extents(rebuilt->data->extents).get_bytes(),
                                 concatenate_extents(parity.data->extents).get_bytes()));
}

TEST_F(RepairCostTest, ParityIsNotDecodedFromWrongDataAfterAFailedChain) {
  const auto [address, fragments] = write_wide_stripe();
  falsify_fragment(address, fragments[3]);
  // Each chain loses its first request, so no holder verifies its fragment.
  const HoldId hold = cluster->get_fabric().hold_messages([this](const MessageView& message) {
    const auto& requests = message.header.fragment_requests().requests();
    if (std::ranges::none_of(requests, &wire::FragmentRequest::has_sum)) return false;
    cluster->schedule(0s, [this, source = message.source, destination = message.destination] {
      cluster->get_fabric().reset_connections(source, destination);
    });
    return true;
  });
  test_hooks::path_counts.clear();
  for (const size_t index : {4, 5}) swap_disk(fragments[index].holder);
  cluster->run_for(5s);
  cluster->get_fabric().release_messages(hold);
  EXPECT_GT(test_hooks::path_counts["repair.failed_sum"], 0);
  ASSERT_OK(wait_for_repair());
  const StoredStripes stripes = read_stored_stripes(*cluster);
  size_t parity_count = 0;
  for (const StoredFragment& fragment : stripes.at(address)) {
    if (fragment.shape.index < fragment.shape.data_count) continue;
    ++parity_count;
    EXPECT_TRUE(std::ranges::equal(
        concatenate_extents(fragment.data->extents).get_bytes(),
        concatenate_extents(fragments[fragment.shape.index].data->extents).get_bytes()));
  }
  EXPECT_EQ(parity_count, 3);
}

TEST_F(RepairCostTest, ScrubKeepsTheParityOfWrongDataAndRepairsTheData) {
  const auto [address, fragments] = write_wide_stripe();
  falsify_fragment(address, fragments[3]);
  run_scrub();
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::wrong_fragments_total), 0);
  verify_parity(address);
}

TEST_F(RepairCostTest, ScrubChecksTheParityOfAStripeAfterTheRepairOfItsData) {
  const auto [address, fragments] = write_wide_stripe();
  for (const size_t index : {3, 6}) falsify_fragment(address, fragments[index]);
  run_scrub();
  cluster->run_for(10s);
  verify_parity(address);
}

TEST_F(RepairCostTest, RebuildSurvivesACrashOfAHolderWithinTheChain) {
  const auto [address, fragments] = write_wide_stripe();
  std::optional<TargetId> victim;
  const HoldId hold = cluster->get_fabric().hold_messages([&victim](const MessageView& message) {
    for (const auto& request : message.header.fragment_requests().requests()) {
      if (request.sum().terms_size() != 2) continue;
      victim = request.sum().terms(0).holder();
      return true;
    }
    return false;
  });
  swap_disk(fragments[4].holder);
  ASSERT_TRUE(cluster->run_until([&victim] { return victim.has_value(); }));
  cluster->stop_server(victim.value_or(0));
  cluster->get_fabric().release_messages(hold);
  cluster->run_for(1s);
  cluster->start_server(victim.value_or(0));
  ASSERT_OK(wait_for_repair());
  verify_parity(address);
}

TEST_F(RepairCostTest, RestartListsNoFragmentOfACompleteFile) {
  // A fragment that takes 15 ms is resent, and a file with a duplicate has to be listed.
  disk_options.max_latency = 500us;
  start_cluster(6);
  for (const auto& [address, fragments] : read_stored_stripes(*cluster)) {
    ASSERT_EQ(fragments.size(), 4) << "stripe=" << address.stripe;
  }
  cluster->stop_server(3);
  ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
  file_size += kBatchBytes;
  cluster->run_for(3s);
  const auto traffic = observe_traffic();
  cluster->start_server(3);
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(traffic->row_listing_count, 0);
}

TEST_F(RepairCostTest, OldDiskGetsTheFragmentsThatItLacks) {
  start_cluster(6);
  cluster->run_for(3s);
  const DiskImage old_disk = cluster->get_disk(3).get_image();
  for (const size_t old_count = count_fragments(3); count_fragments(3) == old_count;
       file_size += kBatchBytes) {
    ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
  }
  cluster->run_for(3s);
  const uint64_t old_epoch = cluster->get_map().stripe_sets.at(0).epoch();
  swap_disk(3, old_disk);
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->get_map().stripe_sets.at(0).repaired_epoch() > old_epoch; }));
  EXPECT_EQ(read_stored_stripes(*cluster).rbegin()->second.size(), 4);
  ASSERT_OK(wait_for_repair());
}

TEST_F(RepairCostTest, DisksThatReturnRepeatedlyWithOldImagesGetAllFragments) {
  start_cluster(6);
  std::vector<DiskImage> old_disks;
  for (const size_t server : {3, 4}) {
    cluster->run_for(3s);
    old_disks.push_back(cluster->get_disk(server).get_image());
    for (int count = 0; count < 12; ++count, file_size += kBatchBytes) {
      ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
    }
  }
  for (const size_t index : {0, 1, 0, 1}) {
    const uint64_t old_epoch = cluster->get_map().stripe_sets.at(0).epoch();
    swap_disk(3 + index, old_disks[index]);
    ASSERT_TRUE(cluster->run_until(
        [&] { return cluster->get_map().stripe_sets.at(0).repaired_epoch() > old_epoch; }));
    for (const auto& [address, fragments] : read_stored_stripes(*cluster)) {
      std::set<uint32_t> indexes;
      for (const StoredFragment& fragment : fragments) indexes.insert(fragment.shape.index);
      EXPECT_EQ(indexes.size(), 4) << address.stripe;
    }
    ASSERT_OK(wait_for_repair());
  }
}

}  // namespace
}  // namespace seamfs::simulation
