#pragma once

#include <array>
#include <map>
#include <optional>

#include "manager/service/servers/delay_table.h"

namespace seamfs {

// Finds the targets whose delay is far above the median of the servers, although they are not
// saturated. All queues of a saturated cluster form at one target, which is not faulty.
class SlownessDetector {
 public:
  // To be called several times per second. Returns the targets that should be demoted.
  std::map<TargetId, wire::Slowness> find_slow_targets(
      const std::map<TargetId, TargetPerformance>& targets, TimePoint now);
  // True if the target has been late for much of the last seconds.
  [[nodiscard]] bool is_suspected(TargetId id) const;
  // Returns the targets whose delay has been above that of the others for some seconds, also if it
  // is tolerated or a result of their load.
  [[nodiscard]] std::map<TargetId, wire::Slowness> list_lagging_targets() const;

 private:
  using Resource = wire::Slowness::Resource;
  struct Target {
    Duration score{};  // The time for which it was late, less a share of the time since.
    std::array<Duration, wire::Slowness::Resource_ARRAYSIZE> delay_sums{};  // By cause.
    std::optional<TimePoint> stall_start;
    double peak_write_rate = 0;  // That it has recently sustained with an ordinary delay.
    Duration average_delay{};
    Duration long_average_delay{};
  };

  [[nodiscard]] Resource find_cause(const TargetPerformance& own) const;
  [[nodiscard]] bool is_saturated(const Target& target, const TargetPerformance& own,
                                  double rate_share) const;
  std::optional<wire::Slowness> assess_target(Target& target, const TargetPerformance& own,
                                              Duration elapsed);

  std::map<TargetId, Target> targets_;
  TargetPerformance median_;
  Duration median_average_delay_{};
  Duration median_long_average_delay_{};
  std::optional<TimePoint> last_time_;
};

}  // namespace seamfs
