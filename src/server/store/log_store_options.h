#pragma once

#include <optional>

#include "shared/common/types.h"

namespace seamfs::store {

// See journal/decisions/packed-index.md.
struct PackingOptions {
  // Chunk rows are packed once their region has not changed for this long.
  Duration idle_time = std::chrono::seconds(15);
  Duration step_interval = std::chrono::milliseconds(250);
  // A block ends at this many extents. A cold lookup decodes all of it, and the fragments that one
  // reader needs are spread over the blocks of all writers.
  size_t block_extent_count = 4096;
  size_t fragment_block_extent_count = 1024;
  size_t min_chunk_count = 4;  // Fewer rows stay loose.
  // A step takes no further rows after it has decoded and encoded this many extents.
  size_t step_extent_count = 256 * 1024;
  uint64_t cache_bytes = 64 * kMiB;  // For decoded blocks.
};

// The defaults are the production values, except that open_store() derives the cache sizes
// from its memory budget.
struct LogStoreOptions {
  // Part of the disk format: frames begin at multiples of it.
  uint64_t block_bytes = 4 * kKiB;
  // A larger frame gets a segment of its own, which grows.
  uint64_t segment_bytes = 32 * kMiB;
  // Segments that are allocated ahead of the log's tail.
  uint64_t spare_segment_count = 2;

  // A frame takes no further record that would make it larger than this.
  uint64_t frame_bytes = 2 * kMiB;
  // A frame that is not full is written only while fewer writes than this are in progress.
  // More than one makes frames smaller and each write slower; see
  // journal/decisions/storage-write-path.md.
  size_t eager_write_count = 1;
  size_t max_write_count = 8;
  // Further disk reads are queued, and merge with their neighbors in the meantime.
  size_t max_read_count = 32;
  // After this much idle time, an empty frame records that the frames before it were durable.
  Duration marker_delay = std::chrono::milliseconds(100);

  // A checkpoint starts after this many log bytes, changed rows and extents, or this interval.
  uint64_t checkpoint_bytes = 512 * kMiB;
  uint64_t checkpoint_change_count = 50'000;
  Duration checkpoint_interval = std::chrono::seconds(5);

  uint64_t payload_cache_bytes = 512 * kMiB;  // For appended extents.
  uint64_t read_cache_bytes = 64 * kMiB;      // For extents that were read from disk.
  uint64_t row_cache_bytes = 64 * kMiB;       // For decoded index rows.

  // A chunk with more extents is fragmented, and gets one index row for each page.
  size_t max_row_extent_count = 512;
  // Reads and listings of fragmented chunks are admitted at this rate.
  uint64_t fragmented_extents_per_second = 1'000'000;

  // A soft limit on the segments' total size: it affects has_space(), and never stalls the log.
  std::optional<uint64_t> capacity_limit_bytes;
  // has_space() is false once less than an eighth of the capacity, clamped to this, is free.
  uint64_t min_reserve_bytes = 64 * kMiB;
  uint64_t max_reserve_bytes = kGiB;

  // Chunks that one step of deletion, compaction or scrubbing visits under the runtime lock.
  size_t step_chunk_count = 128;
  // Extents that one step of compaction, scrubbing or a read of a fragmented chunk visits.
  size_t step_extent_count = 4096;
  // Bytes after which a step of compaction or scrubbing takes no further chunk.
  uint64_t step_bytes = 2 * kMiB;
  uint64_t compaction_bytes_per_second = 128 * kMiB;  // Not applied while space is low.
  uint64_t scrub_bytes_per_second = 16 * kGiB;        // A limit that no disk reaches.
  // While the log is written, a scrub takes an eighth of the time, or more to reach this rate.
  uint64_t loaded_scrub_bytes_per_second = 64 * kMiB;
  // Segments are checked for missing files at this interval, and damaged ones verified at this
  // rate.
  Duration audit_interval = std::chrono::seconds(1);
  uint64_t audit_bytes_per_second = 256 * kMiB;
  Duration scrub_interval = std::chrono::hours(7 * 24);

  PackingOptions packing;
};

}  // namespace seamfs::store
