#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "shared/common/interval_index.h"
#include "shared/common/range_set.h"
#include "shared/protocol/data.pb.h"

namespace seamfs::server {

// The fcntl, flock and append locks of one group. An operation examines only the locks near its
// range. Not thread-safe.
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
  // Orders the locks of an owner, which are disjoint, by offset.
  struct Key {
    SessionId session = 0;
    wire::FileLock::Kind kind = wire::FileLock::POSIX;
    uint64_t owner = 0;
    uint64_t begin = 0;

    auto operator<=>(const Key&) const = default;
    [[nodiscard]] bool has_same_owner(const Key& other) const {
      return session == other.session && kind == other.kind && owner == other.owner;
    }
  };
  using LockMap = std::map<Key, wire::FileLock>;
  struct FileLocks {
    LockMap locks;
    // By kind and mode, so that a search meets no compatible lock.
    std::map<std::pair<wire::FileLock::Kind, wire::FileLock::Mode>,
             IntervalIndex<Key, LockMap::const_iterator>>
        indexes;

    void insert(SessionId session, wire::FileLock lock);
    LockMap::const_iterator erase(LockMap::const_iterator entry);
  };
  struct Change {
    std::vector<LockMap::const_iterator> erased_locks;
    std::vector<wire::FileLock> inserted_locks;
  };
  // Returns false to stop the search.
  using Visitor = absl::FunctionRef<bool(const Key&, const wire::FileLock&)>;

  static Key make_key(SessionId session, const wire::FileLock& lock);
  // Visits the locks that exclude `lock`, regardless of their owners.
  void visit_excluding_locks(const wire::FileLock& lock, Visitor visitor) const;
  [[nodiscard]] Change plan_change(SessionId session, wire::FileLock lock,
                                   bool keeps_exclusive) const;

  std::map<InodeId, FileLocks> files_;
  absl::flat_hash_map<SessionId, size_t> lock_counts_;
};

}  // namespace seamfs::server
