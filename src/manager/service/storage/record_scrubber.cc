#include "manager/service/storage/record_scrubber.h"

#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

using metadata::Head;

constexpr uint32_t kKeysPerPage = 500;  // Their rewrite leaves most of a batch to requests.
constexpr Duration kScrubInterval = std::chrono::hours(24);

}  // namespace

void RecordScrubber::advance_scrub() {
  if (!scanner_ || scanner_->is_finished()) start_scan_if_due();
  if (!scanner_ || scanner_->is_finished() || std::exchange(is_page_pending_, true)) return;
  scanner_->read_page([this](const std::vector<KeyValue>& records) { handle_page(records); });
}

void RecordScrubber::start_scan_if_due() {
  Head& head = state_.head;
  if (head.checksum_state() == Head::NO_RECORDS) {
    head.set_checksum_state(Head::NEW_RECORDS);
    state_.mark_changed();
  }
  if (head.checksum_state() != Head::NEW_RECORDS && head.scrub_generation() == scrub_generation_ &&
      state_.get_active_time() - last_start_time_ < kScrubInterval) {
    return;
  }
  scrub_generation_ = head.scrub_generation();
  last_start_time_ = state_.get_active_time();
  scanner_.emplace(state_, kKeysPerPage);
}

void RecordScrubber::handle_page(const std::vector<KeyValue>& records) {
  Head& head = state_.head;
  if (state_.get_corruption() || !head.is_serving()) return;
  is_page_pending_ = false;
  if (scanner_->is_finished() && head.finished_scrub_generation() != scrub_generation_) {
    head.set_finished_scrub_generation(scrub_generation_);
    state_.mark_changed();
  }
  if (head.checksum_state() != Head::NEW_RECORDS) return;
  for (const KeyValue& record : records) {
    if (record.key != keys::kHead) state_.rewrite_record(record);
  }
  if (!scanner_->is_finished()) return;
  head.set_checksum_state(Head::ALL_RECORDS);
  state_.mark_changed();
}

}  // namespace seamfs
