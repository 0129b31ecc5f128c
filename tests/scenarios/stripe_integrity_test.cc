// Each test checks one rule of repair, and that the outcome is wrong without that rule.
#include "scenarios/stripe_repair_fixture.h"
#include "server/fragments/fragment_context.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::simulation {
namespace {

class StripeIntegrityTest : public StripeRepairTest, public testing::WithParamInterface<bool> {
 protected:
  StripeIntegrityTest() {
    disk_options.store.scrub_interval = disk_options.store.audit_interval = 1000h;
  }

  static bool has_rule() { return GetParam(); }
  void select_rule(const char* name) { rule_.emplace(has_rule() ? "" : name); }

  // Returns the only stripe, with its fragments in the order of their indexes.
  std::pair<stripe::StripeAddress, std::vector<StoredFragment>> read_stripe() {
    const StoredStripes stripes = read_stored_stripes(*cluster);
    EXPECT_EQ(stripes.size(), 1);
    std::vector<StoredFragment> fragments = stripes.begin()->second;
    std::ranges::sort(fragments, {}, [](const auto& fragment) { return fragment.shape.index; });
    return {stripes.begin()->first, fragments};
  }

  TargetId find_other_target(const std::vector<StoredFragment>& fragments) {
    TargetId target = 0;
    while (std::ranges::count(fragments, target, &StoredFragment::holder) > 0) ++target;
    return target;
  }

  void corrupt_extent(const StoredFragment& fragment, size_t index) {
    ASSERT_TRUE(
        cluster->get_disk(fragment.holder).corrupt_extent(fragment.data->extents.at(index).data));
  }

  // Gives two holders of a new stripe blank disks, and two old ones. Returns the removed disks.
  std::map<TargetId, DiskImage> hide_stripe(uint64_t older_batch_count = 0) {
    start_cluster(6, older_batch_count);
    std::map<TargetId, DiskImage> old_disks;
    for (TargetId target = 0; target < 6; ++target) {
      old_disks[target] = cluster->get_disk(target).get_image();
    }
    EXPECT_TRUE(save_range(*file, {file_size, file_size + kBatchBytes}));
    file_size += kBatchBytes;
    cluster->run_for(7s);
    // A resent fragment leaves a duplicate, whose holder would be a fifth replaced disk.
    EXPECT_TRUE(cluster->run_until(
        [&] { return read_stored_stripes(*cluster).rbegin()->second.size() == 4; }));
    const auto [address, fragments] = *read_stored_stripes(*cluster).rbegin();
    const HoldId hold = cluster->get_fabric().hold_messages(
        [](const MessageView& message) { return message.header.has_fragment_requests(); });
    for (size_t index = 0; index < kManagerCount; ++index) cluster->start_manager(index);
    std::map<TargetId, DiskImage> removed_disks;
    for (const auto& [holder, shape, data] : fragments) {
      removed_disks[holder] = swap_disk(holder, shape.index < 2 ? DiskImage() : old_disks[holder]);
      cluster->run_for(8s);  // The groups recover.
    }
    cluster->get_fabric().release_messages(hold);
    cluster->run_for(10s);
    return removed_disks;
  }

  // Runs `accept-loss` `acceptance_count` times while the disks with the last write are absent.
  void return_disks_after_accepted_loss(int acceptance_count, Duration interval = 60s,
                                        bool has_restart = false) {
    constexpr ByteRange kNewRange{kBatchBytes, kBatchBytes + 100};
    start_cluster(5, /*batch_count=*/1);
    const auto targets = file->get_group(0).targets();
    cluster->stop_server(targets[2]);
    ASSERT_OK(save_range(*file, kNewRange));
    cluster->run_for(7s);
    for (const int index : {0, 1}) cluster->stop_server(targets[index]);
    cluster->start_server(targets[2]);
    cluster->run_for(15s);
    for (int index = 0; index < acceptance_count; ++index) {
      if (index > 0) cluster->run_for(interval);
      ASSERT_TRUE(administrator->accept_loss());
    }
    cluster->run_for(60s);  // The stopped servers are out, so the stripe is too wide.
    for (ServerId server = 0; has_restart && server < 5; ++server) {
      if (server == targets[0] || server == targets[1]) continue;
      if (server == targets[2]) {
        swap_disk(server);
      } else {
        cluster->start_server(server);
      }
      cluster->run_for(10s);
    }
    for (const int index : {0, 1}) cluster->start_server(targets[index]);
    cluster->run_for(10s);
    ASSERT_TRUE(administrator->accept_loss());
    ASSERT_TRUE(cluster->wait_for_full_replication());
    administrator->salvage_files();
    file_size = kNewRange.end;
  }

  // Stops parity_count + 1 of 9 servers, each of which has a fragment of the only stripe.
  void lose_full_width_stripe() {
    start_cluster(9, /*batch_count=*/0, /*data_count=*/6);
    file_size = 6 * kKiB;
    ASSERT_OK(save_range(*file, {0, file_size}));
    const auto [address, fragments] = read_stripe();
    ASSERT_EQ(fragments.size(), 9);
    const HoldId hold = cluster->get_fabric().hold_messages(
        [](const MessageView& message) { return message.header.has_fragment_requests(); });
    for (ServerId server = 0; server <= fragments[0].shape.parity_count; ++server) {
      cluster->stop_server(server);
      cluster->run_for(40s);  // The groups recover.
    }
    cluster->get_fabric().release_messages(hold);
    cluster->run_for(30s);
    ASSERT_TRUE(reports_loss());
  }

  bool is_set_member(TargetId target) {
    return std::ranges::any_of(cluster->get_map().stripe_sets, [target](const auto& entry) {
      return std::ranges::count(entry.second.members(), target, &wire::StripeSet::Member::target) >
             0;
    });
  }

  // Accepts the loss of a group's 3 servers and of a fourth, and then restarts one of the 3. With
  // `has_drain`, a fifth server is drained before that, and stopped if its drain completes.
  void return_disk_after_group_loss(bool has_drain) {
    start_cluster(9, /*batch_count=*/0, /*data_count=*/6);
    file_size = 6 * kKiB;
    ASSERT_OK(save_range(*file, {0, file_size}));
    cluster->run_for(7s);
    const auto targets = file->get_group(0).targets();
    std::vector<ServerId> other_servers;
    for (ServerId server = 0; server < 9; ++server) {
      if (std::ranges::count(targets, server) == 0) other_servers.push_back(server);
    }
    for (const TargetId target : targets) cluster->stop_server(target);
    cluster->run_for(60s);
    for (int index = 0; index < 2; ++index) {  // For the groups, and then for the stripe set.
      ASSERT_TRUE(administrator->accept_loss());
      cluster->run_for(30s);
    }
    if (has_drain) drain_server(other_servers.back());
    cluster->run_for(60s);
    if (!is_set_member(other_servers.back())) cluster->stop_server(other_servers.back());
    cluster->start_server(targets[0]);
    cluster->run_for(30s);
    ASSERT_TRUE(administrator->accept_loss());
    cluster->run_for(30s);
    administrator->salvage_files();
  }

  void run_scrub() {
    wire::ManagerRequest request;
    request.mutable_start_scrub();
    cluster->send_admin_request(request);
    cluster->run_for(10s);
  }

  HoldId hold_requests(wire::FragmentRequest::BodyCase body) {
    return cluster->get_fabric().hold_messages([body](const MessageView& message) {
      return std::ranges::count(message.header.fragment_requests().requests(), body,
                                &wire::FragmentRequest::body_case) > 0;
    });
  }

  bool reports_loss() {
    const wire::ClusterStatus status = administrator->get_status();
    return std::ranges::any_of(status.degraded_stripe_sets(), &wire::DegradedStripeSet::has_loss);
  }

 private:
  std::optional<DisabledRule> rule_;
};

INSTANTIATE_TEST_SUITE_P(Rule, StripeIntegrityTest, testing::Bool());

TEST_P(StripeIntegrityTest, KeepsTheIntactOneOfTwoCopies) {
  select_rule("S4.verify");
  cache_bytes = kMiB;
  start_cluster(6, /*batch_count=*/1);
  const auto [address, fragments] = read_stripe();
  const auto kept_holder = std::make_shared<std::optional<TargetId>>();
  const HoldId hold =
      cluster->get_fabric().hold_messages([kept_holder](const MessageView& message) {
        for (const auto& request : message.header.fragment_requests().requests()) {
          if (request.has_delete_duplicate())
            *kept_holder = request.delete_duplicate().kept_holder();
        }
        return kept_holder->has_value();
      });
  copy_fragment(address, fragments[0], find_other_target(fragments));
  ASSERT_TRUE(cluster->run_until([&] { return kept_holder->has_value(); }));
  ASSERT_TRUE(cluster->get_disk(**kept_holder).corrupt_extent(fragments[0].data->extents[0].data));
  cluster->get_fabric().release_messages(hold);
  cluster->run_for(5s);
  EXPECT_EQ(read_stripe().second.size(), 4);
  EXPECT_EQ(count_fragments(**kept_holder), has_rule() ? 0 : 1);
}

TEST_P(StripeIntegrityTest, TwoHoldersDoNotDeleteInFavorOfEachOther) {
  select_rule("S4.pending_deletion");
  start_cluster(6, /*batch_count=*/1);
  cluster->run_for(70s);
  const auto [address, fragments] = read_stripe();
  const std::array holders{fragments[0].holder, find_other_target(fragments)};
  copy_fragment(address, fragments[0], holders[1]);
  Fabric& fabric = cluster->get_fabric();
  // Both deletions are pending before either check arrives, and until both checks have replied.
  const std::set names{get_server_name(holders[0]), get_server_name(holders[1])};
  std::set<std::string> requesters;
  std::set<std::string> responders;
  const auto is_between_holders = [&](const MessageView& message) {
    return names.contains(message.source) && names.contains(message.destination);
  };
  const HoldId requests = fabric.hold_messages([&](const MessageView& message) {
    const bool is_held = is_between_holders(message) &&
                         std::ranges::any_of(message.header.fragment_requests().requests(),
                                             &wire::FragmentRequest::has_verify);
    if (is_held) requesters.insert(message.source);
    return is_held;
  });
  int reply_count = 0;
  SimulatedNode& node = cluster->add_node("coordinator", Role::kServer);
  stripe::FragmentClient client(node.get_runtime(), node.get_network(), cluster->get_map());
  node.get_runtime().run_exclusive([&] {
    for (const size_t index : {0, 1}) {
      auto request = stripe::make_fragment_request(
          address, cluster->get_map().stripe_sets.at(address.set).epoch());
      request.mutable_delete_duplicate()->set_kept_holder(holders.at(1 - index));
      client.submit(holders.at(index), std::move(request),
                    [&](const auto& /*reply*/) { ++reply_count; });
    }
  });
  EXPECT_TRUE(cluster->run_until([&] { return requesters == names; }));
  const HoldId responses = fabric.hold_messages([&](const MessageView& message) {
    const bool is_held =
        is_between_holders(message) && !message.header.fragment_responses().responses().empty();
    if (is_held) responders.insert(message.source);
    return is_held;
  });
  fabric.release_messages(requests);
  EXPECT_TRUE(cluster->run_until([&] { return responders == names; }));
  fabric.release_messages(responses);
  EXPECT_TRUE(cluster->run_until([&] { return reply_count == 2; }));
  node.get_runtime().run_exclusive([&] { client.stop(); });
  EXPECT_EQ(count_fragments(holders[0]) + count_fragments(holders[1]), has_rule() ? 2 : 0);
}

TEST_P(StripeIntegrityTest, RepairsFragmentsThatAreCorruptAtDifferentPositions) {
  select_rule("S4.partial_sources");
  start_cluster(6, /*batch_count=*/0);
  ASSERT_OK(save_range(*file, {0, 6000}, 2));
  for (uint64_t offset = 0; offset < 6000; offset += 1000) {
    ASSERT_OK(write_range(*file, {offset, offset + 900}));
  }
  const HoldId hold = hold_requests(wire::FragmentRequest::kClose);
  ASSERT_OK(file->start_sync().wait_for_result());
  std::vector<StoredFragment> fragments = read_stored_stripes(*cluster).rbegin()->second;
  std::ranges::sort(fragments, {}, [](const auto& fragment) { return fragment.shape.index; });
  cluster->get_fabric().release_messages(hold);
  ASSERT_EQ(fragments[0].data->extents.size(), 4);
  corrupt_extent(fragments[0], 0);
  corrupt_extent(fragments[1], 1);
  corrupt_extent(fragments[2], 0);
  // Repair must not begin before all three are known.
  const HoldId tasks = hold_requests(wire::FragmentRequest::kList);
  read_stored_stripes(*cluster);
  cluster->get_fabric().release_messages(tasks);
  run_scrub();
  EXPECT_EQ(reports_loss(), !has_rule());
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::corrupt_fragments), has_rule() ? 0 : 3);
  if (has_rule()) ASSERT_OK(check_replicas(*cluster));
}

TEST_P(StripeIntegrityTest, ReportsALostStripeAfterARestart) {
  select_rule("S4.stored_corruption");
  start_cluster(6, /*batch_count=*/1);
  const auto [address, fragments] = read_stripe();
  cluster->run_for(5s);
  for (size_t index = 0; index < 3; ++index) corrupt_extent(fragments[index], 0);
  run_scrub();
  ASSERT_TRUE(reports_loss());
  const uint64_t old_epoch = cluster->get_map().stripe_sets.at(address.set).epoch();
  for (size_t index = 0; index < kManagerCount; ++index) cluster->start_manager(index);
  for (size_t index = 0; index < 6; ++index) cluster->start_server(index);
  cluster->run_for(20s);
  const bool was_repaired =
      cluster->get_map().stripe_sets.at(address.set).repaired_epoch() > old_epoch;
  EXPECT_EQ(!was_repaired && reports_loss(), has_rule());
}

TEST_P(StripeIntegrityTest, SetIsNotRepairedWhileAllHoldersOfAStripeAreDownOrBlank) {
  select_rule("S4.hidden");
  start_cluster(6, /*batch_count=*/1);
  const auto [address, fragments] = read_stripe();
  for (const int index : {0, 1}) cluster->stop_server(fragments[index].holder);
  for (const int index : {2, 3}) swap_disk(fragments[index].holder);
  cluster->run_for(15s);
  const wire::StripeSet& set = cluster->get_map().stripe_sets.at(address.set);
  EXPECT_EQ(set.repaired_epoch() < set.epoch(), has_rule());
}

TEST_P(StripeIntegrityTest, ReportsAStripeWhoseHoldersAreAllOldOrBlank) {
  select_rule("S4.watermark");
  const auto current_disks = hide_stripe();
  ASSERT_EQ(get_error_code(verify_file()), EIO);
  EXPECT_EQ(reports_loss(), has_rule());
  EXPECT_EQ(cluster->is_fully_replicated(), !has_rule());
  for (const auto& [target, image] : current_disks) {
    swap_disk(target, image);
    cluster->run_for(5s);
  }
  ASSERT_OK(wait_for_repair());
  EXPECT_EQ(administrator->get_status().degraded_stripe_sets_size(), 0);
}

TEST_P(StripeIntegrityTest, ReportsAStripeThatNoDiskLists) {
  select_rule("S4.unlisted");
  hide_stripe();
  ASSERT_EQ(get_error_code(verify_file()), EIO);
  EXPECT_EQ(reports_loss(), has_rule());
}

TEST_P(StripeIntegrityTest, OldDisksStayOldAcrossRestartsUntilTheLossIsAccepted) {
  select_rule("S4.frozen_watermark");
  hide_stripe(/*older_batch_count=*/30);  // Repair stores fragments of these on the old disks.
  for (size_t index = 0; index < kManagerCount; ++index) cluster->start_manager(index);
  for (size_t index = 0; index < 6; ++index) cluster->start_server(index);
  cluster->run_for(20s);
  EXPECT_EQ(reports_loss(), has_rule());
  ASSERT_TRUE(administrator->accept_loss());
  cluster->run_for(10s);
  EXPECT_EQ(administrator->get_status().degraded_stripe_sets_size(), 0);
}

TEST_P(StripeIntegrityTest, RewriteProceedsAfterTheFirstWriteWithoutADisk) {
  select_rule("S6.first_write");
  start_cluster(4, /*batch_count=*/1);
  const TargetId absent_target = file->get_group(0).targets(2);
  for (size_t index = 0; index < 4; ++index) cluster->stop_server(index);
  for (size_t index = 0; index < 4; ++index) {
    if (index != absent_target) cluster->start_server(index);
  }
  ASSERT_FALSE(cluster->wait_for_full_replication(40s));
  ASSERT_OK(save_range(*file, {kBatchBytes, kBatchBytes + 100}));
  EXPECT_EQ(cluster->wait_for_full_replication(15s), has_rule());
}

TEST_P(StripeIntegrityTest, RestartedServerStartsOnlyAScrubThatItMissed) {
  select_rule("scrub.missed");
  start_cluster(4);
  const auto restart_and_count_scrubbed_bytes = [this] {
    cluster->start_server(0);
    cluster->run_for(10s);
    return administrator->get_status().target_statistics().at(0).scrubbed_bytes_total();
  };
  cluster->run_for(2s);
  cluster->stop_server(0);
  wire::ManagerRequest request;
  request.mutable_start_scrub();
  cluster->send_admin_request(request);
  cluster->run_for(2s);
  EXPECT_EQ(restart_and_count_scrubbed_bytes() > 0, has_rule());
  EXPECT_EQ(restart_and_count_scrubbed_bytes(), 0);
}

TEST_P(StripeIntegrityTest, ScrubOfADiskSurvivesACrashBeforeACheckpoint) {
  select_rule("scrub.checkpoint");
  disk_options.store.scrub_interval = 10'000h;
  disk_options.store.checkpoint_interval = 30s;
  disk_options.store.scrub_bytes_per_second = 4 * kKiB;
  start_cluster(4);
  wire::ManagerRequest request;
  request.mutable_start_scrub();
  cluster->send_admin_request(request);
  cluster->run_for(5s);
  ASSERT_TRUE(cluster->get_store(0).get_statistics().is_scrubbing);
  cluster->start_server(0);
  cluster->run_for(5s);
  EXPECT_EQ(cluster->get_store(0).get_statistics().is_scrubbing, has_rule());
}

class ParityScrubTest : public StripeIntegrityTest {
 protected:
  static constexpr size_t kStripeCount = 200;

  // Stops the coordinator in the middle of a scrub, and starts it again after `outage`. Returns
  // the number of parity checks of each stripe.
  std::map<StripeId, int> interrupt_scrub(Duration outage, bool restarts_managers) {
    collection_options.check_interval = 50ms;
    start_cluster(4, kStripeCount);
    EXPECT_TRUE(wait_for_repair());
    const auto check_counts = std::make_shared<std::map<StripeId, int>>();
    cluster->add_message_observer([check_counts](const MessageView& message) {
      for (const auto& request : message.header.fragment_requests().requests()) {
        if (request.maintain().goal() == wire::MaintenanceTask::SCRUB &&
            request.maintain().fragments_size() == 4) {
          ++(*check_counts)[request.stripe()];
        }
      }
    });
    const HoldId hold = cluster->get_fabric().hold_messages([=](const MessageView& message) {
      return check_counts->size() >= kStripeCount / 2 &&
             std::ranges::any_of(message.header.fragment_requests().requests(),
                                 &wire::FragmentRequest::has_maintain);
    });
    wire::ManagerRequest request;
    request.mutable_start_scrub();
    cluster->send_admin_request(request);
    EXPECT_TRUE(cluster->run_until([&] { return cluster->get_fabric().get_held_count(hold) > 0; }));
    cluster->run_for(5s);
    const TargetId coordinator = cluster->get_map().stripe_sets.at(0).coordinator();
    cluster->stop_server(coordinator);
    for (size_t index = 0; restarts_managers && index < kManagerCount; ++index) {
      cluster->start_manager(index);
    }
    EXPECT_LT(check_counts->size(), kStripeCount);
    cluster->get_fabric().release_messages(hold);
    cluster->run_for(outage);
    cluster->start_server(coordinator);
    EXPECT_TRUE(cluster->run_until([&] {
      cluster->run_for(1s);
      return is_scrub_finished();
    }));
    return *check_counts;
  }

  bool is_scrub_finished() {
    return administrator->get_status().map().stripe_sets(0).scrub().is_finished();
  }
};

INSTANTIATE_TEST_SUITE_P(Rule, ParityScrubTest, testing::Bool());

TEST_P(ParityScrubTest, ResumesAfterTheRestartOfTheCoordinatorAndTheManagers) {
  select_rule("scrub.resume");
  const std::map<StripeId, int> check_counts = interrupt_scrub(0s, /*restarts_managers=*/true);
  EXPECT_EQ(check_counts.size() == kStripeCount, has_rule());
  EXPECT_EQ(check_counts.begin()->second, 1);
}

TEST_P(ParityScrubTest, WaitsForAnAbsentMember) {
  select_rule("scrub.pause");
  EXPECT_EQ(interrupt_scrub(12s, /*restarts_managers=*/false).size() == kStripeCount, has_rule());
}

TEST_F(StripeIntegrityTest, CorruptFragmentOfARetainedStripeStaysUntilAcceptLoss) {
  start_cluster(4, /*batch_count=*/1);
  const auto [address, fragments] = read_stripe();
  // The stripe is incomplete and unreferenced, and a missing disk may refer to it.
  const TargetId blank_target = file->get_group(0).targets(2);
  stripe::StripeAddress incomplete = address;
  ++incomplete.stripe;
  std::vector<TargetId> holders;
  for (const StoredFragment& fragment : fragments) {
    if (fragment.holder == blank_target || holders.size() == 2) continue;
    holders.push_back(fragment.holder);
    copy_fragment(incomplete, fragment, fragment.holder);
  }
  cluster->run_for(1s);
  corrupt_extent(read_stored_stripes(*cluster).at(incomplete).front(), 0);
  for (size_t index = 0; index < 4; ++index) cluster->stop_server(index);
  cluster->get_disk(blank_target).restore_image({});
  for (size_t index = 0; index < 4; ++index) cluster->start_server(index);
  cluster->run_for(10s);
  run_scrub();
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::corrupt_fragments), 1);
  EXPECT_EQ(read_stored_stripes(*cluster).at(incomplete).size(), 2);
  ASSERT_TRUE(administrator->accept_loss());
  EXPECT_TRUE(cluster->run_until(
      [&] { return !read_stored_stripes(*cluster).contains(incomplete); }, 120s));
  cluster->run_for(2s);
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::corrupt_fragments), 0);
  ASSERT_OK(verify_file());
}

TEST_P(StripeIntegrityTest, NewCoordinatorLearnsOfOverwrittenStripes) {
  select_rule("collection.repeated_report");
  start_cluster(6, /*batch_count=*/0);
  const wire::StripeSet set = cluster->get_map().stripe_sets.begin()->second;
  uint64_t offset = 0;
  while (file->get_group(offset).primary() == set.coordinator()) offset += kChunkBytes;
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(save_range(*file, {offset, offset + kBatchBytes}));
  }
  cluster->run_for(1s);
  const HoldId hold = hold_requests(wire::FragmentRequest::kReportCrop);
  cluster->start_server(set.coordinator());
  cluster->run_for(3s);
  EXPECT_EQ(cluster->get_fabric().get_held_count(hold) > 0, has_rule());
}

TEST_P(StripeIntegrityTest, SlowTruncateIsReportedWhenItHasEnded) {
  select_rule("collection.truncation_end");
  start_cluster(6, /*batch_count=*/1);
  const HoldId truncation_hold = cluster->get_fabric().hold_messages(
      [](const MessageView& message) { return message.header.manager_request().has_truncation(); });
  const auto truncate = file->start_truncate(0);
  cluster->run_for(5s);
  const HoldId hold = hold_requests(wire::FragmentRequest::kReportCrop);
  cluster->get_fabric().release_messages(truncation_hold);
  ASSERT_OK(truncate.wait_for_result());
  cluster->run_for(1s);
  EXPECT_EQ(cluster->get_fabric().get_held_count(hold) > 0, has_rule());
}

TEST_P(StripeIntegrityTest, RewriteAfterAnAcceptedLossDoesNotSupersedeReturnedDisks) {
  select_rule("S6.accepted_loss");
  ASSERT_NO_FATAL_FAILURE(return_disks_after_accepted_loss(1));
  EXPECT_EQ(verify_file().has_value(), has_rule());
}

TEST_F(StripeIntegrityTest, FirstAcceptLossPermitsNoRewrite) {
  const DisabledRule disabled_rule("S6.data_version");
  ASSERT_NO_FATAL_FAILURE(return_disks_after_accepted_loss(1));
  ASSERT_OK(verify_file());
}

TEST_F(StripeIntegrityTest, RepeatedAcceptLossPermitsNoRewriteUnlessRepairWaits) {
  const DisabledRule disabled_rule("S6.data_version");
  ASSERT_NO_FATAL_FAILURE(return_disks_after_accepted_loss(2, /*interval=*/2s));
  ASSERT_OK(verify_file());
}

TEST_F(StripeIntegrityTest, RepeatedAcceptLossDoesNotSupersedeReturnedDisks) {
  ASSERT_NO_FATAL_FAILURE(return_disks_after_accepted_loss(2));
  ASSERT_OK(verify_file());
}

TEST_F(StripeIntegrityTest, RewriteDoesNotSupersedeReturnedDisksAfterARestart) {
  ASSERT_NO_FATAL_FAILURE(return_disks_after_accepted_loss(2, 60s, /*has_restart=*/true));
  ASSERT_OK(verify_file());
}

TEST_F(StripeIntegrityTest, DrainWaitsForADestinationForFragmentsOfLostStripes) {
  static constexpr ServerId kDrainedServer = 7;
  ASSERT_NO_FATAL_FAILURE(lose_full_width_stripe());
  ASSERT_TRUE(administrator->accept_loss());
  drain_server(kDrainedServer);
  cluster->run_for(60s);
  ASSERT_TRUE(is_set_member(kDrainedServer));
  EXPECT_FALSE(reports_loss());
  ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
  file_size += kBatchBytes;

  cluster->start_server(9);
  ASSERT_TRUE(cluster->run_until([&] { return !is_set_member(kDrainedServer); }, 60s));
  cluster->stop_server(kDrainedServer);
  cluster->start_server(0);
  cluster->run_for(60s);
  ASSERT_OK(verify_file());
}

TEST_F(StripeIntegrityTest, BlockedDrainOfAStoppedServerWaitsForItsRemoval) {
  static constexpr ServerId kDrainedServer = 7;
  ASSERT_NO_FATAL_FAILURE(lose_full_width_stripe());
  ASSERT_TRUE(administrator->accept_loss());
  drain_server(kDrainedServer);
  cluster->run_for(30s);
  cluster->stop_server(kDrainedServer);
  cluster->run_for(60s);
  ASSERT_TRUE(cluster->get_map().targets.at(kDrainedServer).is_out());
  ASSERT_TRUE(is_set_member(kDrainedServer));
  const wire::ClusterStatus status = administrator->get_status();
  ASSERT_EQ(status.degraded_stripe_sets_size(), 1);
  EXPECT_TRUE(status.degraded_stripe_sets(0).progress().last_error().contains("start its server"));

  wire::ManagerRequest request;
  request.mutable_remove_server()->set_server(kDrainedServer);
  cluster->send_admin_request(request);
  EXPECT_TRUE(cluster->run_until([&] { return !is_set_member(kDrainedServer); }, 60s));
  cluster->run_for(20s);
  EXPECT_EQ(administrator->get_status().degraded_stripe_sets_size(), 0);
}

TEST_F(StripeIntegrityTest, PendingDrainDoesNotBlockAcceptLoss) {
  static constexpr ServerId kDrainedServer = 7;
  ASSERT_NO_FATAL_FAILURE(lose_full_width_stripe());
  drain_server(kDrainedServer);
  cluster->run_for(60s);
  ASSERT_TRUE(administrator->accept_loss());
  ASSERT_FALSE(reports_loss());
  cluster->run_for(60s);
  EXPECT_EQ(get_error_code(verify_file()), EIO);
  ASSERT_TRUE(is_set_member(kDrainedServer));
  const wire::ClusterStatus status = administrator->get_status();
  ASSERT_EQ(status.degraded_stripe_sets_size(), 1);
  EXPECT_TRUE(status.degraded_stripe_sets(0).progress().last_error().contains("from the trash"));
  EXPECT_TRUE(status.degraded_stripe_sets(0).progress().last_error().contains("accept-loss"));

  cluster->stop_server(kDrainedServer);
  cluster->run_for(10s);  // Less than replacement_timeout.
  ASSERT_TRUE(is_set_member(kDrainedServer));
  cluster->start_server(kDrainedServer);
  cluster->start_server(0);
  ASSERT_TRUE(cluster->run_until([&] { return !is_set_member(kDrainedServer); }, 120s));
  cluster->stop_server(kDrainedServer);
  ASSERT_OK(verify_file());
}

TEST_F(StripeIntegrityTest, ReturnedDiskRestoresStripesOfALostGroup) {
  ASSERT_NO_FATAL_FAILURE(return_disk_after_group_loss(/*has_drain=*/false));
  ASSERT_OK(verify_file());
}

TEST_F(StripeIntegrityTest, DrainPreservesStripesOfALostGroup) {
  ASSERT_NO_FATAL_FAILURE(return_disk_after_group_loss(/*has_drain=*/true));
  ASSERT_OK(verify_file());
  for (const ServerId server : {9, 10}) cluster->start_server(server);
  EXPECT_TRUE(cluster->run_until(
      [&] {
        return std::ranges::none_of(cluster->get_map().stripe_sets.begin()->second.members(),
                                    &wire::StripeSet::Member::is_leaving);
      },
      60s));
}

TEST_P(StripeIntegrityTest, RewriteDoesNotSupersedeTheNewestDisk) {
  select_rule("S6.absent_disk");
  constexpr ByteRange kNewRange{kBatchBytes, kBatchBytes + 100};
  start_cluster(4, /*batch_count=*/1);
  const auto targets = file->get_group(0).targets();
  cluster->run_for(7s);
  const std::array images{cluster->get_disk(targets[0]).get_image(),
                          cluster->get_disk(targets[1]).get_image()};
  const HoldId hold = cluster->get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_request().has_group_report();
  });
  ASSERT_OK(save_range(*file, kNewRange));
  cluster->run_for(400ms);
  for (const TargetId target : targets) cluster->stop_server(target);
  for (size_t index = 0; index < kManagerCount; ++index) cluster->start_manager(index);
  cluster->get_fabric().release_messages(hold);
  for (const int index : {0, 1}) swap_disk(targets[index], images.at(index));
  cluster->run_for(60s);
  if (has_rule()) {
    EXPECT_TRUE(
        administrator->get_status().degraded_stripe_sets().at(0).progress().awaits_absent_disk());
  }
  cluster->start_server(targets[2]);
  cluster->run_for(10s);
  ASSERT_TRUE(administrator->accept_loss());
  ASSERT_TRUE(cluster->wait_for_full_replication());
  file_size = kNewRange.end;
  EXPECT_EQ(verify_file().has_value(), has_rule());
}

TEST_P(StripeIntegrityTest, ConversionOfInlineBytesPreservesAnOverwrite) {
  select_rule("S6.version");
  constexpr ByteRange kRange{0, 800};
  start_cluster(6, /*batch_count=*/0);
  const HoldId hold = hold_requests(wire::FragmentRequest::kPut);
  ASSERT_OK(save_range(*file, kRange));
  ASSERT_OK(save_range(*file, {kRange.end, 2 * kRange.end}));
  ASSERT_TRUE(
      cluster->run_until([&] { return cluster->get_fabric().get_held_count(hold) > 0; }, 60s));
  ASSERT_OK(save_range(*file, kRange, 2));
  cluster->get_fabric().release_messages(hold);
  cluster->run_for(1s);
  ScriptedFile reader(*cluster, 1, "survey");
  EXPECT_EQ(verify_range(reader, kRange, 2).has_value(), has_rule());
}

TEST_P(StripeIntegrityTest, TaskOfAnEarlierEpochHasNoCleanerSession) {
  start_cluster(6, /*batch_count=*/0);
  const wire::StripeSet old_set = cluster->get_map().stripe_sets.begin()->second;
  cluster->start_server(1);
  ASSERT_OK(wait_for_repair());
  const ClusterMap map = cluster->get_map();
  SimulatedNode& node = cluster->get_target(0).node;
  wire::TargetStatistics counters;
  const fragments::FragmentContext context{
      0, node.get_runtime(), node.get_network(), cluster->get_store(0), map, counters};
  select_rule("S1.epoch");
  EXPECT_NE(context.get_cleaner_session(old_set.id(), map.stripe_sets.at(old_set.id()).epoch()), 0);
  EXPECT_EQ(context.get_cleaner_session(old_set.id(), old_set.epoch()) == 0, has_rule());
  EXPECT_EQ(context.check_membership(old_set.id(), old_set.epoch()).has_value(), !has_rule());
}

TEST_P(StripeIntegrityTest, CopyThatIsNotDurableIsNotListed) {
  select_rule("S4.durable");
  disk_options.index_miss_percent = 0;  // A listing would wait for the hung disk.
  collection_options = {.grace_time = 50ms, .check_interval = 10ms};
  start_cluster(4, /*batch_count=*/0);
  const TargetId other = (cluster->get_map().stripe_sets.begin()->second.coordinator() + 1) % 4;
  const auto is_listed = std::make_shared<bool>();
  cluster->add_message_observer([is_listed, other](const MessageView& message) {
    for (const auto& response : message.header.fragment_responses().responses()) {
      *is_listed |= message.source == get_server_name(other) && !response.list().entries().empty();
    }
  });
  cluster->run_for(1s);
  cluster->get_disk(other).set_hung(true);
  ASSERT_OK(write_range(*file, {0, kBatchBytes}));
  const auto sync = file->start_sync();
  cluster->run_for(500ms);
  EXPECT_EQ(*is_listed, !has_rule());
}

}  // namespace
}  // namespace seamfs::simulation
