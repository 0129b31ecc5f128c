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
    std::string directory;
    bool is_foreign = false;  // It may hold the data of another installation than the store (M12).
    std::string_view exclusion_reason;  // With is_foreign.
  };

  explicit DiskClient(ControlState& state) : state_(state) {}

  // With `is_duplicate`, another process is the server, so this one's disks get no commands.
  void record_heartbeat(const Request& request, bool is_duplicate);
  // Turns the reports of foreign disks into failures without a revision. Fails with EXDEV if the
  // server has such a disk and no other that runs.
  Status exclude_foreign_disks(wire::ServerHeartbeat& heartbeat) const;
  // Returns the targets that are running and in contact.
  [[nodiscard]] std::map<TargetId, Disk> list_disks(bool includes_foreign = false) const;
  // True if most of the map's targets have a foreign disk. Absent targets that are out are ignored.
  [[nodiscard]] bool are_most_disks_foreign() const;
  void fill_status(wire::ClusterStatus& status) const;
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

  [[nodiscard]] bool is_foreign(ServerId server, const wire::TargetReport& report) const;

  ControlState& state_;
  std::map<TargetId, Disk> disks_;
  std::optional<TimePoint> last_opening_time_;
  std::map<uint64_t, PendingCommand> pending_commands_;
  uint64_t last_command_id_ = 0;
};

// Returns the name of a target in messages.
std::string describe_disk(TargetId target);

}  // namespace seamfs
