#pragma once

#include <cmath>
#include <optional>

#include "shared/common/types.h"

namespace seamfs::client {

// Measures the recent share of the time in which at least one operation was in progress.
class UtilizationMeter {
 public:
  void begin_operation(TimePoint now) {
    update_utilization(now);
    ++operation_count_;
  }
  void end_operation(TimePoint now) {
    update_utilization(now);
    --operation_count_;
  }
  // As of the last call. It starts at 1.
  [[nodiscard]] float get_utilization() const { return static_cast<float>(utilization_); }

 private:
  static constexpr std::chrono::duration<double> kTimeConstant = std::chrono::milliseconds(500);

  void update_utilization(TimePoint now) {
    const Duration elapsed = now - update_time_.value_or(now);
    update_time_ = now;
    if (elapsed == Duration()) return;
    utilization_ = std::lerp(operation_count_ > 0 ? 1.0 : 0.0, utilization_,
                             std::exp(-elapsed / kTimeConstant));
  }

  size_t operation_count_ = 0;
  double utilization_ = 1;
  std::optional<TimePoint> update_time_;
};

}  // namespace seamfs::client
