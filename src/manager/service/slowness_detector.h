#pragma once

#include <array>
#include <map>
#include <optional>

#include "shared/common/types.h"
#include "shared/protocol/performance.pb.h"

namespace seamfs {

// Finds slow targets from their performance reports. A disk, link or CPU is slow while
//  - its delay is far above the median of the servers, and
//  - it carries clearly less than it, or the typical server, has carried without such a delay.
// The first condition alone would name the bottleneck of every saturated cluster, because all
// queues form there, even if it is only slightly slower or busier than the rest.
class SlownessDetector {
 public:
  // Returns what is slow, if anything of `target` has been slow for long enough.
  std::optional<wire::Slowness> add_report(TargetId target, const wire::PerformanceReport& report,
                                           TimePoint now);
  // Sets the rates that `target` must carry in a load test, given slowness.resource().
  void set_test_rates(TargetId target, wire::Slowness& slowness);

 private:
  // The first three are the resources. The link's rate is that of its busier direction.
  enum Channel : uint8_t { kDisk, kLink, kCpu, kSend, kReceive, kChannelCount };

  // One channel of one target, or the medians of the servers. Rates are in bytes per second.
  struct Measurement {
    std::optional<double> delay_seconds;  // The last one that was measured.
    bool is_outlier = false;              // The last report's delay is far above the median.
    double rate = 0;                      // Of the last report.
    double smoothed_rate = 0;             // Over a few reports.
    double average_rate = 0;              // Over seconds.
    double proven_rate = 0;   // The recent maximum of `average_rate` without an outlying delay.
    double service_rate = 0;  // While the resource is busy.
  };
  struct Suspicion {
    double score = 0;          // From 0 to 1, which means slow.
    double delay_seconds = 0;  // The last one that raised the score.
  };
  struct Target {
    TimePoint report_time;
    std::array<Measurement, kChannelCount> channels;
    std::array<Suspicion, wire::Slowness::Resource_ARRAYSIZE> suspicions;
  };

  static bool is_link(Channel channel) { return channel != kDisk && channel != kCpu; }
  void update_medians(TimePoint now);
  void update_channels(Target& target, const wire::PerformanceReport& report) const;
  void update_suspicion(Suspicion& suspicion, const Target& target, Channel channel,
                        double interval_seconds) const;
  [[nodiscard]] bool has_outlying_delay(const Measurement& own, Channel channel) const;
  [[nodiscard]] double get_expected_rate(const Target& target, Channel channel) const;

  std::map<TargetId, Target> targets_;
  std::array<Measurement, kChannelCount> medians_;
  TimePoint bottleneck_end_ = TimePoint::min();  // Shortly after the last outlying delay.
  TimePoint next_median_time_ = TimePoint::min();
};

}  // namespace seamfs
