#pragma once

#include <deque>
#include <map>
#include <set>

#include "server/replication/commit/log_entry.h"
#include "server/replication/peers/peer_monitor.h"
#include "shared/cluster/cluster_map.h"

namespace seamfs::replication {

// The version of a chunk whose content is unknown. No primary issues it.
inline constexpr Version kIncompleteVersion{0, 1};
// Format 3 also gave (0, 2) to such chunks.
constexpr bool is_issued_by_primary(Version version) { return version > Version{0, 2}; }
// A placeholder is the zeros that a resync stores for corrupt bytes which no holder can supply. It
// is never served, and the intact bytes replace it if a disk returns. It has this version and
// writer 0 unless the version of the current bytes is known.
inline constexpr Version kPlaceholderVersion = mark_as_unverified(kIncompleteVersion);
// The writer of a placeholder that has that version, with the unverified mark. It is no session's.
inline constexpr SessionId kPlaceholderWriter = UINT32_MAX;  // With write stamp 0.
constexpr bool is_placeholder(SessionId writer, Version version) {
  return writer == kPlaceholderWriter || version == kPlaceholderVersion;
}
inline constexpr Version kMaxVersion{UINT64_MAX, UINT64_MAX};

// Returns zeros for `range`, which is in one chunk.
ExtentList make_placeholders(ByteRange range);
// Replaces the `corrupt_ranges` of `chunk` by placeholders. Requires its `extent_versions`.
void add_placeholders(ChunkData& chunk);

// Replaces corrupt chunks by those of other holders (P8). A chunk's version determines its
// content, so any holder will do, whatever its role, and the intact parts of several add up.
// Another version of the chunk supplies the extents that both versions provably share.
class ChunkRepairer {
 public:
  // Returns the entries of the chunk that other holders may lack, because they are not committed.
  using TailReader = std::function<std::vector<LogEntry>(ChunkId)>;
  // True if a chunk of the group may be replaced by this version, although it is not the local one.
  using VersionFilter = std::function<bool(GroupId, Version)>;
  // Runs when a chunk of the group has been replaced by such a version.
  using AdoptionHandler = std::function<void(GroupId)>;
  // Returns GroupLog::get_known_commit() of the local copy.
  using CommitReader = std::function<Version(GroupId, Version limit)>;

  ChunkRepairer(Runtime& runtime, Store& store, const ClusterMap& map, GroupChannels& channels,
                const PeerMonitor& monitor, TailReader read_tail, VersionFilter can_adopt_version,
                AdoptionHandler handle_adoption, CommitReader get_known_commit);

  // `callback` may be empty. EIO: no holder returned some of its bytes.
  void repair_chunk(ChunkId chunk, Callback<void> callback);
  // As repair_chunk(). If a repair of the file has failed before, it asks each holder only once, so
  // that a client can check a file with many corrupt chunks.
  void repair_for_read(ChunkId chunk, Callback<void> callback);
  // Must see every entry that an exact copy applies.
  void record_entry(const LogEntry& entry);
  void retry_fetches();
  // Reads one of the chunks whose repair has failed, and forgets it if it is no longer corrupt.
  void check_unrepaired_chunk();
  [[nodiscard]] std::vector<InodeId> list_unrepaired_inodes() const;

  Status handle_fetch(const Route& route, const wire::GroupMessage& request);
  Status handle_fetch_reply(const Route& route, const wire::GroupMessage& reply,
                            MessagePayload payload);

  // A chunk counts again if it is still corrupt after its repair has ended.
  [[nodiscard]] uint64_t get_corrupt_count() const { return corrupt_count_; }
  [[nodiscard]] uint64_t get_repaired_count() const { return repaired_count_; }

 private:
  struct Repair {
    ChunkId chunk;
    int attempt_count = 0;
    std::optional<std::set<TargetId>> unasked_sources;  // If it asks each holder only once.
    std::optional<Route> route;
    TimePoint retry_time;
    std::vector<LogEntry> entries;  // Those that the fetched chunk may lack.
    ChunkData intact_parts;         // Of the corrupt copies so far. Follows the entries.
    ChunkData fetched_copy;         // The last reply, without the entries.
    Version shared_commit;          // That copy and the local one have the same history up to it.
  };

  void start_waiting_repairs();
  [[nodiscard]] std::vector<TargetId> list_sources(GroupId group) const;
  void fetch_chunk(Repair& repair);
  // `copy` is the result of attempt `attempt_count`, from a holder or from the local store.
  void accept_copy(ChunkId chunk, int attempt_count, ChunkData copy, bool is_local);
  void retry_fetch(ChunkId chunk);
  void finish_repair(ChunkId chunk, const Status& status);

  Runtime& runtime_;
  Store& store_;
  const ClusterMap& map_;
  GroupChannels& channels_;
  const PeerMonitor& monitor_;
  const TailReader read_tail_;
  const VersionFilter can_adopt_version_;
  const AdoptionHandler handle_adoption_;
  const CommitReader get_known_commit_;
  std::map<ChunkId, std::vector<Callback<void>>> callbacks_;  // Of running and waiting repairs.
  std::deque<ChunkId> waiting_;
  std::map<ChunkId, Repair> running_;
  std::map<InodeId, ChunkId> unrepaired_chunks_;  // One of each file.
  InodeId checked_inode_ = 0;
  bool is_checking_ = false;
  uint64_t corrupt_count_ = 0;
  uint64_t repaired_count_ = 0;
};

}  // namespace seamfs::replication
