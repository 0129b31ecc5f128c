#include "manager/service/servers/server_registration.h"

#include "manager/service/format_1_groups.h"
#include "manager/service/servers/failure_domain_label.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using wire::TargetReport;

constexpr size_t kMaxServerCount = 4096;
constexpr size_t kMaxNameBytes = 300;
constexpr size_t kMaxDirectoryBytes = 4096;
constexpr int kMaxReplacedNonces = 16;

bool is_running(const TargetReport& report) { return report.state() == TargetReport::RUNNING; }

Status validate_heartbeat(const wire::ServerHeartbeat& heartbeat) {
  for (const std::string* name : {&heartbeat.address(), &heartbeat.host()}) {
    if (name->empty() || name->size() > kMaxNameBytes) {
      return make_error(EINVAL, "server={}: address and host must have 1 to {} bytes",
                        heartbeat.server(), kMaxNameBytes);
    }
  }
  const auto is_valid = [](const TargetReport& report) {
    return !is_running(report) || (report.disk_index() < kMaxDisksPerServer &&
                                   report.directory().size() <= kMaxDirectoryBytes);
  };
  if (heartbeat.server() >= kServerIdCount || !std::ranges::all_of(heartbeat.targets(), is_valid) ||
      std::cmp_greater(heartbeat.targets_size(), kMaxDisksPerServer)) {
    return make_error(EINVAL, "server={}: the limits are ID {}, {} disks and {} bytes for a path",
                      heartbeat.server(), kServerIdCount - 1, kMaxDisksPerServer,
                      kMaxDirectoryBytes);
  }
  return {};
}

// A directory that did not open has no known index, and is recognized by its path.
bool describes_target(const TargetReport& report, const metadata::TargetRecord& record) {
  if (!report.has_disk_index() && !is_running(report))
    return report.directory() == record.directory();
  return report.disk_index() == get_disk_index(record.target().id());
}

std::string describe_failure(const TargetReport* report) {
  if (report == nullptr) return "it is not among the server's data_directories";
  return report->state() == TargetReport::OPENING ? "it has not opened yet" : report->failure();
}

// Returns the map's spelling of the sender's failure domain, so that others may compare bytes. Of
// several stored spellings that of the lowest server wins, whatever the order of their restarts.
std::string choose_domain_label(const ClusterMap& map, const wire::ServerHeartbeat& heartbeat) {
  const std::string key = normalize_domain_label(heartbeat.host());
  std::map<std::string_view, bool> matches;
  std::map<ServerId, std::string_view> labels;
  for (const auto& [id, target] : map.targets) {
    const auto [match, is_new] = matches.try_emplace(target.host());
    if (is_new) match->second = normalize_domain_label(target.host()) == key;
    if (match->second) labels[get_server_id(id)] = target.host();
  }
  if (labels.size() == labels.count(heartbeat.server())) return heartbeat.host();
  return std::string(labels.begin()->second);
}

// Returns the record of a new target, which is down, of the process that `sibling` describes.
metadata::TargetRecord make_target_record(TargetId id, const metadata::TargetRecord& sibling) {
  metadata::TargetRecord record;
  record.set_process_nonce(sibling.process_nonce());
  *record.mutable_replaced_nonces() = sibling.replaced_nonces();
  wire::Target& entry = *record.mutable_target();
  entry.set_id(id);
  entry.set_server(get_server_id(id));
  entry.set_address(sibling.target().address());
  entry.set_host(sibling.target().host());
  entry.set_incarnation(sibling.target().incarnation());
  return record;
}

}  // namespace

Status ServerRegistration::handle_heartbeat(const Request& request) {
  const wire::ServerHeartbeat& heartbeat = request.message.heartbeat();
  const ServerId id = heartbeat.server();
  SEAMFS_RETURN_IF_ERROR(validate_heartbeat(heartbeat));
  const bool is_known = registry_.get_servers().contains(id);
  if (is_known) {
    SEAMFS_RETURN_IF_ERROR(admit_process(registry_.get_servers().at(id), request));
  } else if (registry_.get_servers().size() >= kMaxServerCount) {
    return make_error(ENOSPC, "server={} exceeds the limit of {} servers", id, kMaxServerCount);
  } else if (std::ranges::none_of(heartbeat.targets(), is_running)) {
    return make_error(EAGAIN, "server={} has no running disk", id);
  }
  SEAMFS_RETURN_IF_ERROR(state_.prepare_subscription(request));
  RegisteredServer& server = registry_.get_servers()[id];
  const bool is_new_process =
      !is_known || server.get_process_record().process_nonce() != heartbeat.process_nonce();
  const bool is_draining = is_known && std::ranges::all_of(server.targets, [](const auto& entry) {
                             return entry.second.record.target().is_draining();
                           });
  for (const TargetReport& report : heartbeat.targets()) {
    const TargetId target = make_target_id(id, report.disk_index());
    if (!is_running(report)) continue;
    if (const auto known = server.targets.find(target); known == server.targets.end()) {
      const auto sibling = is_known ? server.get_process_record() : metadata::TargetRecord();
      server.targets[target].record = make_target_record(target, sibling);
    } else if (const wire::Target& entry = known->second.record.target();
               !entry.is_removed() || entry.disk_id() == report.disk_id()) {
      continue;
    }
    server.targets[target].record.mutable_target()->set_is_draining(is_draining);
  }
  if (is_new_process) start_incarnation(server, heartbeat);

  const bool is_new_connection = server.connection != request.connection;
  if (is_new_connection) registry_.set_connection(id, request);
  server.heartbeat_time = state_.get_active_time();
  update_targets(server, heartbeat, is_new_process);

  wire::ManagerResponse response;
  response.mutable_server()->set_incarnation(server.get_process_record().target().incarnation());
  response.mutable_server()->set_scrub_generation(state_.head.scrub_generation());
  response.mutable_server()->set_revision_key(state_.head.revision_key());
  response.mutable_server()->set_last_inode(state_.head.last_inode());
  response.mutable_server()->set_last_session(state_.head.last_session());
  *response.mutable_server()->mutable_skipped_revisions() = state_.head.skipped_revisions();
  state_.respond_with_grant(request.get_caller(), std::move(response), is_new_connection);
  return {};
}

bool ServerRegistration::has_other_process(const wire::ServerHeartbeat& heartbeat) const {
  const auto server = registry_.get_servers().find(heartbeat.server());
  return server != registry_.get_servers().end() &&
         server->second.get_process_record().process_nonce() != heartbeat.process_nonce();
}

Status ServerRegistration::admit_process(RegisteredServer& server, const Request& request) {
  const wire::ServerHeartbeat& heartbeat = request.message.heartbeat();
  const metadata::TargetRecord& record = server.get_process_record();
  const bool is_replaced =
      std::ranges::count(record.replaced_nonces(), heartbeat.process_nonce()) != 0;
  // A replaced process must get EEXIST, also on a connection that is older than its successor's.
  if (request.connection_sequence < server.connection_sequence && !is_replaced) {
    return make_error(EAGAIN, "server={} has a newer connection to the manager",
                      heartbeat.server());
  }
  if (record.process_nonce() == heartbeat.process_nonce()) return {};
  // A process at another address may not have reached a new leader yet.
  const bool may_run = server.connection != 0 || record.target().address() != heartbeat.address();
  if (is_replaced || (may_run && !registry_.is_unresponsive(server))) {
    SEAMFS_COVER("manager.duplicate_server");
    server.conflict_time = state_.get_active_time();
    server.conflict_address = heartbeat.address();
    return make_error(is_replaced ? EEXIST : EAGAIN, "server={} is in use by the process at {}",
                      heartbeat.server(), record.target().address());
  }
  if (record.last_whole_server_incarnation() == record.target().incarnation() &&
      std::ranges::count(heartbeat.targets(), TargetReport::OPENING, &TargetReport::state) != 0) {
    return make_error(EAGAIN, "server={} must open all its disks for the upgrade from format 1",
                      heartbeat.server());
  }
  return {};
}

void ServerRegistration::start_incarnation(RegisteredServer& server,
                                           const wire::ServerHeartbeat& heartbeat) {
  const TimePoint now = state_.get_active_time();
  if (server.start_count == 0 || server.has_stable_process()) {
    server.start_count = 0;
    server.first_start_time = now;
  }
  ++server.start_count;
  server.last_start_time = now;
  server.conflict_time.reset();
  const std::string domain = choose_domain_label(state_.map, heartbeat);

  for (auto& [id, target] : server.targets) {
    metadata::TargetRecord& record = target.record;
    wire::Target& entry = *record.mutable_target();
    auto& replaced_nonces = *record.mutable_replaced_nonces();
    if (entry.incarnation() != 0) replaced_nonces.Add(record.process_nonce());
    if (replaced_nonces.size() > kMaxReplacedNonces) replaced_nonces.erase(replaced_nonces.begin());
    record.set_process_nonce(heartbeat.process_nonce());
    entry.set_address(heartbeat.address());
    entry.set_host(domain);
    entry.set_incarnation(entry.incarnation() + 1);
    // update_targets() marks those up that the new process runs, and saves all.
    failures_.record_restart(target);
  }
  const uint64_t max_incarnation = server.get_process_record().last_whole_server_incarnation();
  for (const wire::Group& group : locate_format_1_members(state_.map, heartbeat, max_incarnation,
                                                          state_.get_next_revision())) {
    placement_.save_group(group);
  }
}

void ServerRegistration::update_targets(RegisteredServer& server,
                                        const wire::ServerHeartbeat& heartbeat,
                                        bool is_new_process) {
  const auto& reports = heartbeat.targets();
  server.unknown_failed_disks.clear();
  for (const TargetReport& report : reports) {
    if (report.state() == TargetReport::FAILED) server.unknown_failed_disks.push_back(report);
  }
  for (auto& [id, target] : server.targets) {
    const TargetReport* report = nullptr;
    for (const TargetReport& candidate : reports) {
      if (describes_target(candidate, target.record) &&
          (report == nullptr || is_running(candidate))) {
        report = &candidate;
      }
    }
    target.is_running = report != nullptr && is_running(*report);
    if (target.is_running) {
      apply_report(target, *report, is_new_process);
      continue;
    }
    std::erase_if(server.unknown_failed_disks,
                  [&record = target.record](const TargetReport& failed) {
                    return describes_target(failed, record);
                  });
    target.failure = describe_failure(report);
    failures_.mark_down(target, target.failure);
    if (is_new_process) registry_.save_target(target);
    // An operator has retired the disk.
    if (report == nullptr && target.record.target().is_out()) target.failure.clear();
  }
}

void ServerRegistration::apply_report(RegisteredTarget& target, const TargetReport& report,
                                      bool is_new_process) {
  target.statistics = report.statistics();
  target.inconsistent_inodes.assign(report.inconsistent_inodes().begin(),
                                    report.inconsistent_inodes().end());
  target.corrupt_inodes.assign(report.corrupt_inodes().begin(), report.corrupt_inodes().end());
  target.failure.clear();
  wire::Target& entry = *target.record.mutable_target();
  if (entry.is_up()) return;
  // A target answers its peers only once it has a map, which it gets only once it is up.
  if (report.applied_revision() != 0) {
    target.health.erase_old_reports(state_.get_active_time());
    if (target.health.is_held_down(entry.id(), state_.get_active_time())) return;
  }
  target.record.set_directory(report.directory());
  entry.set_disk_id(report.disk_id());
  entry.set_weight(report.statistics().capacity_bytes() / kMiB);
  failures_.mark_up(target, /*is_recovery=*/!is_new_process);
}

}  // namespace seamfs
