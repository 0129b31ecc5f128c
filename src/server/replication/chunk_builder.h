#pragma once

#include <map>

#include "server/replication/peers/group_channels.h"

namespace seamfs::replication {

// Assembles a chunk from the extents of several copies. The first extent added for a byte wins.
class ChunkBuilder {
 public:
  // No extent that is added later supplies these bytes.
  void exclude_range(ByteRange range) { taken_ranges_.insert(range); }
  void add_extent(const Extent& extent, SessionId writer, Version version);
  [[nodiscard]] const RangeSet& get_taken_ranges() const { return taken_ranges_; }
  [[nodiscard]] MessagePayload build_payload() const;

 private:
  RangeSet taken_ranges_;
  std::map<uint64_t, std::tuple<Extent, SessionId, Version>> extents_by_offset_;
};

}  // namespace seamfs::replication
