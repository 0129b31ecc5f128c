// The cost and the progress of the stripe maintainer during restarts, growth and rewrites.
#include "scenarios/stripe_repair_fixture.h"

namespace seamfs::simulation {
namespace {

using StripeMaintenanceTest = StripeRepairTest;
using Statistics = wire::TargetStatistics;

// No fragment is late on such disks, so the writer leaves no duplicates and no abandoned stripes.
constexpr Duration kFastDiskLatency = 200us;

TEST_F(StripeMaintenanceTest, ShortRestartListsNoCompleteStripe) {
  collection_options = {.grace_time = 1h};  // Stops the sweep after its first page.
  start_cluster(6, /*batch_count=*/300);
  cluster->run_for(20s);
  const auto entry_count = std::make_shared<int>();
  cluster->add_message_observer([entry_count](const MessageView& message) {
    for (const auto& response : message.header.fragment_responses().responses()) {
      *entry_count += response.list().entries_size();
    }
  });
  cluster->stop_server(5);
  cluster->run_for(1s);
  cluster->start_server(5);
  ASSERT_TRUE(cluster->wait_for_full_replication(10s));
  EXPECT_EQ(*entry_count, 0);
}

TEST_F(StripeMaintenanceTest, DigestsRevealAnOldCopyOfADisk) {
  disk_options.max_latency = kFastDiskLatency;
  start_cluster(6, /*batch_count=*/100);
  const DiskImage old_image = cluster->get_disk(5).get_image();
  for (const size_t count = count_fragments(5); count_fragments(5) == count;
       file_size += kBatchBytes) {
    ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
  }
  swap_disk(5, old_image);
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(sum_statistic(&Statistics::rebuilt_fragments_total), 1);
}

TEST_F(StripeMaintenanceTest, ReturnedDiskDoesNotGetTheWatermarkOfItsReplacement) {
  disk_options.max_latency = kFastDiskLatency;
  start_cluster(7,
                /*batch_count=*/0);  // An earlier watermark would freeze that of the replacement.
  cluster->run_for(2s);
  const TargetId coordinator = cluster->get_map().stripe_sets.at(0).coordinator();
  const TargetId target = (coordinator + 1) % 7;
  cluster->stop_server(target);
  cluster->run_for(2s);
  for (; file_size < 20 * kBatchBytes; file_size += kBatchBytes) {
    ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
  }
  cluster->stop_server((coordinator + 4) % 7);  // The set is not repaired without it.
  cluster->run_for(2s);
  const DiskImage original = swap_disk(target);
  cluster->run_for(3s);
  for (; count_fragments(target) == 0; file_size += kBatchBytes) {
    ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
  }

  Fabric& fabric = cluster->get_fabric();
  const HoldId report_hold = fabric.hold_messages([target](const MessageView& message) {
    const auto& repairs = message.header.manager_request().stripe_report().repairs();
    return !repairs.empty() &&
           std::ranges::any_of(repairs[0].watermarks(), [target](const auto& watermark) {
             return watermark.target() == target && watermark.version().epoch() > 0;
           });
  });
  ASSERT_TRUE(cluster->run_until([&] { return fabric.get_held_count(report_hold) > 0; }));
  swap_disk(target, original);
  const HoldId heartbeat_hold = fabric.hold_messages([target](const MessageView& message) {
    const wire::ServerHeartbeat& heartbeat = message.header.manager_request().heartbeat();
    return message.source == get_server_name(target) && heartbeat.applied_revision() == 0 &&
           !heartbeat.targets().empty();
  });
  cluster->run_for(100ms);
  // Both messages wait for a slow transaction, and are then executed in one.
  cluster->get_metadata().set_faults({.min_latency = 100ms, .max_latency = 100ms});
  const uint64_t write_count = cluster->get_metadata().get_write_count();
  cluster->run_for(5ms);
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->get_metadata().get_write_count() > write_count + 1; }));
  fabric.release_messages(heartbeat_hold);
  cluster->run_for(5ms);
  fabric.release_messages(report_hold);
  cluster->get_metadata().set_faults({});
  cluster->run_for(5s);
  EXPECT_TRUE(std::ranges::none_of(cluster->get_map().stripe_sets.at(0).members(),
                                   &wire::StripeSet::Member::is_outdated));
}

TEST_F(StripeMaintenanceTest, SpareDomainLimitsRepairToTheLostFragments) {
  disk_options.max_latency = kFastDiskLatency;
  spare_domain_count = 1;
  start_cluster(6, /*batch_count=*/60, /*data_count=*/12);
  cluster->run_for(20s);
  const uint64_t widened_bytes = sum_statistic(&Statistics::rewritten_stripe_bytes_total);
  const size_t fragment_count = count_fragments(5);
  cluster->stop_server(5);
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(sum_statistic(&Statistics::rebuilt_fragments_total), fragment_count);
  EXPECT_LE(sum_statistic(&Statistics::rewritten_stripe_bytes_total), widened_bytes);
}

TEST_F(StripeMaintenanceTest, FlappingServerStarvesNeitherRepairNorCollection) {
  start_cluster(7, /*batch_count=*/400);
  ASSERT_OK(file->truncate(file_size /= 2));
  swap_disk(3);
  for (int count = 0; count < 20; ++count) {
    cluster->start_server(5);
    cluster->run_for(1s);
  }
  const StoredStripes stripes = read_stored_stripes(*cluster);
  const auto count_stripes = [&](size_t min_width) {
    return std::ranges::count_if(
        stripes, [&](const auto& entry) { return entry.second.size() >= min_width; });
  };
  EXPECT_EQ(count_stripes(2), 200);  // The flapping server may still have a fragment of the others.
  EXPECT_EQ(count_stripes(4), 200);
}

TEST_F(StripeMaintenanceTest, OverwrittenStripeIsCollectedWithoutASweep) {
  disk_options.max_latency = kFastDiskLatency;
  start_cluster(6, /*batch_count=*/1500);
  StripeAddresses overwritten;
  for (const auto& [address, fragments] : read_stored_stripes(*cluster)) {
    const uint64_t offset =
        stripe::parse_manifest(fragments[0].data->extents.back().data)->offsets(0);
    if (offset / kBatchBytes % 300 != 100) continue;
    overwritten.insert(address);
    ASSERT_OK(save_range(*file, {offset, offset + kBatchBytes}));
  }
  ASSERT_GE(overwritten.size(), 5);
  cluster->run_for(4s);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  EXPECT_GE(
      std::erase_if(overwritten, [&](const auto& address) { return !stripes.contains(address); }),
      5);
}

TEST_F(StripeMaintenanceTest, FragmentsMoveToAnAddedServerUntilNoDiskIsOverHalfFull) {
  disk_options.capacity_bytes = 5632 * kKiB;
  collection_options = {.grace_time = 200ms, .check_interval = 10ms};
  start_cluster(5, /*batch_count=*/800);
  cluster->run_for(5s);
  const uint64_t old_count = sum_statistic(&Statistics::rebuilt_fragments_total);
  ASSERT_TRUE(
      std::ranges::any_of(administrator->get_status().target_statistics(), [](const auto& entry) {
        return entry.second.stored_bytes() > entry.second.available_bytes() * 12 / 10;
      }));
  cluster->start_server(5);
  cluster->run_for(30s);
  ASSERT_OK(wait_for_repair());
  const wire::ClusterStatus status = administrator->get_status();
  for (const auto& [target, statistics] : status.target_statistics()) {
    EXPECT_LE(statistics.stored_bytes(), statistics.available_bytes() * 11 / 10)
        << "target=" << target;
  }
  EXPECT_LE(sum_statistic(&Statistics::rebuilt_fragments_total) - old_count, 800 * 4 / 6 * 12 / 10);
}

class StripeWideningTest : public StripeRepairTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(StripeWideningTest, RestoresTheWidthAfterAnOutage) {
  const uint32_t server_count = GetParam();
  start_cluster(server_count, /*batch_count=*/100, /*data_count=*/4);
  cluster->run_for(60s);  // Widens the stripes whose writer has avoided a late member.
  cluster->stop_server(3);
  ASSERT_OK(wait_for_repair());
  ASSERT_GE(sum_statistic(&Statistics::rewritten_stripe_bytes_total), file_size / 2);
  cluster->start_server(3);
  cluster->run_for(60s);
  ASSERT_OK(wait_for_repair());
  uint64_t data_bytes = 0;
  for (const auto& [address, fragments] : read_stored_stripes(*cluster)) {
    EXPECT_EQ(fragments.size(), server_count);
    for (const auto& [holder, shape, data] : fragments) {
      if (shape.index >= shape.data_count) continue;
      data_bytes += count_bytes(data->extents) - data->extents.back().get_length();
    }
  }
  EXPECT_EQ(data_bytes, file_size);
}

// During the outage the bytes are inline, or in narrower stripes.
INSTANTIATE_TEST_SUITE_P(Servers, StripeWideningTest, testing::Values(4, 6));

TEST_F(StripeMaintenanceTest, DrainedDisksWithRemainingFragmentsDoNotRejoinInTurn) {
  start_cluster(8, /*batch_count=*/1);
  const auto [address, fragments] = *read_stored_stripes(*cluster).begin();
  // The stripe is lost, so its one fragment is copied from the drained disks and never deleted.
  for (size_t index = 1; index < fragments.size(); ++index) {
    cluster->get_target(fragments[index].holder).node.get_runtime().run_exclusive([&] {
      cluster->get_store(fragments[index].holder)
          .append(fragments::make_fragment_mutation(address, 0, {}, {}), [] {});
    });
  }
  copy_fragment(address, fragments[0], fragments[1].holder);
  for (const int index : {0, 1}) {
    drain_server(fragments[index].holder);
    cluster->run_for(5s);
    ASSERT_TRUE(administrator->accept_loss());
  }
  cluster->run_for(10s);
  ASSERT_EQ(count_fragments(fragments[0].holder) + count_fragments(fragments[1].holder), 2);
  const uint64_t epoch = cluster->get_map().stripe_sets.at(address.set).epoch();
  cluster->run_for(20s);
  EXPECT_EQ(cluster->get_map().stripe_sets.at(address.set).epoch(), epoch);
  EXPECT_EQ(cluster->get_map().stripe_sets.at(address.set).members_size(), 6);
}

TEST_F(StripeMaintenanceTest, NoTwoProcessesShareACleanerSession) {
  start_cluster(6, /*batch_count=*/0);
  std::set<SessionId> sessions{0};
  for (size_t server = 0; server < 2; ++server) {
    const wire::StripeSet set = cluster->get_map().stripe_sets.begin()->second;
    EXPECT_TRUE(sessions.insert(set.cleaner_session()).second);
    for (const auto& member : set.members())
      EXPECT_TRUE(sessions.insert(member.cleaner_session()).second);
    cluster->start_server(server);
    ASSERT_OK(wait_for_repair());
  }
}

}  // namespace
}  // namespace seamfs::simulation
