#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "server/store/log/segment_device.h"
#include "server/store/posix_file.h"

namespace seamfs::store {

// The directory of segment files: creation, recycling and open descriptors. Thread-safe. Only
// get_space() and is_direct() do not block.
class SegmentFiles {
 public:
  explicit SegmentFiles(PosixFile directory) : directory_(std::move(directory)) {}

  // Must be the first call. Returns the existing segments, ascending, after syncing those that
  // the previous process may have been writing.
  Result<std::vector<SegmentDevice::SegmentInfo>> load_segments();

  Status allocate_segment(SegmentId segment, uint64_t size);
  // Counts the segment as free space until remove_segment(), which must follow. Does not block.
  [[nodiscard]] uint64_t announce_removal(SegmentId segment);
  // Keeps the file for reuse, because overwriting is faster than filling unwritten extents.
  void remove_segment(SegmentId segment, uint64_t announced_bytes);
  // Returns the file, opened with O_DSYNC, and with O_DIRECT if is_direct().
  Result<std::shared_ptr<const PosixFile>> open_segment(SegmentId segment);
  // Deletes one removed file if it is old or space is low. Returns whether it did.
  bool delete_unused_file();
  void measure_space();
  // Links the segments from `first` on into a quarantine directory.
  Status preserve_segments(SegmentId first);
  // Checks that the newest segments, and a further part of the others, still have their files.
  // Returns those that do not. Must not run concurrently with remove_segment().
  std::vector<SegmentId> check_segments();

  [[nodiscard]] DiskSpace get_space() const;
  [[nodiscard]] bool is_direct() const { return is_direct_; }

 private:
  struct RemovedFile {
    std::filesystem::path path;
    uint64_t size = 0;
    std::chrono::steady_clock::time_point removal_time;
  };

  // Both are 0 for a missing file.
  struct FileIdentity {
    uint64_t inode = 0;
    uint64_t size = 0;
  };

  [[nodiscard]] FileIdentity identify_file(SegmentId segment) const;
  // Returns false if the file is not the one that the previous call saw, or is shorter.
  bool update_identity(SegmentId segment, bool may_be_written);
  [[nodiscard]] bool detect_direct_io() const;
  void add_removed_file(const std::filesystem::path& path);
  // Returns the path of a file for the segment, which may not exist yet.
  Result<std::filesystem::path> take_free_file(SegmentId segment, uint64_t size);

  PosixFile directory_;
  bool is_direct_ = false;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<uint64_t> available_bytes_ = 0;
  std::atomic<uint64_t> removed_bytes_ = 0;
  std::mutex mutex_;
  std::deque<RemovedFile> removed_files_;  // Oldest first.
  absl::btree_map<SegmentId, std::shared_ptr<const PosixFile>> open_files_;
  absl::btree_map<SegmentId, FileIdentity> identities_;
  SegmentId next_checked_segment_ = 0;
};

}  // namespace seamfs::store
