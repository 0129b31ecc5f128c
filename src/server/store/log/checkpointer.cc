#include "server/store/log/checkpointer.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

// Sequence numbers jump at each recovery. If the index ever falls back to a checkpoint of an
// earlier process, replay then finds a gap below a durable frame and reports a loss.
constexpr uint64_t kSequenceJump = uint64_t{1} << 32;
// The writer pauses at this multiple of the checkpoint limits.
constexpr uint64_t kPauseFactor = 8;

}  // namespace

Checkpointer::Checkpointer(StoreContext& context, SegmentTable& segments, Catalog& catalog,
                           LogWriter& writer, Task handle_checkpoint)
    : context_(context),
      segments_(segments),
      catalog_(catalog),
      writer_(writer),
      handle_checkpoint_(std::move(handle_checkpoint)),
      replay_(context, catalog),
      rows_(context, TableTag::kCheckpoint, 0) {}

void Checkpointer::recover_store(Task on_recovered) {
  const std::vector<SegmentDevice::SegmentInfo> segments = context_.device.list_segments();
  const CheckpointRow* row = rows_.find({});
  const bool has_checkpoint = row != nullptr;
  checkpoint_ = row != nullptr ? *row
                               : CheckpointRow{.nonce = context_.runtime.generate_random() | 1,
                                               .position = {.sequence = 1}};
  segments_.load_usage();
  for (const SegmentDevice::SegmentInfo& segment : segments) segments_.add_segment(segment.id);
  catalog_.load_state(checkpoint_.next_file_id);
  if (context_.has_failed) return;
  // A new disk cannot be told from one that has lost all files but its identity.
  if (!has_checkpoint) {
    return accept_loss(
        {.next_sequence = 1, .loss_cause = segments.empty() ? "" : "the index has no checkpoint"},
        std::move(on_recovered));
  }
  auto finish_replay = [this, segments, on_recovered = std::move(on_recovered)](
                           Result<LogReplay::Outcome> outcome) mutable {
    if (!outcome) return context_.report_failure(outcome.error());
    segments_.mark_missing_segments(segments);
    // The log may begin in a segment that does not exist yet, but then the last live one exists.
    if (segments_.get_last_live_segment() > (segments.empty() ? 0 : segments.back().id)) {
      outcome->loss_cause = "the newest segments are missing";
    }
    if (!outcome->loss_cause.empty()) return accept_loss(*outcome, std::move(on_recovered));
    start_new_log(*outcome, std::move(on_recovered));
  };
  replay_.replay_log(segments, checkpoint_.position, checkpoint_.nonce,
                     context_.guard_callback(std::move(finish_replay)));
}

void Checkpointer::accept_loss(const LogReplay::Outcome& outcome, Task on_recovered) {
  if (!outcome.loss_cause.empty()) {
    spdlog::error(
        "the log is unusable from frame {} on: {}. This disk continues under a new identity, and "
        "the replicas restore what it lacks. Do not empty its data directory",
        outcome.next_sequence, outcome.loss_cause);
  }
  auto continue_recovery = [this, outcome,
                            on_recovered = std::move(on_recovered)](const Status& status) mutable {
    if (!status) return context_.report_failure(status.error());
    start_new_log(outcome, std::move(on_recovered));
  };
  context_.device.record_loss(get_segment(checkpoint_.position.address),
                              context_.guard_callback(std::move(continue_recovery)));
}

// Intact frames after the torn one stay behind in old segments, which no replay reads again.
void Checkpointer::start_new_log(const LogReplay::Outcome& outcome, Task on_recovered) {
  const SegmentId last_segment =
      std::max(segments_.get_last_segment(), get_segment(checkpoint_.position.address));
  checkpoint_.seen_revision = std::max(checkpoint_.seen_revision, outcome.seen_revision);
  commit_checkpoint({make_address(last_segment + 1, 0), outcome.next_sequence + kSequenceJump},
                    [this, on_recovered = std::move(on_recovered)]() mutable {
                      writer_.start(checkpoint_.position, checkpoint_.nonce,
                                    checkpoint_.seen_revision);
                      on_recovered();
                    });
}

void Checkpointer::enforce_limits() {
  const auto exceeds_limits = [this](uint64_t factor) {
    return get_log_bytes() >= factor * context_.options.checkpoint_bytes ||
           catalog_.get_change_count() >= factor * context_.options.checkpoint_change_count;
  };
  if (!is_running_ && exceeds_limits(1)) start_checkpoint();
  writer_.set_paused(is_committing_ && exceeds_limits(kPauseFactor));
}

void Checkpointer::request_checkpoint() {
  is_requested_ = is_running_;
  if (!is_running_ && (get_log_bytes() > 0 || catalog_.get_change_count() > 0 ||
                       segments_.has_dead_segment(writer_.get_tail_segment()))) {
    start_checkpoint();
  }
}

void Checkpointer::start_checkpoint() {
  SEAMFS_COVER("store.checkpoint");
  checkpointed_log_bytes_ = writer_.get_appended_bytes();
  checkpoint_.seen_revision = writer_.get_seen_revision();
  commit_checkpoint(writer_.close_frame(), [this] {
    if (is_requested_) request_checkpoint();
    enforce_limits();
    handle_checkpoint_();
  });
}

void Checkpointer::commit_checkpoint(LogPosition position, Task on_committed) {
  is_running_ = true;
  checkpoint_.position = position;
  checkpoint_.next_file_id = catalog_.get_next_file_id();
  rows_.replace({}) = checkpoint_;
  auto dead_segments =
      segments_.take_dead_segments(get_segment(position.address), SegmentTable::kNotLogged);
  const SegmentId first_needed_segment = get_segment_offset(position.address) > 0
                                             ? get_segment(position.address)
                                             : segments_.get_last_live_segment();
  first_needed_segment_ = std::min(first_needed_segment_, first_needed_segment);
  const std::array<CheckpointedTable*, 3> tables{&catalog_, &segments_, &rows_};
  IndexBatch batch;
  for (CheckpointedTable* table : tables) table->collect_changes(batch);

  auto finish_commit = [this, tables, first_needed_segment,
                        dead_segments = std::move(dead_segments),
                        on_committed = std::move(on_committed)](const Status& status) mutable {
    if (!status) return context_.report_failure(status.error());
    context_.index_reader.invalidate_rows();
    for (CheckpointedTable* table : tables) table->finish_checkpoint();
    for (const SegmentId segment : dead_segments) segments_.release_segment(segment);
    first_needed_segment_ = first_needed_segment;
    is_running_ = is_committing_ = false;
    on_committed();
  };
  writer_.wait_for_durability(
      [this, batch = std::move(batch), finish_commit = std::move(finish_commit)]() mutable {
        is_committing_ = true;
        context_.index.commit(std::move(batch), context_.guard_callback(std::move(finish_commit)));
      });
}

void Checkpointer::release_segments_early() {
  for (const SegmentId segment :
       segments_.take_dead_segments(first_needed_segment_, writer_.get_durable_sequence())) {
    SEAMFS_COVER("store.early_segment_release");
    segments_.release_segment(segment);
  }
}

}  // namespace seamfs::store
