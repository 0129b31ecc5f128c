#pragma once

#include <map>

#include "manager/service/control_state.h"

namespace seamfs {

// Sends commands to the targets that heartbeats have reported, whether or not the map has them.
class DiskClient {
 public:
  struct Disk {
    ConnectionId connection = 0;
    uint64_t connection_sequence = 0;
    TimePoint heartbeat_time;
    uint64_t process_nonce = 0;
    wire::Target target;  // Only the identifiers, the address and the host.
  };

  explicit DiskClient(ControlState& state) : state_(state) {}

  void record_heartbeat(const Request& request);
  // Returns the targets that are running and in contact.
  [[nodiscard]] std::map<TargetId, Disk> list_disks() const;
  // True if a server that is in contact is still opening a disk.
  [[nodiscard]] bool is_disk_opening() const;

  // `callback` runs within handle_reply() or check_timeouts().
  void send_command(const Disk& disk, wire::DiskCommand command,
                    Callback<wire::DiskReply> callback);
  void handle_reply(Request request);
  void check_timeouts();

 private:
  struct PendingCommand {
    ConnectionId connection = 0;
    TimePoint deadline;
    Callback<wire::DiskReply> callback;
  };

  ControlState& state_;
  std::map<TargetId, Disk> disks_;
  std::optional<TimePoint> last_opening_time_;
  std::map<uint64_t, PendingCommand> pending_commands_;
  uint64_t last_command_id_ = 0;
};

// Returns the name of a target in messages.
std::string describe_disk(TargetId target);

}  // namespace seamfs
