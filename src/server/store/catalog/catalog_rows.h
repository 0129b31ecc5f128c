#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "server/store/index/index_table.h"
#include "server/store/log/log_format.h"

namespace seamfs::store {

// Names chunks of one group's part of a file. Never reused, so that deleting or truncating the
// file only has to drop this reference, and the chunks can be erased later.
using FileId = uint64_t;
// Names the files of a group in the same way.
using FileSetId = uint64_t;

// The key is (group, 0).
struct GroupRow {
  Version version;
  std::string metadata;
  FileSetId file_set = 0;  // 0 in a row of format 1, whose file set has the ID of its group.

  static auto tie_fields(auto& self) {
    return std::tie(self.version.epoch, self.version.sequence, self.metadata);
  }
  static auto& get_extension(auto& self) { return self.file_set; }

  void apply_record(const LogRecord& record) {
    if (record.sets_group_version) version = record.version;
    if (record.kind == RecordKind::kSetGroupMetadata) metadata = record.group_metadata;
  }
};

// The chunks from `first_index` up to the next run have the file ID `id`.
struct ChunkRun {
  uint64_t first_index = 0;
  FileId id = 0;

  static auto tie_fields(auto& self) { return std::tie(self.first_index, self.id); }
  bool operator==(const ChunkRun&) const = default;
};

struct FileHistory {
  Version write_version;  // Fragments have no writes, so for them it holds the EpochDigest.
  std::string metadata;
  uint64_t chunk_digest = 0;  // 1 plus the sum of the chunks' hashes, or 0 if unknown.

  static auto tie_fields(auto& self) {
    return std::tie(self.write_version.epoch, self.write_version.sequence, self.metadata);
  }
  static auto& get_extension(auto& self) { return self.chunk_digest; }
  bool operator==(const FileHistory&) const = default;
};

// What a file keeps when it has no chunk.
struct FileProperties {
  uint64_t stored_layout = 0;
  FileHistory history;

  static auto tie_fields(auto& self) { return std::tie(self.stored_layout); }
  static auto& get_extension(auto& self) { return self.history; }
  bool operator==(const FileProperties&) const = default;
};

struct FileExtension {
  // Includes truncated chunks until they are erased. 0 for the chunks of format 1: unknown.
  uint64_t stored_bytes = 0;
  std::vector<ChunkRun> later_runs;  // Both fields ascend. Each large truncate begins one.
  bool has_fragments = false;        // Then `data_end` counts chunks and not bytes.
  FileProperties properties;

  static auto tie_fields(auto& self) {
    return std::tie(self.stored_bytes, self.later_runs, self.has_fragments);
  }
  static auto& get_extension(auto& self) { return self.properties; }
  bool operator==(const FileExtension&) const = default;
};

// What was added to chunks minus what was removed, modulo 2^64.
struct ChunkBalance {
  uint64_t byte_count = 0;  // Visible bytes.
  uint64_t hash_sum = 0;    // Of each chunk's index and version.
};

// The key is (file set, inode).
struct FileRow {
  FileId id = 0;  // Of the first run. 0 if and only if the file has no chunk.
  uint64_t data_end = 0;
  uint64_t size_floor = 0;
  int64_t modification_time_ns = 0;
  FileExtension extension;

  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.data_end, self.size_floor, self.modification_time_ns);
  }
  static auto& get_extension(auto& self) { return self.extension; }
  bool operator==(const FileRow&) const = default;

  // Returns the keys [begin, end) of the run that has `chunk_index`.
  [[nodiscard]] std::pair<RowKey, RowKey> find_run(uint64_t chunk_index) const {
    const std::vector<ChunkRun>& runs = extension.later_runs;
    const auto next = std::ranges::upper_bound(runs, chunk_index, {}, &ChunkRun::first_index);
    const ChunkRun run = next == runs.begin() ? ChunkRun{0, id} : *std::prev(next);
    return {{run.id, run.first_index},
            {run.id, next == runs.end() ? UINT64_MAX : next->first_index}};
  }
  [[nodiscard]] RowKey get_chunk_key(uint64_t chunk_index) const {
    return {find_run(chunk_index).first.primary, chunk_index};
  }
  // Adds the changes of its chunks between two results of ChunkTable::get_balance().
  void add_chunk_changes(ChunkBalance before, ChunkBalance after, bool has_stored_bytes) {
    if (has_stored_bytes) extension.stored_bytes += after.byte_count - before.byte_count;
    uint64_t& digest = extension.properties.history.chunk_digest;
    if (digest != 0) digest += after.hash_sum - before.hash_sum;
  }
  // No chunk has this index or a higher one.
  [[nodiscard]] uint64_t get_end_index() const {
    return extension.has_fragments ? data_end : get_chunk_index(data_end + kChunkBytes - 1);
  }
  // Returns `data_end` for a last chunk whose extents end at `chunk_end`.
  [[nodiscard]] uint64_t compute_data_end(uint64_t last_index, uint64_t chunk_end) const {
    return extension.has_fragments ? last_index + 1 : get_chunk_range(last_index).begin + chunk_end;
  }
};

// The key is (file ID, 0). The chunks from `first_index` on are still to be erased.
struct DroppedChunksRow {
  bool is_dropped = true;
  uint64_t first_index = 0;

  static auto tie_fields(auto& self) { return std::tie(self.is_dropped); }
  static auto& get_extension(auto& self) { return self.first_index; }
};

// The only row of its table.
struct ScrubRow {
  int64_t start_time_ns = 0;  // Wall time of the next scrub. 0 during a scrub.
  RowKey next_chunk;          // Of the scrub in progress.
  std::vector<SegmentId> damaged_segments;

  static auto tie_fields(auto& self) {
    return std::tie(self.start_time_ns, self.next_chunk, self.damaged_segments);
  }
  bool operator==(const ScrubRow&) const = default;
};

}  // namespace seamfs::store
