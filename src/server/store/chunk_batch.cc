#include "server/store/chunk_batch.h"

#include <algorithm>

namespace seamfs::store {

ChunkBatch take_chunk_batch(std::deque<RowKey>& queue, Catalog& catalog,
                            const LogStoreOptions& options,
                            absl::FunctionRef<bool(const ExtentLocation&)> is_selected) {
  ChunkBatch batch;
  for (size_t chunk_count = 0; !queue.empty() && chunk_count < options.step_chunk_count &&
                               batch.byte_count < options.step_bytes;
       ++chunk_count, queue.pop_front()) {
    const ChunkRow* chunk = catalog.find_chunk(queue.front());
    if (chunk == nullptr) continue;
    for (const ExtentLocation& location : chunk->extents.get_extents()) {
      if (!is_selected(location)) continue;
      batch.locations.push_back(location);
      batch.chunks.push_back(queue.front());
      batch.byte_count += location.length;
    }
  }
  return batch;
}

void report_corrupt_chunks(const ChunkBatch& batch, const ExtentReader::Payloads& payloads,
                           Catalog& catalog, StoreContext& context) {
  std::optional<RowKey> reported_key;
  for (size_t index = 0; index < payloads.size(); ++index) {
    const RowKey key = batch.chunks[index];
    if (!payloads[index].empty() || key == reported_key) continue;
    const ChunkRow* chunk = catalog.find_chunk(key);
    if (chunk == nullptr || context.has_failed) continue;
    const ExtentLocation& corrupt = batch.locations[index];
    if (std::ranges::none_of(
            chunk->extents.find_overlapping(corrupt.get_range()),
            [&](const ExtentLocation& location) { return location.address == corrupt.address; })) {
      continue;
    }
    reported_key = key;
    context.observer.handle_corruption({chunk->group, chunk->inode, key.secondary});
  }
}

}  // namespace seamfs::store
