#include "server/store/read/segment_auditor.h"

namespace seamfs::store {

void SegmentAuditor::start_pass() {
  if (!is_running_) start_next_segment(0);
}

void SegmentAuditor::start_next_segment(SegmentId first) {
  const std::optional<SegmentTable::Damage> damage = segments_.find_damage(first);
  is_running_ = damage.has_value();
  if (!damage) return;
  scan_.start_scan(damage->segment);
  run_step(*damage);
}

void SegmentAuditor::run_step(SegmentTable::Damage damage) {
  if (scan_.is_finished()) {
    segments_.clear_damage(damage);
    return start_next_segment(damage.segment + 1);
  }
  scan_.run_step([this, damage](const ExtentScan::Step& step) {
    timer_.start(compute_transfer_time(step.cost_bytes, context_.options.audit_bytes_per_second),
                 context_.guard_callback([this, damage] { run_step(damage); }));
  });
}

}  // namespace seamfs::store
