#pragma once

#include <deque>

#include "server/replication/context.h"
#include "server/replication/resync/listing.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// Reads the primary's copy of a group from its disk, one chunk at a time, whenever a surplus copy
// waits for its deletion (D8). It does not pass a corrupt chunk until that is repaired, overwritten
// or deleted.
class CopyVerifier {
 public:
  CopyVerifier(ReplicationContext& context, GroupId group) : context_(context), group_(group) {}

  // Called periodically while the group serves.
  void start_if_requested();

  // Returns the Group.verification_revision of the last complete pass, or 0.
  [[nodiscard]] Revision get_verified_revision() const { return verified_revision_; }
  [[nodiscard]] bool has_unrepaired_chunk() const { return has_unrepaired_chunk_; }

 private:
  void load_page();
  void read_next_chunk();
  void finish_read(TimePoint start_time, const Result<ChunkData>& data);

  ReplicationContext& context_;
  const GroupId group_;
  Revision started_revision_ = 0;  // Above `verified_revision_` during a pass.
  Revision verified_revision_ = 0;
  ListingKey cursor_;  // Of the next page.
  std::deque<ChunkId> unread_chunks_;
  bool has_unrepaired_chunk_ = false;
  Timer timer_{context_.runtime};
  CallbackScope scope_;
};

}  // namespace seamfs::replication
