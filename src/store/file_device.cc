#include "store/file_device.h"

#include <liburing.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <optional>
#include <set>

#include "store/segment_files.h"
#include "store/worker_pool.h"

namespace seamfs::store {
namespace {

constexpr size_t kWriteThreadCount = 64;
constexpr size_t kReadThreadCount = 32;
constexpr Duration kHousekeepingInterval = std::chrono::milliseconds(200);
constexpr size_t kHugePageBytes = 2 * kMiB;

// Aligned memory for O_DIRECT. As one huge page, it is pinned in one step and is a single
// scatter-gather element, so that the block layer does not split the write.
class StagingBuffer {
 public:
  StagingBuffer()
      : mapping_(mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS,
                      -1, 0)) {
    SEAMFS_CHECK(mapping_ != MAP_FAILED, "out of memory: size={}", kMappedBytes);
    const size_t skipped_bytes = -reinterpret_cast<uintptr_t>(mapping_) % kHugePageBytes;
    bytes_ = {static_cast<std::byte*>(mapping_) + skipped_bytes, kHugePageBytes};
    if (get_experiment_setting("SEAMFS_HUGE_PAGES", 1) != 0)
      madvise(bytes_.data(), bytes_.size(), MADV_HUGEPAGE);
  }
  StagingBuffer(const StagingBuffer&) = delete;
  StagingBuffer& operator=(const StagingBuffer&) = delete;
  ~StagingBuffer() { munmap(mapping_, kMappedBytes); }

  std::span<const std::byte> copy_frame(const BufferList& data) {
    auto end = bytes_.begin();
    for (const Buffer& buffer : data) {
      std::memcpy(&*end, buffer.data(), buffer.size());
      end += buffer.size();
    }
    return {bytes_.begin(), end};
  }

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
  static constexpr size_t kMappedBytes = 2 * kHugePageBytes;

  void* mapping_;
  std::span<std::byte> bytes_;
};

// Copies, submits and completes writes of at most one huge page on one thread.
class RingWriter {
 public:
  struct Write {
    std::shared_ptr<const PosixFile> file;
    uint64_t offset = 0;
    BufferList data;
    Callback<void> callback;
    std::unique_ptr<StagingBuffer> staging;
    size_t size = 0;
  };

  explicit RingWriter(Runtime& runtime) : runtime_(runtime) {
    SEAMFS_CHECK(io_uring_queue_init(128, &ring_, 0) == 0);
    thread_ = std::jthread([this](const std::stop_token& stop) { run_ring(stop); });
  }
  ~RingWriter() {
    thread_.request_stop();
    eventfd_write(event_, 1);
    thread_.join();
    io_uring_queue_exit(&ring_);
    close(event_);
  }

  void submit(Write write) {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::make_unique<Write>(std::move(write)));
    eventfd_write(event_, 1);
  }

 private:
  void run_ring(const std::stop_token& stop) {
    start_queued_writes();
    while (!stop.stop_requested()) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) != 0) continue;
      std::unique_ptr<Write> write(static_cast<Write*>(io_uring_cqe_get_data(completion)));
      const int result = completion->res;
      io_uring_cqe_seen(&ring_, completion);
      if (!write) {
        start_queued_writes();
        continue;
      }
      buffers_.push_back(std::move(write->staging));
      const Status status = std::cmp_equal(result, write->size)
                                ? Status()
                                : make_file_error(EIO, "write", write->file->get_path());
      runtime_.run_exclusive([&] { write->callback(status); });
    }
  }

  void start_queued_writes() {
    std::unique_lock lock(mutex_);
    auto writes = std::exchange(queue_, {});
    lock.unlock();
    for (auto& write : writes) {
      if (buffers_.empty()) buffers_.push_back(std::make_unique<StagingBuffer>());
      write->staging = std::move(buffers_.back());
      buffers_.pop_back();
      const auto bytes = write->staging->copy_frame(write->data);
      write->size = bytes.size();
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_write(entry, write->file->get_descriptor(), bytes.data(), bytes.size(),
                          write->offset);
      io_uring_sqe_set_data(entry, write.release());
      io_uring_submit(&ring_);
    }
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_read(entry, event_, &event_count_, sizeof(event_count_), 0);
    io_uring_sqe_set_data(entry, nullptr);
    io_uring_submit(&ring_);
  }

  Runtime& runtime_;
  io_uring ring_{};
  int event_ = eventfd(0, EFD_CLOEXEC);
  uint64_t event_count_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Write>> queue_;
  std::vector<std::unique_ptr<StagingBuffer>> buffers_;
  std::jthread thread_;
};

class FileDevice final : public SegmentDevice {
 public:
  FileDevice(Runtime& runtime, PosixFile directory, PosixFile lock)
      : runtime_(runtime), lock_(std::move(lock)), files_(std::move(directory)) {}

  Status start() {
    auto segments = files_.load_segments();
    SEAMFS_RETURN_IF_ERROR(segments);
    initial_segments_ = std::move(*segments);
    if (get_experiment_setting("SEAMFS_IO_URING", 0) != 0) ring_writer_.emplace(runtime_);
    housekeeper_ = std::jthread([this](const std::stop_token& stop) { run_housekeeping(stop); });
    return {};
  }

  std::vector<SegmentInfo> list_segments() override { return initial_segments_; }

  void allocate(SegmentId segment, uint64_t size, Callback<void> callback) override {
    allocator_.submit([this, segment, size, callback = std::move(callback)]() mutable {
      complete_operation(std::move(callback), files_.allocate_segment(segment, size));
    });
  }

  void remove(SegmentId segment) override {
    allocator_.submit([this, segment] { files_.remove_segment(segment); });
  }

  void write(SegmentId segment, uint64_t offset, BufferList data,
             Callback<void> callback) override {
    if (ring_writer_) {
      return ring_writer_->submit(
          {files_.open_segment(segment).value(), offset, std::move(data), std::move(callback)});
    }
    writers_.submit(
        [this, segment, offset, data = std::move(data), callback = std::move(callback)]() mutable {
          const Status status = write_bytes(segment, offset, data);
          if (status && is_group_sync_) return add_unsynced_write(segment, std::move(callback));
          complete_operation(std::move(callback), status);
        });
  }

  void read(SegmentId segment, uint64_t offset, uint64_t size, Inspector inspector,
            Callback<Buffer> callback) override {
    readers_.submit([this, segment, offset, size, inspector = std::move(inspector),
                     callback = std::move(callback)]() mutable {
      Result<Buffer> bytes = read_bytes(segment, offset, size);
      if (bytes && inspector) inspector(*bytes);
      complete_operation(std::move(callback), std::move(bytes));
    });
  }

  [[nodiscard]] DiskSpace get_space() const override { return files_.get_space(); }

 private:
  template <typename T>
  void complete_operation(Callback<T> callback, Result<T> result) {
    runtime_.run_exclusive([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  }

  void add_unsynced_write(SegmentId segment, Callback<void> callback) {
    const std::lock_guard lock(sync_mutex_);
    if (unsynced_writes_.empty()) syncer_.submit([this] { sync_writes(); });
    unsynced_writes_.emplace_back(segment, std::move(callback));
  }

  void sync_writes() {
    std::unique_lock lock(sync_mutex_);
    auto writes = std::exchange(unsynced_writes_, {});
    lock.unlock();
    std::set<SegmentId> segments;
    for (const auto& write : writes) {
      if (!segments.insert(write.first).second) continue;
      SEAMFS_CHECK(fdatasync(files_.open_segment(write.first).value()->get_descriptor()) == 0);
    }
    runtime_.run_exclusive([&] {
      for (auto& write : writes) write.second({});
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

  void run_housekeeping(const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stop_requested;
    std::unique_lock lock(mutex);
    while (!stop.stop_requested()) {
      files_.measure_space();
      if (files_.delete_unused_file()) continue;
      stop_requested.wait_for(lock, stop, kHousekeepingInterval, [] { return false; });
    }
  }

  Runtime& runtime_;
  PosixFile lock_;
  SegmentFiles files_;
  std::vector<SegmentInfo> initial_segments_;
  bool is_group_sync_ = get_experiment_setting("SEAMFS_GROUP_SYNC", 0) != 0;
  std::mutex sync_mutex_;
  std::vector<std::pair<SegmentId, Callback<void>>> unsynced_writes_;
  std::optional<RingWriter> ring_writer_;
  WorkerPool syncer_{"store-sync", 1};
  WorkerPool allocator_{"store-allocate", 1};
  WorkerPool writers_{"store-write", kWriteThreadCount};
  WorkerPool readers_{"store-read", kReadThreadCount};
  std::jthread housekeeper_;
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
