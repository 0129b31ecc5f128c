#pragma once

#include <deque>
#include <map>

#include "server/replication/commit/log_entry.h"
#include "server/replication/peers/peer_monitor.h"
#include "shared/cluster/cluster_map.h"

namespace seamfs::replication {

// The version of a chunk whose content is unknown. No primary issues it.
inline constexpr Version kIncompleteVersion{0, 1};
// The version of a chunk that had only committed bytes when a truncate cropped it during a resync.
// It precedes every commit. Like kIncompleteVersion, it identifies no content.
inline constexpr Version kCroppedVersion{0, 2};
constexpr bool is_issued_by_primary(Version version) { return version > kCroppedVersion; }
inline constexpr Version kMaxVersion{UINT64_MAX, UINT64_MAX};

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
  // Must see every entry that an exact copy applies.
  void record_entry(const LogEntry& entry);
  void retry_fetches();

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
    std::optional<Route> route;
    TimePoint retry_time;
    std::vector<LogEntry> entries;  // Those that the fetched chunk may lack.
    ChunkData intact_parts;         // Of the corrupt copies so far. Follows the entries.
    ChunkData fetched_copy;         // The last reply, without the entries.
    Version shared_commit;          // That copy and the local one have the same history up to it.
  };

  void start_waiting_repairs();
  void fetch_chunk(Repair& repair);
  // `copy` is the result of attempt `attempt_count`, from a holder or from the local store.
  void accept_copy(ChunkId chunk, int attempt_count, ChunkData copy, bool is_local);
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
  uint64_t corrupt_count_ = 0;
  uint64_t repaired_count_ = 0;
};

}  // namespace seamfs::replication
