#pragma once

#include <map>
#include <memory>
#include <random>

#include "server/store/log_store_options.h"
#include "server/store/store.h"
#include "shared/common/runtime.h"
#include "simulation/disk/disk_image.h"

namespace seamfs {

// Tiny segments, caches and intervals, so that short simulations reach checkpoints, compaction,
// cold reads and scrubs.
store::LogStoreOptions get_simulated_store_options();

struct SimulatedDiskOptions {
  // The latency of an operation is uniform in this range, and ten times that for one in 32.
  Duration min_latency = std::chrono::microseconds(100);
  Duration max_latency = std::chrono::milliseconds(2);
  uint64_t capacity_bytes = 1024 * kGiB;
  uint64_t foreign_bytes = 0;           // Of other programs, in addition to `capacity_bytes`.
  uint64_t write_bytes_per_second = 0;  // Writes queue for this rate. 0 is unlimited.
  uint64_t index_miss_percent = 10;     // Of the index queries, those that need the disk.
  store::LogStoreOptions store = get_simulated_store_options();
};

// One server's disk: a segment device and an index in memory. It outlives the server's
// processes, and must outlive their stores and the last timer of their runtimes. The fault
// methods use no runtime and may be called between any two events.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(uint64_t seed, SimulatedDiskOptions options = {});
  SimulatedDisk(const SimulatedDisk&) = delete;
  SimulatedDisk& operator=(const SimulatedDisk&) = delete;

  // Returns an unopened LogStore for a new process. Calls crash() first.
  std::unique_ptr<Store> create_store(Runtime& runtime);

  // Cuts the power: each write in progress is independently dropped, torn or completed, and each
  // other operation is dropped or completed. The current store gets no further completion.
  void crash();

  // Returns the durable state, for restore_image().
  [[nodiscard]] const DiskImage& get_image() const { return image_; }
  // Calls crash(), then replaces the contents: an old disk, or with {} an empty one.
  void restore_image(DiskImage image);
  void remove_metadata_file(const std::string& name) { image_.metadata_files.erase(name); }
  [[nodiscard]] DiskId get_disk_id() const { return image_.disk_id; }
  void renew_disk_id() { image_.disk_id = make_disk_id(identity_random_(), /*is_migrated=*/false); }

  // Inverts one random byte of file data, which may be dead. False if there is none. The store
  // detects it on a read or scrub. If it hits the last frames before a crash (within
  // LogStoreOptions::marker_delay), recovery takes them for a torn write, as from an old disk.
  bool corrupt_payload() { return corrupt_random_byte(true); }
  // As corrupt_payload(), for a frame header or record. The next open() may renew the disk ID.
  bool corrupt_metadata() { return corrupt_random_byte(false); }
  // Inverts the first byte of each stored extent that equals `bytes`. False if there is none.
  bool corrupt_extent(const Buffer& bytes);
  // Reads that cover `offset` of `segment` fail with EIO.
  void add_unreadable_byte(store::SegmentId segment, uint64_t offset) {
    unreadable_offsets_[segment].insert({offset, offset + 1});
  }
  // While failed, operations complete with EIO.
  void set_failed(bool is_failed) { is_failed_ = is_failed; }
  // While hung, no operation completes.
  void set_hung(bool is_hung) { is_hung_ = is_hung; }
  // The next read of a segment, or of the index, never completes.
  void hang_next_segment_read() { hangs_segment_read_ = true; }
  void hang_next_index_read() { hangs_index_read_ = true; }
  void set_write_rate(uint64_t bytes_per_second) {
    options_.write_bytes_per_second = bytes_per_second;
  }
  // Multiplies the latency of each operation.
  void set_latency_factor(int factor) { latency_factor_ = factor; }
  // A capacity below get_used_bytes() is a file system that another user has filled.
  // Store::has_space() is false once less than the reserve (by default 2 MiB) is free.
  void set_capacity(uint64_t capacity_bytes) { options_.capacity_bytes = capacity_bytes; }
  [[nodiscard]] uint64_t get_used_bytes() const;
  [[nodiscard]] uint64_t get_operation_count() const { return next_operation_id_; }
  // Counts the index reads after recovery that would have blocked under the runtime lock.
  [[nodiscard]] uint64_t get_blocking_read_count() const { return blocking_read_count_; }

 private:
  class Device;
  class MemoryIndex;

  struct Operation {
    // Changes the image. `is_torn` asks a write to apply a random part of itself.
    std::move_only_function<Status(bool is_torn)> apply;
    Callback<void> callback;
    uint64_t written_bytes = 0;
  };

  void start_operation(Runtime& runtime, Operation operation);
  void schedule_completion(Runtime& runtime, uint64_t operation_id, Duration delay);
  bool corrupt_random_byte(bool is_payload);

  SimulatedDiskOptions options_;
  std::mt19937_64 random_;
  std::mt19937_64 identity_random_;
  DiskImage image_;
  std::map<uint64_t, Operation> operations_;  // In progress, by ID.
  std::map<store::SegmentId, RangeSet> unreadable_offsets_;
  uint64_t next_operation_id_ = 0;
  uint64_t blocking_read_count_ = 0;
  uint64_t generation_ = 0;  // Counts crashes. Devices of an older generation have no effect.
  TimePoint write_queue_end_;
  int latency_factor_ = 1;
  bool is_failed_ = false;
  bool is_hung_ = false;
  bool hangs_segment_read_ = false;
  bool hangs_index_read_ = false;
};

}  // namespace seamfs
