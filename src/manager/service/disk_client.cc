#include "manager/service/disk_client.h"

#include "manager/service/format_1_groups.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kContactTimeout = 2s;
constexpr Duration kCommandTimeout = 10s;

const char* describe_exclusion(const wire::TargetReport& report) {
  // Format 1 had no metadata/state.
  return report.has_unidentified_data() && !matches_disk(0, report.disk_id())
             ? "has an unreadable metadata/state, and may hold the data of another installation"
             : "holds the data of another installation";
}

}  // namespace

void DiskClient::record_heartbeat(const Request& request, bool is_duplicate) {
  const wire::ServerHeartbeat& heartbeat = request.message.heartbeat();
  for (const wire::TargetReport& report : heartbeat.targets()) {
    if (report.state() == wire::TargetReport::OPENING) {
      last_opening_time_ = state_.get_active_time();
    }
    if (report.state() != wire::TargetReport::RUNNING || heartbeat.server() >= kServerIdCount ||
        report.disk_index() >= kMaxDisksPerServer) {
      continue;
    }
    const TargetId id = make_target_id(heartbeat.server(), report.disk_index());
    Disk& disk = disks_[id];
    if (is_duplicate && !is_foreign(heartbeat.server(), report)) {
      if (disk.connection == 0 || disk.process_nonce == heartbeat.process_nonce()) disks_.erase(id);
      continue;
    }
    if (request.connection_sequence < disk.connection_sequence) continue;
    disk.connection = request.connection;
    disk.connection_sequence = request.connection_sequence;
    disk.heartbeat_time = state_.get_active_time();
    disk.process_nonce = heartbeat.process_nonce();
    disk.target.set_id(id);
    disk.target.set_server(heartbeat.server());
    disk.target.set_disk_id(report.disk_id());
    disk.target.set_address(heartbeat.address());
    disk.target.set_host(heartbeat.host());
    disk.directory = report.directory();
    disk.is_foreign = is_foreign(heartbeat.server(), report);
    disk.exclusion_reason = describe_exclusion(report);
  }
}

bool DiskClient::is_foreign(ServerId server, const wire::TargetReport& report) const {
  // A store without groups may have lost them, which the revision check decides.
  if (state_.map.groups.empty()) return false;
  if (report.revision_key() != 0) return report.revision_key() != state_.head.revision_key();
  // Without a key, which format 1 never stored, only the map's record of the disk identifies it.
  const bool is_used_format_1 = report.seen_revision() != 0 && matches_disk(0, report.disk_id());
  return (is_used_format_1 ||
          (report.has_unidentified_data() && SEAMFS_RULE("M12.unidentified"))) &&
         !may_refer_to_disk(state_.map, server, report.disk_id());
}

Status DiskClient::exclude_foreign_disks(wire::ServerHeartbeat& heartbeat) const {
  const wire::TargetReport* foreign_report = nullptr;
  Revision seen_revision = 0;
  for (wire::TargetReport& report : *heartbeat.mutable_targets()) {
    if (is_foreign(heartbeat.server(), report)) {
      foreign_report = &report;
      report.set_state(wire::TargetReport::FAILED);
      report.set_failure(fmt::format("it {}", describe_exclusion(report)));
      report.clear_seen_revision();
    }
    seen_revision = std::max(seen_revision, report.seen_revision());
  }
  if (foreign_report == nullptr) return {};
  heartbeat.set_newest_seen_revision(seen_revision);
  if (std::ranges::count(heartbeat.targets(), wire::TargetReport::RUNNING,
                         &wire::TargetReport::state) != 0) {
    return {};
  }
  // With this store's map, the process could not take part in a recovery of its own installation.
  return make_error(EXDEV, "data directory {} {}", quote_bytes(foreign_report->directory()),
                    describe_exclusion(*foreign_report));
}

std::map<TargetId, DiskClient::Disk> DiskClient::list_disks(bool includes_foreign) const {
  std::map<TargetId, Disk> disks = disks_;
  std::erase_if(disks, [&](const auto& entry) {
    return (entry.second.is_foreign && !includes_foreign) ||
           !state_.context.connections.is_open(entry.second.connection) ||
           state_.get_active_time() - entry.second.heartbeat_time > kContactTimeout;
  });
  return disks;
}

bool DiskClient::are_most_disks_foreign() const {
  if (std::ranges::none_of(disks_, [](const auto& entry) { return entry.second.is_foreign; })) {
    return false;
  }
  const auto disks = list_disks(/*includes_foreign=*/true);
  size_t foreign_count = 0;
  size_t own_count = 0;
  for (const auto& [id, target] : state_.map.targets) {
    if (const auto disk = disks.find(id); disk != disks.end()) {
      ++(disk->second.is_foreign ? foreign_count : own_count);
    } else if (!target.is_out()) {
      ++own_count;
    }
  }
  return foreign_count > own_count;
}

void DiskClient::fill_status(wire::ClusterStatus& status) const {
  for (const auto& [id, disk] : list_disks(/*includes_foreign=*/true)) {
    if (!disk.is_foreign) continue;
    status.add_problems(
        fmt::format("{} ({}) {} than etcd, so it is not used: see \"Disks of another "
                    "installation\" in docs/troubleshooting.md",
                    describe_disk(id), quote_bytes(disk.directory), disk.exclusion_reason));
  }
}

bool DiskClient::is_disk_opening() const {
  return last_opening_time_ && state_.get_active_time() - *last_opening_time_ <= kContactTimeout;
}

void DiskClient::send_command(const Disk& disk, wire::DiskCommand command,
                              Callback<wire::DiskReply> callback) {
  command.set_id(++last_command_id_);
  command.set_target(disk.target.id());
  pending_commands_[command.id()] = {disk.connection, state_.get_active_time() + kCommandTimeout,
                                     std::move(callback)};
  wire::ManagerResponse message;
  *message.mutable_disk_command() = std::move(command);
  state_.context.connections.send(disk.connection, std::move(message));
}

void DiskClient::handle_reply(Request request) {
  wire::DiskReply& reply = *request.message.mutable_disk_reply();
  const auto entry = pending_commands_.find(reply.id());
  if (entry == pending_commands_.end() || entry->second.connection != request.connection) return;
  Callback<wire::DiskReply> callback = std::move(entry->second.callback);
  pending_commands_.erase(entry);
  if (reply.has_error()) return callback(std::unexpected(decode_error(reply.error())));
  callback(std::move(reply));
}

void DiskClient::check_timeouts() {
  std::vector<Callback<wire::DiskReply>> callbacks;
  for (auto next = pending_commands_.begin(); next != pending_commands_.end();) {
    PendingCommand& command = next->second;
    if (state_.context.connections.is_open(command.connection) &&
        state_.get_active_time() < command.deadline) {
      ++next;
      continue;
    }
    callbacks.push_back(std::move(command.callback));
    next = pending_commands_.erase(next);
  }
  for (auto& callback : callbacks) callback(make_error(ETIMEDOUT, "it does not answer"));
}

std::string describe_disk(TargetId target) {
  return fmt::format("disk {} of server-{}", get_disk_index(target), get_server_id(target));
}

}  // namespace seamfs
