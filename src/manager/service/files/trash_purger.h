#pragma once

#include "manager/service/files/reservation_table.h"
#include "manager/service/files/trash_table.h"
#include "manager/service/servers/server_registry.h"
#include "manager/service/servers/stripe_repair_table.h"

namespace seamfs {

// Purges the oldest files of the trash when their retention has ended or space is short.
class TrashPurger {
 public:
  TrashPurger(ControlState& state, const ServerRegistry& servers,
              const StripeRepairTable& stripe_repairs, const OpenFileTable& open_files,
              const ReservationTable& reservations, TrashTable& trash)
      : state_(state),
        servers_(servers),
        stripe_repairs_(stripe_repairs),
        open_files_(open_files),
        reservations_(reservations),
        trash_(trash) {}

  // Called periodically.
  void purge_due_files();

 private:
  void read_next_page();
  void record_collected_bytes();
  // Returns the file bytes to free, beyond those that the servers are deleting already.
  uint64_t compute_shortage_bytes();
  // As compute_shortage_bytes(), but 0 while collection may still end a new shortage.
  uint64_t compute_due_bytes();

  ControlState& state_;
  const ServerRegistry& servers_;
  const StripeRepairTable& stripe_repairs_;
  const OpenFileTable& open_files_;
  const ReservationTable& reservations_;
  TrashTable& trash_;
  std::deque<std::pair<uint64_t, uint64_t>> oldest_entries_;  // IDs and service times.
  uint64_t last_read_id_ = 0;
  bool is_page_pending_ = false;
  // Active times and file bytes, of purged files and collected stripes.
  std::deque<std::pair<TimePoint, uint64_t>> recent_deletions_;
  std::map<TargetId, uint64_t> collected_bytes_by_target_;  // The last reported totals.
  std::optional<TimePoint> shortage_start_time_;            // An active time.
};

}  // namespace seamfs
