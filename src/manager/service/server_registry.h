#pragma once

#include <map>
#include <optional>
#include <vector>

#include "manager/service/control_state.h"
#include "manager/service/failure_detector.h"
#include "manager/service/slowness_detector.h"
#include "manager/service/stripe_set_table.h"

namespace seamfs {

// The servers, targets and groups of the map: registration, failures and placement.
class ServerRegistry {
 public:
  explicit ServerRegistry(ControlState& state) : state_(state) {}

  void load_server(const metadata::TargetRecord& record);
  StripeSetTable& get_stripe_sets() { return stripe_sets_; }
  void request_plan() { needs_plan_ = true; }
  void load_group(const wire::Group& group) { state_.map.groups[group.id()] = group; }

  Status handle_heartbeat(const Request& request);
  void handle_failure_report(TargetId sender, const wire::FailureReport& report);
  void handle_in_sync_request(TargetId sender, const wire::InSyncRequest& request);
  void handle_performance_report(TargetId sender, const wire::PerformanceReport& report);
  // These apply to all targets of the server.
  Status set_draining(ServerId id, bool is_draining);
  Status remove_server(ServerId id);

  // Marks the targets of silent servers down, and absent ones out. Called periodically.
  void check_timeouts();
  // Acts on failure reports, and changes the groups if a target or an in-sync set has changed.
  void update_groups();

  // Returns the target that sent `request`, unless its process has been replaced.
  [[nodiscard]] std::optional<TargetId> find_sender(const Request& request) const;
  // While this is false, the fault may be this manager's, so silence counts against nobody (L11).
  [[nodiscard]] bool hears_most_servers() const;
  // True if most servers are silent or all are down, which suggests that this manager is cut off.
  [[nodiscard]] bool is_majority_silent() const;

  // Reports, in server_reports.cc.
  void fill_capacity(wire::NamespaceReply& reply) const;
  void fill_status(wire::ClusterStatus& status) const;

 private:
  // Times are active times. The default is the start of the term.
  struct Target {
    metadata::TargetRecord record;
    wire::TargetStatistics statistics;
    bool is_running = false;                 // According to its server.
    std::string failure;                     // Why it is not running.
    std::optional<TimePoint> recovery_time;  // When this incarnation was last marked up again.
    TimePoint outage_start;                  // Of the series of failures that flap_count counts.
    TimePoint hold_down_end;
    int flap_count = 0;
    std::map<TargetId, TimePoint> report_times;  // By reporter, while the target is down.
    TimePoint min_restore_time;                  // While it is slow.
    std::optional<TimePoint> restore_time;       // The end of its last demotion.
    int relapse_count = 0;
  };
  struct Server {
    // Never empty. Their records agree on the process: nonces, incarnation, address and host.
    std::map<TargetId, Target> targets;
    ConnectionId connection = 0;  // 0 until the first heartbeat of this term.
    uint64_t connection_sequence = 0;
    TimePoint heartbeat_time;
    std::vector<wire::TargetReport> unknown_failed_disks;  // They have never been targets.
    // A series of processes, each of which except the last ran only briefly.
    int start_count = 0;
    TimePoint first_start_time;
    TimePoint last_start_time;
    std::optional<TimePoint> conflict_time;  // Of the last heartbeat from a second process.
    std::string conflict_address;

    [[nodiscard]] const metadata::TargetRecord& get_process_record() const {
      return targets.begin()->second.record;
    }
    [[nodiscard]] bool is_up() const;
  };

  // Heartbeats, in server_heartbeats.cc.
  Status admit_process(Server& server, const Request& request);
  void start_incarnation(Server& server, const wire::ServerHeartbeat& heartbeat);
  void update_targets(Server& server, const wire::ServerHeartbeat& heartbeat, bool is_new_process);
  void apply_report(Target& target, const wire::TargetReport& report, bool is_new_process);
  [[nodiscard]] bool is_crash_looping(const Server& server) const;

  [[nodiscard]] SpaceTable make_space_table() const;
  void fill_disk_status(const Server& server, wire::ClusterStatus& status) const;

  // Slow targets, in server_demotion.cc.
  void demote_target(Target& target, wire::Slowness slowness);
  void restore_target(Target& target);

  bool is_held_down(Target& target) const;
  void mark_up(Target& target);
  void mark_down(Target& target, std::string_view reason);
  void mark_down(Server& server, std::string_view reason);
  void update_out_state(Target& target);
  void save_target(const Target& target);
  void save_group(const wire::Group& group);
  Result<Server*> find_server(ServerId id);
  Target* find_target(TargetId id);
  Server& get_server(const Target& target) { return servers_.at(target.record.target().server()); }
  [[nodiscard]] Duration get_silence(const Server& server) const;
  [[nodiscard]] bool is_disconnected(const Server& server) const;
  [[nodiscard]] bool is_unresponsive(const Server& server) const;

  ControlState& state_;
  std::map<ServerId, Server> servers_;
  std::map<ConnectionId, ServerId> server_by_connection_;
  FailureDetector detector_;
  SlownessDetector slowness_detector_;
  StripeSetTable stripe_sets_{state_};
  TimePoint timeouts_resume_time_;
  bool needs_plan_ = true;
  SpaceTable planned_space_;  // The input of the last plan.
};

}  // namespace seamfs
