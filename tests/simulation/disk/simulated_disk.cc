#include "simulation/disk/simulated_disk.h"

#include "server/store/log_store.h"

namespace seamfs {

using namespace std::chrono_literals;
using store::SegmentId;

store::LogStoreOptions get_simulated_store_options() {
  return {.block_bytes = 512,
          .segment_bytes = 256 * kKiB,
          .frame_bytes = 128 * kKiB,
          .eager_write_count = 2,
          .max_write_count = 4,
          .max_read_count = 4,
          .marker_delay = 20ms,
          .checkpoint_bytes = 512 * kKiB,
          .checkpoint_change_count = 64,
          .checkpoint_interval = 2s,
          .payload_cache_bytes = 256 * kKiB,
          .read_cache_bytes = 64 * kKiB,
          .row_cache_bytes = 8 * kKiB,
          .max_row_extent_count = 8,
          .fragmented_extents_per_second = 20'000,
          .min_reserve_bytes = 2 * kMiB,
          .max_reserve_bytes = 2 * kMiB,
          .step_chunk_count = 3,
          .step_extent_count = 16,
          .step_bytes = 128 * kKiB,
          .compaction_bytes_per_second = 16 * kMiB,
          .scrub_bytes_per_second = 16 * kMiB,
          .scrub_interval = 20s,
          .packing = {.idle_time = 300ms,
                      .step_interval = 200ms,
                      .block_extent_count = 12,
                      .fragment_block_extent_count = 12,
                      .min_chunk_count = 1,
                      .step_extent_count = 256,
                      .cache_bytes = 4 * kKiB}};
}

class SimulatedDisk::Device final : public store::SegmentDevice, private MetadataFiles {
 public:
  Device(SimulatedDisk& disk, Runtime& runtime)
      : disk_(disk), runtime_(runtime), generation_(disk.generation_) {}

  MetadataFiles& get_metadata_files() override { return *this; }

  std::vector<SegmentInfo> list_segments() override {
    std::vector<SegmentInfo> segments;
    segments.reserve(disk_.image_.segments.size());
    for (const auto& [id, segment] : disk_.image_.segments) {
      segments.push_back({id, segment.get_size()});
    }
    return segments;
  }

  void allocate(SegmentId segment, uint64_t size, Callback<void> callback) override {
    auto apply = [&disk = disk_, segment, size](bool /*is_torn*/) -> Status {
      DiskImage& image = disk.image_;
      SEAMFS_CHECK(!image.segments.contains(segment), "segment={}", segment);
      if (!image.removed_segments.empty()) {
        image.segments[segment] = std::move(image.removed_segments.back());
        image.removed_segments.pop_back();
      } else if (disk.get_used_bytes() + size > disk.options_.capacity_bytes) {
        return make_error(ENOSPC, "the simulated disk is full: segment={}", segment);
      }
      image.segments[segment].extend_to(size);
      return {};
    };
    start_operation({apply, std::move(callback)});
  }

  void remove(SegmentId segment) override {
    constexpr size_t kMaxRemovedSegmentCount = 3;
    if (generation_ != disk_.generation_) return;
    auto node = disk_.image_.segments.extract(segment);
    if (node && disk_.image_.removed_segments.size() < kMaxRemovedSegmentCount) {
      disk_.image_.removed_segments.push_back(std::move(node.mapped()));
    }
  }

  void write(SegmentId segment, uint64_t offset, BufferList data,
             Callback<void> callback) override {
    uint64_t byte_count = 0;
    for (const Buffer& buffer : data) byte_count += buffer.size();
    auto apply = [&disk = disk_, segment, offset, data = std::move(data)](bool is_torn) -> Status {
      SegmentImage& image = disk.image_.segments.at(segment);
      uint64_t position = offset;
      for (size_t index = 0; index < data.size(); position += data[index++].size()) {
        // A frame's first buffer is its header, and its last one has its records.
        const bool is_payload = index > 0 && index + 1 < data.size();
        const bool is_cut = is_torn && disk.random_() % data.size() == 0;
        const size_t size = is_cut ? disk.random_() % (data[index].size() + 1) : data[index].size();
        image.write(position, {data[index].slice(0, size), is_payload});
      }
      return {};
    };
    start_operation({std::move(apply), std::move(callback), byte_count});
  }

  void read(SegmentId segment, uint64_t offset, uint64_t size, Inspector inspector,
            Callback<Buffer> callback) override {
    if (std::exchange(disk_.hangs_segment_read_, false)) return;
    auto complete = [&disk = disk_, segment, offset, size, inspector = std::move(inspector),
                     callback = std::move(callback)](const Status& status) mutable {
      if (!status) return callback(std::unexpected(status.error()));
      const auto image = disk.image_.segments.find(segment);
      if (image == disk.image_.segments.end() || offset + size > image->second.get_size()) {
        return callback(make_error(EIO, "no such bytes: segment={} offset={}", segment, offset));
      }
      if (disk.unreadable_offsets_[segment].overlaps({offset, offset + size})) {
        return callback(make_error(EIO, "unreadable bytes: segment={} offset={}", segment, offset));
      }
      Buffer bytes = image->second.read(offset, size);
      if (inspector) inspector(bytes);
      callback(std::move(bytes));
    };
    start_operation({[](bool /*is_torn*/) { return Status(); }, std::move(complete)});
  }

  void record_loss(SegmentId first, Callback<void> callback) override {
    auto apply = [&disk = disk_, &image = disk_.image_, first](bool /*is_torn*/) {
      disk.renew_disk_id();
      image.preserved_segments.insert(image.segments.lower_bound(first), image.segments.end());
      return Status();
    };
    start_operation({apply, std::move(callback)});
  }

  // No fault of the simulated disk removes a segment from a running store.
  void check_segments(Callback<std::vector<SegmentId>> callback) override {
    runtime_.defer([callback = std::move(callback)]() mutable { callback({}); });
  }

  [[nodiscard]] store::DiskSpace get_space() const override {
    const uint64_t capacity_bytes = disk_.options_.capacity_bytes;
    return {capacity_bytes + disk_.options_.foreign_bytes,
            capacity_bytes - std::min(capacity_bytes, disk_.get_used_bytes())};
  }

  bool draw_cache_miss() { return disk_.random_() % 100 < disk_.options_.index_miss_percent; }
  bool take_index_read_hang() { return std::exchange(disk_.hangs_index_read_, false); }
  void count_blocking_read() { ++disk_.blocking_read_count_; }

  [[nodiscard]] bool has_failed() const { return disk_.is_failed_; }

  void start_operation(Operation operation) {
    if (generation_ == disk_.generation_) disk_.start_operation(runtime_, std::move(operation));
  }

 private:
  void write_file(Write write, Callback<void> callback) override {
    const uint64_t byte_count = write.bytes.size();
    auto apply = [&disk = disk_, write = std::move(write)](bool is_torn) -> Status {
      auto& files = disk.image_.metadata_files;
      std::string& file = files[write.name];
      file.resize(write.offset);
      file.append(write.bytes, 0, is_torn ? disk.random_() % write.bytes.size() : SIZE_MAX);
      if (!is_torn && !write.new_name.empty()) {
        files[write.new_name] = std::move(files.extract(write.name).mapped());
      }
      return {};
    };
    start_operation({std::move(apply), std::move(callback), byte_count});
  }

  void read_file(std::string name, uint64_t offset, uint64_t max_size,
                 Callback<std::string> callback) override {
    auto complete = [&disk = disk_, name = std::move(name), offset, max_size,
                     callback = std::move(callback)](const Status& status) mutable {
      if (!status) return callback(std::unexpected(status.error()));
      const std::string& file = disk.image_.metadata_files[name];
      callback(file.substr(std::min(offset, file.size()), max_size));
    };
    start_operation({[](bool /*is_torn*/) { return Status(); }, std::move(complete)});
  }

  SimulatedDisk& disk_;
  Runtime& runtime_;
  uint64_t generation_;
};

class SimulatedDisk::MemoryIndex final : public store::Index {
 public:
  MemoryIndex(Device& device, DiskImage& image) : device_(device), rows_(image.index_rows) {}

  void open(Callback<void> callback) override { callback({}); }

  std::optional<store::IndexRows> read_cached(const store::IndexQuery& query) override {
    if (device_.draw_cache_miss()) return std::nullopt;
    return find_rows(query);
  }

  // The rows are those of the start, which is the oldest state that a real read can return.
  void start_job(Job job, Callback<store::IndexRows> callback) override {
    if (device_.take_index_read_hang()) return;
    const auto source = [this](const store::IndexQuery& query) -> Result<store::IndexRows> {
      return find_rows(query);
    };
    auto complete = [rows = job(source),
                     callback = std::move(callback)](const Status& status) mutable {
      if (!status) return callback(std::unexpected(status.error()));
      callback(std::move(rows));
    };
    device_.start_operation({[](bool /*is_torn*/) { return Status(); }, std::move(complete)});
  }

  Result<store::IndexRows> read_blocking(const store::IndexQuery& query) override {
    if (is_recovered_) device_.count_blocking_read();
    if (device_.has_failed()) return make_error(EIO, "the simulated disk has failed");
    return find_rows(query);
  }

  void commit(store::IndexBatch batch, Callback<void> callback) override {
    is_recovered_ = true;
    auto apply = [&rows = rows_, batch = std::move(batch)](bool /*is_torn*/) mutable {
      for (store::IndexChange& change : batch) {
        if (!change.value.empty()) {
          rows.insert_or_assign(std::move(change.key), std::move(change.value));
        } else {
          rows.erase(change.key);
        }
      }
      return Status();
    };
    device_.start_operation({std::move(apply), std::move(callback)});
  }

 private:
  [[nodiscard]] store::IndexRows find_rows(const store::IndexQuery& query) const {
    using Kind = store::IndexQuery::Kind;
    const std::string end = query.kind == Kind::kGet ? query.begin + '\0' : query.end;
    auto first = rows_.lower_bound(query.begin);
    auto last = rows_.lower_bound(std::max(query.begin, end));
    store::IndexRows rows;
    while (first != last && rows.size() < query.max_count) {
      const auto& [key, value] = query.kind == Kind::kLast ? *--last : *first++;
      rows.push_back({key, value});
    }
    return rows;
  }

  Device& device_;
  std::map<std::string, std::string>& rows_;
  bool is_recovered_ = false;  // Recovery ends with the first commit.
};

SimulatedDisk::SimulatedDisk(uint64_t seed, SimulatedDiskOptions options)
    : options_(options), random_(seed), identity_random_(~seed) {
  renew_disk_id();
}

std::unique_ptr<Store> SimulatedDisk::create_store(Runtime& runtime) {
  crash();
  auto device = std::make_unique<Device>(*this, runtime);
  auto index = std::make_unique<MemoryIndex>(*device, image_);
  return store::create_log_store(runtime, std::move(device), std::move(index), options_.store);
}

void SimulatedDisk::crash() {
  ++generation_;
  write_queue_end_ = {};
  for (auto& [id, operation] : std::exchange(operations_, {})) {
    const uint64_t outcome = random_() % 3;
    if (outcome > 0) std::ignore = operation.apply(outcome == 1);
  }
}

void SimulatedDisk::restore_image(DiskImage image) {
  crash();
  image_ = std::move(image);
  if (image_.disk_id == 0) renew_disk_id();
}

uint64_t SimulatedDisk::get_used_bytes() const {
  return image_.segments.size() * options_.store.segment_bytes;
}

void SimulatedDisk::start_operation(Runtime& runtime, Operation operation) {
  const Duration spread = options_.max_latency - options_.min_latency;
  Duration latency = options_.min_latency + Duration(random_() % (spread.count() + 1));
  latency *= latency_factor_ * (random_() % 32 == 0 ? 10 : 1);
  if (options_.write_bytes_per_second != 0 && operation.written_bytes != 0) {
    write_queue_end_ =
        std::max(write_queue_end_, runtime.get_time()) +
        Duration(operation.written_bytes * std::nano::den / options_.write_bytes_per_second);
    latency += write_queue_end_ - runtime.get_time();
  }
  operations_.emplace(next_operation_id_, std::move(operation));
  schedule_completion(runtime, next_operation_id_++, latency);
}

void SimulatedDisk::schedule_completion(Runtime& runtime, uint64_t operation_id, Duration delay) {
  runtime.schedule(delay, [this, &runtime, operation_id] {
    if (!operations_.contains(operation_id)) return;
    if (is_hung_) return schedule_completion(runtime, operation_id, 50ms);
    Operation operation = std::move(operations_.extract(operation_id).mapped());
    operation.callback(is_failed_ ? make_error(EIO, "the simulated disk has failed")
                                  : operation.apply(false));
  });
}

bool SimulatedDisk::corrupt_extent(const Buffer& bytes) {
  bool is_found = false;
  for (auto& [id, segment] : image_.segments) {
    const auto pieces = segment.get_pieces();
    for (const auto& [offset, piece] : pieces) {
      if (!std::ranges::equal(piece.bytes.get_bytes(), bytes.get_bytes())) continue;
      segment.invert_byte(offset);
      is_found = true;
    }
  }
  return is_found;
}

bool SimulatedDisk::corrupt_random_byte(bool is_payload) {
  std::vector<std::pair<SegmentImage*, ByteRange>> candidates;
  for (auto& [id, segment] : image_.segments) {
    for (const auto& [offset, piece] : segment.get_pieces()) {
      if (piece.is_payload != is_payload) continue;
      candidates.emplace_back(&segment, ByteRange{offset, offset + piece.bytes.size()});
    }
  }
  if (candidates.empty()) return false;
  const auto& [segment, range] = candidates[random_() % candidates.size()];
  segment->invert_byte(range.begin + random_() % range.size());
  return true;
}

}  // namespace seamfs
