// Expected failures for "Space and redundancy" in docs/known-issues.md.

#include <sys/stat.h>

#include "scenarios/admin_scenario.h"
#include "scenarios/expected_failure.h"
#include "scenarios/small_disks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::simulation::small_disks {
namespace {

using Call = wire::NamespaceRequest;

ClusterOptions make_options(size_t server_count) {
  ClusterOptions options = make_small_disk_options(server_count, /*has_stripes=*/true);
  options.manager.stripes.spare_domain_count.reset();
  options.manager.trash_retention = 24h;
  return options;
}

uint64_t get_free_bytes(SimulatedCluster& cluster) {
  Call call;
  call.mutable_get_capacity();
  return execute_call(cluster, 0, call).value().free_bytes();
}

uint64_t count_stored_bytes(SimulatedCluster& cluster, TargetId begin, TargetId end) {
  uint64_t byte_count = 0;
  for (TargetId id = begin; id < end; ++id) {
    byte_count += cluster.get_store(id).get_space().stored_bytes;
  }
  return byte_count;
}

// Saves at least `byte_count` bytes in whole stripes.
Status save_survey(ScriptedFile& file, uint64_t byte_count) {
  constexpr uint64_t kWriteBytes = 512 * kKiB;
  const std::string bytes = make_bytes({0, kWriteBytes});
  for (uint64_t offset = 0; offset < byte_count; offset += kWriteBytes) {
    SEAMFS_RETURN_IF_ERROR(file.save(offset, bytes));
  }
  return {};
}

Status reserve_bytes(SimulatedCluster& cluster, const ScriptedFile& file, uint64_t byte_count) {
  Call call;
  call.set_inode(file.get_inode().id());
  encode_range({0, byte_count}, call.mutable_reserve()->mutable_range());
  SEAMFS_RETURN_IF_ERROR(execute_call(cluster, 0, call));
  return {};
}

// Saves a file of `byte_count` bytes, and moves it to the trash.
Status add_to_trash(SimulatedCluster& cluster, uint64_t byte_count) {
  ScriptedFile file(cluster, 0, "deleted");
  SEAMFS_RETURN_IF_ERROR(save_survey(file, byte_count));
  SEAMFS_RETURN_IF_ERROR(file.close());
  return start_client_call<void>(cluster, 0,
                                 [](Client& client, auto callback) {
                                   client.remove(kRootInode, "deleted", /*is_directory=*/false,
                                                 std::move(callback));
                                 })
      .wait_for_result();
}

// Fails the test on any other error.
bool has_enospc(const Status& status) {
  EXPECT_TRUE(status || status.error().code == ENOSPC) << status.error().message;
  return !status;
}

TEST(OpenSpaceTest, LargeServerIsRebuiltBesideFullSmallOnes) {
  SimulatedCluster cluster(make_options(8));
  for (TargetId id = 2; id < 8; ++id) cluster.get_disk(id).set_capacity(4 * kDiskBytes);
  ASSERT_OK(cluster.connect_clients());
  cluster.run_for(2s);
  ScriptedFile file(cluster, 0, "survey");
  const uint64_t free_bytes = get_free_bytes(cluster);
  ASSERT_OK(save_survey(file, free_bytes / 3));
  cluster.stop_server(7);
  cluster.run_for(10s);
  EXPECT_KNOWN_FAILURE(cluster.wait_for_full_replication(30s));
  EXPECT_GT(get_free_bytes(cluster), free_bytes / 4);
}

TEST(OpenSpaceTest, SecondServersOfRacksGetStoredData) {
  ClusterOptions options = make_options(4);
  options.failure_domains = {"rack-0", "rack-1", "rack-2", "rack-3"};
  SimulatedCluster cluster(options);
  ASSERT_OK(cluster.connect_clients());
  cluster.run_for(2s);
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_survey(file, get_free_bytes(cluster) * 92 / 100));
  for (const size_t index : {4, 5}) cluster.start_server(index);
  cluster.run_for(120s);
  // A new disk should store at least half as much as an old one.
  EXPECT_KNOWN_FAILURE(count_stored_bytes(cluster, 4, 6) >= count_stored_bytes(cluster, 0, 4) / 4);
}

TEST(OpenSpaceTest, ServerOfAFullRetiredSetIsRebuilt) {
  ClusterOptions options = make_options(4);
  options.failure_domains = {"rack-0", "rack-1", "rack-2", "rack-3"};
  options.disk_counts = {2, 2, 2, 2, 4, 4, 4, 4};
  SimulatedCluster cluster(options);
  ASSERT_OK(cluster.connect_clients());
  cluster.run_for(2s);
  ScriptedFile file(cluster, 0, "survey");
  const uint64_t survey_bytes = get_free_bytes(cluster) * 104 / 100;  // No disk keeps any weight.
  ASSERT_OK(save_survey(file, survey_bytes));
  for (size_t index = 4; index < 8; ++index) {
    cluster.start_server(index);
    cluster.run_for(100ms);
  }
  cluster.run_for(20s);
  // Server 4 has joined the old set before its retirement, so the lost server is in another rack.
  cluster.stop_server(3);
  cluster.run_for(10s);
  EXPECT_KNOWN_FAILURE(cluster.wait_for_full_replication(30s));
  EXPECT_GT(get_free_bytes(cluster), survey_bytes / 2);
}

TEST(OpenSpaceTest, SlowSurveyOfSingleRecordsFitsIntoItsReservation) {
  constexpr Duration kSurveyDuration = 60s;
  ClusterOptions options = make_options(8);
  // Each record becomes a stripe of its own, as it does beside a busy primary (S10).
  options.manager.stripes.min_stripe_bytes = kRecordBytes;
  SimulatedCluster cluster(options);
  ASSERT_OK(cluster.connect_clients());
  cluster.run_for(2s);
  ScriptedFile file(cluster, 0, "survey");
  const uint64_t record_count = get_free_bytes(cluster) * 9 / 10 / kRecordBytes;
  ASSERT_OK(reserve_bytes(cluster, file, record_count * kRecordBytes));
  Status status;
  for (uint64_t index = 0; status && index < record_count; ++index) {
    status = save_range(file, get_record_range(index));
    cluster.run_for(kSurveyDuration / record_count);
  }
  EXPECT_KNOWN_FAILURE(!has_enospc(status));
}

TEST(OpenSpaceTest, NewPrimaryMergesTheNarrowStripesOfItsPredecessor) {
  constexpr uint64_t kBaseOffset = 4 * kGiB;  // Where the spans are long.
  constexpr uint64_t kWriteBytes = 3 * kRecordBytes;
  constexpr uint64_t kFileBytes = 48 * kWriteBytes;
  SimulatedCluster cluster({.server_count = 16, .client_count = 1, .manager = {.group_count = 1}});
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  cluster.run_for(35s);  // The primary has scanned its group.
  for (uint64_t offset = kBaseOffset; offset < kBaseOffset + kFileBytes; offset += kWriteBytes) {
    ASSERT_OK(save_range(file, {offset, offset + kWriteBytes}));
  }
  ASSERT_GE(count_stored_bytes(cluster, 0, 16), 2 * kFileBytes);
  cluster.start_server(file.get_group(kBaseOffset).primary());
  cluster.run_for(100s);
  EXPECT_KNOWN_FAILURE(count_stored_bytes(cluster, 0, 16) < kFileBytes * 3 / 2);
}

TEST(OpenSpaceTest, NextSurveyGetsTheSpaceOfADeletedOne) {
  SimulatedCluster cluster(make_options(6));
  ASSERT_OK(cluster.connect_clients());
  cluster.run_for(2s);
  const uint64_t survey_bytes = get_free_bytes(cluster) * 9 / 10;
  ASSERT_OK(add_to_trash(cluster, survey_bytes));
  ScriptedFile file(cluster, 0, "survey");
  EXPECT_KNOWN_FAILURE(!has_enospc(save_survey(file, survey_bytes)));
}

TEST(OpenSpaceTest, TrashIsFreeSpaceWhileAServerIsDown) {
  SimulatedCluster cluster(make_options(7));
  ASSERT_OK(cluster.connect_clients());
  cluster.stop_server(6);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  const ScriptedFile survey(cluster, 0, "survey");
  ASSERT_OK(reserve_bytes(cluster, survey, get_free_bytes(cluster) / 2));
  ASSERT_OK(add_to_trash(cluster, get_free_bytes(cluster) * 7 / 10));
  cluster.run_for(15s);
  ScriptedFile file(cluster, 0, "new");
  EXPECT_KNOWN_FAILURE(!has_enospc(save_survey(file, get_free_bytes(cluster) / 2)));
}

TEST(OpenSpaceTest, OverwritesBesideOneFullDiskStallNoSurvey) {
  ClusterOptions options = make_options(4);
  options.client_count = 2;
  SimulatedCluster cluster(options);
  for (TargetId id = 1; id < 4; ++id) cluster.get_disk(id).set_capacity(4 * kDiskBytes);
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile old_file(cluster, 1, "old");
  ASSERT_OK(save_survey(old_file, 3 * kDiskBytes / 2));
  cluster.run_for(5s);
  ASSERT_EQ(cluster.get_map().stripe_sets.at(0).members(0).weight(), 0);

  ScriptedFile survey(cluster, 0, "survey");
  bool is_stalled = false;
  for (uint64_t index = 0; index < 20 && !is_stalled; ++index) {
    ASSERT_OK(write_range(survey, get_batch_range(index)));
    const auto sync = survey.start_sync();
    for (uint64_t step = 0; step == 0 || (step < 20 && !sync.is_finished()); ++step) {
      const uint64_t offset = index * kMiB + step * 40 * kKiB;
      ASSERT_OK(save_range(old_file, {offset, offset + 240}, 2));
      cluster.run_for(500ms);
    }
    is_stalled = !sync.is_finished() || has_enospc(sync.wait_for_result());
  }
  EXPECT_KNOWN_FAILURE(!is_stalled);
}

TEST(OpenSpaceTest, WriteThatDirectlyFollowsAnOpenObeysTheQuota) {
  AdminScenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  const InodeId directory = scenario.create_entry(kRootInode, "team", S_IFDIR).value().id();
  Call call = AdminScenario::make_call(directory);
  call.mutable_set_quota()->set_max_bytes(kMiB);
  ASSERT_EQ(scenario.get_error(call, AdminScenario::kAdmin), 0);
  const wire::Inode inode = scenario.create_entry(directory, "small", S_IFREG).value();
  ScriptedFile large_file(cluster, 0, scenario.create_entry(directory, "large", S_IFREG).value());
  ASSERT_OK(save_range(large_file, {0, 2 * kMiB}));
  ASSERT_OK(large_file.close());

  int accepted_count = 0;
  for (uint64_t index = 0; index < 10; ++index) {
    cluster.run_for(3s);
    // The map that follows the open reaches the servers after the write.
    for (size_t server = 0; server < cluster.get_server_count(); ++server) {
      cluster.get_fabric().stall_connections(get_manager_name(cluster.find_leader().value()),
                                             get_server_name(server), 20ms);
    }
    ScriptedFile file(cluster, 1, inode);
    const int error_code = get_error_code(write_range(file, {index * kKiB, (index + 1) * kKiB}));
    ASSERT_TRUE(error_code == 0 || error_code == EDQUOT) << "error_code=" << error_code;
    if (error_code == 0) ++accepted_count;
    ASSERT_OK(file.close());
  }
  EXPECT_KNOWN_FAILURE(accepted_count == 0);
}

}  // namespace
}  // namespace seamfs::simulation::small_disks
