// The loss of hosts and racks, whose fragments the others rebuild without rewriting a stripe.
#include "scenarios/metadata_recovery_fixture.h"
#include "scenarios/scenario.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/replica_checker.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kBatchBytes = 21 * kKiB;

class StripePlacementTest : public testing::Test {
 protected:
  // Server i is in rack i % rack_count.
  void start_cluster(size_t server_count, size_t rack_count = 0, uint32_t disk_count = 1) {
    ClusterOptions options{
        .server_count = server_count, .client_count = 2, .disk_counts = {disk_count}};
    // A writer narrows its stripes to avoid a disk after one of the default's latencies of 20 ms.
    options.disk.max_latency = 200us;
    for (size_t rack = 0; rack < rack_count; ++rack) {
      options.failure_domains.push_back(fmt::format("rack-{}", rack));
    }
    options.manager.replacement_timeout = 3s;
    options.manager.stripes.parity_count = parity_count;
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
    cluster = std::make_unique<SimulatedCluster>(options);
    ASSERT_OK(cluster->connect_clients());
    file = std::make_unique<ScriptedFile>(*cluster, 0, "survey");
    save_batches(20);
  }

  void save_batches(size_t batch_count) {
    for (; batch_count > 0; --batch_count, file_size += kBatchBytes) {
      ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
    }
    cluster->run_for(100ms);
  }

  void stop_rack(size_t rack) {
    const size_t rack_count = cluster->get_options().failure_domains.size();
    for (size_t server = rack; server < cluster->get_server_count(); server += rack_count) {
      cluster->stop_server(server, StopMode::kPowerLoss);
    }
  }

  Status verify_file() {
    SEAMFS_RETURN_IF_ERROR(cluster->connect_client(1));
    ScriptedFile reader(*cluster, 1, "survey");
    return verify_range(reader, {0, file_size});
  }

  // All `stripes` are complete again, and none has been replaced.
  void expect_rebuild(const StoredStripes& stripes) {
    cluster->run_for(5s);
    ASSERT_TRUE(cluster->wait_for_full_replication());
    StripeAddresses addresses;
    for (const auto& [address, fragments] : stripes) addresses.insert(address);
    ASSERT_OK(check_stripes(*cluster, addresses, {}));
    const wire::ClusterStatus status = ClusterOperator(*cluster).get_status();
    for (const auto& [id, statistics] : status.target_statistics()) {
      EXPECT_EQ(statistics.rewritten_stripe_bytes_total(), 0) << "target=" << id;
    }
    ASSERT_OK(verify_file());
  }

  // Checks every 20 ms that `stripes` are decodable without any one rack.
  void expect_rack_tolerance(const StoredStripes& stripes, Duration duration) {
    for (; duration > 0s; duration -= 20ms) {
      cluster->run_for(20ms);
      std::map<stripe::StripeAddress, std::multimap<std::string, uint32_t>> indexes_by_rack;
      for (const auto& [id, target] : cluster->get_map().targets) {
        if (!cluster->is_target_ready(id)) continue;
        cluster->get_target(id).node.get_runtime().run_exclusive([&] {
          for (const auto& [address, shape] : list_stored_fragments(cluster->get_store(id))) {
            indexes_by_rack[address].emplace(target.host(), shape.index);
          }
        });
      }
      for (const auto& [address, fragments] : stripes) {
        for (const std::string& lost_rack : cluster->get_options().failure_domains) {
          std::set<uint32_t> indexes;
          for (const auto& [rack, index] : indexes_by_rack[address]) {
            if (rack != lost_rack) indexes.insert(index);
          }
          ASSERT_GE(indexes.size(), fragments.front().shape.data_count) << lost_rack;
        }
      }
    }
  }

  std::unique_ptr<SimulatedCluster> cluster;
  std::unique_ptr<ScriptedFile> file;
  uint64_t file_size = 0;
  uint32_t parity_count = 0;
};

TEST_F(StripePlacementTest, LossOfTwoOfSixteenServersRewritesNothing) {
  start_cluster(16);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  for (const size_t server : {3, 4}) cluster->stop_server(server, StopMode::kPowerLoss);
  expect_rebuild(stripes);
}

TEST_F(StripePlacementTest, LossOfOneOfFourRacksRewritesNothing) {
  start_cluster(12, 4);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  stop_rack(1);
  ASSERT_OK(verify_file());
  expect_rebuild(stripes);
}

TEST_F(StripePlacementTest, RackThatReturnsWithEmptyDisksNeedsNoOperator) {
  start_cluster(12, 4);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  stop_rack(1);
  for (const size_t server : {1, 5, 9}) {
    cluster->get_disk(server).restore_image({});
    cluster->start_server(server);
  }
  expect_rebuild(stripes);
}

TEST_F(StripePlacementTest, RackThatReturnsWithOldDisksNeedsNoOperator) {
  start_cluster(12, 4);
  stop_rack(1);
  std::map<size_t, DiskImage> old_images;
  for (const size_t server : {1, 5, 9}) {
    old_images[server] = cluster->get_disk(server).get_image();
    cluster->start_server(server);
  }
  cluster->run_for(2s);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  save_batches(20);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  stop_rack(1);
  for (auto& [server, image] : old_images) {
    cluster->get_disk(server).restore_image(std::move(image));
    cluster->start_server(server);
  }
  ASSERT_OK(verify_file());
  expect_rebuild(stripes);
}

TEST_F(StripePlacementTest, StripesTolerateARackThroughoutARepairADrainAndAReturn) {
  start_cluster(20, 5, /*disk_count=*/2);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  cluster->stop_server(1, StopMode::kPowerLoss);
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(2);
  request.mutable_set_draining()->set_is_draining(true);
  cluster->send_admin_request(request);
  ASSERT_NO_FATAL_FAILURE(expect_rack_tolerance(stripes, 6s));
  ASSERT_TRUE(cluster->get_map().targets.at(2).is_draining());
  cluster->start_server(1);
  ASSERT_NO_FATAL_FAILURE(expect_rack_tolerance(stripes, 4s));
  stop_rack(3);
  ASSERT_OK(verify_file());
}

TEST_F(StripePlacementTest, SixRacksStoreSevenPlusThreeAndSurviveARackAndAHost) {
  start_cluster(18, 6);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  for (const auto& [address, fragments] : stripes) {
    EXPECT_EQ(fragments.front().shape.data_count, 7);
    EXPECT_EQ(fragments.front().shape.parity_count, 3);
  }
  stop_rack(1);
  cluster->stop_server(2, StopMode::kPowerLoss);
  ASSERT_OK(verify_file());
  expect_rebuild(stripes);
}

TEST_F(StripePlacementTest, FourParityFragmentsSurviveTwoRacks) {
  parity_count = 4;
  start_cluster(12, 6);
  for (const size_t rack : {1, 2}) stop_rack(rack);
  ASSERT_OK(verify_file());
  cluster->run_for(5s);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  ASSERT_OK(verify_file());
}

TEST_F(StripePlacementTest, StripesStayWideWhileARackIsDownAndAreSpreadAfterItsReturn) {
  start_cluster(12, 6);
  stop_rack(0);
  cluster->run_for(5s);
  save_batches(10);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  for (const auto& [address, fragments] : stripes) EXPECT_EQ(fragments.front().shape.data_count, 7);
  for (const size_t server : {0, 6}) cluster->start_server(server);
  cluster->run_for(15s);
  expect_rebuild(stripes);
}

TEST_F(StripePlacementTest, FragmentsInOneRackAreOnDistinctHosts) {
  start_cluster(8, 4, /*disk_count=*/2);
  for (const auto& [address, fragments] : read_stored_stripes(*cluster)) {
    std::set<ServerId> servers;
    for (const StoredFragment& fragment : fragments) servers.insert(get_server_id(fragment.holder));
    EXPECT_EQ(servers.size(), fragments.size());
  }
}

TEST_F(StripePlacementTest, StripesFromBeforeTheRackLabelsStayReadableAndAreRepaired) {
  start_cluster(12);
  for (size_t server = 0; server < 12; ++server) cluster->stop_server(server);
  cluster->set_failure_domains({"a", "b", "c", "d", "e", "f"});
  for (size_t server = 0; server < 12; ++server) cluster->start_server(server);
  ASSERT_OK(verify_file());
  cluster->run_for(5s);
  ASSERT_TRUE(cluster->wait_for_full_replication());
  stop_rack(2);
  ASSERT_OK(verify_file());
}

TEST_F(StripePlacementTest, NearlyAllServersTakePartInARebuild) {
  constexpr size_t kServerCount = 44;
  start_cluster(kServerCount);
  save_batches(100);
  const StoredStripes stripes = read_stored_stripes(*cluster);
  const auto sources = std::make_shared<std::set<std::string>>();
  cluster->add_message_observer([sources](const MessageView& message) {
    if (message.source.starts_with("server") &&
        std::ranges::any_of(message.header.fragment_requests().requests(),
                            &wire::FragmentRequest::has_sum)) {
      sources->insert(message.destination);
    }
  });
  cluster->stop_server(5, StopMode::kPowerLoss);
  expect_rebuild(stripes);
  EXPECT_GE(sources->size(), kServerCount - 4);
}

class OverlappingSetRecoveryTest : public MetadataRecoveryTest {
 protected:
  OverlappingSetRecoveryTest()
      : MetadataRecoveryTest({.server_count = 18,
                              .client_count = 1,
                              .failure_domains = {"a", "b", "c", "d", "e", "f"},
                              .disk_counts = {2}}) {}
};

TEST_F(OverlappingSetRecoveryTest, BackupFromBeforeTheGrowthTo40DisksKeepsAllStripes) {
  save_file("old");
  cluster.run_for(3s);
  const auto holder = std::ranges::find_if(cluster.get_map().targets, [this](const auto& entry) {
    return cluster.get_disk(entry.first).get_image().metadata_files.contains("backup");
  });
  ASSERT_NE(holder, cluster.get_map().targets.end());
  const std::string backup = get_backup(holder->first);
  for (const size_t server : {18, 19}) cluster.start_server(server);
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  const std::string found_name = save_file("new", 2);
  ASSERT_GT(read_stored_stripes(cluster).rbegin()->first.set, 0);
  lose_store();
  ASSERT_OK(recover_from_file(backup));
  ASSERT_TRUE(cluster.wait_for_full_replication());
  save_file("recovered", 3);
  for (const size_t server : {0, 6, 12, 18}) cluster.stop_server(server, StopMode::kPowerLoss);
  ASSERT_OK(cluster.connect_client(0));
  ASSERT_OK(verify_file("old"));
  ASSERT_OK(verify_found_file(found_name, 2));
  ASSERT_OK(verify_file("recovered", 3));
}

}  // namespace
}  // namespace seamfs::simulation
