#include "client/fuse/client_metrics.h"

#include <thread>

namespace seamfs {
namespace {

constexpr auto kMetricsPortTimeout = std::chrono::seconds(10);
constexpr auto kMetricsPortRetryDelay = std::chrono::milliseconds(100);

std::vector<Metric> collect_metrics(BlockingClient& client) {
  const ClientStatistics statistics = client.get_statistics();
  std::vector<Metric> metrics{
      {"seamfs_client_written_bytes_total", statistics.written_bytes},
      {"seamfs_client_saved_bytes_total", statistics.saved_bytes},
      {"seamfs_client_read_bytes_total", statistics.read_bytes},
      {"seamfs_client_cache_hit_bytes_total", statistics.cache_hit_bytes},
      {"seamfs_client_flush_requests_total", statistics.flush_requests},
      {"seamfs_client_lease_round_trips_total", statistics.lease_round_trips},
      {"seamfs_client_lease_waits_total", statistics.lease_waits},
      {"seamfs_client_revokes_total", statistics.revokes},
      {"seamfs_client_callbacks_total", statistics.callbacks},
      {"seamfs_client_cached_bytes", statistics.cached_bytes},
      {"seamfs_client_dirty_bytes", statistics.dirty_bytes}};
  metrics.push_back(make_certificate_metric(client.get_certificate().expiry_time));
  const PhaseLatencies latencies = client.get_latencies();
  for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    metrics.push_back({.name = "seamfs_client_phase_seconds",
                       .labels = {{"phase", kPhaseNames[phase]}},
                       .histogram = latencies.histograms[phase]});
  }
  return metrics;
}

}  // namespace

// Retries, because the process of a previous mount keeps the port for a moment after umount
// returns.
Result<std::unique_ptr<MetricsExporter>> export_client_metrics(const std::string& address,
                                                               BlockingClient& client) {
  const auto deadline = std::chrono::steady_clock::now() + kMetricsPortTimeout;
  while (true) {
    auto exporter = MetricsExporter::start(address, [&client] { return collect_metrics(client); });
    if (exporter || std::chrono::steady_clock::now() > deadline) return exporter;
    std::this_thread::sleep_for(kMetricsPortRetryDelay);
  }
}

}  // namespace seamfs
