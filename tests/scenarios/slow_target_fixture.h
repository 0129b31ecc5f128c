#pragma once

#include "scenarios/scenario.h"
#include "shared/cluster/performance.h"
#include "shared/placement/membership.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {

constexpr size_t kServerCount = 8;
constexpr size_t kWriterCount = 12;
constexpr TargetId kVictim = 1;
constexpr uint64_t kDiskRate = 4'000'000;
constexpr uint64_t kLinkRate = 6'000'000;
constexpr uint64_t kInlineBatchBytes = kRecordBytes;
constexpr uint64_t kStripeBatchBytes = 3 * kRecordBytes;

// Each writer saves batches to its own file on a fixed schedule, and another client reads them.
class SlowTargetTest : public testing::Test {
 protected:
  void start_cluster(size_t server_count = kServerCount, uint32_t disk_count = 1) {
    ClusterOptions options{.seed = seed,
                           .server_count = server_count,
                           .client_count = kWriterCount,
                           .failure_domains = failure_domains,
                           .disk_counts = {disk_count},
                           .manager = {.group_count = 24},
                           .disk = {.write_bytes_per_second = kDiskRate}};
    options.manager.stripes.is_enabled = true;
    options.manager.stripes.min_fragment_bytes = 16 * kKiB;
    if (!has_default_layout) options.manager.stripes.span_bytes = kChunkBytes;
    options.disk.store.segment_bytes = 2 * kMiB;
    options.disk.store.checkpoint_bytes = 64 * kMiB;
    options.disk.store.checkpoint_change_count = 10'000;
    options.disk.store.scrub_interval = 1h;
    cluster = std::make_unique<SimulatedCluster>(options);
    SEAMFS_CHECK(cluster->connect_clients().has_value());
    for (size_t index = 0; index < server_count; ++index)
      set_link_rates(index, kLinkRate, kLinkRate);
    for (size_t index = 0; index < kWriterCount; ++index) {
      const std::string name = fmt::format("survey-{}", index);
      writers.push_back({{*cluster, index, name}, {*cluster, (index + 1) % kWriterCount, name}});
    }
    cluster->add_message_observer([this](const MessageView& message) {
      for (const wire::GroupMessage& request : message.header.peer_message().batch().messages()) {
        if (request.has_start_resync()) ++resync_count;
      }
      const ClusterMap& map = cluster->get_map();
      if (std::exchange(observed_revision, map.revision) == map.revision) return;
      for (const auto& [id, group] : map.groups) was_degraded |= !map.is_fully_replicated(group);
      for (const auto& [id, target] : map.targets) {
        has_counted_as_failed |= counts_as_failed(target);
        if (!target.has_slowness()) {
          slow_targets.erase(id);
        } else if (slow_targets.insert(id).second) {
          demotions.push_back(id);
          demotion_time = cluster->get_time();
        }
      }
    });
  }

  void set_link_rates(size_t server, uint64_t send_rate, uint64_t receive_rate) {
    cluster->get_fabric().set_link_rates(get_server_name(server), send_rate, receive_rate);
  }

  // `utilization` is the share of one disk per server that the survey needs.
  void start_survey(uint64_t batch_size, double utilization) {
    batch_bytes = batch_size;
    const double amplification =
        batch_bytes == kInlineBatchBytes ? cluster->get_map().groups.at(0).targets_size() : 1.5;
    survey_rate = utilization * kDiskRate * cluster->get_server_count() / amplification;
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers[index].due_time = cluster->get_time() + get_batch_interval() * index / kWriterCount;
    }
  }

  [[nodiscard]] Duration get_batch_interval() const {
    return Duration(static_cast<int64_t>(1e9 * kWriterCount * batch_bytes / survey_rate));
  }
  [[nodiscard]] ByteRange get_batch_range(uint64_t index) const {
    return {index * kChunkBytes, index * kChunkBytes + batch_bytes};
  }
  [[nodiscard]] std::string make_batch(uint64_t index) const {
    return std::string(batch_bytes, static_cast<char>(1 + index % 127));
  }

  struct Measurement {
    double rate = 0;
    Duration p99_latency{};
    Duration max_latency{};
  };

  Measurement run_survey(Duration duration) {
    std::vector<Duration> latencies{0s};
    for (const Duration end = cluster->get_time() + duration; cluster->get_time() < end;) {
      for (Writer& writer : writers) advance_writer(writer, latencies);
      cluster->run_for(1ms);
    }
    std::ranges::sort(latencies);
    return {static_cast<double>((latencies.size() - 1) * batch_bytes / (duration / 1.0s)),
            latencies[latencies.size() * 99 / 100], latencies.back()};
  }

  void verify_survey() {
    for (Writer& writer : writers) {
      for (uint64_t index = 0; index < writer.saved_count; ++index) {
        ASSERT_OK(verify_bytes(writer.file, get_batch_range(index).begin, make_batch(index)));
      }
    }
  }

  [[nodiscard]] const wire::Target& get_victim() const {
    return cluster->get_map().targets.at(kVictim);
  }
  [[nodiscard]] int64_t count_demoted_targets() const {
    return std::ranges::count_if(cluster->get_map().targets,
                                 [](const auto& entry) { return entry.second.is_slow(); });
  }
  [[nodiscard]] int64_t count_victim_groups() const {
    return std::ranges::count_if(cluster->get_map().groups, [](const auto& entry) {
      return is_holder(entry.second, kVictim);
    });
  }
  [[nodiscard]] int64_t count_victim_primaries() const {
    return std::ranges::count_if(cluster->get_map().groups, [](const auto& entry) {
      return entry.second.primary() == kVictim;
    });
  }

  // Returns a counter of the fragments that clients send to the victim from now on while it is
  // slow.
  std::shared_ptr<int64_t> count_puts_to_demoted_victim() {
    auto put_count = std::make_shared<int64_t>();
    cluster->add_message_observer([this, put_count](const MessageView& message) {
      if (message.source.starts_with("client") && message.destination == get_server_name(kVictim) &&
          get_victim().is_slow()) {
        *put_count += std::ranges::count_if(message.header.fragment_requests().requests(),
                                            &wire::FragmentRequest::has_put);
      }
    });
    return put_count;
  }

  [[nodiscard]] bool is_victim_in_status_notes() const {
    return std::ranges::any_of(ClusterOperator(*cluster).get_status().notes(),
                               [](const std::string& note) { return note.contains("server-1 "); });
  }

  // Pauses the server and its disk at random times, for up to `max_delay` each.
  void add_noise(size_t server, Duration max_delay) {
    Random& random = cluster->get_random();
    const bool is_disk = random.draw_boolean(0.5);
    const Duration delay = random.draw_duration(0s, max_delay);
    is_disk ? cluster->get_disk(server).set_hung(true) : cluster->get_server_node(server).pause();
    cluster->schedule(delay, [=, this] {
      is_disk ? cluster->get_disk(server).set_hung(false)
              : cluster->get_server_node(server).resume();
    });
    cluster->schedule(delay + random.draw_duration(1ms, 200ms),
                      [=, this] { add_noise(server, max_delay); });
  }

  // Lets the victim's server run for `running_time` in each `period`.
  void throttle_cpu(Duration running_time, Duration period) {
    cluster->get_server_node(kVictim).pause();
    cluster->schedule(period - running_time,
                      [this] { cluster->get_server_node(kVictim).resume(); });
    cluster->schedule(period, [=, this] { throttle_cpu(running_time, period); });
  }

  struct Writer {
    ScriptedFile file;
    ScriptedFile reader;  // On another client.
    uint64_t saved_count = 0;
    Duration due_time{};
    Duration start_time{};
    std::optional<PendingCall<void>> call;
    bool is_syncing = false;
    bool is_led_by_victim = false;  // Or was, until a handover. Of the current batch.
  };

  void advance_writer(Writer& writer, std::vector<Duration>& latencies) {
    const Duration now = cluster->get_time();
    if (writer.call && writer.call->is_finished()) {
      ASSERT_OK(writer.call->wait_for_result());
      writer.call.reset();
      writer.is_syncing = !writer.is_syncing;
      if (writer.is_syncing) {
        writer.call = writer.file.start_sync();
      } else {
        std::ignore = writer.reader.start_read(get_batch_range(writer.saved_count++));
        latencies.push_back(now - writer.start_time);
        Duration& maximum = writer.is_led_by_victim ? max_victim_latency : max_other_latency;
        maximum = std::max(maximum, latencies.back());
      }
    }
    if (writer.call || now < writer.due_time) return;
    writer.start_time = now;
    const wire::Group& group = writer.file.get_group(get_batch_range(writer.saved_count).begin);
    writer.is_led_by_victim = group.primary() == kVictim || group.targets(0) == kVictim;
    writer.due_time = now + get_batch_interval() - (now - writer.due_time) % get_batch_interval();
    writer.call = writer.file.start_write(get_batch_range(writer.saved_count).begin,
                                          make_batch(writer.saved_count));
  }

  // Otherwise spans have one chunk, so that inline batches load all disks evenly.
  bool has_default_layout = false;
  // --gtest_shuffle with --gtest_repeat gives each repetition another seed.
  uint64_t seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1;
  std::vector<std::string> failure_domains;
  std::unique_ptr<SimulatedCluster> cluster;
  std::vector<Writer> writers;
  uint64_t batch_bytes = 0;
  double survey_rate = 0;
  // Of the batches in the victim's own groups, and of the others.
  Duration max_victim_latency{};
  Duration max_other_latency{};
  Revision observed_revision = 0;
  bool was_degraded = false;           // Some group has had fewer than three replicas.
  bool has_counted_as_failed = false;  // Some target.
  int resync_count = 0;
  std::set<TargetId> slow_targets;
  std::vector<TargetId> demotions;
  Duration demotion_time{};  // Of the last one.
};

}  // namespace seamfs::simulation
