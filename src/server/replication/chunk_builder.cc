#include "server/replication/chunk_builder.h"

namespace seamfs::replication {

void ChunkBuilder::add_extent(const Extent& extent, SessionId writer, Version version) {
  for (const ByteRange range : taken_ranges_.list_gaps(extent.get_range())) {
    extents_by_offset_[range.begin] = {extent.crop(range), writer, version};
  }
  taken_ranges_.insert(extent.get_range());
}

MessagePayload ChunkBuilder::build_payload() const {
  MessagePayload payload;
  for (const auto& [offset, entry] : extents_by_offset_) {
    const auto& [extent, writer, version] = entry;
    payload.extents.push_back(extent);
    payload.writers.push_back(writer);
    payload.versions.push_back(version);
  }
  return payload;
}

}  // namespace seamfs::replication
