#include "server/store/log_store.h"

#include <spdlog/spdlog.h>

#include "server/store/checkpointer.h"
#include "server/store/scrubber.h"
#include "server/store/segment_auditor.h"
#include "server/store/space_reclaimer.h"

namespace seamfs::store {
namespace {

class LogStore final : public Store {
 public:
  LogStore(Runtime& runtime, std::unique_ptr<SegmentDevice> device, std::unique_ptr<Index> index,
           const LogStoreOptions& options)
      : device_(std::move(device)),
        index_(std::move(index)),
        context_{runtime, *device_, *index_, options},
        segments_(context_),
        catalog_(context_, segments_),
        writer_(context_, segments_, [this] { handle_disk_full(); }),
        reader_(context_, segments_, writer_),
        checkpointer_(context_, segments_, catalog_, writer_,
                      [this] { reclaimer_.resume_reclamation(); }),
        reclaimer_(context_, segments_, catalog_, writer_, reader_, checkpointer_),
        scrubber_(context_, catalog_, reader_),
        auditor_(context_, segments_, catalog_, reader_),
        maintenance_timer_(runtime),
        audit_timer_(runtime) {}

  void open(Observer observer, Callback<void> callback) override {
    open_callback_ = std::move(callback);
    context_.observer.handle_failure = [this](const Error& error) {
      open_callback_(std::unexpected(error));
    };
    context_.runtime.defer([this, observer = std::move(observer)] {
      checkpointer_.recover_store([this, observer] {
        context_.observer = observer;
        schedule_maintenance();
        schedule_audit();
        scrubber_.schedule_first_scrub();
        reclaimer_.resume_deletion();
        std::exchange(open_callback_, nullptr)({});
      });
    });
  }

  void append(Mutation mutation, Task on_durable) override {
    if (context_.has_failed) return;
    LogAddress address =
        append_record(LogRecord::from_mutation(mutation), mutation.extents, std::move(on_durable));
    if (!mutation.is_cached) return;
    for (const Extent& extent : mutation.extents) {
      reader_.cache_appended_payload(address, extent.data);
      address += extent.data.size();
    }
  }

  [[nodiscard]] bool has_space(GroupId /*group*/) const override { return reclaimer_.has_space(); }

  void delete_files(const RangeSet& inodes) override {
    catalog_.delete_files(inodes);
    reclaimer_.resume_deletion();
  }

  void delete_group(GroupId group, Task on_durable) override {
    if (context_.has_failed) return;
    append_record({.kind = RecordKind::kDeleteGroup, .group = group}, {}, std::move(on_durable));
  }

  void read(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) override {
    const ByteRange chunk_range = get_chunk_range(chunk.index);
    const ByteRange overlap = range.intersect(chunk_range);
    const ChunkRow* row = catalog_.find_chunk(chunk);
    std::vector<ExtentLocation> locations;
    if (row != nullptr && !overlap.empty()) {
      const ByteRange window{overlap.begin - chunk_range.begin, overlap.end - chunk_range.begin};
      for (const ExtentLocation& location : row->extents.find_overlapping(window)) {
        locations.push_back(location.crop(window));
      }
    }
    reader_.read_extents(
        std::move(locations), ExtentReader::Mode::kCached,
        [this, chunk, version = row != nullptr ? row->version : Version{},
         callback = std::move(callback)](const auto& locations, const auto& payloads) mutable {
          Result<ChunkData> data = assemble_chunk_data(chunk, version, locations, payloads);
          if (!data) context_.observer.handle_corruption(chunk);
          if (!context_.has_failed) callback(std::move(data));
        });
  }

  std::vector<GroupId> list_groups() override { return catalog_.list_groups(); }

  Version get_group_version(GroupId group) override {
    const GroupRow* row = catalog_.find_group(group);
    return row != nullptr ? row->version : Version{};
  }

  std::string get_group_metadata(GroupId group) override {
    const GroupRow* row = catalog_.find_group(group);
    return row != nullptr ? row->metadata : std::string();
  }

  FileState get_file_state(GroupId group, InodeId inode) override {
    return catalog_.get_file_state(group, inode);
  }

  Version get_chunk_version(ChunkId chunk) override {
    const ChunkRow* row = catalog_.find_chunk(chunk);
    return row != nullptr ? row->version : Version{};
  }

  std::vector<FileState> list_files(GroupId group, InodeId first_inode, size_t max_count) override {
    return catalog_.list_files(group, first_inode, max_count);
  }

  std::vector<ChunkInfo> list_chunks(ChunkId first, size_t max_count) override {
    return catalog_.list_chunks(first, max_count);
  }

  std::vector<WrittenRange> list_written_ranges(ChunkId chunk) override {
    std::vector<WrittenRange> ranges;
    const ChunkRow* row = catalog_.find_chunk(chunk);
    if (row == nullptr) return ranges;
    ranges.reserve(row->extents.get_extents().size());
    for (const ExtentLocation& location : row->extents.get_extents()) {
      const uint64_t offset = get_chunk_range(chunk.index).begin + location.offset;
      ranges.push_back({{offset, offset + location.length}, location.writer});
    }
    return ranges;
  }

  void raise_seen_revision(Revision revision) override { writer_.raise_seen_revision(revision); }
  [[nodiscard]] Revision get_seen_revision() const override { return writer_.get_seen_revision(); }
  void start_scrub() override { scrubber_.start_scrub(); }

  [[nodiscard]] StoreStatistics get_statistics() const override {
    const DiskSpace space = reclaimer_.get_space();
    return {
        .capacity_bytes = space.capacity_bytes,
        .free_bytes = space.free_bytes,
        .stored_bytes = segments_.get_live_bytes(),
        .pending_bytes = writer_.get_pending_bytes(),
        .scrubbed_bytes = scrubber_.get_scrubbed_bytes(),
        .compacted_bytes = reclaimer_.get_compacted_bytes(),
        .is_scrubbing = scrubber_.is_scrubbing(),
        .damaged_segment_count = segments_.get_damaged_count(),
        .disk_writes = writer_.get_statistics(),
        .oldest_pending_age = std::max(writer_.get_oldest_pending_age(), reader_.get_stall_time())};
  }

 private:
  static Result<ChunkData> assemble_chunk_data(ChunkId chunk, Version version,
                                               const std::vector<ExtentLocation>& locations,
                                               const ExtentReader::Payloads& payloads) {
    ChunkData data{.version = version};
    data.extents.reserve(locations.size());
    data.writers.reserve(locations.size());
    for (size_t index = 0; index < locations.size(); ++index) {
      const ExtentLocation& location = locations[index];
      if (payloads[index].empty()) {
        return make_error(EBADMSG, "corrupt extent: group={} inode={} chunk={} segment={}",
                          chunk.group, chunk.inode, chunk.index, get_segment(location.address));
      }
      data.extents.push_back(
          make_extent(location, payloads[index], get_chunk_range(chunk.index).begin));
      data.writers.push_back(location.writer);
    }
    return data;
  }

  // Returns the address of the payload.
  LogAddress append_record(const LogRecord& record, const ExtentList& extents, Task on_durable) {
    SEAMFS_CHECK(record.is_valid(), "group={} inode={} chunk_index={}", record.group, record.inode,
                 record.chunk_index);
    const LogAddress address = writer_.append_record(record, extents);
    if (on_durable) writer_.wait_for_durability(std::move(on_durable));
    catalog_.apply_record(record, address, writer_.get_last_sequence());
    checkpointer_.enforce_limits();
    reclaimer_.resume_deletion();
    return address;
  }

  void handle_disk_full() {
    checkpointer_.release_segments_early();
    checkpointer_.request_checkpoint();
    reclaimer_.resume_reclamation();
  }

  void schedule_maintenance() {
    maintenance_timer_.start(context_.options.checkpoint_interval, context_.guard_callback([this] {
      schedule_maintenance();
      checkpointer_.request_checkpoint();
      reclaimer_.resume_reclamation();
    }));
  }

  void schedule_audit() {
    audit_timer_.start(context_.options.audit_interval, context_.guard_callback([this] {
      auditor_.start_pass();
      device_->check_segments(
          context_.guard_callback([this](const Result<std::vector<SegmentId>>& damaged) {
            if (damaged && !damaged->empty()) handle_missing_segments(*damaged);
            schedule_audit();
          }));
    }));
  }

  void handle_missing_segments(const std::vector<SegmentId>& damaged) {
    spdlog::error(
        "{} segment files from number {} on were deleted, replaced or shortened; "
        "repairing them from the replicas",
        damaged.size(), damaged.front());
    // Until the frames in progress are durable, verification would read them from memory.
    writer_.wait_for_durability([this, damaged] {
      for (const SegmentId segment : damaged) segments_.mark_damaged(segment);
    });
    // Replay must not depend on the lost frames.
    checkpointer_.request_checkpoint();
  }

  std::unique_ptr<SegmentDevice> device_;
  std::unique_ptr<Index> index_;
  StoreContext context_;
  SegmentTable segments_;
  Catalog catalog_;
  LogWriter writer_;
  ExtentReader reader_;
  Checkpointer checkpointer_;
  SpaceReclaimer reclaimer_;
  Scrubber scrubber_;
  SegmentAuditor auditor_;
  Timer maintenance_timer_;
  Timer audit_timer_;
  Callback<void> open_callback_;
};

}  // namespace

std::unique_ptr<Store> create_log_store(Runtime& runtime, std::unique_ptr<SegmentDevice> device,
                                        std::unique_ptr<Index> index,
                                        const LogStoreOptions& options) {
  return std::make_unique<LogStore>(runtime, std::move(device), std::move(index), options);
}

}  // namespace seamfs::store
