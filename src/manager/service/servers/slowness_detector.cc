#include "manager/service/servers/slowness_detector.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "shared/cluster/performance.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using wire::Slowness;

// journal/bugs/servers/harmless-demotion.md has the reasons for these values.
constexpr int kOutlierDelayRatio = 2;
// Replaces that while most servers lack CPU time, which spreads their delays widely.
constexpr int kStarvedDelayRatio = 4;
constexpr double kHealthyDiskSpeedRatio = 2.5;
constexpr double kSlowDiskSpeedRatio = 5;
// A target whose rate is below this share of its peak has lost throughput. Only then does it count
// as stalled, or as late with less than kNoiseDelay.
constexpr double kThrottledRateShare = 0.67;
constexpr Duration kNoiseDelay = 100ms;  // Busy virtual machines reach this.
// Their links and CPUs reach this multiple of the median delay.
constexpr int kNoiseDelayRatio = 3;
constexpr Duration kPeakRateDecayTime = 20s;
// A target is slow once it has been late for this long. Other time counts against that with a
// third of its weight, so a target that is late for more than a quarter of the time becomes slow.
constexpr Duration kDetectionTime = 2500ms;
constexpr int kRecoveryDivisor = 3;
// A stall of this length makes it slow at once, so that its groups serve again within 1.5 s.
constexpr Duration kSlowStallTime = 500ms;
// It is unfit for commits after a longer stall, or after delaying them for kUnfitDelayTime. The
// failure detector finds a dead server sooner.
constexpr Duration kUnfitStallTime = 1100ms;
// Replaces that for a target that lacks CPU time, whose pauses also delay the handover.
constexpr Duration kUnfitCpuStallTime = 950ms;
constexpr Duration kUnfitDelayTime = 4s;
constexpr Duration kFarBehindDelay = 1s;
constexpr Duration kDelayAveragingTime = 3s;
constexpr Duration kLongDelayAveragingTime = 15s;
constexpr Duration kMinLaggingDelay = 10ms;
// With this average delay and less than this share of its peak rate, an outlier lags.
constexpr Duration kMinDemotedLag = 30ms;
constexpr double kLaggingRateShare = 0.9;
// It is demoted after lagging for this long. The two handovers of a demotion cost more than a
// shorter lag does.
constexpr Duration kLagDetectionTime = 5s;
// A target that writes fewer bytes per second has no load, and so has lost no throughput.
constexpr double kMinLoadedRate = 32 * kKiB;
constexpr size_t kMinServerCount = 3;

// Returns the upper one for an even count, so that half of the servers are never outliers.
template <typename Value>
Value get_median(std::vector<Value>& values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// Each server counts once, however many disks it has. Zero stands for an unknown value.
template <typename Entry, typename Value>
Value get_server_median(const std::map<TargetId, Entry>& targets, Value Entry::* field) {
  std::map<ServerId, std::vector<Value>> values;
  for (const auto& [id, target] : targets) {
    if (target.*field != Value()) values[get_server_id(id)].push_back(target.*field);
  }
  std::vector<Value> medians;
  medians.reserve(values.size());
  for (auto& [server, server_values] : values) medians.push_back(get_median(server_values));
  return medians.size() < kMinServerCount ? Value() : get_median(medians);
}

Duration advance_score(Duration score, bool is_late, Duration elapsed, Duration max_score) {
  return std::clamp<Duration>(score + (is_late ? elapsed : -elapsed / kRecoveryDivisor), 0s,
                              max_score);
}

Slowness make_slowness(Duration delay, Duration peer_delay) {
  Slowness slowness;
  slowness.set_delay_us(delay / 1us);
  slowness.set_peer_delay_us(peer_delay / 1us);
  return slowness;
}

}  // namespace

std::map<TargetId, SlownessDetector::Verdict> SlownessDetector::find_slow_targets(
    const std::map<TargetId, TargetPerformance>& targets, TimePoint now) {
  const Duration elapsed =
      std::min(now - std::exchange(last_time_, now).value_or(now), kStallDelay);
  median_ = {.delay = get_server_median(targets, &TargetPerformance::delay),
             .disk_delay = get_server_median(targets, &TargetPerformance::disk_delay),
             .peak_disk_delay = get_server_median(targets, &TargetPerformance::peak_disk_delay),
             .pause = get_server_median(targets, &TargetPerformance::pause),
             .disk_speed = get_server_median(targets, &TargetPerformance::disk_speed)};
  std::map<TargetId, Verdict> slow_targets;
  for (const auto& [id, performance] : targets) {
    if (auto verdict = assess_target(targets_[id], performance, elapsed)) {
      slow_targets[id] = *std::move(verdict);
    }
  }
  median_average_delay_ = get_server_median(targets_, &Target::average_delay);
  median_long_average_delay_ = get_server_median(targets_, &Target::long_average_delay);
  median_average_read_delay_ = get_server_median(targets_, &Target::average_read_delay);
  return slow_targets;
}

std::optional<SlownessDetector::Verdict> SlownessDetector::assess_target(
    Target& target, const TargetPerformance& own, Duration elapsed) {
  // A request waits for half of a pause on average.
  const Duration delay = std::min(std::max(own.delay, own.pause / 2), kStallDelay);
  target.average_delay +=
      (delay - target.average_delay) * elapsed.count() / kDelayAveragingTime.count();
  target.long_average_delay +=
      (delay - target.long_average_delay) * elapsed.count() / kLongDelayAveragingTime.count();
  target.average_read_delay +=
      (std::min(own.fragment_read_delay, kStallDelay) - target.average_read_delay) *
      elapsed.count() / kDelayAveragingTime.count();
  const bool is_outlier = own.delay > std::max(kToleratedDelay, kOutlierDelayRatio * median_.delay);
  if (!is_outlier)
    target.peak_write_rate = std::max(target.peak_write_rate, own.average_write_rate);
  // Writers keep the queue of a slow target short.
  const bool has_load = own.average_write_rate >= kMinLoadedRate;
  const bool is_throttled =
      has_load &&
      (find_cause(own) == Slowness::DISK || own.delay > kNoiseDelayRatio * median_.delay) &&
      own.write_rate < kThrottledRateShare * target.peak_write_rate;
  const bool is_noise = (std::max(own.delay, own.group_delay) < kNoiseDelay && !is_throttled) ||
                        (median_.pause > kToleratedDelay &&
                         own.delay < kStarvedDelayRatio * std::max(median_.delay, median_.pause));
  const bool is_late = is_outlier && !is_noise && !is_saturated(target, own, 1);
  const bool delays_groups = is_late && own.group_delay >= kToleratedDelay;
  if (!delays_groups) target.stall_start.reset();
  target.commit_score = advance_score(target.commit_score, delays_groups, elapsed, kUnfitDelayTime);
  // Writers avoid such a disk within a second, and it then shows no delay. A hung one writes
  // nothing.
  const bool writes_slowly =
      is_late && own.write_rate > 0 && kSlowDiskSpeedRatio * own.disk_speed < median_.disk_speed;
  target.score =
      advance_score(target.score, is_late, writes_slowly ? 2 * elapsed : elapsed, kDetectionTime);
  Duration stall_time{};
  if (is_late) {
    target.delay_sums.at(find_cause(own)) += std::min(own.delay, kStallDelay);
    stall_time = measure_stall(target, own);
  } else if (target.score == 0s) {
    target.delay_sums = {};
    // In proportion to the load, so that an idle or demoted target keeps its peak.
    target.peak_write_rate -= own.average_write_rate * elapsed / kPeakRateDecayTime;
  }
  const bool is_far_behind = std::max(own.disk_delay, own.group_delay) >= kFarBehindDelay;
  const Duration unfit_stall_time =
      find_cause(own) == Slowness::CPU ? kUnfitCpuStallTime : kUnfitStallTime;
  if (stall_time >= kUnfitStallTime && is_far_behind) target.score = kDetectionTime;
  const bool is_sustained = is_late && target.score == kDetectionTime;
  const bool is_stalled = stall_time >= kSlowStallTime;
  // Writers keep the queue of a slow link short, so that it is never late for long.
  const Duration max_ordinary_delay =
      std::max(kMinDemotedLag, kOutlierDelayRatio * median_average_delay_);
  target.lag_score =
      advance_score(target.lag_score, has_load && target.average_delay > max_ordinary_delay,
                    elapsed, kLagDetectionTime);
  const bool is_lagging = target.lag_score == kLagDetectionTime && own.delay > max_ordinary_delay &&
                          own.delay < kNoiseDelay && target.score < kSlowStallTime &&
                          2 * own.disk_speed >= median_.disk_speed && median_average_delay_ > 0s &&
                          median_.pause <= kToleratedDelay &&
                          own.average_write_rate < kLaggingRateShare * target.peak_write_rate;
  if (!is_sustained && !is_stalled && !is_lagging) return std::nullopt;
  Slowness slowness = make_slowness(own.delay, median_.delay);
  slowness.set_resource(static_cast<Resource>(std::ranges::max_element(target.delay_sums) -
                                              target.delay_sums.begin()));
  return Verdict{.slowness = std::move(slowness),
                 .is_sustained = is_sustained,
                 .is_stalled = is_stalled,
                 .is_unfit_for_commits =
                     stall_time >= unfit_stall_time || target.commit_score == kUnfitDelayTime,
                 .is_far_behind = is_far_behind && is_sustained};
}

Duration SlownessDetector::measure_stall(Target& target, const TargetPerformance& own) const {
  if (own.group_delay < kStallDelay + kOutlierDelayRatio * median_.delay) return 0s;
  const TimePoint start_time = target.stall_start.value_or(own.group_delay_time - own.group_delay);
  target.stall_start = start_time;
  return is_saturated(target, own, kThrottledRateShare) ? 0s : own.group_delay_time - start_time;
}

// A pause also delays the completions of the disk. What neither explains is left to the link.
SlownessDetector::Resource SlownessDetector::find_cause(const TargetPerformance& own) const {
  const Duration significant_delay = (own.delay - median_.delay) / 3;
  if (own.pause - median_.pause >= std::min(significant_delay, kToleratedDelay))
    return Slowness::CPU;
  // A slow disk that writers avoid is idle between their late puts.
  const bool is_disk_slow = 2 * own.disk_speed < median_.disk_speed ||
                            own.peak_disk_delay - median_.peak_disk_delay > kStallDelay;
  const Duration disk_delay = is_disk_slow ? own.peak_disk_delay : own.disk_delay;
  return disk_delay - median_.disk_delay >= significant_delay ? Slowness::DISK : Slowness::LINK;
}

bool SlownessDetector::is_saturated(const Target& target, const TargetPerformance& own,
                                    double rate_share) const {
  // The speed of a disk that has become idle says nothing about its earlier delay.
  if (find_cause(own) == Slowness::DISK && 2 * own.disk_delay >= own.peak_disk_delay) {
    return kHealthyDiskSpeedRatio * own.disk_speed >= median_.disk_speed;
  }
  // The capacity of a link or CPU is known only from what it has carried. The disk's write rate
  // shows only the inbound traffic, so it excuses no long stall of commits.
  return own.write_rate >= rate_share * target.peak_write_rate &&
         own.group_delay < kSlowStallTime + kOutlierDelayRatio * median_.delay &&
         own.heartbeat_delay < kStallDelay && own.pause - median_.pause < kNoiseDelay;
}

bool SlownessDetector::is_suspected(TargetId id) const {
  const auto entry = targets_.find(id);
  return entry != targets_.end() && entry->second.score > kDetectionTime / 2;
}

std::vector<std::pair<TargetId, Slowness>> SlownessDetector::list_lagging_targets() const {
  std::vector<std::pair<TargetId, Slowness>> lagging_targets;
  for (const auto& [id, target] : targets_) {
    // Healthy targets also exceed 1.25 times the median, but only for seconds.
    const bool is_persistent = target.long_average_delay >
                                   std::max(kMinLaggingDelay, median_long_average_delay_ * 5 / 4) ||
                               !SEAMFS_RULE("P10.note");
    const Duration limit = median_average_delay_ * (is_persistent ? 5 : 6) / 4;
    if (target.average_delay > std::max(kMinLaggingDelay, limit)) {
      lagging_targets.emplace_back(id, make_slowness(target.average_delay, median_average_delay_));
    } else if (median_average_read_delay_ > 0s &&
               target.average_read_delay >
                   std::max(kMinLaggingDelay, median_average_read_delay_ * 3 / 2)) {
      // A slow outbound link delays only reads, which are faster than writes elsewhere.
      lagging_targets.emplace_back(
          id, make_slowness(target.average_read_delay, median_average_read_delay_));
    }
  }
  std::ranges::stable_sort(lagging_targets, std::greater(),
                           [](const auto& entry) { return entry.second.delay_us(); });
  return lagging_targets;
}

}  // namespace seamfs
