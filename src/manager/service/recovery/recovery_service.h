#pragma once

#include "manager/service/recovery/recovery.h"
#include "manager/service/storage/skipped_revision_archive.h"

namespace seamfs {

// Executes the requests of `seamfs recover`. Methods other than the const ones require that no
// transaction is in flight.
class RecoveryService {
 public:
  RecoveryService(ControlState& state, DiskClient& disks,
                  const SkippedRevisionArchive& revision_archive)
      : state_(state), disks_(disks), revision_archive_(revision_archive) {}

  // Responds unless it fails. `is_refusing`: the leader has found its store unusable.
  Status execute_request(const Request& request, bool is_refusing);
  // Called in each step of the leader. Returns true once the store is rewritten.
  [[nodiscard]] bool advance_recovery();

 private:
  Status append_upload(const wire::BackupPiece& piece);
  Status start_recovery(const wire::RecoverRequest& request);

  ControlState& state_;
  DiskClient& disks_;
  const SkippedRevisionArchive& revision_archive_;
  BackupDecoder upload_;
  bool is_upload_complete_ = false;
  std::optional<Recovery> recovery_;
};

}  // namespace seamfs
