// Paced writers on servers of uneven speed, without demotion (S2, S7, P10).

#include "scenarios/small_disks.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kWriterCount = 8;
constexpr uint64_t kBatchBytes = 96 * kKiB;

// The slow servers are outside the file's one group, so that an fsync measures its stripe.
class FleetScenario {
 public:
  explicit FleetScenario(size_t server_count, uint64_t capacity_bytes = 24 * kMiB)
      : cluster(make_options(server_count, capacity_bytes)) {
    SEAMFS_CHECK(cluster.connect_clients().has_value());
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers_.push_back({ScriptedFile(cluster, index, "survey")});
    }
    for (TargetId target = 0; target < server_count; ++target) {
      if (std::ranges::count(writers_[0].file.get_group(0).targets(), target) == 0) {
        other_servers.push_back(target);
      }
    }
  }

  // Stops the server for 20 to 220 ms and lets it run for 40 to 100 ms, in turn.
  void start_stalls(size_t server) {
    if (!allows_stalls) return;
    Random& random = cluster.get_random();
    const Duration stop_time = random.draw_duration(20ms, 220ms);
    cluster.get_server_node(server).pause();
    cluster.schedule(stop_time, [this, server] { cluster.get_server_node(server).resume(); });
    cluster.schedule(stop_time + random.draw_duration(40ms, 100ms),
                     [this, server] { start_stalls(server); });
  }

  // Each writer saves a batch every `interval`. Returns the durations of the saves, ascending.
  std::vector<Duration> save_batches(size_t count, Duration interval) {
    std::vector<Duration> durations;
    for (Writer& writer : writers_) {
      writer.start_time = cluster.get_time() + cluster.get_random().draw_duration(0s, interval);
    }
    for (; durations.size() < count; cluster.run_for(1ms)) {
      for (Writer& writer : writers_) {
        if (writer.call ? !writer.call->is_finished() : cluster.get_time() < writer.start_time) {
          continue;
        }
        if (!writer.call) {
          writer.start_time = cluster.get_time();
          writer.call = writer.file.start_write(end_, std::string(kBatchBytes, 'x'));
          end_ += kBatchBytes;
          continue;
        }
        EXPECT_TRUE(std::exchange(writer.call, std::nullopt)->wait_for_result());
        writer.is_syncing = !writer.is_syncing;
        if (writer.is_syncing) {
          writer.call = writer.file.start_sync();
        } else {
          durations.push_back(cluster.get_time() - writer.start_time);
          writer.start_time += interval;
        }
      }
    }
    std::ranges::sort(durations);
    return durations;
  }

  // Returns the difference between the fullest and the emptiest disk, relative to the fullest.
  double measure_spread() {
    std::vector<double> stored_bytes;
    for (const auto& [id, target] : cluster.get_map().targets) {
      if (!target.is_up()) continue;
      stored_bytes.push_back(static_cast<double>(cluster.get_store(id).get_space().stored_bytes));
    }
    return 1 - std::ranges::min(stored_bytes) / std::ranges::max(stored_bytes);
  }

  SimulatedCluster cluster;
  std::vector<TargetId> other_servers;
  bool allows_stalls = true;

 private:
  struct Writer {
    ScriptedFile file;
    std::optional<PendingCall<void>> call;
    bool is_syncing = false;
    Duration start_time{};
  };

  static ClusterOptions make_options(size_t server_count, uint64_t capacity_bytes) {
    ClusterOptions options = small_disks::make_small_disk_options(server_count, true);
    options.client_count = kWriterCount;
    options.disk.capacity_bytes = capacity_bytes;
    options.manager.group_count = 1;
    options.manager.failure_timeouts.demotes_slow_servers = false;
    options.manager.stripes.spare_domain_count = 1;
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes =
        4 * kKiB;
    return options;
  }

  std::vector<Writer> writers_;
  uint64_t end_ = 4 * kGiB;  // Where the spans are long.
};

TEST(UnevenFleetTest, StallingServersTakeTheirShareAndDelayFewSyncs) {
  FleetScenario scenario(20);
  for (size_t index = 0; index < 4; ++index) scenario.start_stalls(scenario.other_servers[index]);
  const std::vector<Duration> durations = scenario.save_batches(1500, 190ms);
  const int64_t p99_ms = durations[durations.size() * 99 / 100] / 1ms;
  fmt::print("median_ms={} p99_ms={} spread={:.2f}\n", durations[durations.size() / 2] / 1ms,
             p99_ms, scenario.measure_spread());
  EXPECT_LT(scenario.measure_spread(), 0.2);
  EXPECT_LE(p99_ms, 160);
}

TEST(UnevenFleetTest, BacklogOfDuplicatesIsNotReportedAsMissingFragments) {
  FleetScenario scenario(20);
  SimulatedCluster& cluster = scenario.cluster;
  // A hold of a connection to the coordinator would also delay the reports of fragments.
  const std::string coordinator =
      get_server_name(cluster.get_map().stripe_sets.begin()->second.coordinator());
  cluster.get_fabric().hold_messages([coordinator](const MessageView& message) {
    return message.destination != coordinator &&
           std::ranges::any_of(message.header.fragment_requests().requests(),
                               &wire::FragmentRequest::has_delete_duplicate);
  });
  for (size_t index = 0; index < 4; ++index) scenario.start_stalls(scenario.other_servers[index]);
  scenario.save_batches(200, 190ms);
  scenario.allows_stalls = false;  // read_stored_stripes() omits a paused server.
  cluster.run_for(6s);
  size_t duplicate_count = 0;
  size_t incomplete_count = 0;
  for (const auto& [address, fragments] : read_stored_stripes(cluster)) {
    std::set<uint32_t> indexes;
    for (const StoredFragment& fragment : fragments) indexes.insert(fragment.shape.index);
    if (indexes.size() < fragments.front().shape.get_width()) {
      ++incomplete_count;
    } else if (indexes.size() < fragments.size()) {
      ++duplicate_count;
    }
  }
  const wire::ClusterStatus status = ClusterOperator(cluster).get_status();
  uint64_t reported_count = 0;
  for (const wire::DegradedStripeSet& set : status.degraded_stripe_sets()) {
    reported_count += set.progress().incomplete_count();
  }
  fmt::print("duplicate_count={} incomplete_count={} reported_count={}\n", duplicate_count,
             incomplete_count, reported_count);
  EXPECT_GT(duplicate_count, 10);
  EXPECT_LE(reported_count, incomplete_count);
}

TEST(UnevenFleetTest, SlowDeletionsOfDuplicatesDelayNoCompletion) {
  FleetScenario scenario(20);
  SimulatedCluster& cluster = scenario.cluster;
  const std::string coordinator =
      get_server_name(cluster.get_map().stripe_sets.begin()->second.coordinator());
  cluster.get_fabric().hold_messages([coordinator](const MessageView& message) {
    return message.destination != coordinator &&
           std::ranges::any_of(message.header.fragment_requests().requests(),
                               &wire::FragmentRequest::has_delete_duplicate);
  });
  const auto checked_stripes = std::make_shared<std::set<StripeId>>();
  cluster.add_message_observer([checked_stripes](const MessageView& message) {
    for (const wire::FragmentRequest& request : message.header.fragment_requests().requests()) {
      if (request.maintain().goal() == wire::MaintenanceTask::COMPLETE) {
        checked_stripes->insert(request.stripe());
      }
    }
  });
  for (size_t index = 0; index < 4; ++index) scenario.start_stalls(scenario.other_servers[index]);
  scenario.save_batches(200, 190ms);
  scenario.allows_stalls = false;
  cluster.run_for(3s);
  size_t duplicate_count = 0;
  for (const auto& [address, fragments] : read_stored_stripes(cluster)) {
    if (fragments.size() <= fragments.front().shape.get_width()) continue;
    ++duplicate_count;
    EXPECT_TRUE(checked_stripes->contains(address.stripe)) << address.stripe;
  }
  EXPECT_GT(duplicate_count, 40);
}

TEST(UnevenFleetTest, SlowDiskOrLinkDelaysNoSyncByHalfASecond) {
  constexpr uint64_t kRate = 4'000'000;
  for (const size_t server_count : {6, 16}) {
    for (const bool is_link : {false, true}) {
      for (const uint64_t factor : {3, 10, 100}) {
        FleetScenario scenario(server_count, 40 * kMiB);
        const auto set_rate = [&](TargetId target, uint64_t rate) {
          if (!is_link) return scenario.cluster.get_disk(target).set_write_rate(rate);
          scenario.cluster.get_fabric().set_link_rates(get_server_name(target), rate, rate);
        };
        const uint64_t rate = kRate * 6 / server_count;
        for (TargetId target = 0; target < server_count; ++target) set_rate(target, rate);
        scenario.save_batches(40, 190ms);
        set_rate(scenario.other_servers.back(), rate / factor);
        const auto durations = scenario.save_batches(400, 190ms);
        EXPECT_LT(durations.back() / 1ms, 500)
            << "server_count=" << server_count << " is_link=" << is_link << " factor=" << factor;
      }
    }
  }
}

TEST(UnevenFleetTest, NewServerIsFilledBelowHalfCapacityWhileAnotherIsDown) {
  FleetScenario scenario(20);
  scenario.save_batches(1000, 20ms);
  scenario.cluster.stop_server(scenario.other_servers.back());
  scenario.cluster.start_server(20);
  scenario.cluster.run_for(4s);
  const wire::ClusterStatus status = ClusterOperator(scenario.cluster).get_status();
  ASSERT_EQ(status.degraded_stripe_sets_size(), 1);
  EXPECT_FALSE(status.degraded_stripe_sets(0).progress().is_complete());
  EXPECT_GT(scenario.cluster.get_store(20).get_space().stored_bytes, kMiB);
}

}  // namespace
}  // namespace seamfs::simulation
