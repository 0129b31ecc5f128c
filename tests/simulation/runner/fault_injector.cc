#include "simulation/runner/fault_injector.h"

#include "shared/common/test_hooks.h"
#include "shared/placement/membership.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/model/checker.h"

namespace seamfs::simulation {

using namespace std::chrono_literals;

const std::vector<FaultInjector::FaultKind>& FaultInjector::list_fault_kinds() {
  static const std::vector<FaultKind> kinds = {
      {"fault.server_crash", &FaultInjector::inject_server_crash},
      {"fault.two_server_crashes", &FaultInjector::inject_two_server_crashes},
      {"fault.server_pause", &FaultInjector::inject_server_pause},
      {"fault.server_isolation", &FaultInjector::inject_server_isolation},
      {"fault.all_servers_crash", &FaultInjector::inject_all_servers_crash},
      {"fault.cluster_power_loss", &FaultInjector::inject_cluster_power_loss},
      {"fault.partition", &FaultInjector::inject_partition},
      {"fault.split", &FaultInjector::inject_split},
      {"fault.partial_partition", &FaultInjector::inject_partial_partition},
      {"fault.links_to_one_server", &FaultInjector::inject_unreachable_server},
      {"fault.links_to_managers", &FaultInjector::inject_manager_minority},
      {"fault.stale_primary", &FaultInjector::inject_stale_primary},
      {"fault.stale_manager", &FaultInjector::inject_stale_manager},
      {"fault.connection_stall", &FaultInjector::inject_connection_stall},
      {"fault.triggered", &FaultInjector::inject_triggered_fault},
      {"fault.client_eviction", &FaultInjector::inject_client_eviction},
      {"fault.connection_reset", &FaultInjector::inject_connection_reset},
      {"fault.slow_network", &FaultInjector::inject_slow_network},
      {"fault.old_disk", &FaultInjector::inject_old_disk, /*damages_data=*/true},
      {"fault.empty_disk", &FaultInjector::inject_empty_disk, /*damages_data=*/true},
      {"fault.bit_rot", &FaultInjector::inject_bit_rot, /*damages_data=*/true},
      {"fault.failed_disk", &FaultInjector::inject_failed_disk},
      {"fault.hung_disk", &FaultInjector::inject_hung_disk},
      {"fault.slow_disk", &FaultInjector::inject_slow_disk},
      {"fault.slow_server", &FaultInjector::inject_slow_server},
      {"fault.full_disk", &FaultInjector::inject_full_disk},
      {"fault.disk_loss", &FaultInjector::inject_disk_loss, /*damages_data=*/true},
      {"fault.disk_addition", &FaultInjector::inject_disk_addition},
      {"fault.crash_loop", &FaultInjector::inject_crash_loop},
      {"fault.manager_crash", &FaultInjector::inject_manager_crash},
      {"fault.manager_pause", &FaultInjector::inject_manager_pause},
      {"fault.manager_isolation", &FaultInjector::inject_manager_isolation},
      {"fault.manager_absence", &FaultInjector::inject_manager_absence},
      {"fault.manager_absence_for_client", &FaultInjector::inject_client_manager_partition},
      {"fault.metadata_outage", &FaultInjector::inject_metadata_outage},
      {"fault.metadata_cut", &FaultInjector::inject_metadata_cut},
      {"fault.metadata_timeouts", &FaultInjector::inject_metadata_timeouts},
      {"fault.client_crash", &FaultInjector::inject_client_crash},
      {"fault.client_disconnect", &FaultInjector::inject_client_disconnect},
      {"fault.client_pause", &FaultInjector::inject_client_pause},
      {"fault.client_isolation", &FaultInjector::inject_client_isolation},
      {"fault.long_client_isolation", &FaultInjector::inject_long_client_isolation},
      {"fault.client_server_partition", &FaultInjector::inject_client_server_partition},
      {"fault.server_addition", &FaultInjector::inject_server_addition},
      {"fault.server_drain", &FaultInjector::inject_server_drain},
      {.name = "fault.rack_outage",
       .inject = &FaultInjector::inject_rack_outage,
       .needs_racks = true},
  };
  return kinds;
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload)
    : cluster_(cluster), workload_(workload), random_(cluster.get_random()) {
  cluster.add_message_observer([this](const MessageView& message) { check_trigger(message); });
  // Silence counts from the last renewal before a fault.
  workload.get_history().min_silence = cluster.get_options().manager.session_timeout - 1s;
  // The manager's clock may be 1% fast, and it adds a margin for that only to the session timeout.
  workload.get_history().min_hard_silence =
      cluster.get_options().manager.session_hard_timeout * 99 / 100 - 1s;
  restart_exited_servers();
}

void FaultInjector::start_faults(std::string_view name_filter, int rate_factor) {
  std::vector<FaultKind> candidates;
  std::ranges::copy_if(list_fault_kinds(), std::back_inserter(candidates),
                       [&](const FaultKind& kind) { return kind.name.contains(name_filter); });
  const bool has_racks = !cluster_.get_options().failure_domains.empty();
  std::erase_if(candidates, [&](const FaultKind& kind) {
    return (kind.damages_data && !may_damage_data_) || (kind.needs_racks && !has_racks);
  });
  if (candidates.empty() || random_.draw_boolean(0.03)) return;
  // A few kinds per run reach deeper states than an even mix of all.
  for (int count = random_.choose_value({1, 2, 3, 3, 5, 8, 20}); count > 0; --count) {
    enabled_kinds_.push_back(candidates[random_.draw_index(candidates.size())]);
  }
  if (name_filter.empty() && random_.draw_boolean(0.3)) {
    enabled_kinds_.push_back(*std::ranges::find(candidates, "fault.triggered", &FaultKind::name));
  }
  if (has_racks && name_filter.empty() && random_.draw_boolean(0.5)) {
    enabled_kinds_.push_back(*std::ranges::find(candidates, true, &FaultKind::needs_racks));
  }
  is_single_fault_ =
      !has_data_path_faults_ && std::ranges::all_of(enabled_kinds_, [](const FaultKind& kind) {
        return kind.name.starts_with("fault.links_");
      });
  mean_gap_ = workload_.get_options().duration / random_.choose_value({2, 4, 8, 16}) / rate_factor;
  schedule_next_fault();
}

void FaultInjector::schedule_next_fault() {
  const auto inject_fault = [this] {
    if (has_ended_) return;
    const FaultKind& kind = enabled_kinds_[random_.draw_index(enabled_kinds_.size())];
    cluster_.print_trace("INJECT {}", kind.name);
    SEAMFS_COVER(kind.name);
    record_fault();
    has_data_path_faults_ |= !kind.name.contains("manager_absence");
    (this->*kind.inject)();
    schedule_next_fault();
  };
  // Some faults hit the recovery from the previous one, and most others a burst of calls.
  if (random_.draw_boolean(0.3)) {
    const auto max_delay = random_.choose_value<Duration>({10ms, 100ms, 1s});
    cluster_.schedule(random_.draw_duration(0s, max_delay), inject_fault);
    return;
  }
  cluster_.schedule(random_.draw_duration(0s, 2 * mean_gap_), [this, inject_fault] {
    const Duration burst_delay =
        workload_.get_time_to_next_burst() + random_.draw_duration(0s, 15ms);
    cluster_.schedule(random_.draw_boolean(0.8) ? burst_delay : 0s, inject_fault);
  });
}

void FaultInjector::schedule_recovery(Duration delay, Task recovery) {
  std::vector<TimeInterval>& faults = workload_.get_history().faults;
  faults.push_back({cluster_.get_time(), cluster_.get_time() + delay});
  recoveries_.emplace(next_recovery_id_, [this, &faults, index = faults.size() - 1,
                                          recovery = std::move(recovery)]() mutable {
    faults[index].end = cluster_.get_time();
    recovery();
  });
  cluster_.schedule(delay, [this, id = next_recovery_id_++] {
    if (auto entry = recoveries_.extract(id)) entry.mapped()();
  });
}

void FaultInjector::end_faults() {
  cluster_.print_trace("END OF FAULTS");
  has_ended_ = true;
  are_faults_lasting_ = false;
  while (!recoveries_.empty()) recoveries_.extract(recoveries_.begin()).mapped()();
  workload_.get_history().end_contact_losses(std::max(cluster_.get_time(), stall_end_time_));
}

// Stands in for the service manager, and for an operator who replaces an unreadable disk.
void FaultInjector::restart_exited_servers() {
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    if (cluster_.get_server_error(index)) restart_server(index);
    restart_failed_targets(index);
  }
  cluster_.schedule(700ms, [this] { restart_exited_servers(); });
}

void FaultInjector::restart_server(size_t index) {
  if (!cluster_.get_server_node(index).is_crashed()) return;
  if (const std::optional<Error>& error = cluster_.get_server_error(index)) {
    if (!may_have_disk_error(index) && status_) {
      status_ =
          make_violation("a server exited without a disk fault\n  {} at {}: {}",
                         get_server_name(index), format_time(cluster_.get_time()), error->message);
    }
  }
  cluster_.start_server(index);
}

void FaultInjector::give_up_damaged_copies() {
  ClusterOperator administrator(cluster_);
  const std::vector<wire::WaitingGroup> groups = administrator.list_waiting_groups();
  if (groups.empty()) return;
  for (const wire::WaitingGroup& group : groups) {
    const auto is_damaged = [this](const wire::WaitingGroup::Disk& disk) {
      return damaged_server_ == get_server_id(disk.target());
    };
    const auto& members = cluster_.get_map().groups.at(group.group()).in_sync();
    if (!group.is_best_complete() || !std::ranges::all_of(group.disks(), is_damaged) ||
        count_servers(members | std::views::transform(&wire::Member::target)) != 2) {
      return;
    }
  }
  SEAMFS_COVER("fault.operator_gave_up_copy");
  administrator.accept_loss();
  workload_.get_history().faults.back().end = cluster_.get_time();  // The groups waited until now.
}

void FaultInjector::restart_manager(size_t index) {
  if (cluster_.get_manager_node(index).is_crashed()) cluster_.start_manager(index);
}

void FaultInjector::stop_servers_and_managers() {
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    cluster_.stop_server(index, StopMode::kPowerLoss);
  }
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) {
    cluster_.stop_manager(index, StopMode::kPowerLoss);
  }
}

void FaultInjector::restart_cluster(std::optional<size_t> missing_server) {
  for (size_t index = 0; index < cluster_.get_options().client_count; ++index) {
    workload_.crash_client(index, StopMode::kPowerLoss);
  }
  stop_servers_and_managers();
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) restart_manager(index);
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    if (!missing_server ||
        cluster_.get_failure_domain(index) != cluster_.get_failure_domain(*missing_server)) {
      restart_server(index);
    }
  }
  if (!has_bit_rot_ || !missing_server || missing_server == damaged_server_) return;
  // Latent bit rot may cost a disk its identity now, which is a second lost disk in its groups.
  cluster_.run_for(30s);
  ClusterOperator administrator(cluster_);
  const auto has_lost_identity = [this](const wire::WaitingGroup::Disk& disk) {
    return disk.condition() == wire::WaitingGroup::Disk::REPLACED &&
           damaged_server_ == get_server_id(disk.target());
  };
  for (const wire::WaitingGroup& group : administrator.list_waiting_groups()) {
    if (!group.is_best_complete() || std::ranges::none_of(group.disks(), has_lost_identity)) return;
  }
  administrator.accept_loss();
}

SimulatedMetadata::Contents FaultInjector::replace_metadata(SimulatedMetadata::Contents contents) {
  cluster_.print_trace("FAULT replace the metadata");
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index)
    cluster_.stop_manager(index);
  cluster_.run_for(5s);  // No transaction of the stopped managers is in flight afterwards.
  SimulatedMetadata::Contents replaced = cluster_.get_metadata().get_contents();
  cluster_.get_metadata().restore(std::move(contents));
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) restart_manager(index);
  return replaced;
}

void FaultInjector::inject_lasting_faults() {
  cluster_.print_trace("INJECT lasting faults");
  SEAMFS_COVER("fault.lasting");
  record_fault();
  are_faults_lasting_ = true;
  if (random_.draw_boolean(0.4)) {
    (this->*random_.choose_value(
                {&FaultInjector::inject_manager_crash, &FaultInjector::inject_manager_pause,
                 &FaultInjector::inject_manager_isolation, &FaultInjector::inject_metadata_cut}))();
  }
  if (random_.draw_boolean(0.2)) return;
  if (can_lose_two_servers() && random_.draw_boolean(0.8)) return lose_two_servers();
  (this->*random_.choose_value(
              {&FaultInjector::inject_server_crash, &FaultInjector::inject_server_pause,
               &FaultInjector::inject_server_isolation, &FaultInjector::inject_hung_disk,
               &FaultInjector::inject_failed_disk}))();
}

void FaultInjector::record_fault() {
  workload_.get_history().faults.push_back({cluster_.get_time(), cluster_.get_time()});
}

Duration FaultInjector::draw_duration() {
  if (are_faults_lasting_) return 1h;
  const Duration session_timeout = cluster_.get_options().manager.session_timeout;
  if (random_.draw_boolean(0.25))
    return random_.draw_duration(session_timeout, 2 * session_timeout);
  return random_.draw_duration(0s, random_.choose_value<Duration>({50ms, 700ms, 2s, 4s}));
}

Duration FaultInjector::draw_long_duration() {
  const Duration session_timeout = cluster_.get_options().manager.session_timeout;
  return random_.draw_duration(session_timeout, session_timeout + 12s);
}

StopMode FaultInjector::draw_stop_mode() {
  return random_.choose_value({StopMode::kCrash, StopMode::kPowerLoss});
}

size_t FaultInjector::draw_server() {
  // With latent bit rot, the lasting loss of another server could take the only intact copy.
  if (are_faults_lasting_ && has_bit_rot_) return *damaged_server_;
  return random_.draw_index(cluster_.get_server_count());
}

size_t FaultInjector::draw_manager() {
  const size_t index = random_.draw_index(cluster_.get_manager_count());
  return random_.draw_boolean(0.7) ? cluster_.find_leader().value_or(index) : index;
}

size_t FaultInjector::draw_client() {
  return random_.draw_index(cluster_.get_options().client_count);
}

std::string FaultInjector::draw_node_name() {
  if (random_.draw_boolean(0.5)) return get_server_name(draw_server());
  return random_.draw_boolean(0.5) ? get_client_name(draw_client())
                                   : get_manager_name(draw_manager());
}

bool FaultInjector::may_have_disk_error(size_t server) const {
  const auto repair = disk_repair_times_.find(server);
  return std::ranges::count(failed_disks_, server, get_server_id) > 0 ||
         (repair != disk_repair_times_.end() &&
          cluster_.get_time() <= workload_.get_history().get_settle_time(repair->second));
}

void FaultInjector::record_contact_loss(const std::string& first, const std::string& second,
                                        Duration duration) {
  // A server that is cut off from everything is replaced, which costs no client its contact.
  if (first.starts_with("server") && second.empty()) return;
  const auto includes_server = [](const std::string& name) {
    return name.empty() || name.starts_with("server");
  };
  for (size_t index = 0; index < cluster_.get_options().client_count; ++index) {
    const std::string client = get_client_name(index);
    if (((first.empty() || first == client) && includes_server(second)) ||
        ((second.empty() || second == client) && includes_server(first))) {
      workload_.get_history().record_contact_loss(
          client, {cluster_.get_time(), cluster_.get_time() + duration});
    }
  }
}

// Only a truncation in progress makes a file's data depend on a manager.
void FaultInjector::check_open_files_progress() {
  using enum Operation::Kind;
  if (has_data_path_faults_ || !status_) return;
  const auto& operations = workload_.get_history().operations;
  const auto may_be_frozen = [&](const Operation& call) {
    return std::ranges::any_of(operations, [&](const Operation& other) {
      return (other.kind == kTruncate || other.kind == kExtend) && other.inode == call.inode &&
             other.finish > call.start;
    });
  };
  for (const Operation& call : operations) {
    const bool is_data_call = call.kind == kWrite || call.kind == kSync || call.kind == kRead ||
                              call.kind == kGetSize || call.kind == kUnlock || call.kind == kClose;
    if (!is_data_call || call.finish != kNever || cluster_.get_time() - call.start_time < 3s)
      continue;
    // A blocked write keeps its share of the cache (C6), for which other writes may wait.
    const auto holds_needed_memory = [&](const Operation& other) {
      return call.kind == kWrite && (other.kind == kWrite || other.kind == kAppend) &&
             other.client == call.client && other.finish == kNever && may_be_frozen(other);
    };
    if (may_be_frozen(call) || std::ranges::any_of(operations, holds_needed_memory)) continue;
    status_ = make_violation("a call on an open file waits for a manager\n  {}", call.describe());
    return;
  }
}

size_t FaultInjector::choose_damaged_server() {
  if (!damaged_server_ || (!has_bit_rot_ && cluster_.is_fully_replicated())) {
    damaged_server_ = draw_server();
  }
  return *damaged_server_;
}

}  // namespace seamfs::simulation
