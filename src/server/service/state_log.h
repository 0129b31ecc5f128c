#pragma once

#include <functional>
#include <optional>

#include "server/store/metadata_files.h"
#include "shared/cluster/cluster_map.h"
#include "shared/protocol/backup.pb.h"

namespace seamfs::server {

// The contents of a disk's file `metadata/state`.
struct StoredState {
  ClusterMap map;             // Its revision is 0 if the file is absent or unreadable.
  wire::SavedState counters;  // Without the map.
  // A part of the file is unreadable, and may have held a newer map. A torn write looks the same.
  bool is_damaged = false;
};

// Applies the frames of `file` up to the first that is torn or corrupt. Accepts every format.
StoredState parse_state_file(std::string_view file);

// Keeps a copy of the map in `metadata/state` (M5). The file has the sections of the
// FileStateTable, a snapshot, and then one frame with the updates of each save. It is rewritten for
// a new snapshot, and once the updates are as large as the rest, so a save costs in proportion to
// its updates.
class StateLog {
 public:
  StateLog(MetadataFiles& files, const ClusterMap& map) : files_(files), map_(map) {}

  void read_state(std::move_only_function<void(StoredState)> callback);
  // Must be told of every update that the map has applied.
  void record_update(const wire::MapUpdate& update);
  // Saves the current map, or a later one, with `counters`. One save runs at a time.
  void save_state(wire::SavedState counters, Callback<void> callback);

 private:
  struct Rewrite {
    FileStateTable files;
    std::string last_frame;
    uint32_t next_section = 0;
    uint64_t offset = 0;
    Callback<void> callback;
  };

  void start_rewrite(wire::SavedState counters, Callback<void> callback);
  void continue_rewrite(Rewrite rewrite);

  MetadataFiles& files_;
  const ClusterMap& map_;
  // Since the start of the last save. Nothing if the next one must rewrite the file.
  std::optional<wire::MapUpdate> unsaved_updates_;
  bool is_snapshot_unsaved_ = false;  // The counters of an earlier save may not fit it.
  uint64_t rewritten_byte_count_ = 0;
  uint64_t update_byte_count_ = 0;  // Since the last rewrite, saved or not.
  uint64_t file_size_ = 0;
};

}  // namespace seamfs::server
