#pragma once

#include <memory>

#include "manager/service/storage/store_scanner.h"

namespace seamfs {

// Produces a backup of a leader's store, one frame at a time, while the store changes. It scans
// all keys and adds the writes that were committed meanwhile. After the scan, each frame has only
// the writes since the previous one. See wire::BackupPage.
class BackupStream {
 public:
  struct Frame {
    uint64_t offset = 0;
    std::string bytes;
    bool is_consistent = false;
    Revision revision = 0;
  };

  explicit BackupStream(ControlState& state) : state_(state), writes_(state.track_writes()) {}

  // Requires that no transaction is in flight and no other frame is pending. `handler` runs after
  // the open batch, unless this object has been destroyed. The frame is worthless if the state then
  // has a corruption.
  void read_frame(std::move_only_function<void(Frame)> handler);
  [[nodiscard]] uint64_t get_size() const { return size_; }

 private:
  static constexpr uint32_t kKeysPerFrame = 1000;

  Frame make_frame(const std::vector<KeyValue>& scanned_records);

  ControlState& state_;
  std::shared_ptr<RecordMap> writes_;
  StoreScanner scanner_{state_, kKeysPerFrame};
  uint64_t size_ = 0;
  CallbackScope scope_;
};

}  // namespace seamfs
