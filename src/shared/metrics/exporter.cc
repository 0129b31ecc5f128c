#include "shared/metrics/exporter.h"

#include <google/protobuf/message.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include "shared/common/escape.h"
#include "shared/metrics/help_text.h"

namespace seamfs {
namespace {

// A connection occupies a thread until it has sent its request, or for the timeout.
std::vector<std::string> list_server_options(const std::string& address) {
  return {"listening_ports", address, "num_threads", "4", "request_timeout_ms", "2000"};
}

// The exported buckets double from 2^17 ns (131 us) to 2^35 ns (34 s).
prometheus::ClientMetric::Histogram convert_histogram(const LatencyHistogram& histogram) {
  prometheus::ClientMetric::Histogram output{
      .sample_count = histogram.get_count(),
      .sample_sum = std::chrono::duration<double>(histogram.get_sum()).count()};
  const auto buckets = histogram.list_buckets();
  auto bucket = buckets.begin();
  uint64_t count = 0;
  for (int exponent = 17; exponent <= 35; ++exponent) {
    const uint64_t bound_ns = uint64_t{1} << exponent;
    for (; bucket != buckets.end() && bucket->upper_bound_ns < bound_ns; ++bucket)
      count += bucket->count;
    output.bucket.push_back({count, bound_ns / 1e9});
  }
  output.bucket.push_back({histogram.get_count(), std::numeric_limits<double>::infinity()});
  return output;
}

prometheus::MetricType get_type(const Metric& metric) {
  using enum prometheus::MetricType;
  if (metric.histogram) return Histogram;
  return metric.name.ends_with("_total") ? Counter : Gauge;
}

class CollectorAdapter : public prometheus::Collectable {
 public:
  explicit CollectorAdapter(MetricsExporter::Collector collect) : collect_(std::move(collect)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    std::map<std::string, size_t> family_indexes;
    for (const Metric& metric : collect_()) {
      prometheus::ClientMetric sample;
      sample.counter.value = sample.gauge.value = static_cast<double>(metric.value);
      if (metric.histogram) sample.histogram = convert_histogram(*metric.histogram);
      for (const auto& [name, value] : metric.labels)
        sample.label.push_back({name, escape_bytes(value)});
      const auto [entry, is_new] = family_indexes.try_emplace(metric.name, families.size());
      if (is_new)
        families.push_back(
            {.name = metric.name, .help = get_help_text(metric.name), .type = get_type(metric)});
      families[entry->second].metric.push_back(sample);
    }
    return families;
  }

 private:
  MetricsExporter::Collector collect_;
};

}  // namespace

std::vector<Metric> list_metrics(const std::string& prefix,
                                 const google::protobuf::Message& statistics) {
  std::vector<Metric> metrics;
  const auto* descriptor = statistics.GetDescriptor();
  for (int index = 0; index < descriptor->field_count(); ++index) {
    const auto* field = descriptor->field(index);
    metrics.push_back(
        {prefix + field->name(), statistics.GetReflection()->GetUInt64(statistics, field)});
  }
  return metrics;
}

Result<std::unique_ptr<MetricsExporter>> MetricsExporter::start(const std::string& address,
                                                                Collector collect) {
  try {
    return std::make_unique<MetricsExporter>(address, std::move(collect));
  } catch (const std::exception&) {
    return make_error(EADDRINUSE,
                      "cannot serve metrics on {}: the port is in use or the address is not local",
                      address);
  }
}

MetricsExporter::MetricsExporter(const std::string& address, Collector collect)
    : collectable_(std::make_shared<CollectorAdapter>(std::move(collect))),
      exposer_(std::make_unique<prometheus::Exposer>(list_server_options(address))) {
  exposer_->RegisterCollectable(collectable_);
}

MetricsExporter::~MetricsExporter() = default;

}  // namespace seamfs
