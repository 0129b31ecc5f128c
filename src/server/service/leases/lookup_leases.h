#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <functional>
#include <map>

#include "server/service/context.h"
#include "server/service/leases/lease_table.h"

namespace seamfs::server {

// The lookup leases of one group (L15). Each keeps other sessions from writing a range until it
// expires or its holder releases it. The end of a connection or a session does not shorten it.
class LookupLeases {
 public:
  // `handle_end` runs when a revoked lease on the file may have ended.
  LookupLeases(GroupContext& group, std::function<void(InodeId)> handle_end);

  // Returns false if the table is full.
  [[nodiscard]] bool try_grant(SessionId session, InodeId inode, ByteRange range);
  void release(SessionId session, InodeId inode, const wire::LookupRevoke& revoke);
  // Returns true if no lease conflicts with `access` in `range`.
  bool revoke_conflicts(Access access, ByteRange range);
  // As LeaseTable::find_first_conflict().
  [[nodiscard]] std::optional<uint64_t> find_first_conflict(Access access,
                                                            const StridedRange& pattern,
                                                            ByteRange window,
                                                            SearchBudget& budget) const;

 private:
  struct Entry {
    SessionId session = 0;
    uint64_t serial_number = 0;
    ByteRange range;
    TimePoint end_time;
    mutable bool is_revoked = false;
  };
  using Index = IntervalIndex<uint64_t, Entry>;

  void visit_conflicts(Access access, ByteRange range, SearchBudget& budget,
                       absl::FunctionRef<void(const Entry&)> visit) const;
  void send_revoke(SessionId holder, InodeId inode, ByteRange range);
  void schedule_rotation();

  GroupContext& group_;
  std::function<void(InodeId)> handle_end_;
  // New leases enter the first generation. The second is dropped once all of it has expired.
  std::array<std::map<InodeId, Index>, 2> generations_;
  size_t new_entry_count_ = 0;  // Since the last rotation.
  uint64_t last_serial_number_ = 0;
  Timer rotation_timer_;
};

}  // namespace seamfs::server
