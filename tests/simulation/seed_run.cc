#include "simulation/seed_run.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "simulation/fault_injector.h"
#include "simulation/replica_checker.h"
#include "simulation_model/checker.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryTimeout = 90s;

// Puts the production code's log lines into the trace while it exists.
class LogRedirection {
 public:
  explicit LogRedirection(const EventLoop& loop) {
    spdlog::default_logger()->sinks() = {std::make_shared<TraceSink>(loop)};
    spdlog::set_level(loop.is_tracing() ? spdlog::level::debug : spdlog::level::off);
  }
  LogRedirection(const LogRedirection&) = delete;
  LogRedirection& operator=(const LogRedirection&) = delete;
  ~LogRedirection() { spdlog::default_logger()->sinks().clear(); }

 private:
  class TraceSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
   public:
    explicit TraceSink(const EventLoop& loop) : loop_(loop) {}

   private:
    void sink_it_(const spdlog::details::log_msg& message) override {
      loop_.print_trace("LOG {}", message.payload);
    }
    void flush_() override {}

    const EventLoop& loop_;
  };
};

ClusterOptions draw_cluster_options(Random& random) {
  ClusterOptions options{.seed = random.generate()};
  options.server_count = random.choose_value({3, 3, 4, 4, 5});
  options.client_count = random.draw_integer(2, 4);
  options.max_drift_ppm = random.choose_value({0, 4900});
  options.network.min_latency = random.choose_value<Duration>({10us, 100us, 500us});
  options.network.max_latency = options.network.min_latency * random.choose_value({2, 10});
  options.network.stall_probability = random.choose_value({0.0, 0.02, 0.1});
  options.network.max_stall = random.choose_value<Duration>({3ms, 30ms});
  options.network.tail_loss_probability = 0.5;
  options.network.socket_buffer_bytes = random.choose_value({0UL, 256 * kKiB});
  options.manager.group_count = random.choose_value({1, 2, 3, 4, 7});
  options.manager.session_timeout = random.choose_value<Duration>({3s, 3s, 4s, 10s});
  options.manager.replacement_timeout = random.choose_value<Duration>({1s, 3s, 60s});
  options.server.max_pending_bytes = random.choose_value({16 * kKiB, 256 * kMiB, 256 * kMiB});
  options.client.cache_bytes = random.choose_value({16 * kKiB, 256 * kKiB, 64 * kMiB});
  options.client.connect_timeout = 30s;
  options.disk.max_latency = random.choose_value<Duration>({200us, 2ms, 8ms});
  store::LogStoreOptions& store = options.disk.store;
  store.segment_bytes = random.choose_value({16 * kKiB, 64 * kKiB, 256 * kKiB});
  store.frame_bytes = store.segment_bytes / 2;
  store.payload_cache_bytes = random.choose_value({kKiB, 256 * kKiB});
  store.read_cache_bytes = random.choose_value({kKiB, 64 * kKiB});
  return options;
}

WorkloadOptions draw_workload_options(Random& random, const ClusterOptions& cluster) {
  return {.duration = random.draw_duration(1s, cluster.manager.session_timeout + 5s),
          .burst_period = random.choose_value<Duration>({130ms, 400ms, 900ms}),
          .max_think_time = random.choose_value<Duration>({300us, 3ms, 20ms}),
          .call_count = random.choose_value<uint64_t>({100, 300, 600}),
          .reopen_probability = random.choose_value({0.0, 0.02, 0.1})};
}

std::string describe_incomplete_groups(const SimulatedCluster& cluster) {
  std::string text;
  for (const auto& [id, server] : cluster.get_map().servers) {
    text += "\n  server " + server.ShortDebugString();
  }
  for (const auto& [id, group] : cluster.get_map().groups) {
    text += "\n  group " + group.ShortDebugString();
  }
  return text;
}

Status run_phases(SimulatedCluster& cluster, Workload& workload, FaultInjector& faults,
                  const RunOptions& options) {
  SEAMFS_RETURN_IF_ERROR(cluster.connect_clients());
  const SimulatedMetadata::Contents old_metadata = cluster.get_metadata().get_contents();
  workload.start_actors();
  faults.start_faults(options.fault_filter);
  cluster.run_for(workload.get_options().duration);
  faults.stop_injection();
  Random& random = cluster.get_random();
  if (random.draw_boolean(0.7)) {
    while (faults.has_active_faults()) cluster.run_for(100ms);
  }
  faults.end_faults();
  cluster.run_for(random.choose_value<Duration>({0s, 1s}));
  workload.stop_actors();

  if (!cluster.wait_for_full_replication(kRecoveryTimeout)) {
    return make_violation("no full replication after the faults{}",
                          describe_incomplete_groups(cluster));
  }
  if (!cluster.run_until([&] { return workload.is_idle(); }, kRecoveryTimeout)) {
    return make_violation("no progress after the faults{}", workload.describe_pending_calls());
  }
  workload.get_history().corruption_end = workload.get_history().last_tick;
  SEAMFS_RETURN_IF_ERROR(workload.read_all_files());
  SEAMFS_RETURN_IF_ERROR(check_replicas(cluster));

  if (random.draw_boolean(0.02)) {
    // The managers may refuse to serve from the old state (M3). The history shows if they do not.
    SimulatedMetadata::Contents newest_metadata = faults.replace_metadata(old_metadata);
    static_cast<void>(workload.read_all_files());
    faults.replace_metadata(std::move(newest_metadata));
    return workload.read_all_files();
  }
  if (random.draw_boolean(0.15) && cluster.wait_for_full_replication(kRecoveryTimeout)) {
    faults.restart_cluster(random.draw_index(cluster.get_server_count()));
    SEAMFS_RETURN_IF_ERROR(workload.read_all_files());
  }
  return {};
}

}  // namespace

RunResult run_seed(uint64_t seed, const RunOptions& options) {
  Random random(seed);
  SimulatedCluster cluster(draw_cluster_options(random));
  cluster.set_tracing(options.is_tracing);
  const LogRedirection log_redirection(cluster);
  const ClusterOptions& chosen = cluster.get_options();
  cluster.print_trace("CONFIG servers={} clients={} groups={} session_timeout={} cache_bytes={}",
                      chosen.server_count, chosen.client_count, chosen.manager.group_count,
                      format_time(chosen.manager.session_timeout), chosen.client.cache_bytes);
  Workload workload(cluster, draw_workload_options(random, chosen));
  FaultInjector faults(cluster, workload);

  const Status progress = run_phases(cluster, workload, faults, options);
  // A wrong result or an exit explains more than the lack of progress that may follow it.
  Status status = workload.check_results();
  if (status) status = faults.get_status();
  if (status) status = progress;
  return {.status = std::move(status),
          .digest = cluster.get_random().generate() ^ cluster.get_event_count(),
          .call_count = workload.get_history().operations.size(),
          .message_count = cluster.get_fabric().get_message_count()};
}

}  // namespace seamfs::simulation
