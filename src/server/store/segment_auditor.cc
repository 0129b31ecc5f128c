#include "server/store/segment_auditor.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {

void SegmentAuditor::start_pass() {
  if (!damage_) start_next_segment();
}

void SegmentAuditor::start_next_segment() {
  damage_ = segments_.find_damage(damage_ ? damage_->segment + 1 : 0);
  if (!damage_) return;
  const std::vector<RowKey> chunks = segments_.list_chunks(damage_->segment);
  chunks_.assign(chunks.begin(), chunks.end());
  run_step();
}

void SegmentAuditor::run_step() {
  ChunkBatch batch =
      take_chunk_batch(chunks_, catalog_, context_.options, [this](const ExtentLocation& location) {
        return get_segment(location.address) == damage_->segment;
      });
  std::vector<ExtentLocation> locations = batch.locations;
  reader_.read_extents(
      std::move(locations), ExtentReader::Mode::kUncached,
      [this, batch = std::move(batch)](const auto& /*locations*/, ExtentReader::Payloads payloads) {
        timer_.start(
            compute_transfer_time(batch.byte_count, context_.options.audit_bytes_per_second),
            context_.guard_callback([this] {
              if (!chunks_.empty()) return run_step();
              segments_.clear_damage(*damage_);
              start_next_segment();
            }));
        report_corrupt_chunks(batch, payloads, catalog_, context_);
      });
}

}  // namespace seamfs::store
