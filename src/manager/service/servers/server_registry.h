#pragma once

#include <map>
#include <optional>
#include <vector>

#include "manager/service/control_state.h"
#include "manager/service/servers/demotion_policy.h"
#include "manager/service/servers/failure_detector.h"
#include "manager/service/servers/stripe_set_table.h"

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
  // True if another process than the sender is registered for its server.
  [[nodiscard]] bool has_other_process(const wire::ServerHeartbeat& heartbeat) const;
  void handle_failure_report(TargetId sender, const wire::FailureReport& report);
  void handle_in_sync_request(TargetId sender, const wire::InSyncRequest& request);
  void handle_performance_report(TargetId sender, const wire::PerformanceReport& report) {
    demotions_.handle_report(sender, report, state_.get_active_time());
  }
  Status set_draining(const wire::SetDraining& request);
  // These apply to all targets of the server.
  Status set_maintenance(const wire::SetMaintenance& request);
  Status remove_server(ServerId id);
  // Moves the primaries off these servers, and back to the others (L14). The values name the
  // clients that cannot reach them.
  void set_unreachable_servers(std::map<ServerId, std::string> client_names);

  // Marks the targets of silent servers down, and absent ones out. Called periodically.
  void check_timeouts();
  // Acts on failure reports, and changes the groups if a target or an in-sync set has changed.
  void update_groups();

  // Returns the target that sent `request`, unless its process has been replaced.
  [[nodiscard]] std::optional<TargetId> find_sender(const Request& request) const;
  [[nodiscard]] size_t count_up_servers() const;
  [[nodiscard]] bool is_server_up(ServerId id) const { return servers_.at(id).is_up(); }
  // True if a current or recent outage of the target explains why a client cannot reach it.
  [[nodiscard]] bool has_recent_outage(TargetId id) const;
  // While this is false, the fault may be this manager's, so silence counts against nobody (L11).
  [[nodiscard]] bool is_in_contact_with_most_servers() const;
  // True if most servers are silent or all are down, which suggests that this manager is cut off.
  [[nodiscard]] bool is_majority_silent() const;

  // Reports, in server_reports.cc.
  [[nodiscard]] SpaceTable make_space_table() const;
  void fill_status(wire::ClusterStatus& status) const;
  // Withdraws the advice to accept a loss wherever a missing disk still runs (P9).
  void remove_premature_losses(wire::ClusterStatus& status) const;
  // EAGAIN: a disk is down although it runs, so its data must not be given up.
  [[nodiscard]] Status check_loss_acceptance() const;

 private:
  // Times are active times. The default is the start of the term.
  struct Target {
    metadata::TargetRecord record;
    wire::TargetStatistics statistics;
    std::vector<InodeId> inconsistent_inodes;
    TimePoint pin_end_time;                  // See update_pinned_targets().
    bool is_running = false;                 // According to its server.
    std::string failure;                     // Why it is not running.
    std::optional<TimePoint> recovery_time;  // When this incarnation was last marked up again.
    TimePoint outage_start;                  // Of the series of failures that flap_count counts.
    TimePoint up_time = TimePoint::min();    // When any incarnation was last marked up.
    TimePoint hold_down_end;
    int flap_count = 0;
    std::map<TargetId, TimePoint> report_times;  // By reporter, while the target is down.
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
    // It drains and holds nothing, so it counts toward no majority (L11).
    bool is_drained = false;

    [[nodiscard]] const metadata::TargetRecord& get_process_record() const {
      return targets.begin()->second.record;
    }
    [[nodiscard]] bool is_up() const;
    [[nodiscard]] bool is_out() const;
  };

  // Heartbeats, in server_heartbeats.cc.
  Status admit_process(Server& server, const Request& request);
  void start_incarnation(Server& server, const wire::ServerHeartbeat& heartbeat);
  void update_targets(Server& server, const wire::ServerHeartbeat& heartbeat, bool is_new_process);
  void apply_report(Target& target, const wire::TargetReport& report, bool is_new_process);
  [[nodiscard]] bool is_crash_looping(const Server& server) const;

  // True if the target runs, and the reports of groups and stripe sets do not include it yet.
  [[nodiscard]] bool may_undo_loss(TargetId id) const;
  void fill_disk_status(const Server& server, wire::ClusterStatus& status) const;

  // True if the target is down only on its peers' reports, while its server runs it.
  [[nodiscard]] bool is_down_but_running(TargetId id) const;
  [[nodiscard]] bool is_flapping(const Target& target) const;
  [[nodiscard]] bool is_replacement_due(const Target& target) const;
  bool is_held_down(Target& target) const;
  void mark_up(Target& target);
  void mark_down(Target& target, std::string_view reason);
  void mark_down(Server& server, std::string_view reason);
  void update_out_state(Target& target);
  void update_drained_states();
  void update_pinned_targets();
  void save_target(const Target& target);
  void save_entry(const wire::Target& entry);
  void save_group(const wire::Group& group);
  Result<Server*> find_server(ServerId id);
  Target* find_target(TargetId id);
  Server& get_server(const Target& target) { return servers_.at(target.record.target().server()); }
  [[nodiscard]] Duration get_silence(const Server& server) const;
  [[nodiscard]] bool is_disconnected(const Server& server) const;
  [[nodiscard]] bool is_unresponsive(const Server& server) const;
  // True if `is_heard` holds for most servers outside the failure domain with the most silent
  // ones, in at least two domains. The fault model covers its loss, however many servers it has.
  [[nodiscard]] bool is_domain_lost(const std::function<bool(const Server&)>& is_heard) const;
  // True if `is_heard` holds for fewer than half of the servers that are neither out nor drained,
  // and the loss of one failure domain does not explain that (L11).
  [[nodiscard]] bool has_minority_contact(const std::function<bool(const Server&)>& is_heard) const;
  // True if one server's report may mark another one down (L11).
  [[nodiscard]] bool can_judge_peers() const;
  [[nodiscard]] Duration extend_timeout(Duration timeout) const;

  ControlState& state_;
  std::map<ServerId, Server> servers_;
  std::map<ConnectionId, ServerId> server_by_connection_;
  FailureDetector detector_;
  DemotionPolicy demotions_{state_.map, detector_, state_.context.statistics,
                            [this](const wire::Target& entry) { save_entry(entry); }};
  std::map<ServerId, std::string> unreachable_servers_;
  StripeSetTable stripe_sets_{state_};
  std::set<TargetId> pinned_targets_;
  TimePoint timeouts_resume_time_;
  bool needs_plan_ = true;
  SpaceTable planned_space_;  // The input of the last plan.
};

}  // namespace seamfs
