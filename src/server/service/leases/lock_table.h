#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "shared/common/range_set.h"
#include "shared/protocol/data.pb.h"

namespace seamfs::server {

// The fcntl, flock and append locks of one group. An operation takes time linear in the file's
// lock count. Not thread-safe.
class LockTable {
 public:
  // Returns a lock of another owner that excludes `lock`, valid until the next change.
  [[nodiscard]] const wire::FileLock* find_conflict(SessionId session,
                                                    const wire::FileLock& lock) const;
  // Returns the other sessions whose locks exclude `lock`, once per lock.
  [[nodiscard]] std::vector<SessionId> list_conflicting_sessions(SessionId session,
                                                                 const wire::FileLock& lock) const;
  // Replaces the owner's locks of that kind in the range. Does not check for conflicts.
  void set(SessionId session, wire::FileLock lock, bool keeps_exclusive = false);
  // True if granting `request` would raise the session's lock count.
  [[nodiscard]] bool raises_lock_count(SessionId session, const wire::LockRequest& request) const;
  void erase_session(SessionId session);
  void erase_files(const RangeSet& inodes);
  [[nodiscard]] size_t get_lock_count(SessionId session) const;

 private:
  struct HeldLock {
    SessionId session = 0;
    wire::FileLock lock;

    [[nodiscard]] bool has_owner(SessionId other_session, const wire::FileLock& other) const {
      return session == other_session && lock.owner() == other.owner();
    }
    // Disregards the owners.
    [[nodiscard]] bool excludes(const wire::FileLock& other) const;
  };

  std::map<InodeId, std::vector<HeldLock>> files_;
  absl::flat_hash_map<SessionId, size_t> lock_counts_;
};

}  // namespace seamfs::server
