#include "simulation/scale/fault_run.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 100ms;
constexpr size_t kWindowSampleCount = 100;
constexpr Duration kObservationTime = 15s;

class FaultRun {
 public:
  FaultRun(SimulatedCluster& cluster, const SurveyOptions& survey_options,
           const FaultOptions& options)
      : cluster_(cluster),
        survey_options_(survey_options),
        options_(options),
        survey_(cluster, survey_options) {}

  void run_phases() {
    if (!options_.is_idle) limit_links();
    survey_.start();
    run_survey(std::chrono::duration_cast<Duration>(options_.lead_seconds * 1s));
    const uint64_t record_count = std::reduce(saved_counts_.begin(), saved_counts_.end());
    fmt::print("before: records_per_second={:.0f} longest_fsync={} stored_per_byte={:.3f}\n",
               static_cast<double>(record_count) / options_.lead_seconds,
               format_time(std::exchange(longest_sync_, {})),
               static_cast<double>(sum_statistic(&wire::TargetStatistics::stored_bytes)) /
                   static_cast<double>(record_count * survey_options_.record_bytes));
    if (options_.kind == "none") return;
    if (options_.is_idle) {
      survey_.stop();
      cluster_.run_for(5s);
      limit_links();
    }
    const std::set<size_t> servers = select_servers(record_count);
    const StopMode mode = options_.is_silent ? StopMode::kPowerLoss : StopMode::kCrash;
    for (const size_t server : servers) cluster_.stop_server(server, mode);
    const size_t leader = cluster_.find_leader().value();
    cluster_.stop_manager(
        options_.loses_leader ? leader : (leader + 1) % cluster_.get_manager_count(), mode);
    if (!options_.is_idle) observe_survey();
    observe_repair(*servers.begin());
  }

 private:
  void limit_links() {
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      cluster_.get_fabric().set_link_rates(get_server_name(index), options_.link_bytes_per_second,
                                           options_.link_bytes_per_second);
    }
  }

  void run_survey(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kSampleInterval) {
      cluster_.run_for(kSampleInterval);
      const Survey::Statistics statistics = survey_.take_statistics();
      saved_counts_.push_back(statistics.saved_records);
      longest_sync_ = std::max(longest_sync_, statistics.longest_sync);
    }
  }

  std::set<size_t> select_servers(uint64_t record_count) {
    const wire::Group& group =
        ScriptedFile(cluster_, 0, "survey").get_group(record_count * kRecordBytes);
    const size_t primary = get_server_id(group.targets(0));
    std::set<size_t> servers{primary};
    if (options_.kind == "two_hosts") servers.insert(get_server_id(group.targets(1)));
    for (size_t index = 0; options_.kind == "rack" && index < cluster_.get_server_count();
         ++index) {
      if (cluster_.get_failure_domain(index) == cluster_.get_failure_domain(primary)) {
        servers.insert(index);
      }
    }
    return servers;
  }

  void observe_survey() {
    run_survey(kObservationTime);
    survey_.stop();
    uint64_t min_count = UINT64_MAX;
    for (auto end = saved_counts_.begin() + kWindowSampleCount; end != saved_counts_.end(); ++end) {
      min_count = std::min(min_count, std::reduce(end - kWindowSampleCount, end));
    }
    fmt::print("fault: longest_fsync={} worst_10_s={:.3f}\n", format_time(longest_sync_),
               static_cast<double>(min_count) /
                   static_cast<double>(10 * survey_options_.records_per_second));
  }

  // The rate is that from a tenth to nine tenths of the rebuilt bytes.
  void observe_repair(TargetId lost_target) {
    SEAMFS_CHECK(cluster_.run_until(
                     [&] { return cluster_.get_map().targets.at(lost_target).is_out(); }, 90s),
                 "target={}", lost_target);
    std::vector<uint64_t> byte_counts;
    for (const Duration end_time = cluster_.get_time() + 10min; !cluster_.is_fully_replicated();) {
      SEAMFS_CHECK(cluster_.get_time() < end_time, "the repair does not end");
      cluster_.run_for(kSampleInterval);
      byte_counts.push_back(sum_statistic(&wire::TargetStatistics::rebuilt_fragment_bytes_total));
    }
    cluster_.run_for(2s);
    const uint64_t byte_count =
        sum_statistic(&wire::TargetStatistics::rebuilt_fragment_bytes_total);
    const Duration duration =
        kSampleInterval * (std::ranges::lower_bound(byte_counts, byte_count * 9 / 10) -
                           std::ranges::lower_bound(byte_counts, byte_count / 10));
    fmt::print(
        "repair: rebuilt_bytes={} rewritten_bytes={} bytes_per_second={:.0f}\n", byte_count,
        sum_statistic(&wire::TargetStatistics::rewritten_stripe_bytes_total),
        0.8 * static_cast<double>(byte_count) / (std::max(duration, kSampleInterval) / 1.0s));
  }

  uint64_t sum_statistic(uint64_t (wire::TargetStatistics::*get_value)() const) {
    uint64_t sum = 0;
    const wire::ClusterStatus status = ClusterOperator(cluster_).get_status();
    for (const auto& [id, statistics] : status.target_statistics())
      sum += (statistics.*get_value)();
    return sum;
  }

  SimulatedCluster& cluster_;
  const SurveyOptions& survey_options_;
  const FaultOptions& options_;
  Survey survey_;
  std::vector<uint64_t> saved_counts_;  // For each sample interval.
  Duration longest_sync_{};
};

}  // namespace

void run_fault(ClusterOptions cluster_options, const SurveyOptions& survey_options,
               const FaultOptions& options) {
  // Shorter records are striped as those of full length are.
  StripeOptions& stripes = cluster_options.manager.stripes;
  stripes.min_stripe_bytes = stripes.min_stripe_bytes * survey_options.record_bytes / kRecordBytes;
  stripes.min_fragment_bytes =
      std::max(stripes.min_fragment_bytes * survey_options.record_bytes / kRecordBytes, 1UL);
  SimulatedCluster cluster(std::move(cluster_options));
  const Status status = cluster.connect_clients();
  SEAMFS_CHECK(status.has_value(), "{}", status.error().message);
  FaultRun(cluster, survey_options, options).run_phases();
}

}  // namespace seamfs::simulation
