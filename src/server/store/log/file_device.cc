#include "server/store/log/file_device.h"

#include <sys/mman.h>

#include <cstring>

#include "server/store/data_directory.h"
#include "server/store/log/segment_files.h"
#include "server/store/metadata_directory.h"
#include "server/store/worker_pool.h"
#include "shared/common/huge_pages.h"
#include "shared/common/interruptible_sleep.h"

namespace seamfs::store {
namespace {

constexpr size_t kWriteThreadCount = 8;
constexpr size_t kReadThreadCount = 32;
constexpr Duration kSpaceMeasurementInterval = std::chrono::milliseconds(200);

// Aligned memory for O_DIRECT. As one huge page, it is pinned in one step and is a single
// scatter-gather element, so that the block layer does not split the write.
class StagingBuffer {
 public:
  StagingBuffer()
      : bytes_(map_aligned_region(kHugePageBytes, /*uses_huge_pages=*/true), kHugePageBytes) {}
  StagingBuffer(const StagingBuffer&) = delete;
  StagingBuffer& operator=(const StagingBuffer&) = delete;
  ~StagingBuffer() { munmap(bytes_.data(), bytes_.size()); }

  Status copy_and_write(const PosixFile& file, uint64_t offset, const BufferList& data) {
    size_t staged_bytes = 0;
    for (const Buffer& buffer : data) {
      for (std::span<const std::byte> rest = buffer.get_bytes(); !rest.empty();) {
        if (staged_bytes == bytes_.size()) {
          SEAMFS_RETURN_IF_ERROR(file.write(offset, bytes_));
          offset += std::exchange(staged_bytes, 0);
        }
        const size_t size = std::min(rest.size(), bytes_.size() - staged_bytes);
        std::memcpy(&bytes_[staged_bytes], rest.data(), size);
        staged_bytes += size;
        rest = rest.subspan(size);
      }
    }
    return file.write(offset, bytes_.first(staged_bytes));
  }

 private:
  std::span<std::byte> bytes_;
};

class FileDevice final : public SegmentDevice {
 public:
  FileDevice(Runtime& runtime, PosixFile directory, PosixFile lock)
      : runtime_(runtime), lock_(std::move(lock)), files_(std::move(directory)) {}

  Status start() {
    auto segments = files_.load_segments();
    SEAMFS_RETURN_IF_ERROR(segments);
    initial_segments_ = std::move(*segments);
    space_thread_ = std::jthread([this](const std::stop_token& stop) { maintain_space(stop); });
    return {};
  }

  MetadataFiles& get_metadata_files() override { return metadata_files_; }
  std::vector<SegmentInfo> list_segments() override { return initial_segments_; }

  void allocate(SegmentId segment, uint64_t size, Callback<void> callback) override {
    allocator_.submit([this, segment, size, callback = std::move(callback)]() mutable {
      complete_operation(std::move(callback), files_.allocate_segment(segment, size));
    });
  }

  void remove(SegmentId segment) override {
    allocator_.submit([this, segment, size = files_.announce_removal(segment)] {
      files_.remove_segment(segment, size);
    });
  }

  void write(SegmentId segment, uint64_t offset, BufferList data,
             Callback<void> callback) override {
    start_operation(writers_, [this, segment, offset, data = std::move(data),
                               callback = std::move(callback)]() mutable {
      complete_operation(std::move(callback), write_bytes(segment, offset, data));
    });
  }

  void read(SegmentId segment, uint64_t offset, uint64_t size, Inspector inspector,
            Callback<Buffer> callback) override {
    start_operation(readers_, [this, segment, offset, size, inspector = std::move(inspector),
                               callback = std::move(callback)]() mutable {
      Result<Buffer> bytes = read_bytes(segment, offset, size);
      if (bytes && inspector) inspector(*bytes);
      complete_operation(std::move(callback), std::move(bytes));
    });
  }

  void record_loss(SegmentId first, Callback<void> callback) override {
    allocator_.submit([this, first, callback = std::move(callback)]() mutable {
      const Status status = files_.preserve_segments(first);
      complete_operation(std::move(callback), status ? renew_disk_id(lock_.get_path()) : status);
    });
  }

  void check_segments(Callback<std::vector<SegmentId>> callback) override {
    allocator_.submit([this, callback = std::move(callback)]() mutable {
      complete_operation<std::vector<SegmentId>>(std::move(callback), files_.check_segments());
    });
  }

  [[nodiscard]] DiskSpace get_space() const override { return files_.get_space(); }

 private:
  // Waking a worker is a system call.
  void start_operation(WorkerPool& pool, Task operation) {
    runtime_.run_after_unlock(
        [&pool, operation = std::move(operation)]() mutable { pool.submit(std::move(operation)); });
  }

  template <typename T>
  void complete_operation(Callback<T> callback, Result<T> result) {
    runtime_.submit_exclusive(
        [callback = std::move(callback), result = std::move(result)]() mutable {
          callback(std::move(result));
        });
  }

  Status write_bytes(SegmentId segment, uint64_t offset, const BufferList& data) {
    const auto file = files_.open_segment(segment);
    SEAMFS_RETURN_IF_ERROR(file);
    if (!files_.is_direct()) return (*file)->write(offset, data);
    thread_local StagingBuffer staging_buffer;
    return staging_buffer.copy_and_write(**file, offset, data);
  }

  Result<Buffer> read_bytes(SegmentId segment, uint64_t offset, uint64_t size) {
    const auto file = files_.open_segment(segment);
    SEAMFS_RETURN_IF_ERROR(file);
    Buffer bytes = Buffer::allocate_aligned(size);
    SEAMFS_RETURN_IF_ERROR((*file)->read(offset, bytes.get_mutable_bytes()));
    return bytes;
  }

  void maintain_space(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      files_.measure_space();
      if (!files_.delete_unused_file()) sleep_unless_stopped(stop, kSpaceMeasurementInterval);
    }
  }

  Runtime& runtime_;
  PosixFile lock_;
  SegmentFiles files_;
  std::vector<SegmentInfo> initial_segments_;
  MetadataDirectory metadata_files_{runtime_, lock_.get_path() / "metadata"};
  WorkerPool allocator_{"store-allocate", 1};
  WorkerPool writers_{"store-write", kWriteThreadCount};
  WorkerPool readers_{"store-read", kReadThreadCount};
  std::jthread space_thread_;
};

}  // namespace

Result<std::unique_ptr<SegmentDevice>> open_file_device(Runtime& runtime,
                                                        const std::filesystem::path& directory,
                                                        PosixFile lock) {
  Result<PosixFile> opened = create_directory_durably(directory);
  SEAMFS_RETURN_IF_ERROR(opened);
  auto device = std::make_unique<FileDevice>(runtime, std::move(*opened), std::move(lock));
  SEAMFS_RETURN_IF_ERROR(device->start());
  return device;
}

}  // namespace seamfs::store
