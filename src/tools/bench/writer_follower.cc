#include "tools/bench/writer_follower.h"

namespace seamfs::bench {
namespace {

constexpr uint32_t kWaitTimeoutMs = 1000;
// A batch returns with its last record, so it reaches only this far into the writer's future.
constexpr double kBatchHorizonNs = 30e6;

}  // namespace

WriterFollower::WriterFollower(const SurveyContext& context, SurveyFile& file, uint32_t file_index,
                               uint32_t writer, uint64_t first_index, uint64_t index_step)
    : context_(context),
      options_(context.options),
      writer_(writer),
      is_polling_(!options_.is_verify_only &&
                  (options_.is_polling || !options_.mount_points.empty())),
      checker_(context, file, file_index),
      record_count_(context.saved_counts.empty() ? context.layout.get_record_count(writer)
                                                 : context.saved_counts[writer]),
      next_index_(first_index),
      index_step_(index_step) {
  // Live followers all run at once, so they take their page faults before the start.
  if (!options_.is_verify_only) checker_.reserve_buffer(options_.record_bytes);
}

Status WriterFollower::verify_records() {
  while (!is_finished()) SEAMFS_RETURN_IF_ERROR(verify_next_records());
  return {};
}

Status WriterFollower::verify_next_records() {
  const uint64_t start_time = get_wall_time_ns();
  const uint64_t previous_index = next_index_;
  while (true) {
    if (context_.shared.is_aborted) return {};
    SEAMFS_RETURN_IF_ERROR(verify_next_batch());
    if (next_index_ != previous_index) break;
    const uint64_t now = get_wall_time_ns();
    if (now > start_time + static_cast<uint64_t>(options_.timeout_seconds * 1e9)) {
      return make_error(ETIMEDOUT, "record {} of writer {} at offset={} is incomplete after {} s",
                        next_index_, writer_,
                        context_.layout.get_record_range(writer_, next_index_).begin,
                        options_.timeout_seconds);
    }
    if (is_polling_) {
      sleep_until(now + static_cast<uint64_t>(options_.poll_interval_ms * 1e6));
    }
  }
  // The first writer of a file writes its header before any record. The reader of its last record
  // verifies it.
  const bool has_header = writer_ == context_.layout.get_file_index(writer_) &&
                          next_index_ == record_count_ - 1 + index_step_;
  return has_header ? checker_.verify_file_header() : Status();
}

uint64_t WriterFollower::choose_batch_size() const {
  if (options_.serial_order) return 1;
  const uint64_t batch_records = context_.layout.get_batch_records();
  const uint64_t limit =
      std::min(batch_records - next_index_ % batch_records, record_count_ - next_index_);
  if (options_.is_verify_only) return limit;
  if (is_polling_ || last_write_time_ <= first_write_time_) return 1;
  const double interval_ns = 1.0 * (last_write_time_ - first_write_time_) / (next_index_ - 1);
  const uint64_t lag_ns = std::max(get_wall_time_ns(), last_write_time_) - last_write_time_;
  return std::clamp<uint64_t>((lag_ns + kBatchHorizonNs) / interval_ns, 1, limit);
}

Status WriterFollower::verify_next_batch() {
  std::vector<ByteRange> ranges(choose_batch_size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    ranges[index] = context_.layout.get_record_range(writer_, next_index_ + index);
  }
  const bool is_waiting = !is_polling_ && !options_.is_verify_only;
  const auto verifications =
      is_waiting ? checker_.read_records(ranges, kWaitTimeoutMs) : checker_.read_records(ranges);
  SEAMFS_RETURN_IF_ERROR(verifications);
  for (size_t index = 0; index < verifications->size() && next_index_ < record_count_; ++index) {
    const Verification& verification = (*verifications)[index];
    if (is_polling_ && verification.missing_bytes > 0 && verification.corrupt_bytes == 0) break;
    accept_record(ranges[index], verification);
    if (!verification.stamp && record_count_ == UINT64_MAX) {
      return make_error(EBADMSG, "the records of writer {} end without the mark of the last one",
                        writer_);
    }
  }
  return {};
}

void WriterFollower::accept_record(ByteRange range, const Verification& verification) {
  checker_.count_record(range, verification);
  next_index_ += index_step_;
  if (!verification.stamp) return;
  if (verification.stamp->is_last && record_count_ == UINT64_MAX) record_count_ = next_index_;
  if (options_.is_verify_only) return;
  last_write_time_ = verification.stamp->write_time_ns;
  if (first_write_time_ == 0) first_write_time_ = last_write_time_;
  context_.shared.measurements.write_to_read_latency.record_interval(last_write_time_,
                                                                     get_wall_time_ns());
}

}  // namespace seamfs::bench
