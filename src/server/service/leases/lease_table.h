#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "server/service/leases/lease_index.h"

namespace seamfs::server {

// The access that a session requests to a file. Other sessions' write leases conflict with it, and
// their read leases too if `is_write`.
struct Access {
  SessionId session = 0;
  InodeId inode = 0;
  bool is_write = false;
};

// The leases of one group. It does not know which chunks belong to the group, so a lease counts
// over its whole region. Returned pointers are valid until the next change. Not thread-safe.
class LeaseTable {
 public:
  // Requires that the key is unused. Ignores a lease without bytes.
  void insert(Lease lease);
  // Erases `range` from the lease's windows, and the lease if it has no bytes left.
  void release(LeaseKey key, ByteRange range);
  void erase_session(SessionId session);
  void erase_files(const RangeSet& inodes);

  [[nodiscard]] const Lease* find(LeaseKey key) const;
  [[nodiscard]] bool has_leases(InodeId inode) const { return files_.contains(inode); }
  [[nodiscard]] size_t get_window_count(SessionId session) const;
  // Returns up to `max_count` sessions with write leases on the file.
  [[nodiscard]] std::vector<SessionId> list_writers(InodeId inode, size_t max_count) const;
  // True if the session's write leases together contain `range` (L4).
  [[nodiscard]] bool is_writable(SessionId session, InodeId inode, ByteRange range) const;
  // Returns the conflicting leases that overlap `range`, ordered by key. Session 0 conflicts
  // with every session.
  [[nodiscard]] std::vector<const Lease*> list_conflicts(Access access, ByteRange range) const;
  // Returns the lowest offset of `pattern` in `window` that a conflicting lease contains.
  [[nodiscard]] std::optional<uint64_t> find_first_conflict(Access access,
                                                            const StridedRange& pattern,
                                                            ByteRange window,
                                                            SearchBudget* budget = nullptr) const;
  // As LeaseIndex::has_space_for().
  [[nodiscard]] bool has_space_for(Access access, const StridedRange& pattern) const;

 private:
  struct FileIndex {
    LeaseIndex write_leases;
    LeaseIndex read_leases;
    std::map<SessionId, size_t> write_lease_counts;

    LeaseIndex& select(const Lease& lease) { return lease.is_write ? write_leases : read_leases; }
  };

  struct SessionState {
    size_t window_count = 0;
    // The lease of the last flush. It spares the next flush and release the trees' cache misses.
    mutable const Lease* flushed_lease = nullptr;
  };

  void erase_if_unused(InodeId inode);
  void erase(LeaseKey key);
  void visit_conflict_candidates(Access access, const StridedRange& pattern, ByteRange window,
                                 LeaseIndex::Visitor visitor) const;

  std::map<LeaseKey, Lease> leases_;
  std::map<InodeId, FileIndex> files_;
  absl::flat_hash_map<SessionId, SessionState> sessions_;
};

}  // namespace seamfs::server
