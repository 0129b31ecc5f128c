#include "manager/service/files/trash_purger.h"

#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/capacity.h"

namespace seamfs {
namespace {

// The servers have reported the space of a purged file after this long.
constexpr Duration kDeletionDelay = std::chrono::seconds(10);
// The statistics include the first stripes of a series of overwrites after this long.
constexpr Duration kCollectionDelay = std::chrono::seconds(8);
// Files give way below a tenth of the capacity. A small cluster needs more for its writers to
// continue during the deletion.
constexpr uint64_t kReserveDivisor = 10;
constexpr uint64_t kMinReserveBytes = 8 * kGiB;
constexpr size_t kMaxSkippedCount = 2000;  // Of open files. Newer files wait behind more.

}  // namespace

void TrashPurger::purge_due_files() {
  record_collected_bytes();
  if (oldest_entries_.empty()) {
    shortage_start_time_.reset();
    return read_next_page();
  }
  const ManagerOptions& options = state_.context.options;
  const bool is_store_full = options.is_store_full && options.is_store_full();
  const uint64_t shortage_bytes = compute_due_bytes();
  uint64_t purged_bytes = 0;
  auto next = oldest_entries_.begin();
  while (next != oldest_entries_.end()) {
    const auto [id, service_time_ms] = *next;
    const bool has_expired = get_trash_age(state_.head, service_time_ms) >= options.trash_retention;
    // Without its size, a file would not end the shortage, and all later ones would follow it.
    const bool frees_space =
        purged_bytes < shortage_bytes &&
        (id <= state_.head.last_measured_event() || id == state_.head.last_trashed_event());
    if (!has_expired && !frees_space && !is_store_full) break;
    const auto entry = trash_.find_entry(id);
    if (!entry && entry.error().code == kCacheMiss) {
      for (const auto& later : oldest_entries_) std::ignore = trash_.find_entry(later.first);
      break;
    }
    // Purging an open file, such as a running survey, would free no space.
    if (entry && !has_expired && open_files_.may_have_handle(entry->event.inode()) &&
        SEAMFS_RULE("M9.handle")) {
      ++next;
      continue;
    }
    next = oldest_entries_.erase(next);
    if (!entry) continue;
    trash_.purge_file(*entry, nullptr, has_expired ? "expired" : "space is short");
    purged_bytes += entry->event.stored_bytes();
  }
  if (next == oldest_entries_.end() && oldest_entries_.size() < kMaxSkippedCount) read_next_page();
  if (purged_bytes != 0) recent_deletions_.emplace_back(state_.get_active_time(), purged_bytes);
}

void TrashPurger::read_next_page() {
  const uint64_t last_id = state_.head.last_trashed_event();
  if (last_read_id_ >= last_id || std::exchange(is_page_pending_, true)) return;
  read_events(state_, keys::kTrash, last_read_id_,
              [this, last_id](const Result<wire::NamespaceReply>& page) {
                is_page_pending_ = false;
                if (!page) return;
                last_read_id_ = page->events().empty() ? last_id : page->events().rbegin()->id();
                for (const wire::AuditEvent& event : page->events()) {
                  oldest_entries_.emplace_back(event.id(), event.service_time_ms());
                }
              });
}

// Overwritten stripes are used space until their collection. The bytes collected within
// kDeletionDelay estimate them, and end with the overwrites, so they hide no lasting shortage.
void TrashPurger::record_collected_bytes() {
  const TimePoint now = state_.get_active_time();
  while (!recent_deletions_.empty() && now - recent_deletions_.front().first > kDeletionDelay) {
    recent_deletions_.pop_front();
  }
  uint64_t byte_count = 0;
  for (const auto& [server_id, server] : servers_.get_servers()) {
    for (const auto& [id, target] : server.targets) {
      if (target.statistics.capacity_bytes() == 0) continue;  // It has not reported in this term.
      const uint64_t total = target.statistics.collected_stripe_bytes_total();
      uint64_t& previous_total = collected_bytes_by_target_.try_emplace(id, total).first->second;
      byte_count += total - std::min(total, previous_total);  // A restart resets the total.
      previous_total = total;
    }
  }
  if (byte_count != 0 && SEAMFS_RULE("M9.collected"))
    recent_deletions_.emplace_back(now, byte_count);
}

uint64_t TrashPurger::compute_due_bytes() {
  const uint64_t shortage_bytes = compute_shortage_bytes();
  if (shortage_bytes == 0) {
    shortage_start_time_.reset();
    return 0;
  }
  const TimePoint now = state_.get_active_time();
  if (!shortage_start_time_) shortage_start_time_ = now;
  const bool awaits_collection = now - *shortage_start_time_ < kCollectionDelay &&
                                 stripe_repairs_.is_reclaiming() && SEAMFS_RULE("M9.reclaiming");
  return awaits_collection ? 0 : shortage_bytes;
}

uint64_t TrashPurger::compute_shortage_bytes() {
  const SpaceTable space = servers_.make_space_table();
  if (!has_all_reports(state_.map, space)) return 0;
  // A disk that may return lowers the capacity, so only the space that writes lack now counts.
  const bool has_all_disks = std::ranges::all_of(state_.map.targets, [](const auto& entry) {
    const wire::Target& target = entry.second;
    return (target.is_up() && !target.is_out()) || target.is_draining() || target.is_removed();
  });
  const FileCapacity capacity = compute_file_capacity(state_.map, space);
  if (capacity.total_bytes == 0) return 0;  // Servers are missing, not space.
  // No purge can free the bytes of other programs, so they are no part of the capacity.
  const uint64_t own_bytes = reservations_.compute_own_capacity(space);
  uint64_t reserve_bytes = own_bytes / kReserveDivisor;
  if (has_all_disks) {
    // Space is also short if other programs have left none, so that own_bytes is 0.
    reserve_bytes =
        reservations_.count_unwritten_bytes() +
        std::max(reserve_bytes, std::clamp<uint64_t>(own_bytes / 2, 1, kMinReserveBytes));
  }
  uint64_t shortage_bytes = reserve_bytes - std::min(reserve_bytes, capacity.free_bytes);
  if (const auto shortfall = find_rebuild_shortfall(state_.map, space);
      shortfall && has_all_disks) {
    shortage_bytes = std::max(shortage_bytes, shortfall->min_file_bytes);
  }
  for (const auto& [time, byte_count] : recent_deletions_) {
    shortage_bytes -= std::min(shortage_bytes, byte_count);
  }
  return shortage_bytes;
}

}  // namespace seamfs
