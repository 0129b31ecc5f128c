#include "tools/copy/follower.h"

#include <csignal>

#include "shared/metrics/exporter.h"

namespace seamfs::copy {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRoundInterval = std::chrono::seconds(1);
constexpr Duration kRetryDelay = std::chrono::seconds(2);
constexpr Duration kSignalPollInterval = std::chrono::milliseconds(50);

std::atomic<bool> is_stop_requested = false;

// A second signal ends the process at once.
void install_stop_handler() {
  struct sigaction action{};
  action.sa_handler = [](int) { is_stop_requested = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGTERM, SIGINT}) sigaction(signal_number, &action, nullptr);
}

std::vector<Metric> list_copy_metrics(const Progress& progress, TimePoint current_time) {
  const auto lag = std::chrono::ceil<std::chrono::seconds>(Clock::now() - current_time);
  return {{"seamfs_copy_lag_seconds", static_cast<uint64_t>(lag.count())},
          {"seamfs_copy_pending_bytes",
           static_cast<uint64_t>(std::max<int64_t>(progress.pending_bytes, 0))},
          {"seamfs_copy_sent_bytes_total", progress.sent_bytes},
          {"seamfs_copy_replaced_bytes_total", progress.replaced_bytes},
          {"seamfs_copy_failures_total", progress.failure_count}};
}

}  // namespace

Result<bool> follow(const std::function<Result<std::unique_ptr<TreeCopier>>()>& connect,
                    const std::string& metrics_address, Progress& progress) {
  // The copy has all that the source had saved by then. Until the first round ends, the lag counts
  // from the start.
  std::atomic<TimePoint> current_time = Clock::now();
  Result<std::unique_ptr<MetricsExporter>> exporter;
  if (!metrics_address.empty()) {
    exporter = MetricsExporter::start(metrics_address,
                                      [&] { return list_copy_metrics(progress, current_time); });
    SEAMFS_RETURN_IF_ERROR(exporter);
  }
  install_stop_handler();
  std::unique_ptr<TreeCopier> copier;
  while (true) {
    const bool is_last_round = is_stop_requested;
    const TimePoint start_time = Clock::now();
    if (!copier) {
      if (auto connected = connect()) {
        copier = std::move(*connected);
      } else {
        progress.report_failure("cannot connect", connected.error());
      }
    }
    const bool has_succeeded =
        copier && (is_last_round ? copier->run_to_completion() : copier->run_round());
    if (has_succeeded) current_time = start_time;
    if (is_last_round) return has_succeeded;
    const TimePoint next_time =
        has_succeeded ? start_time + kRoundInterval : Clock::now() + kRetryDelay;
    while (!is_stop_requested && Clock::now() < next_time) {
      std::this_thread::sleep_for(kSignalPollInterval);
    }
  }
}

}  // namespace seamfs::copy
