#include "server/store/space_reclaimer.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

// Leaves the runtime lock to other work between two steps.
constexpr Duration kDeletionStepDelay = std::chrono::milliseconds(2);

}  // namespace

SpaceReclaimer::SpaceReclaimer(StoreContext& context, SegmentTable& segments, Catalog& catalog,
                               LogWriter& writer, ExtentReader& reader, Checkpointer& checkpointer)
    : context_(context),
      segments_(segments),
      catalog_(catalog),
      writer_(writer),
      reader_(reader),
      checkpointer_(checkpointer),
      deletion_timer_(context.runtime),
      compaction_timer_(context.runtime) {}

DiskSpace SpaceReclaimer::get_space() const {
  const LogStoreOptions& options = context_.options;
  DiskSpace space = context_.device.get_space();
  // Spare segments do not count as free: they are the part of the reserve that no other user of
  // the file system can take.
  auto free_bytes =
      static_cast<int64_t>(space.free_bytes) + std::min<int64_t>(writer_.get_spare_bytes(), 0);
  if (options.capacity_limit_bytes) {
    const uint64_t used_bytes = segments_.get_segment_count() * options.segment_bytes;
    space.capacity_bytes = std::min(space.capacity_bytes, *options.capacity_limit_bytes);
    free_bytes = std::min(free_bytes, static_cast<int64_t>(space.capacity_bytes - used_bytes));
  }
  space.free_bytes = std::max<int64_t>(free_bytes, 0);
  return space;
}

bool SpaceReclaimer::has_space(uint64_t reserve_count) const {
  const DiskSpace space = get_space();
  return space.free_bytes > reserve_count * std::clamp(space.capacity_bytes / 8,
                                                       context_.options.min_reserve_bytes,
                                                       context_.options.max_reserve_bytes);
}

void SpaceReclaimer::resume_reclamation() {
  resume_deletion();
  start_compaction();
}

void SpaceReclaimer::resume_deletion() {
  if (!catalog_.has_deleted_chunks() || deletion_timer_.is_pending()) return;
  deletion_timer_.start(kDeletionStepDelay,
                        context_.guard_callback([this] { run_deletion_step(); }));
}

void SpaceReclaimer::run_deletion_step() {
  const LogStoreOptions& options = context_.options;
  // Erased rows take memory until a checkpoint, whose completion resumes the deletion. A log
  // that waits for space allows no checkpoint, and depends on the deletion instead.
  if (catalog_.get_change_count() >= 2 * options.checkpoint_change_count &&
      writer_.get_spare_bytes() >= 0) {
    return;
  }
  catalog_.erase_deleted_chunks(options.step_chunk_count);
  checkpointer_.enforce_limits();
  if (!catalog_.has_deleted_chunks() && segments_.has_dead_segment(writer_.get_tail_segment())) {
    checkpointer_.request_checkpoint();
  }
  resume_deletion();
}

void SpaceReclaimer::start_compaction() {
  const uint64_t segment_bytes = context_.options.segment_bytes;
  if (source_segment_ || catalog_.has_deleted_chunks()) return;
  // The copies lose up to one extent's size at the end of each segment, and must still gain.
  const uint64_t max_live_bytes = is_space_low() && segment_bytes >= 4 * kMaxExtentBytes
                                      ? segment_bytes / 10 * 9 - kMaxExtentBytes
                                      : segment_bytes / 2;
  if (writer_.get_spare_bytes() < static_cast<int64_t>(segment_bytes)) return;
  source_segment_ = segments_.select_compaction_source(writer_.get_tail_segment(), max_live_bytes);
  if (!source_segment_) return;
  SEAMFS_COVER("store.compaction");
  const std::vector<RowKey> chunks = segments_.list_chunks(*source_segment_);
  source_chunks_.assign(chunks.begin(), chunks.end());
  run_compaction_step();
}

void SpaceReclaimer::run_compaction_step() {
  if (source_chunks_.empty()) {
    source_segment_.reset();
    if (is_space_low()) checkpointer_.request_checkpoint();
    return start_compaction();
  }
  ChunkBatch batch = take_chunk_batch(source_chunks_, catalog_, context_.options,
                                      [this](const ExtentLocation& location) {
                                        return get_segment(location.address) == source_segment_;
                                      });
  std::vector<ExtentLocation> locations = batch.locations;
  reader_.read_extents(
      std::move(locations), ExtentReader::Mode::kUncached,
      [this, batch = std::move(batch)](const auto& /*locations*/, ExtentReader::Payloads payloads) {
        finish_compaction_step(batch, payloads);
      });
}

void SpaceReclaimer::finish_compaction_step(const ChunkBatch& batch,
                                            const ExtentReader::Payloads& payloads) {
  report_corrupt_chunks(batch, payloads, catalog_, context_);
  for (size_t index = 0; index < payloads.size(); ++index) {
    if (payloads[index].empty()) continue;
    relocate_extent(batch.chunks[index], batch.locations[index], payloads[index]);
  }
  checkpointer_.enforce_limits();
  const Duration delay =
      is_space_low()
          ? Duration{}
          : compute_transfer_time(batch.byte_count, context_.options.compaction_bytes_per_second);
  writer_.wait_for_durability([this, delay] {
    compaction_timer_.start(delay, context_.guard_callback([this] { run_compaction_step(); }));
  });
}

void SpaceReclaimer::relocate_extent(RowKey key, const ExtentLocation& location,
                                     const Buffer& payload) {
  const ChunkRow* chunk = catalog_.find_chunk(key);
  if (chunk == nullptr) return;
  const auto current = chunk->extents.find_overlapping(location.get_range());
  if (current.empty() || current.front() != location) {
    SEAMFS_COVER("store.overwrite_during_compaction");
    return;
  }
  const Extent extent = make_extent(location, payload, 0);
  const RecordExtent copy{location.offset, location.length, extent.checksum, location.writer};
  const LogAddress address =
      writer_.append_record({.kind = RecordKind::kRelocation, .extents = {copy}}, {extent});
  catalog_.relocate_extent(key, ExtentLocation::from_record(copy, address));
  compacted_bytes_ += location.length;
}

}  // namespace seamfs::store
