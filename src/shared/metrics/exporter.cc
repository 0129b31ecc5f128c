#include "shared/metrics/exporter.h"

#include <google/protobuf/message.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

namespace seamfs {
namespace {

class CollectorAdapter : public prometheus::Collectable {
 public:
  explicit CollectorAdapter(MetricsExporter::Collector collect) : collect_(std::move(collect)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    std::map<std::string, size_t> family_indexes;
    for (const Metric& metric : collect_()) {
      prometheus::ClientMetric sample;
      sample.counter.value = sample.gauge.value = static_cast<double>(metric.value);
      for (const auto& [name, value] : metric.labels) sample.label.push_back({name, value});
      const auto [entry, is_new] = family_indexes.try_emplace(metric.name, families.size());
      if (is_new) {
        families.push_back({.name = metric.name,
                            .type = metric.name.ends_with("_total")
                                        ? prometheus::MetricType::Counter
                                        : prometheus::MetricType::Gauge});
      }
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
      exposer_(std::make_unique<prometheus::Exposer>(address, 1)) {
  exposer_->RegisterCollectable(collectable_);
}

MetricsExporter::~MetricsExporter() = default;

}  // namespace seamfs
