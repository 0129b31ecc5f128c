#include "manager/service/servers/delay_table.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "shared/cluster/performance.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleLifetime = kPerformanceReportInterval + 300ms;
constexpr Duration kRateAveragingTime = 2s;
// The speed of a disk that wrote less in a report, such as a commit point, is unknown.
constexpr uint64_t kMinSpeedSampleBytes = 32 * kKiB;
constexpr size_t kMaxLatePutCount = 128;
// Late puts are counted for kSampleLifetime, and all puts for an eighth of that.
constexpr uint64_t kLatePutsPerSample = 4;

Duration get_current_delay(const auto& sample, TimePoint now) {
  return sample.time > now - kSampleLifetime ? sample.delay : Duration();
}

}  // namespace

void DelayTable::add_report(TargetId sender, const wire::PerformanceReport& report, TimePoint now) {
  const auto make_sample = [now](const Target& target, Duration delay) {
    return Sample{now - delay < target.outage_end ? Duration() : delay, now};
  };
  Target& own = targets_[sender];
  update_rates(own, report);
  const Duration pause = decode_delay(report.pause_us());
  own.pause = make_sample(own, pause);
  own.disk = make_sample(own, decode_delay(report.disk_delay_us()));
  if (2 * own.disk.delay >= get_current_delay(own.peak_disk, now)) own.peak_disk = own.disk;
  // Writers avoid a late target, so its last value must outlive the report.
  own.put_sample_count = report.put_sample_count();
  if (own.put_sample_count > 0) {
    own.put = make_sample(own, decode_delay(report.put_delay_us()));
  }
  if (report.get_delay_us() > 0) own.get = make_sample(own, decode_delay(report.get_delay_us()));
  for (const auto& member : report.members()) {
    const auto entry = targets_.find(member.target());
    if (entry == targets_.end()) continue;
    Target& target = entry->second;
    for (const uint64_t delay_us : member.late_put_delays_us()) {
      target.late_puts.push_back(make_sample(target, decode_delay(delay_us)));
      if (target.late_puts.size() > kMaxLatePutCount) target.late_puts.pop_front();
    }
    if (!member.late_put_delays_us().empty()) continue;
    // An observer that pauses handles all replies late.
    const auto subtract_pause = [&](uint64_t delay_us) {
      const Duration delay = decode_delay(delay_us);
      return &target == &own ? delay : std::max<Duration>(delay - 2 * pause, 0s);
    };
    if (member.has_heartbeat_delay_us()) {
      target.heartbeats[sender] = make_sample(target, subtract_pause(member.heartbeat_delay_us()));
    }
    if (!member.has_commit_delay_us()) {
      target.commits.erase(sender);
      continue;
    }
    Duration delay = subtract_pause(member.commit_delay_us());
    if (&target == &own && has_two_slow_peers(report, sender, delay, now)) delay = 0s;
    target.commits[sender] = make_sample(target, delay);
  }
}

void DelayTable::update_rates(Target& target, const wire::PerformanceReport& report) {
  const Duration interval = std::max<Duration>(decode_delay(report.interval_us()), 1ms);
  const auto byte_count = static_cast<double>(report.disk_bytes());
  target.write_rate = byte_count / (interval / 1.0s);
  target.average_write_rate = std::lerp(target.write_rate, target.average_write_rate,
                                        std::exp(-1.0 * interval / kRateAveragingTime));
  if (report.disk_bytes() >= kMinSpeedSampleBytes ||
      decode_delay(report.disk_delay_us()) > kToleratedDelay) {
    // A write that ends a stall reports the busy time of earlier intervals too.
    const Duration busy_time =
        std::clamp<Duration>(decode_delay(report.disk_busy_us()), 1ms, 2 * interval);
    target.disk_speed = (byte_count + 1) / (busy_time / 1.0s);
  }
}

// A primary attributes the wait for all its backups to its own link, but their disks may explain
// it.
bool DelayTable::has_two_slow_peers(const wire::PerformanceReport& report, TargetId sender,
                                    Duration delay, TimePoint now) const {
  return std::ranges::count_if(report.members(), [&](const auto& member) {
           const auto peer = targets_.find(member.target());
           return peer != targets_.end() && peer->first != sender &&
                  3 * std::max(get_current_delay(peer->second.disk, now),
                               get_current_delay(peer->second.pause, now)) >
                      delay;
         }) >= 2;
}

void DelayTable::discard_delays(TargetId target, TimePoint now) {
  if (targets_.contains(target)) targets_[target] = {.outage_end = now};
}

std::map<TargetId, TargetPerformance> DelayTable::summarize_targets(TimePoint now) const {
  std::map<TargetId, TargetPerformance> summaries;
  for (const auto& [id, target] : targets_) {
    summaries.emplace_hint(summaries.end(), id, summarize_target(id, target, now));
  }
  return summaries;
}

// The values that came through other targets count only if they concern most of the target's
// requests, and not just those of one client with a bad path.
Duration DelayTable::get_put_delay(const Target& target, TimePoint now) {
  const auto first =
      std::ranges::upper_bound(target.late_puts, now - kSampleLifetime, {}, &Sample::time);
  if (std::cmp_greater(target.late_puts.end() - first,
                       kLatePutsPerSample * target.put_sample_count)) {
    return target.late_puts.back().delay;
  }
  return get_current_delay(target.put, now);
}

TargetPerformance DelayTable::summarize_target(TargetId id, const Target& target, TimePoint now) {
  // A server with a slow link sees all its peers late, so most of the observers must agree.
  std::vector<Sample> heartbeats;
  for (const auto& [observer, sample] : target.heartbeats) {
    if (sample.time > now - kSampleLifetime) heartbeats.push_back(sample);
  }
  std::ranges::sort(heartbeats);
  const Sample heartbeat =
      heartbeats.size() < 2 ? Sample() : heartbeats[(heartbeats.size() - 1) / 2];

  Sample longest = heartbeat;
  Duration primary_delay{};
  Duration backup_delay_sum{};
  int64_t primary_count = 0;
  for (const auto& [observer, sample] : target.commits) {
    if (sample.time <= now - kSampleLifetime) continue;
    longest = std::max(longest, sample);
    (observer == id ? primary_delay : backup_delay_sum) += sample.delay;
    if (observer != id) ++primary_count;
  }
  const Duration disk_delay = get_current_delay(target.disk, now);
  return {.delay = std::max({primary_delay, backup_delay_sum / std::max<int64_t>(primary_count, 1),
                             heartbeat.delay, get_put_delay(target, now),
                             get_current_delay(target.get, now), disk_delay}),
          .disk_delay = disk_delay,
          .peak_disk_delay = get_current_delay(target.peak_disk, now),
          .fragment_read_delay = get_current_delay(target.get, now),
          .heartbeat_delay = heartbeat.delay,
          .pause = get_current_delay(target.pause, now),
          .group_delay = longest.delay,
          .group_delay_time = longest.time,
          .write_rate = target.write_rate,
          .average_write_rate = target.average_write_rate,
          .disk_speed = target.disk_speed};
}

}  // namespace seamfs
