#include "manager/service/slowness_detector.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "shared/cluster/performance.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using wire::Slowness;
using Seconds = std::chrono::duration<double>;

// journal/slow-targets.md has the reasons for these values.
constexpr double kOutlierDelayRatio = 3;  // At the median load or above.
constexpr double kMinOutlierDelayRatio = 1.5;
constexpr double kOutlierServiceRateRatio = 2.5;
constexpr double kMinBusyShare = 0.5;
// A healthy link with half the speed of its peers reaches 50 ms under bursts of fragments.
constexpr double kMildLinkDelaySeconds = 0.08;
// These delays count whatever the expected rate is.
constexpr double kExcessiveLinkDelaySeconds = 0.4;
constexpr double kExcessiveLinkDelayRatio = 10;
constexpr double kExcessiveCpuDelaySeconds = 0.02;
constexpr double kEqualLoadRatio = 1.5;
constexpr double kSlowRateShare = 0.67;  // Of the expected rate.
constexpr double kTestRateShare = 0.8;
constexpr double kSevereRateShare = 0.33;
constexpr double kSevereDelaySeconds = 0.1;
// A target is expected to carry these shares of the medians. Servers may differ by a factor of 2.5.
constexpr double kProvenRateShare = 0.6;
constexpr double kServiceRateShare = 0.2;
// While no server has an outlying delay, the links are assumed to have spare capacity.
constexpr double kLinkHeadroom = 1.15;
constexpr Duration kBottleneckLifetime = 1s;

// The times in which a score rises from 0 to 1, and falls again.
constexpr double kDetectionSeconds = 2.5;
constexpr double kSevereDetectionSeconds = 1.1;
constexpr double kScoreDecaySeconds = 2.5;
constexpr double kMinDecayWeight = 0.2;
constexpr double kCpuCauseScore = 0.3;
// One report is never enough, so that a single pause demotes nobody.
constexpr double kMaxSecondsPerReport = 0.6;
constexpr double kRateSmoothingSeconds = 0.4;
constexpr double kRateAverageSeconds = 2;
constexpr double kProvenRateDecaySeconds = 600;

constexpr Duration kReportLifetime = 3s;
constexpr Duration kMedianInterval = 100ms;
constexpr size_t kMinServerCount = 3;

// Returns the upper one for an even count, so that half of the servers are never outliers.
double get_median(std::vector<double>& values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// A median in which each server counts once, however many disks it has.
class ServerMedian {
 public:
  void add_value(TargetId target, double value) { values_[get_server_id(target)].push_back(value); }

  std::optional<double> calculate_median() {
    if (values_.size() < kMinServerCount) return std::nullopt;
    std::vector<double> medians;
    medians.reserve(values_.size());
    for (auto& [server, values] : values_) medians.push_back(get_median(values));
    return get_median(medians);
  }

 private:
  std::map<ServerId, std::vector<double>> values_;
};

double convert_to_seconds(uint64_t microseconds) { return static_cast<double>(microseconds) / 1e6; }

double calculate_rate(uint64_t byte_count, uint64_t microseconds) {
  return microseconds == 0 ? 0 : static_cast<double>(byte_count) / convert_to_seconds(microseconds);
}

// The values come from peers, so they may be out of range.
uint64_t convert_to_integer(double value) { return static_cast<uint64_t>(std::min(value, 1e15)); }

}  // namespace

std::optional<Slowness> SlownessDetector::add_report(TargetId target,
                                                     const wire::PerformanceReport& report,
                                                     TimePoint now) {
  update_medians(now);
  Target& state = targets_[target];
  if (now - std::exchange(state.report_time, now) > kReportLifetime) state.suspicions = {};
  update_channels(state, report);
  for (const Measurement& channel : state.channels) {
    if (channel.is_outlier) bottleneck_end_ = now + kBottleneckLifetime;
  }

  auto& [disk, link, cpu] = state.suspicions;
  Channel link_channel = kLink;
  if (report.is_send_delayed()) link_channel = kSend;
  if (report.is_receive_delayed()) link_channel = kReceive;
  const double interval_seconds = convert_to_seconds(report.interval_us());
  update_suspicion(disk, state, kDisk, interval_seconds);
  update_suspicion(link, state, link_channel, interval_seconds);
  update_suspicion(cpu, state, kCpu, interval_seconds);
  if (std::max({disk.score, link.score, cpu.score}) < 1) return std::nullopt;

  // A slow CPU also delays the completions of the disk and the probes of the link.
  Channel cause = disk.score >= link.score ? kDisk : kLink;
  if (cpu.score >= kCpuCauseScore) cause = kCpu;
  Slowness slowness;
  slowness.set_resource(static_cast<Slowness::Resource>(cause));
  slowness.set_delay_us(convert_to_integer(1e6 * state.suspicions.at(cause).delay_seconds));
  slowness.set_peer_delay_us(
      convert_to_integer(1e6 * medians_.at(cause).delay_seconds.value_or(0)));
  return slowness;
}

void SlownessDetector::set_test_rates(TargetId target, Slowness& slowness) {
  const auto get_test_rate = [&](Channel channel) {
    return convert_to_integer(kTestRateShare * get_expected_rate(targets_[target], channel));
  };
  slowness.set_test_disk_bytes_per_second(
      slowness.resource() == Slowness::LINK ? 0 : get_test_rate(kDisk));
  slowness.set_test_network_bytes_per_second(
      slowness.resource() == Slowness::DISK ? 0 : get_test_rate(kLink));
}

void SlownessDetector::update_medians(TimePoint now) {
  if (now < next_median_time_) return;
  next_median_time_ = now + kMedianInterval;
  for (size_t channel = 0; channel < kChannelCount; ++channel) {
    ServerMedian delays;
    ServerMedian rates;
    ServerMedian smoothed_rates;
    ServerMedian proven_rates;
    ServerMedian service_rates;
    for (const auto& [id, target] : targets_) {
      const Measurement& measurement = target.channels.at(channel);
      if (now - target.report_time > kReportLifetime || !measurement.delay_seconds) continue;
      delays.add_value(id, *measurement.delay_seconds);
      rates.add_value(id, measurement.rate);
      smoothed_rates.add_value(id, measurement.smoothed_rate);
      proven_rates.add_value(id, measurement.proven_rate);
      service_rates.add_value(id, measurement.service_rate);
    }
    medians_.at(channel) = {.delay_seconds = delays.calculate_median(),
                            .rate = rates.calculate_median().value_or(0),
                            .smoothed_rate = smoothed_rates.calculate_median().value_or(0),
                            .proven_rate = proven_rates.calculate_median().value_or(0),
                            .service_rate = service_rates.calculate_median().value_or(0)};
  }
}

void SlownessDetector::update_channels(Target& target,
                                       const wire::PerformanceReport& report) const {
  const double interval_seconds = convert_to_seconds(report.interval_us());
  const bool has_bottleneck = target.report_time < bottleneck_end_;
  const auto update_channel = [&](Channel channel, uint64_t byte_count, bool has_delay,
                                  uint64_t delay_us, double service_rate) {
    Measurement& own = target.channels.at(channel);

    // A very slow target leaves its peers idle, so their older measurements must stay valid.
    if (has_delay) own.delay_seconds = convert_to_seconds(delay_us);
    if (service_rate > 0) own.service_rate = service_rate;
    own.rate = calculate_rate(byte_count, report.interval_us());
    own.smoothed_rate =
        std::lerp(own.rate, own.smoothed_rate, std::exp(-interval_seconds / kRateSmoothingSeconds));
    own.average_rate =
        std::lerp(own.rate, own.average_rate, std::exp(-interval_seconds / kRateAverageSeconds));
    own.proven_rate *= std::exp(-interval_seconds / kProvenRateDecaySeconds);
    own.is_outlier = has_delay && has_outlying_delay(own, channel);
    const double headroom = is_link(channel) && !has_bottleneck ? kLinkHeadroom : 1;
    if (!own.is_outlier) own.proven_rate = std::max(own.proven_rate, headroom * own.average_rate);
  };
  update_channel(kDisk, report.disk_bytes(), report.has_disk_delay_us(), report.disk_delay_us(),
                 calculate_rate(report.disk_bytes(), report.disk_busy_us()));
  const uint64_t network_bytes = std::max(report.sent_bytes(), report.received_bytes());
  const double probe_rate = calculate_rate(2 * kLinkProbeBytes, report.link_delay_us());
  update_channel(kCpu, network_bytes, report.has_cpu_delay_us(), report.cpu_delay_us(), probe_rate);
  for (const auto& [channel, byte_count] : {std::pair(kLink, network_bytes),
                                            {kSend, report.sent_bytes()},
                                            {kReceive, report.received_bytes()}}) {
    update_channel(channel, byte_count, report.has_link_delay_us(), report.link_delay_us(),
                   probe_rate);
  }
}

bool SlownessDetector::has_outlying_delay(const Measurement& own, Channel channel) const {
  const Measurement& median = medians_.at(channel);
  constexpr double kToleratedSeconds = Seconds(kToleratedDelay).count();
  if (!own.delay_seconds || !median.delay_seconds || *own.delay_seconds < kToleratedSeconds)
    return false;
  // Stripe writers keep the queue of a slow disk short.
  if (channel == kDisk && own.rate > kMinBusyShare * own.service_rate &&
      kOutlierServiceRateRatio * own.service_rate < median.service_rate) {
    return *own.delay_seconds > *median.delay_seconds;
  }
  const double load_share = own.rate < median.rate ? own.rate / median.rate : 1;
  const double ratio = std::max(kMinOutlierDelayRatio, kOutlierDelayRatio * load_share);
  return *own.delay_seconds > ratio * *median.delay_seconds + kToleratedSeconds;
}

double SlownessDetector::get_expected_rate(const Target& target, Channel channel) const {
  const Measurement& median = medians_.at(channel);
  return std::max({target.channels.at(channel).proven_rate, kProvenRateShare * median.proven_rate,
                   kServiceRateShare * median.service_rate});
}

void SlownessDetector::update_suspicion(Suspicion& suspicion, const Target& target, Channel channel,
                                        double interval_seconds) const {
  const Measurement& own = target.channels.at(channel);
  const Measurement& median = medians_.at(channel);
  const double expected_rate = get_expected_rate(target, channel);
  const double delay_seconds = own.delay_seconds.value_or(0);
  const bool is_link_delay_excessive =
      is_link(channel) &&
      delay_seconds >= std::max(kExcessiveLinkDelaySeconds,
                                kExcessiveLinkDelayRatio * median.delay_seconds.value_or(0));
  // The CPU's delay is that of a timer, which waits in no queue of requests.
  const bool is_cpu_delay_excessive = channel == kCpu &&
                                      delay_seconds >= kExcessiveCpuDelaySeconds &&
                                      own.rate <= kEqualLoadRatio * median.rate;
  // Writers give such a link less load from the start, so only a fall of its share marks a fault.
  const bool is_steadily_slower = is_link(channel) && delay_seconds < kMildLinkDelaySeconds &&
                                  own.smoothed_rate * median.proven_rate >=
                                      kSlowRateShare * own.proven_rate * median.smoothed_rate;
  if (own.is_outlier && !is_steadily_slower &&
      (std::min(own.rate, own.smoothed_rate) < kSlowRateShare * expected_rate ||
       is_link_delay_excessive || is_cpu_delay_excessive)) {
    suspicion.delay_seconds = delay_seconds;
    const bool is_severe = is_link_delay_excessive || (delay_seconds >= kSevereDelaySeconds &&
                                                       own.rate < kSevereRateShare * expected_rate);
    // The first slow report may cover healthy time too.
    const double max_seconds = suspicion.score > 0
                                   ? kMaxSecondsPerReport
                                   : std::min(suspicion.delay_seconds, kMaxSecondsPerReport);
    suspicion.score += std::min(interval_seconds, max_seconds) /
                       (is_severe ? kSevereDetectionSeconds : kDetectionSeconds);
    // Socket buffers hide a low send rate at first, so the time that the probe has waited counts.
    if (is_link_delay_excessive) {
      suspicion.score =
          std::max(suspicion.score, kExcessiveLinkDelaySeconds / kSevereDetectionSeconds);
    }
  } else {
    // Stripe writers avoid a late target, and a short delay without load proves little.
    const bool is_avoided = own.rate < kSlowRateShare * median.rate;
    suspicion.score -=
        ((is_avoided || own.is_outlier) && !is_steadily_slower ? kMinDecayWeight : 1) *
        interval_seconds / kScoreDecaySeconds;
  }
  suspicion.score = std::clamp(suspicion.score, 0.0, 1.0);
}

}  // namespace seamfs
