// Collection of unreferenced stripes (S5), and the cleaner (S6).
#include "scenarios/scenario.h"
#include "server/fragments/service/fragment_chunks.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kBatchBytes = 4 * kKiB;
constexpr ByteRange kBatch{0, kBatchBytes};
constexpr ByteRange kFirstHalf{0, kBatchBytes / 2};
constexpr ByteRange kSmallRange{3000, 3100};
constexpr size_t kServerCount = 8;

// A file of stripes with 2 + 2 fragments.
struct CollectionScenario {
  explicit CollectionScenario(CollectionOptions collection = {50ms, 10ms})
      : cluster({.server_count = kServerCount,
                 .manager = {.group_count = 2,
                             .stripes = {.is_enabled = true,
                                         .parity_count = 2,
                                         .max_data_count = 2,
                                         .min_stripe_bytes = kKiB,
                                         .min_fragment_bytes = kKiB}},
                 .server = {.collection = collection}}) {}

  size_t count_stripes() { return read_stored_stripes(cluster).size(); }

  uint64_t sum_statistic(uint64_t (wire::TargetStatistics::*get_value)() const) {
    const wire::ClusterStatus status = administrator.get_status();
    uint64_t sum = 0;
    for (const auto& [id, statistics] : status.target_statistics()) {
      sum += (statistics.*get_value)();
    }
    return sum;
  }

  Status verify_uncached(ByteRange range, uint64_t version = 1) {
    SEAMFS_RETURN_IF_ERROR(cluster.connect_client(2));
    ScriptedFile reader(cluster, 2, file_name);
    return verify_range(reader, range, version);
  }

  // Returns a file whose first chunk's primary is not the coordinator.
  std::string select_file() {
    for (std::string name = "survey";; name += "+") {
      const ScriptedFile candidate(cluster, 0, name);
      if (candidate.get_group(0).primary() != cluster.get_map().stripe_sets.at(0).coordinator()) {
        return name;
      }
    }
  }

  HoldId hold_flushes() {
    return fabric.hold_messages([](const MessageView& message) {
      return std::ranges::any_of(message.header.client_batch().requests(),
                                 &wire::DataRequest::has_flush);
    });
  }

  HoldId hold_replication() {
    return fabric.hold_messages([this](const MessageView& message) {
      return message.source == get_server_name(primary) &&
             message.destination.starts_with("server") && !message.header.has_fragment_requests() &&
             !message.header.has_fragment_responses();
    });
  }

  // Returns when the cleaner has copied the second half of a stripe, and has replaced nothing.
  HoldId hold_replacement() {
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return std::ranges::any_of(message.header.fragment_requests().requests(),
                                 &wire::FragmentRequest::has_replace);
    });
    EXPECT_TRUE(save_range(file, kBatch) && save_range(file, kFirstHalf, 2));
    EXPECT_TRUE(cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
    return hold;
  }

  PendingCall<void> start_save(ScriptedFile& writer, ByteRange range, uint64_t version,
                               Duration duration) {
    EXPECT_TRUE(write_range(writer, range, version));
    auto sync = writer.start_sync();
    cluster.run_for(duration);
    return sync;
  }

  // Saves a stripe of which the manager does not hear. Then all members of its group stop, and the
  // first three restart with disks that lack the reference.
  void roll_back_three_members() {
    ASSERT_OK(save_range(file, kSmallRange, 2));
    cluster.run_for(7s);
    const std::array images{cluster.get_disk(group.targets(0)).get_image(),
                            cluster.get_disk(group.targets(1)).get_image(),
                            cluster.get_disk(group.targets(2)).get_image()};
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return message.header.manager_request().has_group_report();
    });
    ASSERT_OK(save_range(file, kBatch));
    cluster.run_for(400ms);
    for (const TargetId target : group.targets()) cluster.stop_server(target);
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
    fabric.release_messages(hold);
    for (const int index : {0, 1, 2}) {
      cluster.get_disk(group.targets(index)).restore_image(images.at(index));
      cluster.start_server(group.targets(index));
    }
    cluster.run_for(20s);
  }

  // Truncates a stripe away. Before it is collected, its group restarts without the fourth member.
  void retain_dead_stripe() {
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return std::ranges::any_of(message.header.fragment_requests().requests(),
                                 &wire::FragmentRequest::has_close);
    });
    ASSERT_OK(save_range(file, kBatch));
    ASSERT_OK(file.truncate(0));
    cluster.stop_server(group.targets(3));
    for (const int index : {0, 1, 2}) cluster.start_server(group.targets(index));
    cluster.run_for(10s);
    fabric.release_messages(hold);
    cluster.run_for(90s);
  }

  SimulatedCluster cluster;
  Fabric& fabric = cluster.get_fabric();
  ClusterOperator administrator{cluster};
  const Status connection_status = cluster.connect_clients();
  const std::string file_name = select_file();
  ScriptedFile file{cluster, 0, file_name};
  const wire::Group group = file.get_group(0);
  const TargetId primary = group.primary();
};

// Each function below returns whether the saved data has survived.

bool run_late_flush(CollectionScenario& scenario, bool has_failover) {
  const HoldId hold = scenario.hold_flushes();
  const auto sync = scenario.start_save(scenario.file, kBatch, 1, 500ms);
  EXPECT_EQ(scenario.count_stripes(), 0);
  if (has_failover) scenario.cluster.start_server(scenario.primary);
  scenario.fabric.release_messages(hold);
  EXPECT_TRUE(sync.wait_for_result());
  return scenario.verify_uncached(kBatch).has_value();
}

bool run_close_at_replaced_primary(CollectionScenario& scenario) {
  scenario.fabric.hold_messages([&](const MessageView& message) {
    return message.source == get_server_name(scenario.primary) &&
           message.destination.starts_with("manager");
  });
  const HoldId maps = scenario.fabric.hold_messages([&](const MessageView& message) {
    return message.source.starts_with("manager") && message.destination.starts_with("server") &&
           scenario.file.get_group(0).primary() != scenario.primary;
  });
  // The writer keeps its lease, and has dirty bytes when it learns of the new primary.
  while (scenario.file.get_group(0).primary() == scenario.primary) {
    if (!write_range(scenario.file, kBatch, 2)) return false;
    scenario.cluster.run_for(1ms);
  }
  const HoldId flushes = scenario.hold_flushes();
  scenario.cluster.run_for(2ms);
  const auto sync = scenario.file.start_sync();
  scenario.cluster.run_for(300ms);
  scenario.fabric.release_messages(maps);
  scenario.fabric.release_messages(flushes);
  EXPECT_TRUE(sync.wait_for_result());
  return scenario.verify_uncached(kBatch, 2).has_value();
}

bool run_uncommitted_overwrite(CollectionScenario& scenario) {
  EXPECT_TRUE(save_range(scenario.file, kBatch));
  scenario.hold_replication();
  EXPECT_FALSE(scenario.start_save(scenario.file, kBatch, 2, 300ms).is_finished());
  scenario.cluster.stop_client(0);
  scenario.cluster.stop_server(scenario.primary);
  return scenario.verify_uncached(kBatch).has_value();
}

bool run_overwrite_in_one_group(CollectionScenario& scenario) {
  EXPECT_TRUE(save_range(scenario.file, {kChunkBytes - 100, kChunkBytes + kBatchBytes}));
  EXPECT_TRUE(save_range(scenario.file, {kChunkBytes - 100, kChunkBytes}, 2));
  scenario.cluster.run_for(1s);
  return scenario.verify_uncached({kChunkBytes, kChunkBytes + kBatchBytes}).has_value();
}

bool run_recovery_without_newest_disk(CollectionScenario& scenario) {
  scenario.roll_back_three_members();
  EXPECT_TRUE(scenario.verify_uncached(kSmallRange, 2));
  return scenario.count_stripes() == 1;
}

bool run_accepted_loss(CollectionScenario& scenario) {
  EXPECT_TRUE(save_range(scenario.file, kBatch));
  for (const TargetId target : scenario.group.targets()) {
    scenario.cluster.stop_server(target);
    scenario.cluster.get_disk(target).restore_image({});
    scenario.cluster.start_server(target);
  }
  scenario.cluster.run_for(10s);
  EXPECT_TRUE(scenario.administrator.accept_loss());
  scenario.cluster.run_for(10s);
  return scenario.count_stripes() == 1;
}

bool run_overwrite_before_replacement(CollectionScenario& scenario) {
  const HoldId hold = scenario.hold_replacement();
  constexpr ByteRange kStripedRange{3200, 3200 + 2 * kKiB};
  EXPECT_TRUE(save_range(scenario.file, kSmallRange, 3));
  EXPECT_TRUE(save_range(scenario.file, kStripedRange, 3));
  scenario.fabric.release_messages(hold);
  scenario.cluster.run_for(1s);
  return scenario.verify_uncached(kSmallRange, 3) && scenario.verify_uncached(kStripedRange, 3);
}

// The replacement arrives between two uncommitted writes.
bool run_overwrite_during_replacement(CollectionScenario& scenario) {
  constexpr ByteRange kOtherRange{512 * kKiB, 512 * kKiB + 100};
  ScriptedFile other_writer(scenario.cluster, 1, scenario.file_name);
  EXPECT_TRUE(save_range(other_writer, kOtherRange));
  const HoldId replacement = scenario.hold_replacement();
  const HoldId replication = scenario.hold_replication();
  scenario.start_save(other_writer, kOtherRange, 2, 20ms);
  scenario.fabric.release_messages(replacement);
  scenario.cluster.run_for(20ms);
  const auto sync = scenario.start_save(scenario.file, kSmallRange, 3, 20ms);
  scenario.fabric.release_messages(replication);
  EXPECT_TRUE(sync.wait_for_result());
  scenario.cluster.run_for(1s);
  return scenario.verify_uncached(kSmallRange, 3).has_value();
}

bool run_recovery_with_corrupt_manifests(CollectionScenario& scenario) {
  scenario.roll_back_three_members();
  SimulatedCluster& cluster = scenario.cluster;
  cluster.run_for(70s);
  const auto [address, stored] = *read_stored_stripes(cluster).begin();
  // Only the first fragment remains, with an invalid manifest.
  ExtentList extents = stored.front().data->extents;
  extents.back() = copy_to_extents(kManifestPosition, std::as_bytes(std::span("x"))).front();
  for (const StoredFragment& fragment : stored) {
    const Mutation mutation = fragments::make_fragment_mutation(
        address, fragment.data->version.epoch, fragment.shape, std::exchange(extents, {}));
    cluster.get_target(fragment.holder).node.get_runtime().run_exclusive([&] {
      cluster.get_store(fragment.holder).append(mutation, [] {});
    });
  }
  scenario.cluster.run_for(20s);
  return scenario.count_stripes() == 1;
}

// Returns whether the primary refuses the Close, whose sender cannot know of a loss in the new
// epoch.
bool run_close_across_group_epochs(CollectionScenario& scenario) {
  SimulatedCluster& cluster = scenario.cluster;
  const HoldId hold = scenario.fabric.hold_messages([&](const MessageView& message) {
    const auto is_sender = [&](TargetId target) {
      return message.source == get_server_name(target);
    };
    return std::ranges::none_of(scenario.group.targets(), is_sender) &&
           std::ranges::any_of(message.header.fragment_requests().requests(),
                               &wire::FragmentRequest::has_close);
  });
  EXPECT_TRUE(save_range(scenario.file, kBatch));
  EXPECT_TRUE(cluster.run_until([&] { return scenario.fabric.get_held_count(hold) > 0; }));
  const auto is_answered = std::make_shared<bool>();
  cluster.start_server(
      scenario.group.targets(scenario.group.targets(0) == scenario.primary ? 1 : 0));
  cluster.run_for(2s);
  EXPECT_GT(scenario.file.get_group(0).epoch(), scenario.group.epoch());
  EXPECT_EQ(scenario.file.get_group(0).primary(), scenario.primary);
  scenario.fabric.hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.fragment_requests().requests(),
                               &wire::FragmentRequest::has_maintain);
  });
  cluster.add_message_observer([is_answered](const MessageView& message) {
    for (const auto& response : message.header.fragment_responses().responses()) {
      *is_answered |= std::ranges::any_of(response.extents(), &wire::Extent::has_reference);
    }
  });
  scenario.fabric.release_messages(hold);
  cluster.run_for(500ms);
  return !*is_answered;
}

void expect_rule_is_needed(const std::string& rule,
                           const std::function<bool(CollectionScenario&)>& run_scenario) {
  EXPECT_TRUE(run_scenario(*std::make_unique<CollectionScenario>()));
  const DisabledRule disabled_rule(rule);
  EXPECT_FALSE(run_scenario(*std::make_unique<CollectionScenario>()));
}

TEST(StripeCollectionTest, RefusesReferencesToCollectedStripe) {
  expect_rule_is_needed(
      "S5.close", [](auto& scenario) { return run_late_flush(scenario, /*has_failover=*/false); });
}

TEST(StripeCollectionTest, RefusesReferencesToCollectedStripeAfterFailover) {
  expect_rule_is_needed("S5.failover", [](auto& scenario) {
    return run_late_flush(scenario, /*has_failover=*/true);
  });
}

TEST(StripeCollectionTest, PrimaryWithOlderMapThanWriterDoesNotClose) {
  expect_rule_is_needed("S5.revision", run_close_at_replaced_primary);
}

TEST(StripeCollectionTest, KeepsStripeUntilItsOverwriteIsCommitted) {
  expect_rule_is_needed("S5.commit", run_uncommitted_overwrite);
}

TEST(StripeCollectionTest, CommitAndGapRulesSufficeWithoutTheCheckOfBackups) {
  const DisabledRule disabled_rule("S5.backups");
  EXPECT_TRUE(run_uncommitted_overwrite(*std::make_unique<CollectionScenario>()));
  EXPECT_TRUE(run_recovery_without_newest_disk(*std::make_unique<CollectionScenario>()));
}

TEST(StripeCollectionTest, KeepsStripeThatAnotherGroupRefersTo) {
  expect_rule_is_needed("S5.all_groups", run_overwrite_in_one_group);
}

TEST(StripeCollectionTest, KeepsStripeThatAbsentDiskMayReferTo) {
  expect_rule_is_needed("S5.gap", run_recovery_without_newest_disk);
}

TEST(StripeCollectionTest, CollectsOverwrittenStripesAfterAFullStopWithAnEmptyDisk) {
  expect_rule_is_needed("S5.overwritten", [](CollectionScenario& scenario) {
    SimulatedCluster& cluster = scenario.cluster;
    EXPECT_TRUE(save_range(scenario.file, kBatch));
    EXPECT_TRUE(save_range(scenario.file, {kBatchBytes, 2 * kBatchBytes}));
    for (size_t server = 0; server < kServerCount; ++server) cluster.stop_server(server);
    cluster.get_disk(scenario.group.targets(2)).restore_image({});
    for (size_t server = 0; server < kServerCount; ++server) cluster.start_server(server);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.wait_for_full_replication());
    EXPECT_TRUE(save_range(scenario.file, kBatch, 2) && scenario.file.truncate(kBatchBytes));
    cluster.run_for(5s);
    EXPECT_TRUE(scenario.verify_uncached(kBatch, 2));
    return scenario.count_stripes() == 1;
  });
}

TEST(StripeCollectionTest, KeepsStripeOfAnAbsentDiskUntilItsLastByteIsOverwritten) {
  CollectionScenario scenario;
  scenario.roll_back_three_members();
  const stripe::StripeAddress address = read_stored_stripes(scenario.cluster).begin()->first;
  const auto is_kept_after_write = [&](ByteRange range) {
    EXPECT_TRUE(save_range(scenario.file, range, 3));
    scenario.cluster.run_for(5s);
    return read_stored_stripes(scenario.cluster).contains(address);
  };
  EXPECT_TRUE(is_kept_after_write({0, kBatchBytes - 1}));
  EXPECT_TRUE(is_kept_after_write({kBatchBytes, kBatchBytes + 100}));
  EXPECT_FALSE(is_kept_after_write({kBatchBytes - 1, kBatchBytes}));
}

TEST(StripeCollectionTest, KeepsStripeWithoutManifestThatAbsentDiskMayReferTo) {
  expect_rule_is_needed("S5.search", run_recovery_with_corrupt_manifests);
}

TEST(StripeCollectionTest, PrimaryRefusesCloseFromAnotherGroupEpoch) {
  expect_rule_is_needed("S5.group_epoch", run_close_across_group_epochs);
}

TEST(StripeCollectionTest, KeepsStripesOfGroupWithAcceptedLoss) {
  expect_rule_is_needed("S5.loss", run_accepted_loss);
}

TEST(StripeCollectionTest, CleanerPreservesOverwriteBeforeReplacement) {
  expect_rule_is_needed("S6.current", run_overwrite_before_replacement);
}

TEST(StripeCollectionTest, CleanerPreservesOverwriteDuringReplacement) {
  CollectionScenario scenario;
  EXPECT_TRUE(run_overwrite_during_replacement(scenario));
}

TEST(StripeCollectionTest, TruncateReleasesStripesOfAcceptedLoss) {
  CollectionScenario scenario;
  ASSERT_TRUE(run_accepted_loss(scenario));
  ASSERT_OK(scenario.file.truncate(0));
  scenario.cluster.run_for(2s);
  EXPECT_EQ(scenario.count_stripes(), 0);
}

TEST(StripeCollectionTest, ContinuesWhenAbsentDiskReturnsOrItsLossIsAccepted) {
  for (const bool disk_returns : {true, false}) {
    CollectionScenario scenario;
    scenario.retain_dead_stripe();
    ASSERT_EQ(scenario.count_stripes(), 1);
    EXPECT_GT(scenario.sum_statistic(&wire::TargetStatistics::retained_stripes_total), 0);
    if (disk_returns) {
      scenario.cluster.start_server(scenario.group.targets(3));
    } else {
      ASSERT_TRUE(scenario.administrator.accept_loss());
    }
    scenario.cluster.run_for(10s);
    EXPECT_EQ(scenario.count_stripes(), 0) << "disk_returns=" << disk_returns;
  }
}

TEST(StripeCollectionTest, DeletesCorruptLeftoverAlthoughADiskIsAbsent) {
  CollectionScenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  scenario.retain_dead_stripe();
  ASSERT_EQ(scenario.count_stripes(), 1);
  const auto [address, stored] = *read_stored_stripes(cluster).begin();
  for (size_t index = 1; index < stored.size(); ++index) {
    const TargetId holder = stored[index].holder;
    cluster.get_target(holder).node.get_runtime().run_exclusive([&] {
      cluster.get_store(holder).append(fragments::make_fragment_mutation(address, 0, {}, {}),
                                       [] {});
    });
  }
  cluster.run_for(70s);
  ASSERT_EQ(scenario.count_stripes(), 1);
  for (int count = 0; count < 20; ++count)
    ASSERT_TRUE(cluster.get_disk(stored[0].holder).corrupt_payload());
  wire::ManagerRequest request;
  request.mutable_start_scrub();
  cluster.send_admin_request(request);
  cluster.run_for(20s);
  EXPECT_GT(scenario.sum_statistic(&wire::TargetStatistics::corrupt_chunks_total), 0);
  EXPECT_EQ(scenario.sum_statistic(&wire::TargetStatistics::corrupt_fragments), 0);
  EXPECT_EQ(scenario.sum_statistic(&wire::TargetStatistics::damaged_segments), 0);
}

// No new stripe may depend on three empty directories, because mounting the disks hides them.
TEST(StripeCollectionTest, MountingMissingDisksLosesNothingThatWasWrittenMeanwhile) {
  CollectionScenario scenario;
  const auto get_batch = [](uint64_t index) {
    return ByteRange{index * kBatchBytes, (index + 1) * kBatchBytes};
  };
  std::map<TargetId, DiskImage> disks;
  for (TargetId target = 0; disks.size() < 3; ++target) {
    if (target == scenario.primary) continue;
    scenario.cluster.stop_server(target);
    disks[target] = scenario.cluster.get_disk(target).get_image();
    scenario.cluster.get_disk(target).restore_image({});
    scenario.cluster.start_server(target);
  }
  scenario.cluster.run_for(10s);
  for (uint64_t index = 0; index < 40; ++index)
    ASSERT_OK(save_range(scenario.file, get_batch(index)));
  ASSERT_TRUE(scenario.administrator.get_status().degraded_stripe_sets().at(0).has_loss());
  for (const auto& [target, disk] : disks) {
    scenario.cluster.stop_server(target);
    scenario.cluster.get_disk(target).restore_image(disk);
    scenario.cluster.start_server(target);
  }
  ASSERT_TRUE(scenario.cluster.wait_for_full_replication());
  ASSERT_OK(scenario.verify_uncached({0, get_batch(40).begin}));
  scenario.cluster.run_for(2s);  // A writer that found no set stays inline for a second.
  ASSERT_OK(save_range(scenario.file, get_batch(40)));
  EXPECT_EQ(scenario.count_stripes(), 1);
}

TEST(StripeCollectionTest, ChecksLiveStripesSlowlyAndFindsGarbageAmongThemSoon) {
  constexpr uint64_t kStripeCount = 3000;
  constexpr uint64_t kLiveCount = 2000;
  CollectionScenario scenario{CollectionOptions()};
  const auto start_time = scenario.cluster.get_time();
  for (uint64_t index = 0; index < kStripeCount; ++index) {
    ASSERT_OK(save_range(scenario.file, {index * kBatchBytes, (index + 1) * kBatchBytes}));
  }
  scenario.cluster.run_for(30s);
  EXPECT_LE(scenario.sum_statistic(&wire::TargetStatistics::checked_stripes_total),
            48 * scenario.sum_statistic(&wire::TargetStatistics::collected_stripes_total) +
                (scenario.cluster.get_time() - start_time) / 100ms + 32);
  EXPECT_EQ(scenario.sum_statistic(&wire::TargetStatistics::rewritten_stripe_bytes_total), 0);
  ASSERT_OK(scenario.file.truncate(kLiveCount * kBatchBytes));
  scenario.cluster.run_for(15s);
  EXPECT_EQ(scenario.count_stripes(), kLiveCount);
  ASSERT_OK(scenario.verify_uncached({0, kLiveCount * kBatchBytes}));
}

TEST(StripeCollectionTest, ConcurrentReplacementsInOneChunkAllSucceed) {
  CollectionScenario scenario({3s, 10ms});
  size_t error_count = 0;
  for (uint64_t offset = 0; offset < 12 * kBatchBytes; offset += kBatchBytes) {
    ASSERT_OK(save_range(scenario.file, {offset, offset + kBatchBytes}));
    ASSERT_OK(save_range(scenario.file, {offset, offset + kFirstHalf.end}));
  }
  scenario.cluster.add_message_observer([&](const MessageView& message) {
    error_count += std::ranges::count_if(message.header.fragment_responses().responses(),
                                         &wire::FragmentResponse::has_error);
  });
  scenario.cluster.run_for(20s);
  EXPECT_EQ(error_count, 0);
  EXPECT_EQ(scenario.sum_statistic(&wire::TargetStatistics::rewritten_stripe_bytes_total),
            6 * kBatchBytes);
  ASSERT_OK(scenario.verify_uncached({0, 12 * kBatchBytes}));
}

TEST(StripeCollectionTest, RewritesOnlyTheLiveBytes) {
  CollectionScenario scenario;
  scenario.fabric.release_messages(scenario.hold_replacement());
  scenario.cluster.run_for(2s);
  EXPECT_EQ(scenario.sum_statistic(&wire::TargetStatistics::rewritten_stripe_bytes_total),
            kBatchBytes / 2);
  EXPECT_EQ(scenario.sum_statistic(&wire::TargetStatistics::collected_stripe_bytes_total),
            kBatchBytes);
  ASSERT_OK(scenario.verify_uncached(kFirstHalf, 2));
  ASSERT_OK(scenario.verify_uncached({kFirstHalf.end, kBatchBytes}));
  ASSERT_OK(check_replicas(scenario.cluster));
}

}  // namespace
}  // namespace seamfs::simulation
