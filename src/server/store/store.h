#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "server/store/metadata_files.h"
#include "shared/common/buffer.h"
#include "shared/common/range_set.h"
#include "shared/common/result.h"
#include "shared/common/target_space.h"
#include "shared/common/types.h"
#include "shared/common/version.h"

namespace seamfs {

// Each stripe set has a reserved group, whose chunks are fragments. Their indexes are stripe IDs,
// their offsets begin at 0, and they are only ever replaced. Their files have no size.
inline constexpr GroupId kFirstFragmentGroup = 1U << 31;
constexpr bool is_fragment_group(GroupId group) { return group >= kFirstFragmentGroup; }

struct ChunkId {
  GroupId group = 0;
  InodeId inode = 0;
  uint64_t index = 0;

  // Returns the offsets that the chunk's extents may have.
  [[nodiscard]] ByteRange get_range() const {
    return get_chunk_range(is_fragment_group(group) ? 0 : index);
  }
  auto operator<=>(const ChunkId&) const = default;
};

// Each extent of a file has a version: that of the write whose bytes it holds. Copies keep it. An
// extent of formats 1 to 3 has a later one, since which its chunk has had those bytes.
//
// This bit of the sequence marks an extent that a resync has kept although a missed mutation may
// have replaced it (D2). Such bytes are never served.
inline constexpr uint64_t kUnverifiedBit = uint64_t{1} << 63;
constexpr bool is_unverified(Version version) { return (version.sequence & kUnverifiedBit) != 0; }
constexpr Version mark_as_unverified(Version version) {
  return {version.epoch, version.sequence | kUnverifiedBit};
}
constexpr Version remove_unverified_mark(Version version) {
  return {version.epoch, version.sequence & ~kUnverifiedBit};
}

// The sum of hash_fragment() over a file's fragments of `epoch`. None has a higher epoch.
struct EpochDigest {
  uint64_t epoch = 0;
  uint64_t hash_sum = 0;

  static auto tie_fields(auto& self) { return std::tie(self.epoch, self.hash_sum); }
  bool operator==(const EpochDigest&) const = default;
};

// One group's part of a file. It exists while it has a size, a time, a layout or metadata.
struct FileState {
  InodeId inode = 0;
  uint64_t data_end = 0;    // The end of the last stored byte. Derived from the extents.
  uint64_t size_floor = 0;  // Set by the last truncate.
  int64_t modification_time_ns = 0;
  // The written bytes. kMaxFileBytes for a file of format 1. Too high soon after a large truncate.
  uint64_t stored_bytes = 0;
  uint64_t stored_layout = 0;
  bool has_exact_stored_bytes = true;
  Version write_version;  // Of the last kWrite since the migration to format 4.
  std::string metadata;
  // Equal only for files with the same chunk indexes and versions. 0 if it is unknown: while
  // `stored_bytes` is not exact, and once the file has had a chunk of formats 1 to 3 or of epoch 0.
  // For fragments, it is 1 plus the sum of hash_fragment().
  uint64_t chunk_digest = 0;
  EpochDigest newest_fragments;

  [[nodiscard]] uint64_t get_size() const { return std::max(data_end, size_floor); }
};

struct ChunkInfo {
  uint64_t index = 0;
  Version version;  // Of the last mutation that changed the chunk.
};

struct WrittenRange {
  ByteRange range;
  SessionId writer = 0;
  Version version;
};

// A change that the store applies atomically.
struct Mutation {
  enum class Kind {
    // Overwrites `extents`, which lie in chunk `chunk_index`, and sets the chunk's version.
    // If all are references, they may continue in later chunks. Raises the file's modification
    // time.
    kWrite,
    // Drops the bytes from `truncate_size` on and makes that the file's size floor. A chunk that
    // is cropped gets `version`, and one without bytes ceases to exist. Raises the file's
    // modification time. If `truncate_size` is kMaxFileBytes, the size floor is `size_floor`.
    kTruncate,
    // Replaces the chunk by `extents` and sets its version. Without extents, deletes it.
    kReplaceChunk,
    // Sets the file's size floor, modification time, stored layout and metadata, and makes
    // `version` its write version.
    kSetFileState,
    // Replaces the group's metadata.
    kSetGroupMetadata,
  };

  Kind kind = Kind::kWrite;
  GroupId group = 0;
  Version version;
  bool sets_group_version = true;  // `version` also becomes the result of get_group_version().
  InodeId inode = 0;
  uint64_t chunk_index = 0;
  ExtentList extents;              // Ascending and disjoint. Their checksums were verified.
  std::vector<SessionId> writers;  // One for each extent.
  uint64_t truncate_size = 0;
  uint64_t size_floor = 0;
  int64_t modification_time_ns = 0;
  std::string group_metadata;
  bool is_cached = false;      // Keep the bytes in the payload cache, because reads will follow.
  uint64_t stored_layout = 0;  // Unless 0, it is kept with the file. See pack_layout().
  InodeId space_account = 0;   // For replication only: the SpaceAccount that pays for a kWrite.
  // For replication only: this kWrite moves bytes, and does not count as a write of the group (R7).
  bool keeps_data_version = false;
  std::vector<Version> versions;   // One for each extent, or empty if all have `version`.
  std::string file_metadata;       // Unless empty, it replaces FileState::metadata.
  Revision truncate_revision = 0;  // For replication only: Truncation.start_revision.
};

// Calls `visit(chunk_index, begin, end)` for each run extents[begin, end) in one chunk of a file.
template <typename Visitor>
void for_each_chunk_run(const ExtentList& extents, Visitor visit) {
  for (size_t begin = 0, end = 0; begin < extents.size(); begin = end) {
    const uint64_t index = get_chunk_index(extents[begin].offset);
    while (end < extents.size() && get_chunk_index(extents[end].offset) == index) ++end;
    visit(index, begin, end);
  }
}

inline std::vector<uint64_t> list_chunk_indexes(const ExtentList& extents) {
  std::vector<uint64_t> indexes;
  indexes.reserve(extents.size());
  for_each_chunk_run(extents, [&](uint64_t index, size_t, size_t) { indexes.push_back(index); });
  return indexes;
}

// The chunk has had the same bytes in `range` since it had `version`.
struct ExtentVersion {
  ByteRange range;
  Version version;
};

struct ChunkData {
  Version version;
  ExtentList extents;              // Ascending, disjoint and verified. Gaps are holes.
  std::vector<SessionId> writers;  // One for each extent.
  // One for each extent. Extents that a read of a fragmented chunk joins have their newest version.
  std::vector<Version> versions;
  RangeSet corrupt_ranges;  // Gaps that are no holes. See Store::read_intact_parts().
  // From read_intact_parts(): ascending, of the intact and the corrupt inline extents.
  std::vector<ExtentVersion> extent_versions;
};

// Counters of the log's completed writes since the store was opened. Between two samples, the mean
// latency is `latency_sum` / `write_count`, and the service rate is `byte_count` / `busy_time`.
struct DiskWriteStatistics {
  uint64_t write_count = 0;
  uint64_t byte_count = 0;
  Duration latency_sum{};  // From the submission of each write until it is durable.
  Duration busy_time{};    // With at least one write in progress.
};

struct StoreStatistics {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t pending_bytes = 0;  // Appended and not yet durable.
  uint64_t scrubbed_bytes = 0;
  uint64_t compacted_bytes = 0;
  bool is_scrubbing = false;
  uint64_t started_scrub_count = 0;  // Since the store was opened. Excludes a resumed one.
  // Segments whose files are missing or short, or that have corrupt bytes which await repair.
  uint64_t damaged_segment_count = 0;
  DiskWriteStatistics disk_writes;
  Duration oldest_pending_age{};  // Of the oldest disk operation in progress; detects a hung disk.
};

// The chunks of one storage server. Every method requires the runtime lock, and callbacks run
// under it, never from within the call that got them. A change is visible to all methods as
// soon as its call returns, before it is durable. After a crash, each group has a prefix of its
// mutations that includes all that were reported as durable.
class Store {
 public:
  struct Observer {
    // A write or sync failed, or metadata is corrupt. No callback runs afterwards. May run from
    // within any method, whose result is then meaningless.
    std::function<void(const Error&)> handle_failure;
    // A read, scrub or compaction found corrupt bytes. kReplaceChunk repairs the chunk.
    std::function<void(ChunkId)> handle_corruption;
  };

  virtual ~Store() = default;

  // Recovers the stored state. No other method may be called before it succeeds. If durable
  // mutations are lost, each group has a shorter prefix, and the disk has a new identity.
  virtual void open(Observer observer, Callback<void> callback) = 0;

  // `on_durable` runs once this and all earlier mutations of the group are durable. Never fails
  // for lack of space: it waits for compaction. Callers admit new data by get_space().
  virtual void append(Mutation mutation, Task on_durable) = 0;
  // False if even after compaction only the reserve for it and for mutations in flight is left.
  [[nodiscard]] virtual bool has_space(GroupId group) const = 0;
  // Reflects each append() to the byte, as soon as it has returned.
  [[nodiscard]] virtual TargetSpace get_space() const = 0;
  // Deletes these files from all groups. May be undone by a crash, so the caller repeats it,
  // which is cheap. Until then, reading them may fail with EBADMSG. Later mutations of them may
  // be deleted too.
  virtual void delete_files(const RangeSet& inodes) = 0;
  // The same for all files that satisfy `is_deleted`, at the cost of one pass over the stored
  // files. A later call must match all files that an earlier one matches.
  virtual void delete_matching_files(std::function<bool(InodeId)> is_deleted) = 0;
  // Deletes the group's files, version and metadata.
  virtual void delete_group(GroupId group, Task on_durable) = 0;

  // Reads the bytes of `range` as they are at the time of this call. EBADMSG: they are corrupt.
  virtual void read(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) = 0;
  // As read(), but takes no durable bytes from a cache.
  virtual void read_from_disk(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) = 0;
  // As read() of the whole chunk, but returns corrupt extents as `corrupt_ranges` and never fails.
  virtual void read_intact_parts(ChunkId chunk, Callback<ChunkData> callback) = 0;

  [[nodiscard]] virtual std::vector<GroupId> list_groups() = 0;  // Except those of fragments.
  // Returns the sets of which the store may have fragments. Never blocks.
  [[nodiscard]] virtual std::vector<StripeSetId> list_stripe_sets() = 0;
  [[nodiscard]] virtual Version get_group_version(GroupId group) = 0;
  [[nodiscard]] virtual std::string get_group_metadata(GroupId group) = 0;

  // The queries below block if they need index rows from disk, which a running server must avoid.
  // It wraps them in a function that changes nothing, and passes that to one of the next five
  // methods. A run that misses a row sees wrong results, so a value must leave the function only as
  // its return value.
  //
  // Returns the value of `query`, or nothing if a row is not in memory.
  template <typename Query>
  [[nodiscard]] std::optional<std::invoke_result_t<Query&>> try_query(Query&& query) {
    std::optional<std::invoke_result_t<Query&>> value;
    if (!can_query([&] { value = query(); })) value.reset();
    return value;
  }
  // Loads the rows of `query`, and passes its current value to `handle_value` from a later task.
  template <typename Query, typename Handler>
  void run_query(Query query, Handler handle_value) {
    const auto value = std::make_shared<std::invoke_result_t<Query&>>();
    load_index([value, query = std::move(query)] { *value = query(); },
               [value, handle_value = std::move(handle_value)]() mutable {
                 handle_value(std::move(*value));
               });
  }
  // As try_query(), or can_query() if `query` returns void. After a miss it calls load_index().
  template <typename Query, typename Continuation>
  [[nodiscard]] auto query_or_load(Query query, Continuation on_loaded) {
    auto result = [&] {
      if constexpr (std::is_void_v<std::invoke_result_t<Query&>>) {
        return can_query(query);
      } else {
        return try_query(query);
      }
    }();
    if (!result) load_index(std::move(query), std::move(on_loaded));
    return result;
  }
  // True if the rows of `queries` are in memory, so that repeating them now does not block. Only
  // such a repetition is charged to the rate for fragmented chunks.
  [[nodiscard]] virtual bool can_query(absl::FunctionRef<void()> queries) = 0;
  // Runs `on_loaded` directly after a run of `queries` for which can_query() was true.
  virtual void load_index(Task queries, Task on_loaded) = 0;
  // A query for what read() and list_written_ranges() need. With it, can_query() also limits the
  // share of the server's time that fragmented chunks get.
  virtual void prefetch_chunk(ChunkId chunk, ByteRange range) = 0;
  // A query that starts loading the index entries of `ranges`, each in one chunk, into the
  // processor's cache, so that the misses of the following queries overlap.
  virtual void prefetch_memory(GroupId /*group*/, InodeId /*inode*/,
                               std::span<const ByteRange> /*ranges*/) {}

  [[nodiscard]] virtual FileState get_file_state(GroupId group, InodeId inode) = 0;
  [[nodiscard]] virtual Version get_chunk_version(ChunkId chunk) = 0;
  // As get_chunk_version() for each of the ascending `indexes`, and faster.
  [[nodiscard]] virtual std::vector<Version> get_chunk_versions(
      GroupId group, InodeId inode, std::span<const uint64_t> indexes) = 0;
  // The lists are ascending and begin at the given inode or chunk. Chunks are of one file. A list
  // that is shorter than `max_count` is complete (D1).
  [[nodiscard]] virtual std::vector<FileState> list_files(GroupId group, InodeId first_inode,
                                                          size_t max_count) = 0;
  [[nodiscard]] virtual std::vector<ChunkInfo> list_chunks(ChunkId first, size_t max_count) = 0;
  // As list_chunks(), and faster unless queries of these chunks' extents follow.
  [[nodiscard]] virtual std::vector<ChunkInfo> list_chunk_versions(ChunkId first,
                                                                   size_t max_count) = 0;
  // The result is cropped to `range`.
  [[nodiscard]] virtual std::vector<WrittenRange> list_written_ranges(ChunkId chunk,
                                                                      ByteRange range,
                                                                      size_t max_count) = 0;
  // As read(), without the inline extents.
  [[nodiscard]] virtual ChunkData list_references(ChunkId chunk, ByteRange range) = 0;

  // The newest control-plane revision that this server has seen (M3). It is durable no later
  // than any mutation appended afterwards, and soon without one.
  virtual void raise_seen_revision(Revision revision) = 0;
  [[nodiscard]] virtual Revision get_seen_revision() const = 0;
  [[nodiscard]] virtual Revision get_durable_seen_revision() const = 0;
  // Writes the seen revision without delay. `on_durable` runs from a later task.
  virtual void flush_seen_revision(Task on_durable) = 0;
  [[nodiscard]] virtual MetadataFiles& get_metadata_files() = 0;

  virtual void start_scrub() = 0;
  [[nodiscard]] virtual StoreStatistics get_statistics() const = 0;
};

}  // namespace seamfs
