#include "server/store/log_store.h"

#include <spdlog/spdlog.h>

#include "server/store/log/checkpointer.h"
#include "server/store/log/space_reclaimer.h"
#include "server/store/operation_queues.h"
#include "server/store/packing/packed_index.h"
#include "server/store/read/chunk_read.h"
#include "server/store/read/scrubber.h"
#include "server/store/read/segment_auditor.h"

namespace seamfs::store {
namespace {

class LogStore final : public Store {
 public:
  LogStore(Runtime& runtime, std::unique_ptr<SegmentDevice> device, std::unique_ptr<Index> index,
           const LogStoreOptions& options)
      : device_(std::move(device)),
        index_(create_packed_index(runtime, std::move(index), options.packing,
                                   [this](const Error& error) { context_.report_failure(error); })),
        context_{runtime, *device_, *index_, options},
        segments_(context_),
        catalog_(context_, segments_),
        writer_(context_, segments_, [this] { handle_disk_full(); }),
        reader_(context_, segments_, writer_),
        checkpointer_(context_, segments_, catalog_, writer_,
                      [this] { reclaimer_.handle_checkpoint(); }),
        reclaimer_(context_, segments_, catalog_, writer_, reader_, checkpointer_),
        queues_(context_, [this] { return reclaimer_.must_wait_for_space(); }),
        scrubber_(context_, segments_, catalog_, reader_, writer_),
        auditor_(context_, segments_, catalog_, reader_),
        maintenance_timer_(runtime),
        audit_timer_(runtime) {}

  void open(Observer observer, Callback<void> callback) override {
    open_callback_ = std::move(callback);
    context_.observer.handle_failure = [this](const Error& error) {
      open_callback_(std::unexpected(error));
    };
    context_.runtime.defer([this, observer = std::move(observer)] {
      index_->open([this, observer](const Status& status) {
        if (!status) return context_.report_failure(status.error());
        scrubber_.load_state();
        checkpointer_.recover_store([this, observer] { finish_open(observer); });
      });
    });
  }

  void append(Mutation mutation, Task on_durable) override {
    MutationRecords records = make_records(mutation);
    const bool is_cached =
        mutation.is_cached && mutation.extents.size() <= context_.options.max_row_extent_count;
    submit_append(
        {std::move(records), std::move(mutation.extents), is_cached, std::move(on_durable)});
  }

  [[nodiscard]] bool has_space(GroupId /*group*/) const override {
    return reclaimer_.has_space(queues_.get_queued_bytes());
  }

  [[nodiscard]] TargetSpace get_space() const override {
    return {reclaimer_.get_space().capacity_bytes, segments_.get_live_bytes(),
            reclaimer_.get_admissible_bytes(queues_.get_queued_bytes()),
            reclaimer_.get_preallocated_bytes(queues_.get_queued_bytes())};
  }

  void delete_files(const RangeSet& inodes) override {
    catalog_.get_eraser().hide_inodes(inodes);
    queues_.run_after_queued_operations([this, inodes] {
      catalog_.get_eraser().drop_inodes(inodes);
      reclaimer_.resume_deletion();
    });
  }

  void delete_matching_files(std::function<bool(InodeId)> is_deleted) override {
    catalog_.get_eraser().queue_filter(std::move(is_deleted));
    delete_files({});
  }

  void delete_group(GroupId group, Task on_durable) override {
    submit_append({.records = {LogRecord{.kind = RecordKind::kDeleteGroup, .group = group}},
                   .on_durable = std::move(on_durable)});
  }

  void read(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) override {
    read_chunk(chunk, range, ExtentReader::Mode::kCached, std::move(callback));
  }

  void read_from_disk(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) override {
    read_chunk(chunk, range, ExtentReader::Mode::kUncached, std::move(callback));
  }

  void read_intact_parts(ChunkId chunk, Callback<ChunkData> callback) override {
    read_chunk(chunk, chunk.get_range(), ExtentReader::Mode::kCached, std::move(callback),
               /*allows_corruption=*/true);
  }

  void read_chunk(ChunkId chunk, ByteRange range, ExtentReader::Mode mode,
                  Callback<ChunkData> callback, bool allows_corruption = false) {
    if (catalog_.get_eraser().is_dropped(chunk.inode)) {
      return start_chunk_read(context_, segments_, reader_,
                              {.chunk = chunk, .callback = std::move(callback)});
    }
    const ByteRange window = get_chunk_window(chunk, range);
    const auto query_rows = [this, chunk, window] {
      if (const auto [key, row] = catalog_.find_chunk(chunk); row != nullptr && row->is_paged()) {
        catalog_.get_chunks().prefetch_range(key, window);
      }
    };
    auto start_read = [this, chunk, window, mode, allows_corruption,
                       callback = std::move(callback)]() mutable {
      ChunkRead read{.chunk = chunk,
                     .callback = std::move(callback),
                     .mode = mode,
                     .allows_corruption = allows_corruption};
      if (const auto [key, row] = catalog_.find_chunk(chunk); row != nullptr) {
        read.version = row->version;
        read.locations = list_extents(key, window, SIZE_MAX);
      }
      start_chunk_read(context_, segments_, reader_, std::move(read));
    };
    if (queues_.can_run(chunk.group, 0, query_rows)) return start_read();
    queues_.add_operation(chunk.group, {query_rows, std::move(start_read)});
  }

  bool can_query(absl::FunctionRef<void()> queries) override {
    return context_.index_reader.probe(queries);
  }

  void load_index(Task queries, Task on_loaded) override {
    context_.runtime.defer(
        [this, queries = std::move(queries), on_loaded = std::move(on_loaded)]() mutable {
          context_.run_when_loaded(std::move(queries), std::move(on_loaded));
        });
  }

  void prefetch_chunk(ChunkId chunk, ByteRange range) override {
    const auto [key, row] = find_chunk(chunk);
    if (row == nullptr || !row->is_paged() || !context_.index_reader.is_probing()) return;
    const Duration delay = fragmented_work_end_ - context_.runtime.get_time();
    if (delay <= Duration{}) {
      ++admitted_query_count_;
      return catalog_.get_chunks().prefetch_range(key, get_chunk_window(chunk, range));
    }
    context_.index_reader.suspend_probe([this, delay](Task task) {
      context_.runtime.schedule(
          delay, [this, count = admitted_query_count_, task = std::move(task)]() mutable {
            // Reads that do not wait here, such as the collector's, must not starve those that do.
            if (count == admitted_query_count_) fragmented_work_end_ = {};
            task();
          });
    });
  }

  void prefetch_memory(GroupId group, InodeId inode, std::span<const ByteRange> ranges) override {
    catalog_.prefetch_memory(group, inode, ranges);
  }

  std::vector<GroupId> list_groups() override {
    std::vector<GroupId> groups;
    for (const auto& [group, row] : groups_) {
      if (!is_fragment_group(group)) groups.push_back(group);
    }
    return groups;
  }

  std::vector<StripeSetId> list_stripe_sets() override {
    std::vector<StripeSetId> sets;
    for (const auto& [group, row] : groups_) {
      if (is_fragment_group(group)) sets.push_back(group - kFirstFragmentGroup);
    }
    return sets;
  }

  Version get_group_version(GroupId group) override { return get_group(group).version; }
  std::string get_group_metadata(GroupId group) override { return get_group(group).metadata; }

  FileState get_file_state(GroupId group, InodeId inode) override {
    return queues_.drain_queue(group) ? catalog_.get_file_state(group, inode) : FileState{};
  }

  Version get_chunk_version(ChunkId chunk) override {
    const ChunkRow* row = find_chunk(chunk).second;
    return row != nullptr ? row->version : Version{};
  }

  std::vector<Version> get_chunk_versions(GroupId group, InodeId inode,
                                          std::span<const uint64_t> indexes) override {
    if (inode == 0 || catalog_.get_eraser().is_dropped(inode) || !queues_.drain_queue(group)) {
      return std::vector<Version>(indexes.size());
    }
    return catalog_.get_chunk_versions(group, inode, indexes);
  }

  std::vector<FileState> list_files(GroupId group, InodeId first_inode, size_t max_count) override {
    if (!queues_.drain_queue(group)) return {};
    return catalog_.list_files(group, first_inode, max_count);
  }

  std::vector<ChunkInfo> list_chunks(ChunkId first, size_t max_count) override {
    if (!queues_.drain_queue(first.group)) return {};
    return catalog_.list_chunks(first, max_count, /*may_omit_extents=*/false);
  }

  std::vector<ChunkInfo> list_chunk_versions(ChunkId first, size_t max_count) override {
    if (!queues_.drain_queue(first.group)) return {};
    return catalog_.list_chunks(first, max_count, /*may_omit_extents=*/true);
  }

  std::vector<WrittenRange> list_written_ranges(ChunkId chunk, ByteRange range,
                                                size_t max_count) override {
    std::vector<WrittenRange> ranges;
    const auto [key, row] = find_chunk(chunk);
    if (row == nullptr) return ranges;
    for (const ExtentLocation& location :
         list_extents(key, get_chunk_window(chunk, range), max_count)) {
      const uint64_t offset = chunk.get_range().begin + location.offset;
      ranges.push_back({{offset, offset + location.length}, location.writer, location.version});
    }
    return ranges;
  }

  ChunkData list_references(ChunkId chunk, ByteRange range) override {
    const auto [key, row] = find_chunk(chunk);
    if (row == nullptr) return {};
    ChunkData data{.version = row->version};
    const ByteRange window = get_chunk_window(chunk, range);
    catalog_.get_chunks().prefetch_range(key, window);
    const std::vector<ExtentLocation> locations = catalog_.get_chunks().list_extents(key, window);
    data.extents.reserve(locations.size());
    data.writers.reserve(locations.size());
    data.versions.reserve(locations.size());
    for (const ExtentLocation& location : locations) {
      if (!location.is_reference()) continue;
      data.extents.push_back(make_extent(location, {}, chunk.get_range().begin));
      data.writers.push_back(location.writer);
      data.versions.push_back(location.version);
    }
    return data;
  }

  void raise_seen_revision(Revision revision) override { writer_.raise_seen_revision(revision); }
  [[nodiscard]] Revision get_seen_revision() const override { return writer_.get_seen_revision(); }
  [[nodiscard]] Revision get_durable_seen_revision() const override {
    return writer_.get_durable_seen_revision();
  }
  void flush_seen_revision(Task on_durable) override {
    writer_.flush_seen_revision(std::move(on_durable));
  }
  MetadataFiles& get_metadata_files() override { return device_->get_metadata_files(); }
  void start_scrub() override { scrubber_.start_scrub(); }

  [[nodiscard]] StoreStatistics get_statistics() const override {
    const DiskSpace space = reclaimer_.get_space();
    return {
        .capacity_bytes = space.capacity_bytes,
        .free_bytes = space.free_bytes,
        .stored_bytes = segments_.get_live_bytes(),
        .pending_bytes = writer_.get_pending_bytes() + queues_.get_queued_bytes(),
        .scrubbed_bytes = scrubber_.get_scrubbed_bytes(),
        .compacted_bytes = reclaimer_.get_compacted_bytes(),
        .is_scrubbing = scrubber_.is_scrubbing(),
        .started_scrub_count = scrubber_.get_started_count(),
        .damaged_segment_count = segments_.get_damaged_count(),
        .disk_writes = writer_.get_statistics(),
        .oldest_pending_age = std::max({writer_.get_oldest_pending_age(), reader_.get_stall_time(),
                                        context_.index_reader.get_stall_time()})};
  }

 private:
  struct Append {
    MutationRecords records;
    ExtentList extents;
    bool is_cached = false;
    Task on_durable;
  };

  void finish_open(const Observer& observer) {
    context_.observer = observer;
    schedule_maintenance();
    groups_ = catalog_.get_groups();
    schedule_audit();
    scrubber_.resume_scrub();
    reclaimer_.resume_deletion();
    std::exchange(open_callback_, nullptr)({});
  }

  // Returns the part of the file range `range` that is in the chunk, relative to the chunk.
  static ByteRange get_chunk_window(ChunkId chunk, ByteRange range) {
    const ByteRange chunk_range = chunk.get_range();
    const ByteRange overlap = range.intersect(chunk_range);
    if (overlap.empty()) return {};
    return {overlap.begin - chunk_range.begin, overlap.end - chunk_range.begin};
  }

  GroupRow get_group(GroupId group) {
    const auto entry = groups_.find(group);
    return entry != groups_.end() ? entry->second : GroupRow{};
  }

  std::pair<RowKey, const ChunkRow*> find_chunk(ChunkId chunk) {
    if (chunk.inode == 0 || catalog_.get_eraser().is_dropped(chunk.inode)) return {};
    if (!queues_.drain_queue(chunk.group)) return {};
    return catalog_.find_chunk(chunk);
  }

  std::vector<ExtentLocation> list_extents(RowKey key, ByteRange window, size_t max_count) {
    std::vector<ExtentLocation> extents =
        catalog_.get_chunks().list_extents(key, window, max_count);
    const LogStoreOptions& options = context_.options;
    if (extents.size() > options.max_row_extent_count && !context_.index_reader.is_probing()) {
      fragmented_work_end_ =
          std::max(fragmented_work_end_, context_.runtime.get_time()) +
          compute_transfer_time(extents.size(), options.fragmented_extents_per_second);
    }
    return extents;
  }

  void submit_append(Append append) {
    if (context_.has_failed) return;
    const LogRecord& record = append.records.front();
    SEAMFS_CHECK(std::ranges::all_of(append.records, &LogRecord::is_valid),
                 "group={} inode={} chunk_index={}", record.group, record.inode,
                 record.chunk_index);
    if (record.kind == RecordKind::kDeleteGroup) {
      groups_.erase(record.group);
    } else {
      groups_[record.group].apply_record(record);
    }
    const uint64_t payload_bytes = record.get_payload_bytes();
    if (queues_.can_run(record.group, payload_bytes,
                        [&] { catalog_.prefetch_records(append.records); })) {
      return run_append(append);
    }
    const auto queued = std::make_shared<Append>(std::move(append));
    queues_.add_operation(queued->records.front().group,
                          {[this, queued] { catalog_.prefetch_records(queued->records); },
                           [this, queued] { run_append(*queued); }, payload_bytes});
  }

  void run_append(Append& append) {
    LogAddress address = writer_.append_records(append.records, append.extents);
    if (append.on_durable) writer_.wait_for_durability(std::move(append.on_durable));
    for (const LogRecord& record : append.records) {
      catalog_.apply_record(record, address, writer_.get_last_sequence());
    }
    checkpointer_.enforce_limits();
    reclaimer_.resume_deletion();
    if (!append.is_cached) return;
    for (const Extent& extent : append.extents) {
      if (!extent.is_reference()) reader_.cache_appended_payload(address, extent.data);
      address += extent.data.size() + append.records.front().get_trailer_bytes();
    }
  }

  void handle_disk_full() {
    checkpointer_.release_segments_early();
    checkpointer_.request_checkpoint();
    reclaimer_.resume_reclamation();
  }

  void schedule_maintenance() {
    maintenance_timer_.start(context_.options.checkpoint_interval, context_.guard_callback([this] {
      schedule_maintenance();
      scrubber_.save_state();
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
  OperationQueues queues_;
  Scrubber scrubber_;
  SegmentAuditor auditor_;
  Timer maintenance_timer_;
  Timer audit_timer_;
  TimePoint fragmented_work_end_;  // Until then, no further read of a fragmented chunk is admitted.
  uint64_t admitted_query_count_ = 0;
  GroupRows groups_;  // As after the queued operations.
  Callback<void> open_callback_;
};

}  // namespace

std::unique_ptr<Store> create_log_store(Runtime& runtime, std::unique_ptr<SegmentDevice> device,
                                        std::unique_ptr<Index> index,
                                        const LogStoreOptions& options) {
  return std::make_unique<LogStore>(runtime, std::move(device), std::move(index), options);
}

}  // namespace seamfs::store
