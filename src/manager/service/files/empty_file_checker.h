#pragma once

#include <map>

#include "manager/service/disk_client.h"

namespace seamfs {

// Asks the primaries whether a protected file is empty, so that its deletion does not rest on the
// client's word (M8).
class EmptyFileChecker {
 public:
  EmptyFileChecker(ControlState& state, DiskClient& disks) : state_(state), disks_(disks) {}

  // Requires that no session but the caller's has the file open. Fails with kLeaseConflict until
  // the primaries have answered, so the leader repeats the request.
  Result<bool> is_file_empty(InodeId inode);
  // The declaring session may write the file, which voids the primaries' answer.
  void handle_declaration(InodeId inode) { checks_.erase(inode); }

 private:
  struct Check {
    uint64_t id = 0;
    std::optional<bool> is_empty;
    TimePoint expiry_time = TimePoint::max();  // An active time.
  };

  ControlState& state_;
  DiskClient& disks_;
  std::map<InodeId, Check> checks_;
  uint64_t last_check_id_ = 0;
};

}  // namespace seamfs
