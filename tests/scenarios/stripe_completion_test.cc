// Stripes that are acknowledged before their last fragment is durable (S2, S11).

#include "scenarios/scenario.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 9;
constexpr uint32_t kDataCount = 4;
constexpr uint32_t kWidth = kDataCount + 3;
constexpr uint64_t kBatchBytes = 16 * kKiB;
constexpr ByteRange kBatch{0, kBatchBytes};

// One writer of 4 + 3 stripes, and a reader.
class CompletionScenario {
 public:
  explicit CompletionScenario(size_t server_count = kServerCount)
      : cluster(make_options(server_count)) {
    SEAMFS_CHECK(cluster.connect_clients().has_value());
    file.emplace(cluster, 0, "survey");
  }

  // Stalls the first put of each stripe's fragment `index`, and what follows on its connection.
  HoldId hold_fragment(uint32_t index) {
    return cluster.get_fabric().hold_messages([this, index](const MessageView& message) {
      for (const auto& request : message.header.fragment_requests().requests()) {
        if (request.has_put() && request.put().shape().index() == index &&
            late_servers.try_emplace({request.stripe(), index}, message.destination)
                    .first->second == message.destination) {
          return true;
        }
      }
      return false;
    });
  }

  // Returns the fewest distinct fragments that the running servers have of a stripe, or 0.
  size_t count_fragments() {
    std::optional<size_t> min_count;
    for (const auto& [address, fragments] : read_stored_stripes(cluster)) {
      std::set<uint32_t> indexes;
      for (const StoredFragment& fragment : fragments) indexes.insert(fragment.shape.index);
      min_count = std::min(min_count.value_or(kWidth), indexes.size());
    }
    return min_count.value_or(0);
  }

  std::vector<TargetId> list_holders() {
    std::vector<TargetId> holders;
    for (const auto& [address, fragments] : read_stored_stripes(cluster)) {
      for (const StoredFragment& fragment : fragments) holders.push_back(fragment.holder);
    }
    return holders;
  }

  [[nodiscard]] TargetId get_coordinator() const {
    return cluster.get_map().stripe_sets.begin()->second.coordinator();
  }

  // Leaves a saved stripe without its first data fragment and without its writer.
  void abandon_stripe() {
    hold_fragment(0);
    EXPECT_TRUE(save_range(*file, kBatch));
    cluster.stop_client(0, StopMode::kPowerLoss);
    EXPECT_EQ(count_fragments(), kWidth - 1);
  }

  void start_maintenance(ServerId server) {
    wire::ManagerRequest request;
    request.mutable_set_maintenance()->add_servers(server);
    request.mutable_set_maintenance()->set_duration_s(600);
    cluster.send_admin_request(request);
    cluster.run_for(500ms);
  }

  Status verify_batch() {
    ScriptedFile reader(cluster, 1, "survey");
    return verify_range(reader, kBatch);
  }

  // By stripe and index. The filters of `cluster` use it until their destruction.
  std::map<std::pair<StripeId, uint32_t>, std::string> late_servers;
  SimulatedCluster cluster;
  ClusterOperator administrator{cluster};
  std::optional<ScriptedFile> file;

 private:
  static ClusterOptions make_options(size_t server_count) {
    ClusterOptions options{.server_count = server_count, .client_count = 2};
    options.manager.group_count = 1;
    options.manager.failure_timeouts.demotes_slow_servers = false;
    StripeOptions& stripes = options.manager.stripes;
    stripes.max_data_count = kDataCount;
    stripes.spare_domain_count = 0;
    stripes.min_stripe_bytes = stripes.min_fragment_bytes = kKiB;
    options.disk.max_latency = 500us;
    return options;
  }
};

TEST(StripeCompletionTest, SyncWaitsForAllFragmentsButOne) {
  const auto measure_save = [](uint32_t late_count) {
    CompletionScenario scenario;
    for (uint32_t index = 0; index < late_count; ++index) scenario.hold_fragment(index);
    const Duration start_time = scenario.cluster.get_time();
    EXPECT_TRUE(save_range(*scenario.file, kBatch));
    const Duration duration = scenario.cluster.get_time() - start_time;
    EXPECT_GE(scenario.count_fragments(), kWidth - 1);
    return duration / 1ms;
  };
  EXPECT_LT(measure_save(1), 15);
  EXPECT_GT(measure_save(2), 15);
  const DisabledRule rule("S2.early");
  EXPECT_GT(measure_save(1), 15);
}

TEST(StripeCompletionTest, ReaderDecodesAFragmentThatHasNotArrived) {
  CompletionScenario scenario;
  ScriptedFile reader(scenario.cluster, 1, "survey");
  scenario.hold_fragment(0);
  ASSERT_OK(save_range(*scenario.file, kBatch));
  const Duration start_time = scenario.cluster.get_time();
  ASSERT_OK(verify_range(reader, kBatch));
  EXPECT_LT((scenario.cluster.get_time() - start_time) / 1ms, 10);
  EXPECT_EQ(scenario.count_fragments(), kWidth - 1);
}

TEST(StripeCompletionTest, WriterCompletesAStripeAfterItsClose) {
  const DisabledRule rule("S11");  // Repair would complete it too.
  CompletionScenario scenario;
  scenario.hold_fragment(0);
  ASSERT_OK(save_range(*scenario.file, kBatch));
  ASSERT_OK(scenario.file->close());
  EXPECT_EQ(scenario.count_fragments(), kWidth - 1);
  scenario.cluster.run_for(1s);
  EXPECT_EQ(scenario.count_fragments(), kWidth);
  ASSERT_OK(scenario.verify_batch());
}

TEST(StripeCompletionTest, DisconnectWaitsForTheLastFragment) {
  const auto count_after_disconnect = [](size_t server_count) {
    CompletionScenario scenario(server_count);
    scenario.hold_fragment(0);
    EXPECT_TRUE(save_range(*scenario.file, kBatch));
    const auto disconnect = [](Client& client, auto callback) {
      client.disconnect(std::move(callback));
    };
    EXPECT_TRUE(start_client_call<void>(scenario.cluster, 0, disconnect).wait_for_result(2100ms));
    return scenario.count_fragments();
  };
  EXPECT_EQ(count_after_disconnect(kServerCount), kWidth);
  EXPECT_GE(count_after_disconnect(kWidth), kWidth - 1);  // Without a spare it times out.
  const DisabledRule rule("S11.disconnect");
  EXPECT_EQ(count_after_disconnect(kServerCount), kWidth - 1);
}

TEST(StripeCompletionTest, RepairCompletesTheStripeOfADeadWriterWithinItsEpoch) {
  const auto count_after_repair = [] {
    CompletionScenario scenario;
    const uint64_t epoch = scenario.cluster.get_map().stripe_sets.begin()->second.epoch();
    scenario.abandon_stripe();
    scenario.cluster.run_for(3s);
    EXPECT_EQ(scenario.cluster.get_map().stripe_sets.begin()->second.epoch(), epoch);
    return scenario.count_fragments();
  };
  EXPECT_EQ(count_after_repair(), kWidth);
  const DisabledRule rule("S11");
  EXPECT_EQ(count_after_repair(), kWidth - 1);
}

TEST(StripeCompletionTest, NewCoordinatorCompletesAStripeThatTheOldOneKnew) {
  const auto count_after_repair = [] {
    CompletionScenario scenario;
    scenario.abandon_stripe();
    scenario.cluster.run_for(1s);
    scenario.cluster.stop_server(scenario.get_coordinator(), StopMode::kPowerLoss);
    scenario.cluster.run_for(4500ms);
    return scenario.count_fragments();
  };
  EXPECT_EQ(count_after_repair(), kWidth);
  const DisabledRule rule("S11.coordinator");
  EXPECT_LT(count_after_repair(), kWidth);
}

TEST(StripeCompletionTest, CompleteStripesCauseNoTaskAndIdleMembersSendNoReports) {
  CompletionScenario scenario;
  size_t task_count = 0;
  size_t report_count = 0;
  scenario.cluster.add_message_observer([&](const MessageView& message) {
    for (const auto& request : message.header.fragment_requests().requests()) {
      if (request.maintain().goal() == wire::MaintenanceTask::COMPLETE) ++task_count;
      if (request.has_report_recent()) ++report_count;
    }
  });
  for (uint64_t offset = 0; offset < 200 * kBatchBytes; offset += kBatchBytes) {
    ASSERT_OK(save_range(*scenario.file, {offset, offset + kBatchBytes}));
  }
  scenario.cluster.run_for(1s);
  EXPECT_LT(std::exchange(report_count, 0), 100);
  scenario.cluster.run_for(5s);
  EXPECT_EQ(task_count, 0);
  EXPECT_EQ(report_count, 0);
}

TEST(StripeCompletionTest, StatusReportsAStripeThatRepairCannotComplete) {
  CompletionScenario scenario;
  const HoldId hold = scenario.cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.fragment_requests().requests(),
                               &wire::FragmentRequest::has_rebuild);
  });
  scenario.abandon_stripe();
  scenario.cluster.run_for(5500ms);
  const wire::ClusterStatus status = scenario.administrator.get_status();
  ASSERT_EQ(status.degraded_stripe_sets_size(), 1);
  EXPECT_EQ(status.degraded_stripe_sets(0).progress().incomplete_count(), 1);
  scenario.cluster.get_fabric().release_messages(hold);
  scenario.cluster.run_for(5s);
  EXPECT_EQ(scenario.count_fragments(), kWidth);
  EXPECT_EQ(scenario.administrator.get_status().degraded_stripe_sets_size(), 0);
}

TEST(StripeCompletionTest, FragmentOnAServerInMaintenanceDoesNotCount) {
  const auto is_acknowledged_early = [] {
    CompletionScenario scenario(kWidth);
    scenario.start_maintenance(1);
    scenario.cluster.get_fabric().hold_messages([](const MessageView& message) {
      return message.source == "client-0" && message.destination == "server-2" &&
             message.header.has_fragment_requests();
    });
    EXPECT_TRUE(write_range(*scenario.file, kBatch));
    return scenario.file->start_sync().wait_for_result(14ms).has_value();
  };
  EXPECT_FALSE(is_acknowledged_early());
  const DisabledRule rule("S11.maintenance");
  EXPECT_TRUE(is_acknowledged_early());
}

TEST(StripeCompletionTest, HolderIsReadyForMaintenanceOnceItsStripesAreComplete) {
  CompletionScenario scenario;
  scenario.abandon_stripe();
  const TargetId holder = scenario.list_holders().front();
  const auto is_ready = [&] {
    return scenario.administrator.get_status()
        .target_statistics()
        .at(holder)
        .ready_for_maintenance();
  };
  scenario.start_maintenance(holder);
  scenario.cluster.run_for(1s);
  EXPECT_EQ(is_ready(), 0);
  scenario.cluster.run_for(3s);
  EXPECT_EQ(is_ready(), 1);
  EXPECT_EQ(scenario.count_fragments(), kWidth);
}

TEST(StripeCompletionTest, LossOfThreeHoldersOfAnIncompleteStripeIsReported) {
  CompletionScenario scenario;
  scenario.abandon_stripe();
  std::vector<TargetId> holders = scenario.list_holders();
  std::erase_if(holders, [&](TargetId holder) {
    return std::ranges::count(scenario.file->get_group(0).targets(), holder) > 0 &&
           holder != scenario.file->get_group(0).targets(0);
  });
  ASSERT_GE(holders.size(), 3);
  holders.resize(3);
  for (const TargetId holder : holders) {
    scenario.cluster.stop_server(holder);
    scenario.cluster.get_disk(holder).restore_image({});
    scenario.cluster.start_server(holder);
  }
  scenario.cluster.run_for(15s);
  const wire::ClusterStatus status = scenario.administrator.get_status();
  ASSERT_EQ(status.degraded_stripe_sets_size(), 1);
  EXPECT_TRUE(status.degraded_stripe_sets(0).has_loss());
  EXPECT_EQ(get_error_code(scenario.verify_batch()), EIO);
}

TEST(StripeCompletionTest, FragmentThatArrivesAfterItsStripesCollectionIsCollectedToo) {
  CompletionScenario scenario;
  const HoldId hold = scenario.hold_fragment(0);
  ASSERT_OK(save_range(*scenario.file, kBatch));
  ScriptedFile other(scenario.cluster, 1, "survey");
  ASSERT_OK(other.truncate(0));
  scenario.cluster.stop_client(0, StopMode::kPowerLoss);
  scenario.cluster.run_for(8s);
  ASSERT_EQ(scenario.count_fragments(), 0);
  scenario.cluster.get_fabric().release_messages(hold);
  scenario.cluster.run_for(1s);
  EXPECT_EQ(scenario.count_fragments(), 1);
  scenario.cluster.run_for(6s);
  EXPECT_EQ(scenario.count_fragments(), 0);
  EXPECT_EQ(other.get_size(), 0);
  EXPECT_EQ(scenario.administrator.get_status().degraded_stripe_sets_size(), 0);
}

TEST(StripeCompletionTest, DuplicateOfAFragmentThatRepairHasSuppliedIsDeleted) {
  CompletionScenario scenario;
  const HoldId hold = scenario.hold_fragment(0);
  ASSERT_OK(save_range(*scenario.file, kBatch));
  scenario.cluster.stop_client(0, StopMode::kPowerLoss);
  scenario.cluster.run_for(3s);
  scenario.cluster.get_fabric().release_messages(hold);
  scenario.cluster.run_for(3s);
  EXPECT_EQ(scenario.list_holders().size(), kWidth);
  ASSERT_OK(check_replicas(scenario.cluster));
}

}  // namespace
}  // namespace seamfs::simulation
