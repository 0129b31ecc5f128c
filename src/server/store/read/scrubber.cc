#include "server/store/read/scrubber.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {

void Scrubber::load_state() {
  if (const ScrubRow* row = rows_.find({})) saved_state_ = state_ = *row;
}

void Scrubber::resume_scrub() {
  const Duration interval = context_.options.scrub_interval;
  // A random first delay keeps the servers from scrubbing together.
  if (!saved_state_) {
    return schedule_scrub(Duration(context_.runtime.generate_random() % interval.count()));
  }
  for (const SegmentId segment : state_.damaged_segments) segments_.mark_damaged(segment);
  if (state_.start_time_ns != 0) {
    const Duration delay(state_.start_time_ns - context_.runtime.get_wall_time_ns());
    return schedule_scrub(std::clamp(delay, Duration{}, interval));
  }
  is_scrubbing_ = true;
  scan_.start_scan(std::nullopt, state_.next_chunk);
  schedule_step({});
}

void Scrubber::save_state() {
  state_.damaged_segments.clear();
  for (auto damage = segments_.find_damage(0); damage;
       damage = segments_.find_damage(damage->segment + 1)) {
    state_.damaged_segments.push_back(damage->segment);
  }
  if (saved_state_ != state_) saved_state_ = rows_.replace({}) = state_;
}

void Scrubber::start_scrub() {
  is_start_requested_ = true;
  state_ = {};
  ++started_count_;
  if (!std::exchange(is_scrubbing_, true)) schedule_step({});
}

void Scrubber::schedule_scrub(Duration delay) {
  state_ = {.start_time_ns = context_.runtime.get_wall_time_ns() + delay.count()};
  timer_.start(delay, context_.guard_callback([this] { start_scrub(); }));
}

void Scrubber::schedule_step(Duration delay) {
  timer_.start(delay, context_.guard_callback([this] { run_step(); }));
}

void Scrubber::run_step() {
  if (std::exchange(is_start_requested_, false)) scan_.start_scan(std::nullopt);
  if (scan_.is_finished()) {
    SEAMFS_COVER("store.scrub_complete");
    is_scrubbing_ = false;
    return schedule_scrub(context_.options.scrub_interval);
  }
  scan_.run_step([this, start_time = context_.runtime.get_time()](const ExtentScan::Step& step) {
    scrubbed_bytes_ += step.byte_count;
    if (!is_start_requested_) state_.next_chunk = scan_.get_next_chunk();
    schedule_step(compute_pause(step.cost_bytes, context_.runtime.get_time() - start_time));
  });
}

Duration Scrubber::compute_pause(uint64_t cost_bytes, Duration step_duration) {
  constexpr int kLoadedPauseFactor = 7;
  const LogStoreOptions& options = context_.options;
  const Duration min_pause = compute_transfer_time(cost_bytes, options.scrub_bytes_per_second);
  const uint64_t write_count = writer_.get_statistics().write_count;
  if (std::exchange(write_count_, write_count) == write_count) return min_pause;
  const Duration max_pause =
      compute_transfer_time(cost_bytes, options.loaded_scrub_bytes_per_second);
  return std::max(min_pause, std::min(kLoadedPauseFactor * step_duration, max_pause));
}

}  // namespace seamfs::store
