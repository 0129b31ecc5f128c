#include "manager/service/servers/status_reporter.h"

#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr Duration kConflictReportPeriod = std::chrono::seconds(10);
constexpr Duration kCrashLoopReportPeriod = std::chrono::seconds(60);
// For this long after a disk's return, repair may still report the stripes that were lost with it.
constexpr Duration kRepairReportDelay = std::chrono::seconds(5);

}  // namespace

void StatusReporter::fill_status(wire::ClusterStatus& status) const {
  const TimePoint now = state_.get_active_time();
  if (state_.map.groups.empty()) {
    status.add_problems(fmt::format(
        "no groups yet, {} servers have registered: start at least {}, on {} or more hosts",
        registry_.get_servers().size(), state_.context.options.initial_server_count,
        kReplicaCount));
  }
  placement_.get_demotions().fill_status(status);
  if (const auto shortfall = find_rebuild_shortfall(state_.map, registry_.make_space_table())) {
    status.add_warnings(fmt::format(
        "if failure domain {} is lost, the others lack the space to rebuild its data: add a "
        "server, or delete {:.2f} GB of files",
        quote_bytes(shortfall->host), static_cast<double>(shortfall->file_bytes) / 1e9));
  }
  if (!registry_.get_servers().empty() && !isolation_.is_in_contact_with_most_servers()) {
    status.add_problems(
        "the manager hears too few servers to mark any as down: check its network, or run `seamfs "
        "remove-server` for those that are lost");
  }
  for (const auto& [id, server] : registry_.get_servers()) {
    if (server.is_up() && (server.connection == 0 || registry_.is_unresponsive(server))) {
      status.add_silent_servers(id);
      status.add_problems(
          fmt::format("server {} sends no heartbeats: check its process and its network", id));
    }
    if (registry_.is_crash_looping(server) &&
        now - server.last_start_time < kCrashLoopReportPeriod) {
      status.add_warnings(fmt::format(
          "server {} has started {} times in a row, so its data is rebuilt elsewhere: read its log",
          id, server.start_count));
    }
    for (const auto& [target_id, target] : server.targets) {
      (*status.mutable_target_directories())[target_id] = target.record.directory();
    }
    if (server.connection != 0) fill_disk_status(server, status);
    if (server.conflict_time && now - *server.conflict_time < kConflictReportPeriod) {
      status.add_problems(fmt::format(
          "the processes at {} and {} both use server ID {}: stop the second, or change its ID",
          server.get_process_record().target().address(), server.conflict_address, id));
    }
  }
  if (auto& inodes = *status.mutable_inconsistent_inodes(); !inodes.empty()) {
    std::sort(inodes.begin(), inodes.end());
    inodes.erase(std::unique(inodes.begin(), inodes.end()), inodes.end());
    status.add_problems(fmt::format(
        "the replicas of some files differ or refer to a missing stripe, as for inode {}: the "
        "servers' logs name the chunks. Reads of such a file may fail for bytes that another "
        "replica has, so do not delete it: see \"Replicas that differ\" in docs/troubleshooting.md",
        status.inconsistent_inodes(0)));
  }
  if (auto& inodes = *status.mutable_corrupt_inodes(); !inodes.empty()) {
    std::sort(inodes.begin(), inodes.end());
    inodes.erase(std::unique(inodes.begin(), inodes.end()), inodes.end());
    status.add_problems(fmt::format(
        "some files have corrupt bytes that no running replica can supply, as for inode {}: "
        "`seamfs holes` lists their records",
        status.corrupt_inodes(0)));
  }
}

bool StatusReporter::may_undo_loss(TargetId id) const {
  const TargetHealth& health = registry_.get_servers().at(get_server_id(id)).targets.at(id).health;
  const bool is_unlisted =
      state_.map.targets.at(id).is_up() &&
      health.has_recovered_within(kRepairReportDelay, state_.get_active_time());
  return (registry_.is_down_but_running(id) || is_unlisted) && SEAMFS_RULE("R7.running");
}

void StatusReporter::remove_premature_losses(wire::ClusterStatus& status) const {
  const auto has_running_disk = [this](const auto& disks) {
    return std::ranges::any_of(disks,
                               [this](const auto& disk) { return may_undo_loss(disk.target()); });
  };
  auto& groups = *status.mutable_waiting_groups();
  groups.erase(std::remove_if(groups.begin(), groups.end(),
                              [&](const auto& group) { return has_running_disk(group.disks()); }),
               groups.end());
  for (wire::DegradedStripeSet& set : *status.mutable_degraded_stripe_sets()) {
    if (!has_running_disk(state_.map.stripe_sets.at(set.progress().set()).members())) continue;
    set.clear_has_loss();
    set.mutable_progress()->clear_awaits_absent_disk();
  }
}

Status StatusReporter::check_loss_acceptance() const {
  for (const auto& [id, target] : state_.map.targets) {
    if (!may_undo_loss(id)) continue;
    return make_error(EAGAIN,
                      "disk {} of server {} is down but still runs, and may have the missing data: "
                      "repair its network to the other servers, or stop it",
                      get_disk_index(id), target.server());
  }
  return {};
}

void StatusReporter::fill_disk_status(const RegisteredServer& server,
                                      wire::ClusterStatus& status) const {
  for (const auto& [id, target] : server.targets) {
    (*status.mutable_target_statistics())[id] = target.statistics;
    for (const InodeId inode : target.inconsistent_inodes) {
      if (!state_.map.is_deleted(inode)) status.add_inconsistent_inodes(get_file_inode(inode));
    }
    for (const InodeId inode : target.corrupt_inodes) {
      if (!state_.map.is_deleted(inode)) status.add_corrupt_inodes(get_file_inode(inode));
    }
    if (target.record.target().is_up() || registry_.is_unresponsive(server)) continue;
    if (!target.failure.empty()) {
      (*status.mutable_target_failures())[id] = target.failure;
    } else if (registry_.is_down_but_running(id)) {
      status.add_problems(fmt::format(
          "server {} reaches the manager but does not answer the other servers in time: check its "
          "network link and CPU load, and then its disk {}",
          get_server_id(id), quote_bytes(target.record.directory())));
    } else if (target.is_running) {
      status.add_problems(fmt::format(
          "server {} reaches the manager but its disk {} completes no operation: check that disk",
          get_server_id(id), quote_bytes(target.record.directory())));
    }
  }
  if (registry_.is_unresponsive(server)) return;
  for (const wire::TargetReport& report : server.unknown_failed_disks) {
    status.add_warnings(fmt::format(
        "server {} cannot use data directory {} ({}): correct that and restart the server",
        server.get_process_record().target().server(), quote_bytes(report.directory()),
        quote_bytes(report.failure())));
  }
}

}  // namespace seamfs
