#pragma once

#include <optional>

#include "server/store/metadata_files.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs::server {

// Returns the header of a probe or its reply. The receiver compares `sender` with the certificate.
wire::Envelope make_link_probe(TargetId sender);

// Without load a slow disk or link causes no delay, and would return to its groups. So a target
// that is demoted and idle tests whether it can carry its former load, until a test passes.
class IdleProber final : private ConnectionHandler {
 public:
  IdleProber(Runtime& runtime, Network& network, MetadataFiles& files, const ClusterMap& map,
             TargetId target)
      : runtime_(runtime), network_(network), files_(files), map_(map), target_(target) {}

  void record_load() { load_time_ = runtime_.get_time(); }
  [[nodiscard]] bool is_idle() const;
  // Called periodically, with the bytes that the log has written in `interval`.
  void advance_time(uint64_t written_bytes, Duration interval);
  // Adds the duration of a failed probe as a delay of the disk or the link.
  void add_delay(wire::PerformanceReport& report) const;

 private:
  [[nodiscard]] bool needs_probe() const;
  [[nodiscard]] bool is_disk_slow() const;
  [[nodiscard]] Duration get_time_limit() const;
  [[nodiscard]] uint64_t get_probe_bytes() const;
  void start_disk_probe();
  void start_link_probe();
  void finish_probe();
  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& reason) override;

  Runtime& runtime_;
  Network& network_;
  MetadataFiles& files_;
  const ClusterMap& map_;
  const TargetId target_;
  double average_rate_ = 0;  // In bytes per second.
  double peak_rate_ = 0;
  TimePoint load_time_ = runtime_.get_time();
  TimePoint next_probe_time_ = TimePoint::min();
  std::optional<TimePoint> start_time_;  // Of the probe in progress.
  Duration last_duration_{};
  bool has_passed_ = false;  // In this demotion.
  ConnectionId connection_ = 0;
};

}  // namespace seamfs::server
