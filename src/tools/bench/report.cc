#include "tools/bench/report.h"

namespace seamfs::bench {
namespace {

constexpr double kGiga = 1e9;

template <typename T>
struct Field {
  const char* name;
  T Measurements::* member;
  void (Counter::*merge)(uint64_t) = &Counter::add;
};

const std::vector<Field<Counter>> kCounters{
    {"start_time_ns", &Measurements::start_time, &Counter::lower_to},
    {"first_writer_end_time_ns", &Measurements::first_writer_end_time, &Counter::lower_to},
    {"last_writer_end_time_ns", &Measurements::last_writer_end_time, &Counter::raise_to},
    {"last_reader_end_time_ns", &Measurements::last_reader_end_time, &Counter::raise_to},
    {"connect_ns", &Measurements::connect_ns, &Counter::raise_to},
    {"first_write_ns", &Measurements::first_write_ns, &Counter::raise_to},
    {"writers", &Measurements::writer_count},
    {"readers", &Measurements::reader_count},
    {"written_records", &Measurements::written_records},
    {"steady_records", &Measurements::steady_records},
    {"saved_bytes", &Measurements::saved_bytes},
    {"sorted_bytes", &Measurements::sorted_bytes},
    {"verified_records", &Measurements::verified_records},
    {"verified_bytes", &Measurements::verified_bytes},
    {"stamp_digest", &Measurements::stamp_digest},
    {"wrong_bytes", &Measurements::wrong_bytes},
    {"errors", &Measurements::error_count},
    {"statistics_nodes", &Measurements::statistics_node_count},
    {"lease_round_trips", &Measurements::lease_round_trips},
    {"steady_lease_round_trips", &Measurements::steady_lease_round_trips},
    {"revokes", &Measurements::revokes},
    {"callbacks", &Measurements::callbacks},
    {"writer_cpu_ns", &Measurements::writer_cpu_ns},
    {"reader_cpu_ns", &Measurements::reader_cpu_ns},
    {"writer_peak_rss_bytes", &Measurements::writer_peak_rss_bytes, &Counter::raise_to},
    {"reader_peak_rss_bytes", &Measurements::reader_peak_rss_bytes, &Counter::raise_to}};

const std::vector<Field<Histogram>> kHistograms{
    {"write_latency", &Measurements::write_latency},
    {"steady_write_latency", &Measurements::steady_write_latency},
    {"fsync_latency", &Measurements::fsync_latency},
    {"write_to_read_latency", &Measurements::write_to_read_latency}};

const std::vector<Field<Timeline>> kTimelines{
    {"saved_bytes_by_second", &Measurements::saved_timeline},
    {"verified_bytes_by_second", &Measurements::verified_timeline}};

Json encode_histogram(const Histogram& histogram) {
  Json buckets = Json::array();
  for (size_t index = 0; index < histogram.buckets.size(); ++index) {
    if (const uint64_t count = histogram.buckets[index].get()) buckets.push_back({index, count});
  }
  return {{"max_ns", histogram.max_ns.get()}, {"buckets", buckets}};
}

Json encode_timeline(const Timeline& timeline) {
  size_t size = timeline.size();
  while (size > 0 && timeline[size - 1].get() == 0) --size;
  Json values = Json::array();
  for (size_t second = 0; second < size; ++second) values.push_back(timeline[second].get());
  return values;
}

Json encode_measurements(const Measurements& run) {
  Json raw;
  for (const auto& field : kCounters) raw[field.name] = (run.*field.member).get();
  for (const auto& field : kHistograms) raw[field.name] = encode_histogram(run.*field.member);
  for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    raw["phases"][kPhaseNames[phase]] = encode_histogram(run.phase_latencies[phase]);
  }
  for (const auto& field : kTimelines) raw[field.name] = encode_timeline(run.*field.member);
  return raw;
}

void merge_histogram(const Json& raw, Histogram& total) {
  total.max_ns.raise_to(raw.at("max_ns"));
  for (const Json& bucket : raw.at("buckets")) total.buckets.at(bucket.at(0)).add(bucket.at(1));
}

// Requires the final total.start_time.
void merge_distributions(const Json& raw, Measurements& total) {
  for (const auto& field : kHistograms) merge_histogram(raw.at(field.name), total.*field.member);
  for (size_t phase = 0; phase < kPhaseNames.size() && raw.contains("phases"); ++phase) {
    merge_histogram(raw.at("phases").at(kPhaseNames[phase]), total.phase_latencies[phase]);
  }
  for (const auto& field : kTimelines) {
    uint64_t time_ns = raw.at("start_time_ns").get<uint64_t>() + std::nano::den / 2;
    for (const Json& byte_count : raw.at(field.name)) {
      total.record_bytes(total.*field.member, byte_count, time_ns);
      time_ns += std::nano::den;
    }
  }
}

Json divide_or_null(double dividend, double divisor) {
  return divisor > 0 ? Json(dividend / divisor) : Json();
}

Json summarize_histogram(const Histogram& histogram) {
  const double ns_per_ms = histogram.get_count() > 0 ? 1e6 : 0;
  return {{"p50", divide_or_null(histogram.get_quantile_ns(0.5), ns_per_ms)},
          {"p99", divide_or_null(histogram.get_quantile_ns(0.99), ns_per_ms)},
          {"max", divide_or_null(histogram.max_ns.get(), ns_per_ms)}};
}

uint64_t get_elapsed_ns(const Measurements& run, const Counter& end_time) {
  return std::max(end_time.get(), run.start_time.get()) - run.start_time.get();
}

// Covers the whole seconds in which every writer was running.
void add_steady_rates(const Measurements& run, Json& report) {
  const size_t second_count = std::min<uint64_t>(
      get_elapsed_ns(run, run.first_writer_end_time) / std::nano::den, run.saved_timeline.size());
  uint64_t total_bytes = 0;
  uint64_t min_bytes = UINT64_MAX;
  for (size_t second = 0; second < second_count; ++second) {
    total_bytes += run.saved_timeline[second].get();
    min_bytes = std::min(min_bytes, run.saved_timeline[second].get());
  }
  report["steady_gb_per_second"] = divide_or_null(total_bytes / kGiga, second_count);
  report["worst_second_gb"] = second_count > 0 ? Json(min_bytes / kGiga) : Json();
}

void add_lease_rates(const Measurements& run, Json& report) {
  const auto get_rate = [&](const Counter& events, const Counter& records) {
    return run.statistics_node_count.get() > 0 ? divide_or_null(events.get(), records.get())
                                               : Json();
  };
  report["lease_round_trips_per_record"] = get_rate(run.lease_round_trips, run.written_records);
  report["steady_lease_round_trips_per_record"] =
      get_rate(run.steady_lease_round_trips, run.steady_records);
  report["revokes_per_record"] = get_rate(run.revokes, run.written_records);
  report["callbacks_per_record"] = get_rate(run.callbacks, run.written_records);
}

std::string format_number(const Json& value) {
  if (value.is_null()) return "-";
  if (!value.is_number_float()) return value.dump();
  const double number = value;
  return number >= 1000 ? fmt::format("{:.0f}", number) : fmt::format("{:.4g}", number);
}

}  // namespace

Json create_report(const Measurements& run) {
  const uint64_t write_ns = get_elapsed_ns(run, run.last_writer_end_time);
  const uint64_t read_ns = get_elapsed_ns(run, run.last_reader_end_time);
  Json report{{"writers", run.writer_count.get()},
              {"readers", run.reader_count.get()},
              {"saved_bytes", run.saved_bytes.get()},
              {"write_seconds", write_ns / kGiga},
              {"saved_gb_per_second", divide_or_null(run.saved_bytes.get(), write_ns)}};
  add_steady_rates(run, report);
  report["verified_bytes"] = run.verified_bytes.get();
  report["verified_gb_per_second"] = divide_or_null(run.verified_bytes.get(), read_ns);
  if (run.sorted_bytes.get() > 0) {
    report["sorted_gb_per_second"] = divide_or_null(run.sorted_bytes.get(), read_ns);
  }
  for (const auto& field : kHistograms) {
    report[fmt::format("{}_ms", field.name)] = summarize_histogram(run.*field.member);
  }
  // fsync_latency_ms has the first phase, also through mounts.
  for (size_t phase = 1; phase < kPhaseNames.size(); ++phase) {
    Json& summary = report[fmt::format("{}_ms", kPhaseNames[phase])];
    summary = summarize_histogram(run.phase_latencies[phase]);
    summary["count"] = run.phase_latencies[phase].get_count();
  }
  add_lease_rates(run, report);
  report["startup_seconds"] = (run.connect_ns.get() + run.first_write_ns.get()) / kGiga;
  report["cpu_seconds"] = {{"writers", run.writer_cpu_ns.get() / kGiga},
                           {"readers", run.reader_cpu_ns.get() / kGiga}};
  report["peak_rss_mib"] = {{"writer", run.writer_peak_rss_bytes.get() >> 20},
                            {"reader", run.reader_peak_rss_bytes.get() >> 20}};
  report["wrong_bytes"] = run.wrong_bytes.get();
  report["errors"] = run.error_count.get();
  report["raw"] = encode_measurements(run);
  return report;
}

std::string format_report(const Json& report) {
  std::string text;
  for (const auto& [name, value] : report.items()) {
    if (name == "raw") continue;
    text += fmt::format("{:<36}", name);
    for (const auto& [label, part] : value.items()) {
      if (value.is_object()) text += fmt::format("  {} {}", label, format_number(part));
    }
    text += value.is_object() ? "\n" : fmt::format("  {}\n", format_number(value));
  }
  return text;
}

Status merge_reports(const std::vector<Json>& reports, Measurements& total) {
  try {
    for (const Json& report : reports) {
      for (const auto& field : kCounters) {
        ((total.*field.member).*field.merge)(report.at("raw").at(field.name));
      }
    }
    for (const Json& report : reports) merge_distributions(report.at("raw"), total);
  } catch (const std::exception& error) {
    return make_error(EINVAL, "not a report of `seamfs bench survey --json`: {}", error.what());
  }
  return {};
}

}  // namespace seamfs::bench
