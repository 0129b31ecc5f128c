#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "shared/common/latency_histogram.h"
#include "shared/common/result.h"

namespace google::protobuf {
class Message;
}
namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace seamfs {

// A histogram in seconds, or else a counter if the name ends in _total, or else a gauge.
struct Metric {
  std::string name;
  uint64_t value = 0;
  std::map<std::string, std::string> labels;
  std::optional<LatencyHistogram> histogram;
};

// Returns one metric, named `prefix` + field name, for each field of `statistics`, which must
// all be of type uint64.
std::vector<Metric> list_metrics(const std::string& prefix,
                                 const google::protobuf::Message& statistics);

// `expiry_time` is in seconds since 1970.
inline Metric make_certificate_metric(int64_t expiry_time) {
  return {"seamfs_certificate_expiry_time_seconds", static_cast<uint64_t>(expiry_time)};
}

// Serves Prometheus metrics at http://ADDRESS/metrics until it is destroyed.
class MetricsExporter {
 public:
  using Collector = std::function<std::vector<Metric>()>;

  // `address` is HOST:PORT. `collect` runs on the exporter's thread.
  static Result<std::unique_ptr<MetricsExporter>> start(const std::string& address,
                                                        Collector collect);
  MetricsExporter(const std::string& address, Collector collect);
  ~MetricsExporter();

 private:
  std::shared_ptr<prometheus::Collectable> collectable_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace seamfs
