#include "manager/service/files/inode_leases.h"

#include <sys/stat.h>

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/protocol/lookup.h"

namespace seamfs {
namespace {

constexpr size_t kMaxEntryCount = 65'536;
// An inode that has just changed will probably change again, and each lease would delay that.
constexpr Duration kRefusalDuration = std::chrono::seconds(1);

}  // namespace

InodeLeases::InodeLeases(const Runtime& runtime)
    : runtime_(runtime), inherited_end_time_(get_new_end_time()) {}

bool InodeLeases::try_grant(SessionId session, const wire::Inode& inode, bool covers_data) {
  const Duration age(runtime_.get_wall_time_ns() - inode.change_time_ns());
  if (entries_.size() >= kMaxEntryCount ||
      (S_ISDIR(inode.mode()) && std::chrono::abs(age) < kRefusalDuration)) {
    return false;
  }
  const TimePoint now = runtime_.get_time();
  Entry& entry = entries_[inode.id()];
  if (now < entry.refusal_end_time) return false;
  const bool is_shared = now < entry.end_time && entry.holder != session;
  entry.holder = is_shared && SEAMFS_RULE("M11.shared") ? 0 : session;
  entry.end_time = get_new_end_time();
  if (covers_data) entry.data_end_time = entry.end_time;
  return true;
}

Status InodeLeases::check_change(SessionId session, std::span<const InodeId> inodes) {
  const TimePoint now = runtime_.get_time();
  const auto leased = std::ranges::find_if(inodes, [&](InodeId inode) {
    return now < get_conflict_end_time(session, inode, &Entry::end_time);
  });
  if (leased == inodes.end() || !SEAMFS_RULE("M11.wait")) return {};
  SEAMFS_COVER("manager.change_awaits_inode_lease");
  for (const InodeId inode : inodes) entries_[inode].refusal_end_time = now + kRefusalDuration;
  return make_error(kLeaseConflict, "inode={} is leased", *leased);
}

uint32_t InodeLeases::get_write_delay_ms(SessionId session, InodeId inode) const {
  const TimePoint now = runtime_.get_time();
  const TimePoint end_time = get_conflict_end_time(session, inode, &Entry::data_end_time);
  return std::chrono::ceil<std::chrono::milliseconds>(std::max(end_time, now) - now).count();
}

void InodeLeases::erase_expired_leases() {
  absl::erase_if(entries_, [now = runtime_.get_time()](const auto& entry) {
    return now >= std::max(entry.second.end_time, entry.second.refusal_end_time);
  });
}

TimePoint InodeLeases::get_new_end_time() const {
  return runtime_.get_time() + add_drift_margin(kInodeLeaseDuration);
}

TimePoint InodeLeases::get_conflict_end_time(SessionId session, InodeId inode,
                                             TimePoint Entry::* end_time) const {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end() || entry->second.holder == session) return inherited_end_time_;
  return std::max(inherited_end_time_, entry->second.*end_time);
}

}  // namespace seamfs
