#pragma once

#include "server/replication/commit/in_sync_updater.h"

namespace seamfs::replication {

// Acts when a corrupt chunk that no holder can repair keeps a primary from making a second copy.
class DamageHandler {
 public:
  DamageHandler(PrimaryState& state, BackupTable& backups, InSyncUpdater& in_sync_updater)
      : state_(state), backups_(backups), in_sync_updater_(in_sync_updater) {}

  // True if the group cannot serve because of such a chunk.
  [[nodiscard]] bool is_blocked() const;
  // Passes the group to other members or drops the chunk, where either is safe. Otherwise the
  // group waits for the operator.
  void resolve_damage();
  // After a chunk has changed without a mutation, every backup must compare its chunks again.
  void restart_resyncs();

 private:
  void resign();
  void hand_over();
  void drop_corrupt_chunks();

  PrimaryState& state_;
  BackupTable& backups_;
  InSyncUpdater& in_sync_updater_;
};

}  // namespace seamfs::replication
