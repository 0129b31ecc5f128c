#pragma once

#include "manager/service/files/reservation_table.h"
#include "manager/service/files/trash_table.h"
#include "manager/service/servers/server_registry.h"

namespace seamfs {

// Purges the oldest files of the trash when their retention has ended or space is short.
class TrashPurger {
 public:
  TrashPurger(ControlState& state, const ServerRegistry& servers, const OpenFileTable& open_files,
              const ReservationTable& reservations, TrashTable& trash)
      : state_(state),
        servers_(servers),
        open_files_(open_files),
        reservations_(reservations),
        trash_(trash) {}

  // Called periodically.
  void purge_due_files();

 private:
  void read_next_page();
  // Returns the file bytes to free, beyond those that the servers are deleting already.
  uint64_t compute_shortage_bytes();

  ControlState& state_;
  const ServerRegistry& servers_;
  const OpenFileTable& open_files_;
  const ReservationTable& reservations_;
  TrashTable& trash_;
  std::deque<std::pair<uint64_t, int64_t>> oldest_entries_;  // IDs and deletion times.
  uint64_t last_read_id_ = 0;
  bool is_page_pending_ = false;
  std::deque<std::pair<TimePoint, uint64_t>> recent_purges_;  // Active times and file bytes.
};

}  // namespace seamfs
