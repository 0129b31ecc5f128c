#include "tools/daemon/server_metrics.h"

#include "shared/cluster/statistics.h"

namespace seamfs {

std::vector<Metric> list_server_metrics(const std::vector<wire::TargetReport>& reports) {
  wire::TargetStatistics total;
  for (const wire::TargetReport& report : reports) {
    add_target_statistics(report.statistics(), report.state() == wire::TargetReport::RUNNING,
                          total);
  }
  std::vector<Metric> metrics = list_metrics("seamfs_server_", total);
  for (const wire::TargetReport& report : reports) {
    std::vector<Metric> disk_metrics = list_metrics("seamfs_disk_", report.statistics());
    disk_metrics.push_back(
        {"seamfs_disk_is_failed", report.state() == wire::TargetReport::FAILED ? 1U : 0U});
    for (Metric& metric : disk_metrics) {
      metric.labels["directory"] = report.directory();
      metrics.push_back(std::move(metric));
    }
  }
  return metrics;
}

}  // namespace seamfs
