#pragma once

#include "server/store/read/extent_reader.h"

namespace seamfs::store {

struct ChunkRead {
  ChunkId chunk;
  Version version;
  std::vector<ExtentLocation> locations;  // Must be live when the read starts.
  Callback<ChunkData> callback;
  ExtentReader::Mode mode = ExtentReader::Mode::kCached;
  bool allows_corruption = false;  // See Store::read_intact_parts().
};

// Fetches the extents and passes them to the callback, or reports the chunk as corrupt. Many
// extents are fetched in several steps, and joined where they are adjacent and have one writer.
void start_chunk_read(StoreContext& context, SegmentTable& segments, ExtentReader& reader,
                      ChunkRead read);

}  // namespace seamfs::store
