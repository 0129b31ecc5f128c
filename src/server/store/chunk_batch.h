#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "server/store/catalog.h"
#include "server/store/extent_reader.h"

namespace seamfs::store {

// The extents that one step of compaction or scrubbing reads.
struct ChunkBatch {
  std::vector<ExtentLocation> locations;
  std::vector<RowKey> chunks;  // One for each location.
  uint64_t byte_count = 0;
};

// Takes chunks from the front of `queue` until the step limits of `options` are reached, and
// returns their extents that satisfy `is_selected`.
ChunkBatch take_chunk_batch(std::deque<RowKey>& queue, Catalog& catalog,
                            const LogStoreOptions& options,
                            absl::FunctionRef<bool(const ExtentLocation&)> is_selected);

// Reports, once each, the chunks that still refer to an extent of `batch` with an empty payload.
void report_corrupt_chunks(const ChunkBatch& batch, const ExtentReader::Payloads& payloads,
                           Catalog& catalog, StoreContext& context);

}  // namespace seamfs::store
