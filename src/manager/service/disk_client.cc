#include "manager/service/disk_client.h"

#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kContactTimeout = 2s;
constexpr Duration kCommandTimeout = 10s;

}  // namespace

void DiskClient::record_heartbeat(const Request& request) {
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
  }
}

std::map<TargetId, DiskClient::Disk> DiskClient::list_disks() const {
  std::map<TargetId, Disk> disks = disks_;
  std::erase_if(disks, [this](const auto& entry) {
    return !state_.context.connections.is_open(entry.second.connection) ||
           state_.get_active_time() - entry.second.heartbeat_time > kContactTimeout;
  });
  return disks;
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
