#include "server/store/log/space_reclaimer.h"

#include "shared/common/arithmetic.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

// Leaves the runtime lock to other work between two steps.
constexpr Duration kDeletionStepDelay = std::chrono::milliseconds(2);
// Reclamation stalls if another user of the file system leaves no space for a checkpoint.
constexpr Duration kStallTimeout = std::chrono::seconds(10);

}  // namespace

SpaceReclaimer::SpaceReclaimer(StoreContext& context, SegmentTable& segments, Catalog& catalog,
                               LogWriter& writer, ExtentReader& reader, Checkpointer& checkpointer)
    : context_(context),
      segments_(segments),
      catalog_(catalog),
      writer_(writer),
      scan_(context, segments, catalog, reader),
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

uint64_t SpaceReclaimer::get_reserve_bytes(const DiskSpace& space) const {
  return std::clamp(space.capacity_bytes / 8, context_.options.min_reserve_bytes,
                    context_.options.max_reserve_bytes);
}

bool SpaceReclaimer::is_space_low() const {
  const DiskSpace space = get_space();
  return space.free_bytes <= 2 * get_reserve_bytes(space);
}

bool SpaceReclaimer::has_spare_segment() const {
  return writer_.get_spare_bytes() >= static_cast<int64_t>(context_.options.segment_bytes);
}

uint64_t SpaceReclaimer::get_reclaimable_bytes() const {
  if (wait_start_time_ && context_.runtime.get_time() > *wait_start_time_ + kStallTimeout) return 0;
  const SegmentId tail = writer_.get_tail_segment();
  const bool can_compact =
      is_compacting_ || has_spare_segment() ||
      context_.device.get_space().free_bytes >= 3 * context_.options.segment_bytes;
  return segments_.get_dead_bytes(tail) + (can_compact ? segments_.get_compactable_bytes(tail) : 0);
}

uint64_t SpaceReclaimer::get_available_bytes(uint64_t queued_bytes) const {
  const DiskSpace space = get_space();
  const uint64_t usable_bytes = space.free_bytes + get_reclaimable_bytes();
  return usable_bytes - std::min(usable_bytes, get_reserve_bytes(space) + queued_bytes);
}

// The free bytes fall by a whole segment, some time after the log has entered one. So this
// subtracts the written part of the tail segment, and the spare segments that await allocation.
// The tail's removed extents count as free, because compaction can free them once it is full.
uint64_t SpaceReclaimer::get_admissible_bytes(uint64_t queued_bytes) const {
  const LogStoreOptions& options = context_.options;
  const DiskSpace space = get_space();
  const auto segment_bytes = static_cast<int64_t>(options.segment_bytes);
  const int64_t device_bytes =
      static_cast<int64_t>(context_.device.get_space().free_bytes) + writer_.get_spare_bytes() -
      static_cast<int64_t>(options.spare_segment_count + 1) * segment_bytes;
  const auto tail_bytes = static_cast<int64_t>(subtract_saturating(
      writer_.get_tail_offset(), segments_.get_removed_bytes(writer_.get_tail_segment())));
  const int64_t usable_bytes =
      std::min(device_bytes, static_cast<int64_t>(space.free_bytes) - tail_bytes) +
      static_cast<int64_t>(get_reclaimable_bytes());
  return subtract_saturating(std::max<int64_t>(usable_bytes, 0),
                             get_reserve_bytes(space) + queued_bytes);
}

// Compaction needs one spare segment.
uint64_t SpaceReclaimer::get_preallocated_bytes(uint64_t queued_bytes) const {
  return subtract_saturating(std::max<int64_t>(writer_.get_spare_bytes(), 0),
                             context_.options.segment_bytes + queued_bytes);
}

bool SpaceReclaimer::must_wait_for_space() {
  if (const DiskSpace space = get_space(); space.free_bytes > get_reserve_bytes(space)) {
    wait_start_time_.reset();
    return false;
  }
  if (!has_space(0)) return false;
  if (!wait_start_time_) wait_start_time_ = context_.runtime.get_time();
  free_dead_segments();
  start_compaction();
  return true;
}

void SpaceReclaimer::handle_checkpoint() {
  wait_start_time_.reset();
  resume_reclamation();
}

void SpaceReclaimer::resume_reclamation() {
  resume_deletion();
  start_compaction();
}

void SpaceReclaimer::free_dead_segments() {
  if (segments_.has_dead_segment(writer_.get_tail_segment())) checkpointer_.request_checkpoint();
}

void SpaceReclaimer::resume_deletion() {
  if (is_deleting_ || !catalog_.get_eraser().has_work()) return;
  is_deleting_ = true;
  deletion_timer_.start(kDeletionStepDelay, context_.guard_callback([this] {
    context_.run_when_loaded([this] { catalog_.get_eraser().run_step(); },
                             [this] { run_deletion_step(); });
  }));
}

void SpaceReclaimer::run_deletion_step() {
  is_deleting_ = false;
  // Erased rows take memory until a checkpoint, whose completion resumes the deletion. A log
  // that waits for space allows no checkpoint, and depends on the deletion instead.
  if (catalog_.get_change_count() >= 2 * context_.options.checkpoint_change_count &&
      writer_.get_spare_bytes() >= 0) {
    return;
  }
  catalog_.get_eraser().run_step();
  checkpointer_.enforce_limits();
  if (!catalog_.get_eraser().has_work()) free_dead_segments();
  resume_reclamation();
}

void SpaceReclaimer::start_compaction() {
  // A deletion in progress may empty the source, but waiting writes cannot depend on that.
  const bool awaits_deletion = catalog_.get_eraser().has_work() && !wait_start_time_;
  if (is_compacting_ || awaits_deletion || !has_spare_segment()) return;
  // A segment is worth copying if it is half empty, or emptier than the space that this store can
  // use. That excludes the files of other programs.
  DiskSpace space = get_space();
  space.capacity_bytes =
      space.free_bytes + segments_.get_segment_count() * context_.options.segment_bytes;
  const double free_fraction = is_space_low()
                                   ? 0
                                   : std::min(0.5, static_cast<double>(space.free_bytes) /
                                                       static_cast<double>(space.capacity_bytes));
  const std::optional<SegmentId> source = segments_.select_compaction_source(
      writer_.get_tail_segment(),
      static_cast<uint64_t>(static_cast<double>(context_.options.segment_bytes) *
                            (1 - free_fraction)));
  if (!source) return;
  SEAMFS_COVER("store.compaction");
  is_compacting_ = true;
  scan_.start_scan(source);
  run_compaction_step(*source);
}

void SpaceReclaimer::run_compaction_step(SegmentId source) {
  if (scan_.is_finished()) {
    is_compacting_ = false;
    segments_.finish_compaction(source);
    if (is_space_low()) free_dead_segments();
    return start_compaction();
  }
  scan_.run_step([this, source](const ExtentScan::Step& step) {
    for (const ExtentScan::LiveExtent& extent : step.extents) relocate_extent(extent);
    checkpointer_.enforce_limits();
    const uint64_t rate = context_.options.compaction_bytes_per_second;
    const Duration delay =
        is_space_low() ? Duration{} : compute_transfer_time(step.cost_bytes, rate);
    writer_.wait_for_durability([this, source, delay] {
      compaction_timer_.start(
          delay, context_.guard_callback([this, source] { run_compaction_step(source); }));
    });
  });
}

void SpaceReclaimer::relocate_extent(const ExtentScan::LiveExtent& live) {
  const ExtentLocation& location = live.location;
  const Extent extent = make_extent(location, live.payload, 0);
  const RecordExtent copy{static_cast<uint32_t>(location.offset),
                          static_cast<uint32_t>(location.length), extent.checksum, location.writer};
  const LogAddress address =
      writer_.append_record({.kind = RecordKind::kRelocation,
                             .group = location.has_trailer ? kFirstFragmentGroup : 0,
                             .extents = {copy}},
                            {extent});
  catalog_.get_chunks().relocate_extent(
      live.chunk,
      ExtentLocation::from_record(copy, address, location.version, location.has_trailer));
  compacted_bytes_ += location.length;
}

}  // namespace seamfs::store
