#include "server/store/scrubber.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {

void Scrubber::schedule_first_scrub() {
  const Duration interval = context_.options.scrub_interval;
  schedule_scrub(Duration(context_.runtime.generate_random() % interval.count()));
}

void Scrubber::start_scrub() {
  is_start_requested_ = true;
  if (!std::exchange(is_scrubbing_, true)) schedule_step({});
}

void Scrubber::schedule_scrub(Duration delay) {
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
  scan_.run_step([this](const ExtentScan::Step& step) {
    scrubbed_bytes_ += step.byte_count;
    schedule_step(compute_transfer_time(step.cost_bytes, context_.options.scrub_bytes_per_second));
  });
}

}  // namespace seamfs::store
