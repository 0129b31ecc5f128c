#include "client/filesystem/activity_meter.h"

#include "shared/protocol/limits.h"

namespace seamfs {

wire::ClientActivity ActivityMeter::measure_activity(TimePoint now,
                                                     const ClientStatistics& statistics,
                                                     const PhaseLatencies& latencies) {
  const auto sum_phases = [&](auto... phases) {
    return PhaseTotal{(latencies[phases].get_count() + ...), (latencies[phases].get_sum() + ...)};
  };
  while (samples_.size() > 1 && samples_[1].time <= now - kActivityWindow) samples_.pop_front();
  samples_.push_back({now, statistics, sum_phases(Phase::kFsync), sum_phases(Phase::kStripeWrite),
                      sum_phases(Phase::kReferenceCommit, Phase::kInlineCommit)});
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();

  const double seconds = std::chrono::duration<double>(now - first.time).count();
  const auto get_rate = [&](uint64_t ClientStatistics::* counter) -> uint64_t {
    return seconds > 0 ? (statistics.*counter - first.statistics.*counter) / seconds : 0;
  };
  const auto get_mean_us = [&](PhaseTotal Sample::* total) -> uint64_t {
    const uint64_t count = (last.*total).count - (first.*total).count;
    const Duration sum = (last.*total).sum - (first.*total).sum;
    return count > 0 ? sum / std::chrono::microseconds(1) / count : 0;
  };
  wire::ClientActivity activity;
  activity.set_saved_bytes_per_second(get_rate(&ClientStatistics::saved_bytes));
  activity.set_read_bytes_per_second(get_rate(&ClientStatistics::read_bytes));
  activity.set_dirty_bytes(statistics.dirty_bytes);
  activity.set_fsync_us(get_mean_us(&Sample::fsync));
  activity.set_stripe_write_us(get_mean_us(&Sample::stripe_write));
  activity.set_commit_us(get_mean_us(&Sample::commit));
  return activity;
}

}  // namespace seamfs
