#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "manager/service/servers/delay_table.h"

namespace seamfs {

// Finds the targets whose delay is far above the median of the servers, although they are not
// saturated. All queues of a saturated cluster form at one target, which is not faulty.
class SlownessDetector {
 public:
  struct Verdict {
    wire::Slowness slowness;
    bool is_sustained = false;  // Otherwise it may be a single stall, or a slower machine.
    bool is_stalled = false;
    bool is_unfit_for_commits = false;  // Commits that wait for it would be throttled.
    bool is_far_behind = false;         // It burdens even the groups that let it lag.
  };

  // To be called several times per second. Returns the targets that should be demoted.
  std::map<TargetId, Verdict> find_slow_targets(
      const std::map<TargetId, TargetPerformance>& targets, TimePoint now);
  // True if the target has been late for much of the last seconds.
  [[nodiscard]] bool is_suspected(TargetId id) const;
  // Returns the targets whose delay has been above that of the others for some seconds, also if it
  // is tolerated or a result of their load. The slowest comes first.
  [[nodiscard]] std::vector<std::pair<TargetId, wire::Slowness>> list_lagging_targets() const;

 private:
  using Resource = wire::Slowness::Resource;
  struct Target {
    Duration score{};         // The time for which it was late, less a share of the time since.
    Duration commit_score{};  // The same for the time in which groups have waited for it too.
    Duration lag_score{};     // The same for the time in which it has lagged.
    std::array<Duration, wire::Slowness::Resource_ARRAYSIZE> delay_sums{};  // By cause.
    std::optional<TimePoint> stall_start;
    double peak_write_rate = 0;  // That it has recently sustained with an ordinary delay.
    Duration average_delay{};
    Duration long_average_delay{};
    Duration average_read_delay{};
  };

  [[nodiscard]] Resource find_cause(const TargetPerformance& own) const;
  [[nodiscard]] bool is_saturated(const Target& target, const TargetPerformance& own,
                                  double rate_share) const;
  // Returns for how long groups have waited for the target, again and again.
  Duration measure_stall(Target& target, const TargetPerformance& own) const;
  std::optional<Verdict> assess_target(Target& target, const TargetPerformance& own,
                                       Duration elapsed);

  std::map<TargetId, Target> targets_;
  TargetPerformance median_;
  Duration median_average_delay_{};
  Duration median_long_average_delay_{};
  Duration median_average_read_delay_{};
  std::optional<TimePoint> last_time_;
};

}  // namespace seamfs
