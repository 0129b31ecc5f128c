#pragma once

#include "manager/service/recovery/metadata_image.h"

namespace seamfs {

// The skipped revisions that the head, which every transaction writes, has no room for (M3). None
// is ever dropped, because a disk that has seen one can return at any time.
class SkippedRevisionArchive {
 public:
  explicit SkippedRevisionArchive(ControlState& state) : state_(state) {}

  void load_range(const wire::Range& range);
  // Moves the head's oldest ranges into records, as far as the batch has room.
  void archive_ranges();
  // True if a revision of `heartbeat` can lie in an archived range.
  [[nodiscard]] bool is_needed_for(const wire::ServerHeartbeat& heartbeat) const;
  // Returns the state's head with all skipped revisions.
  [[nodiscard]] metadata::Head make_complete_head() const;

 private:
  ControlState& state_;
  google::protobuf::RepeatedPtrField<wire::Range> ranges_;
  Revision end_revision_ = 0;  // Of all of `ranges_`.
};

// Moves the archived ranges of `image` into its head. The next leader archives them again.
void unarchive_skipped_revisions(MetadataImage& image);

}  // namespace seamfs
