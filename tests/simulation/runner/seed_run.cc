#include "simulation/runner/seed_run.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"
#include "simulation/model/checker.h"
#include "simulation/runner/disk_destruction.h"
#include "simulation/runner/disk_swapper.h"
#include "simulation/runner/failure_domain_checker.h"
#include "simulation/runner/fault_injector.h"
#include "simulation/runner/inode_lease_run.h"
#include "simulation/runner/leadership_checker.h"
#include "simulation/runner/metadata_loss.h"
#include "simulation/runner/replica_checker.h"
#include "simulation/runner/writer_loss.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryTimeout = 60s;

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
  options.server_count = random.choose_value({3, 3, 4, 5, 6, 7});
  if (random.draw_boolean(0.4)) {
    options.disk_counts.resize(options.server_count);
    for (uint32_t& count : options.disk_counts) count = random.choose_value({1, 2, 2, 4});
  }
  options.client_count = random.draw_integer(2, 4);
  options.max_drift_ppm = random.choose_value({0, 4900});
  options.max_output_delay = std::chrono::microseconds(random.choose_value({0, 50, 2000}));
  options.network.min_latency = random.choose_value<Duration>({10us, 100us, 500us});
  options.network.max_latency = options.network.min_latency * random.choose_value({2, 10});
  options.network.stall_probability = random.choose_value({0.0, 0.02, 0.1});
  options.network.max_stall = random.choose_value<Duration>({3ms, 30ms});
  options.network.tail_loss_probability = 0.5;
  options.network.socket_buffer_bytes = random.choose_value({0UL, 256 * kKiB});
  options.manager.group_count = random.choose_value({1, 2, 3, 4, 7});
  options.manager.session_timeout = random.choose_value<Duration>({3s, 3s, 4s, 10s});
  options.manager.session_hard_timeout =
      options.manager.session_timeout + random.choose_value<Duration>({5s, 110s});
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
  if (random.draw_boolean(0.6)) {
    options.server.tail_limits = {
        .max_bytes = random.choose_value({4 * kKiB, kMiB}),
        .max_bytes_for_absent_members = random.choose_value({0UL, 2 * kKiB})};
  }
  return options;
}

void draw_stripe_options(Random& random, ClusterOptions& options) {
  options.server_count = random.choose_value({4, 5, 6, 6, 8, 10});
  if (!options.disk_counts.empty()) options.disk_counts.resize(options.server_count, 1);
  StripeOptions& stripes = options.manager.stripes;
  stripes.is_enabled = true;
  stripes.parity_count = random.choose_value({2, 2, 3});
  stripes.max_data_count = random.choose_value({2, 3, 12});
  stripes.spare_domain_count = random.choose_value({0, 1});
  stripes.min_stripe_bytes = random.choose_value({1, 1024, 8192});
  stripes.min_fragment_bytes = random.choose_value({1, 512, 4096});
  stripes.min_set_size = random.choose_value({5, 20});
  stripes.max_overlap_count = 1 + options.seed % 3;
  stripes.max_file_group_count = random.choose_value({1, 2, 8});
  options.server.collection.grace_time = random.choose_value<Duration>({0ms, 30ms, 500ms});
  options.server.collection.conversion_delay = random.choose_value<Duration>({0s, 1s, 30s});
  options.server.collection.check_interval = random.choose_value<Duration>({10ms, 40ms});
  // A few clients seldom reach the default.
  options.server.min_combined_bytes = options.seed % 3 == 0 ? 0 : 1;
}

void draw_rack_options(Random& random, ClusterOptions& options) {
  const size_t rack_count = options.manager.stripes.is_enabled ? random.draw_integer(4, 5) : 3;
  for (size_t index = 0; index < rack_count; ++index) {
    options.failure_domains.push_back(fmt::format("rack-{}", index));
  }
  options.server_count = 2 * rack_count + random.draw_index(2);
  if (!options.disk_counts.empty()) options.disk_counts.resize(options.server_count, 1);
}

WorkloadOptions draw_workload_options(Random& random, const ClusterOptions& cluster,
                                      int call_rate_factor) {
  return {.duration = random.draw_duration(1s, cluster.manager.session_timeout + 5s),
          .burst_period = random.choose_value<Duration>({130ms, 400ms, 900ms}) / call_rate_factor,
          .max_think_time = random.choose_value<Duration>({300us, 3ms, 20ms}),
          .call_count = random.choose_value<uint64_t>({100, 300, 600}) * call_rate_factor,
          .reopen_probability = random.choose_value({0.0, 0.02, 0.1})};
}

std::string describe_map(const ClusterMap& map) {
  std::string text;
  for (const auto& [id, target] : map.targets) {
    text += "\n  target " + target.ShortDebugString();
  }
  for (const auto& [id, group] : map.groups) {
    text += "\n  group " + group.ShortDebugString();
  }
  for (const auto& [id, set] : map.stripe_sets) text += "\n  set " + set.ShortDebugString();
  return text;
}

// The phases of one run.
class Scenario {
 public:
  Scenario(SimulatedCluster& cluster, const WorkloadOptions& workload_options,
           const RunOptions& options)
      : cluster_(cluster),
        options_(options),
        random_(cluster.get_random()),
        workload_(cluster, workload_options),
        faults_(cluster, workload_) {
    if (options.is_beyond_fault_model) disk_swapper_.emplace(cluster);
  }

  Status run_and_check() {
    const Status progress = run_phases();
    // A wrong result or an exit explains more than the lack of progress that may follow it.
    SEAMFS_RETURN_IF_ERROR(workload_.check_results());
    SEAMFS_RETURN_IF_ERROR(faults_.get_status());
    SEAMFS_RETURN_IF_ERROR(leadership_.get_status());
    SEAMFS_RETURN_IF_ERROR(failure_domains_.get_status());
    return progress;
  }
  size_t get_call_count() { return workload_.get_history().operations.size(); }

 private:
  Status run_phases() {
    SEAMFS_RETURN_IF_ERROR(cluster_.connect_clients());
    SimulatedMetadata::Contents old_metadata = cluster_.get_metadata().get_contents();
    workload_.start_actors();
    run_with_faults();
    SEAMFS_RETURN_IF_ERROR(wait_for_full_replication());

    const bool has_final_faults = options_.fault_filter.empty();
    if (has_final_faults && random_.draw_boolean(cluster_.get_server_count() < 6 ? 0.15 : 0.35)) {
      cluster_.run_for(workload_.get_time_to_next_burst() + random_.draw_duration(0s, 15ms));
      faults_.inject_lasting_faults();
      cluster_.run_for(2s);
    }
    workload_.stop_actors();
    if (!cluster_.run_until([this] { return workload_.is_idle(); }, kRecoveryTimeout)) {
      return make_violation("no progress after the faults{}", workload_.describe_pending_calls());
    }
    SEAMFS_RETURN_IF_ERROR(workload_.read_all_files());
    faults_.end_faults();
    SEAMFS_RETURN_IF_ERROR(wait_for_full_replication());
    SEAMFS_RETURN_IF_ERROR(check_no_blocking_read());
    SEAMFS_RETURN_IF_ERROR(check_replicas(cluster_, {}, options_.is_beyond_fault_model));
    // No fault within the model makes replicas differ or deletes a referenced stripe.
    for (const char* path : {"scrub.inconsistent_chunk", "replication.resync_totals_differ"}) {
      if (!disk_swapper_ && test_hooks::path_counts.erase(path) > 0) {
        return make_violation("an integrity check failed: {}", path);
      }
    }

    if (disk_swapper_ && random_.draw_boolean(0.4)) {
      return check_disk_destruction(cluster_, cluster_.get_options().client_count + 1);
    }
    if (has_final_faults && !cluster_.get_map().stripe_sets.empty() && random_.draw_boolean(0.3)) {
      return read_after_server_destruction();
    }
    if (!has_final_faults || random_.draw_boolean(0.85)) return {};
    return random_.draw_boolean(0.15) ? read_with_old_metadata(std::move(old_metadata))
                                      : read_after_power_loss();
  }

  void run_with_faults() {
    if (disk_swapper_) faults_.allow_disk_swaps();
    faults_.start_faults(options_.fault_filter, options_.fault_rate_factor);
    std::vector<TimeInterval>& fault_intervals = workload_.get_history().faults;
    const size_t swap_index = fault_intervals.size();
    if (disk_swapper_) {
      fault_intervals.push_back({cluster_.get_time(), cluster_.get_time() + 1h});
      disk_swapper_->start_swaps(workload_.get_options().duration /
                                 random_.choose_value({2, 4, 8}) / options_.fault_rate_factor);
    }
    cluster_.run_for(workload_.get_options().duration);
    if (disk_swapper_) disk_swapper_->stop_swaps();
    faults_.stop_injection();
    if (random_.draw_boolean(0.7)) {
      while (faults_.has_active_faults()) cluster_.run_for(100ms);
    }
    faults_.end_faults();
    cluster_.run_for(random_.choose_value<Duration>({0s, 1s}));
    if (!disk_swapper_) return;
    disk_swapper_->return_missing_disks();
    fault_intervals[swap_index].end = cluster_.get_time();
    disk_swapper_->record_missing_fragments(workload_.get_history());
  }

  Status check_no_blocking_read() {
    for (const auto& [id, target] : cluster_.get_map().targets) {
      if (cluster_.get_disk(id).get_blocking_read_count() > 0) {
        return make_violation(
            "target {} read its index under the runtime lock: a store query lacks "
            "Store::query_or_load()",
            id);
      }
    }
    return {};
  }

  Status wait_for_full_replication() {
    if (cluster_.wait_for_full_replication(kRecoveryTimeout)) return {};
    faults_.give_up_damaged_copies();
    unblock_stripe_rewrites();
    if (cluster_.wait_for_full_replication(kRecoveryTimeout)) return {};
    return make_violation("no full replication after the faults{}",
                          describe_map(cluster_.get_map()));
  }

  // A stripe that has no free server for a fragment is not rewritten while a replaced disk may
  // refer to it (S6). Within the fault model, that needs a drain or duplicates, and never
  // accept-loss.
  void unblock_stripe_rewrites() {
    ClusterOperator administrator(cluster_);
    const wire::ClusterStatus status = administrator.get_status();
    const auto& sets = status.degraded_stripe_sets();
    if (!status.waiting_groups().empty() ||
        std::ranges::any_of(sets, &wire::DegradedStripeSet::has_loss) ||
        std::ranges::none_of(sets,
                             [](const auto& set) { return set.progress().awaits_absent_disk(); })) {
      return;
    }
    if (disk_swapper_) {
      SEAMFS_COVER("fault.operator_gave_up_disk");
      administrator.accept_loss();
      return;
    }
    faults_.cancel_drains();
    if (has_stripe_without_free_server(cluster_))
      cluster_.start_server(cluster_.get_server_count());
  }

  // The managers may refuse to serve (M3). If they serve wrongly, the history shows it.
  Status read_with_old_metadata(SimulatedMetadata::Contents old_metadata) {
    SimulatedMetadata::Contents newest_metadata = faults_.replace_metadata(std::move(old_metadata));
    if (!workload_.read_all_files()) SEAMFS_COVER("fault.old_metadata_refused");
    faults_.replace_metadata(std::move(newest_metadata));
    return workload_.read_all_files();
  }

  Status read_after_server_destruction() {
    SEAMFS_RETURN_IF_ERROR(wait_for_full_replication());
    SEAMFS_RETURN_IF_ERROR(
        faults_.destroy_servers(cluster_.get_options().manager.stripes.parity_count));
    return workload_.read_all_files();
  }

  Status read_after_power_loss() {
    SEAMFS_RETURN_IF_ERROR(wait_for_full_replication());
    faults_.restart_cluster(random_.draw_index(cluster_.get_server_count()));
    return workload_.read_all_files();
  }

  SimulatedCluster& cluster_;
  const RunOptions& options_;
  Random& random_;
  LeadershipChecker leadership_{cluster_};
  FailureDomainChecker failure_domains_{cluster_};
  Workload workload_;
  FaultInjector faults_;
  std::optional<DiskSwapper> disk_swapper_;  // Only beyond the fault model.
};

}  // namespace

RunResult run_seed(uint64_t seed, const RunOptions& options) {
  Random random(seed);
  ClusterOptions cluster_options = draw_cluster_options(random);
  cluster_options.manager_count = options.manager_count;
  cluster_options.manager.stripes.is_enabled = false;
  if (seed % 3 != 0) draw_stripe_options(random, cluster_options);
  if (options.has_racks) draw_rack_options(random, cluster_options);
  if (options.fault_filter == "writer_loss") {
    draw_writer_loss_options(random, options.has_racks, cluster_options);
  }
  Random span_random(~seed);
  cluster_options.manager.stripes.span_bytes = span_random.choose_value({1, 2, 4, 256}) * kMiB;
  cluster_options.manager.stripes.spans_per_size = span_random.choose_value({0, 0, 1, 4});
  cluster_options.manager.stripes.mixes_layouts = span_random.draw_boolean(0.3);
  if (span_random.draw_boolean(0.5)) cluster_options.manager.max_inline_plan_group_count = 0;
  if (span_random.draw_boolean(0.5)) cluster_options.manager.max_snapshot_file_bytes = 0;
  cluster_options.client.proposes_random_strides = true;
  SimulatedCluster cluster(cluster_options);
  cluster.set_tracing(options.is_tracing);
  const LogRedirection log_redirection(cluster);
  const ClusterOptions& chosen = cluster.get_options();
  cluster.print_trace("CONFIG servers={} clients={} groups={} session_timeout={} cache_bytes={}",
                      chosen.server_count, chosen.client_count, chosen.manager.group_count,
                      format_time(chosen.manager.session_timeout), chosen.client.cache_bytes);
  RunResult result;
  if (options.fault_filter == "metadata_loss" ||
      (options.is_beyond_fault_model && options.fault_filter.empty() && seed % 4 == 0)) {
    result.status = check_metadata_loss(cluster);
  } else if (options.fault_filter == "writer_loss") {
    result.status = check_writer_loss(cluster);
  } else if (options.fault_filter == "inode_leases") {
    result.status = check_inode_leases(cluster);
  } else {
    Scenario scenario(cluster, draw_workload_options(random, chosen, options.call_rate_factor),
                      options);
    result.status = scenario.run_and_check();
    result.call_count = scenario.get_call_count();
  }
  result.digest = cluster.get_random().generate() ^ cluster.get_event_count();
  result.message_count = cluster.get_fabric().get_message_count();
  return result;
}

}  // namespace seamfs::simulation
