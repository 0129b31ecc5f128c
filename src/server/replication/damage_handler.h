#pragma once

#include "server/replication/in_sync_keeper.h"

namespace seamfs::replication {

// Acts when a corrupt chunk that no holder can repair keeps a primary from making a second copy.
class DamageHandler {
 public:
  DamageHandler(LeaderState& state, FollowerTable& followers, InSyncKeeper& in_sync_keeper)
      : state_(state), followers_(followers), in_sync_keeper_(in_sync_keeper) {}

  // True if the group cannot serve because of such a chunk.
  [[nodiscard]] bool is_blocked() const;
  // Passes the group to other members or drops the chunk, where either is safe. Otherwise the
  // group waits for the operator.
  void resolve_damage();
  // After a chunk has changed without a mutation, every follower must compare its chunks again.
  void restart_resyncs();

 private:
  void resign();
  void hand_over();
  void drop_corrupt_chunks();

  LeaderState& state_;
  FollowerTable& followers_;
  InSyncKeeper& in_sync_keeper_;
};

}  // namespace seamfs::replication
