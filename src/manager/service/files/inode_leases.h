#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "manager/service/control_state.h"

namespace seamfs {

// The error code of a request that must wait for an inode lease. The request has changed nothing,
// and is executed again later.
inline constexpr int kLeaseConflict = ERESTART;

// The inode leases of one term (M11). Each keeps other sessions from changing an inode and its
// name. One that covers data also keeps them from writing. Leases are short, and never revoked.
class InodeLeases {
 public:
  explicit InodeLeases(const Runtime& runtime);

  [[nodiscard]] bool try_grant(SessionId session, const wire::Inode& inode, bool covers_data);
  // Fails with kLeaseConflict if another session may have a lease on one of `inodes`. They then get
  // no new lease for a while.
  Status check_change(SessionId session, std::span<const InodeId> inodes);
  // Returns how long `session` must wait before it writes to a file that it has just declared.
  [[nodiscard]] uint32_t get_write_delay_ms(SessionId session, InodeId inode) const;
  void erase_expired_leases();

 private:
  struct Entry {
    SessionId holder = 0;  // 0 for several.
    TimePoint end_time = TimePoint::min();
    TimePoint data_end_time = TimePoint::min();
    TimePoint refusal_end_time = TimePoint::min();
  };

  [[nodiscard]] TimePoint get_new_end_time() const;
  // Returns the `end_time` of the leases on `inode` that `session` does not hold.
  [[nodiscard]] TimePoint get_conflict_end_time(SessionId session, InodeId inode,
                                                TimePoint Entry::* end_time) const;

  const Runtime& runtime_;
  const TimePoint inherited_end_time_;  // Of the leases of earlier terms.
  absl::flat_hash_map<InodeId, Entry> entries_;
};

}  // namespace seamfs
