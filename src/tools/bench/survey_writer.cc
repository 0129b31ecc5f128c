#include <fcntl.h>

#include "shared/common/arithmetic.h"
#include "tools/bench/record_checker.h"
#include "tools/bench/saved_log.h"
#include "tools/bench/survey_node.h"

namespace seamfs::bench {
namespace {

constexpr size_t kTraceHeaderBytes = 240;
constexpr uint64_t kLearningRecordCount = 16;
constexpr size_t kMaxBatchRecordCount = 32;

class SurveyWriter final : public SurveyNode {
 public:
  SurveyWriter(const SurveyContext& context, SurveyStorage& storage, uint32_t writer)
      : context_(context),
        options_(context.options),
        layout_(context.layout),
        measurements_(context.shared.measurements),
        storage_(storage),
        writer_(writer),
        file_index_(layout_.get_file_index(writer)),
        buffer_(std::max(
            layout_.get_max_record_bytes() * (options_.batches_writes ? kMaxBatchRecordCount : 1),
            options_.file_header_bytes)) {}

  Status open_files() override {
    auto file = storage_.open_file(layout_.get_file_name(file_index_), O_RDWR | O_CREAT);
    SEAMFS_RETURN_IF_ERROR(file);
    file_ = std::move(*file);
    return {};
  }

  Status run_workload() override {
    const auto first_index = options_.is_standby ? find_resume_index() : 0;
    SEAMFS_RETURN_IF_ERROR(first_index);
    begin_time_ = interval_begin_time_ = get_wall_time_ns();
    SEAMFS_RETURN_IF_ERROR(options_.is_file_per_shot ? write_shots() : write_file(*first_index));
    record_end();
    return {};
  }

 private:
  Status write_shots() {
    const uint64_t slot_count = divide_rounding_up(record_count_, options_.channel_count) *
                                options_.channel_count * options_.writer_count;
    const uint64_t size = layout_.get_slot_range(0, slot_count).begin;
    for (; file_index_ < options_.file_count && !context_.shared.is_aborted; ++file_index_) {
      if (!file_) SEAMFS_RETURN_IF_ERROR(open_files());
      if (writer_ == 0) {
        SEAMFS_RETURN_IF_ERROR(check_result(file_->set_size(size), "ftruncate"));
        context_.shared.file_ends[file_index_].raise_to(size);
      }
      SEAMFS_RETURN_IF_ERROR(write_file(0));
      file_.reset();
      SEAMFS_RETURN_IF_ERROR(context_.finish_shot(storage_, file_index_));
    }
    return {};
  }

  Status write_file(uint64_t index) {
    if (writer_ == layout_.get_file_index(writer_)) SEAMFS_RETURN_IF_ERROR(write_file_header());
    for (bool is_last = false; !is_last && !context_.shared.is_aborted;) {
      wait_for_turn();
      is_last = is_last_record(index);
      SEAMFS_RETURN_IF_ERROR(write_record(index++, is_last));
      if (!is_last) SEAMFS_RETURN_IF_ERROR(correct_random_record());
      if (is_last || (options_.fsync_interval != 0 && index % options_.fsync_interval == 0)) {
        SEAMFS_RETURN_IF_ERROR(save_records(index));
        if (!is_last) slow_down();
      }
    }
    return {};
  }

  // A record that exists proves that its writer had saved all earlier fsync intervals.
  Result<uint64_t> find_resume_index() {
    if (options_.fsync_interval == 0) return 0;
    RecordChecker checker(context_, *file_, file_index_);
    const int64_t size = file_->get_size();
    SEAMFS_RETURN_IF_ERROR(check_result(size, "fstat"));
    uint64_t present_index = 0;
    // The first rows may have shorter records if the stride changes.
    uint64_t absent_index = size / (options_.record_bytes * layout_.get_writer_count(file_index_)) +
                            2 + options_.rows_per_stride;
    while (present_index + 1 < absent_index) {
      const uint64_t index = (present_index + absent_index) / 2;
      const ByteRange range = layout_.get_record_range(writer_, index);
      const auto verifications = checker.read_records({&range, 1});
      SEAMFS_RETURN_IF_ERROR(verifications);
      (verifications->front().get_wrong_bytes() == 0 ? present_index : absent_index) = index;
    }
    return present_index - present_index % options_.fsync_interval;
  }

  [[nodiscard]] bool is_last_record(uint64_t index) const {
    if (options_.duration_seconds == 0) return index + 1 >= record_count_;
    return (index + 1) % layout_.get_batch_records() == 0 && get_wall_time_ns() >= get_end_time();
  }

  [[nodiscard]] uint64_t get_end_time() const {
    if (options_.duration_seconds == 0) return UINT64_MAX;
    return measurements_.start_time.get() + static_cast<uint64_t>(options_.duration_seconds * 1e9);
  }

  // A paced writer keeps to its schedule, and catches up after a stall.
  void wait_for_turn() const {
    if (options_.bytes_per_second == 0) return;
    const double interval_ns =
        1e9 * options_.record_bytes / (options_.bytes_per_second * layout_.get_share(writer_));
    const double phase = 1.0 * writer_ / options_.writer_count;
    sleep_until(begin_time_ + static_cast<uint64_t>((written_count_ + phase) * interval_ns));
  }

  // An unpaced slow writer idles in proportion to the time that its last fsync interval took,
  // but not beyond the end of a timed run.
  void slow_down() {
    if (options_.bytes_per_second != 0 || options_.speed_ratio == 1) return;
    const uint64_t busy_ns = get_wall_time_ns() - interval_begin_time_;
    const auto interval_ns = static_cast<uint64_t>(busy_ns / layout_.get_relative_speed(writer_));
    sleep_until(std::min(interval_begin_time_ + interval_ns, get_end_time()));
    interval_begin_time_ = get_wall_time_ns();
  }

  std::span<std::byte> generate_range(ByteRange range) {
    const std::span<std::byte> bytes(
        buffer_.data() + batch_.size() * layout_.get_max_record_bytes(), range.size());
    generate_bytes(layout_.get_file_key(file_index_), range.begin, bytes);
    return bytes;
  }

  Status write_file_header() {
    if (options_.file_header_bytes == 0) return {};
    return write_bytes(generate_range({0, options_.file_header_bytes}), 0);
  }

  // The bytes stay the same, so that a reader may verify the record at any time.
  Status correct_random_record() {
    const uint64_t interval = options_.correction_interval;
    if (interval == 0 || write_times_.size() % interval != 0) return {};
    const uint64_t index =
        mix_bits(mix_bits(options_.seed + writer_) + written_count_) % write_times_.size();
    return write_stamped_record(index, {write_times_[index], false});
  }

  Status write_record(uint64_t index, bool is_last) {
    const uint64_t time = get_wall_time_ns();
    if (options_.correction_interval != 0) write_times_.push_back(time);
    return write_stamped_record(index, {time, is_last});
  }

  Status write_stamped_record(uint64_t index, RecordStamp stamp) {
    const ByteRange range = layout_.get_record_range(writer_, index);
    const std::span<std::byte> bytes = generate_range(range);
    apply_stamp(stamp, bytes);
    const size_t split =
        options_.splits_writes && bytes.size() > kTraceHeaderBytes ? kTraceHeaderBytes : 0;
    if (split != 0) SEAMFS_RETURN_IF_ERROR(write_bytes(bytes.first(split), range.begin));
    if (options_.batches_writes) {
      batch_.push_back({bytes.data(), bytes.size(), range.begin});
      if (batch_.size() == kMaxBatchRecordCount) SEAMFS_RETURN_IF_ERROR(write_batch());
    } else {
      SEAMFS_RETURN_IF_ERROR(write_bytes(bytes.subspan(split), range.begin + split));
    }

    unsaved_bytes_ += range.size();
    written_end_ = std::max(written_end_, range.end);
    measurements_.written_records.add(1);
    if (written_count_ == 0) measurements_.first_write_ns.raise_to(total_write_ns_);
    if (++written_count_ == kLearningRecordCount) learned_statistics_ = storage_.get_statistics();
    return {};
  }

  Status write_bytes(std::span<const std::byte> bytes, uint64_t offset) {
    const uint64_t start_time = get_wall_time_ns();
    const ssize_t result = file_->write_bytes(bytes, offset);
    record_write_latency(start_time);
    if (result == std::ssize(bytes)) return {};
    const std::string call = fmt::format("write at offset={} length={}", offset, bytes.size());
    SEAMFS_RETURN_IF_ERROR(check_result(result, call));
    return make_error(EIO, "{} returned {}", call, result);
  }

  Status write_batch() {
    if (batch_.empty()) return {};
    const uint64_t start_time = get_wall_time_ns();
    SEAMFS_RETURN_IF_ERROR(check_result(file_->write_batch(batch_), "batch of writes"));
    record_write_latency(start_time);
    const auto worst = std::ranges::min(batch_, {}, &seamfs_write_request::result);
    batch_.clear();
    return check_result(worst.result, fmt::format("write at offset={}", worst.offset));
  }

  void record_write_latency(uint64_t start_time) {
    const uint64_t duration_ns = std::max(get_wall_time_ns(), start_time) - start_time;
    measurements_.write_latency.record_duration(duration_ns);
    if (written_count_ >= kLearningRecordCount) {
      measurements_.steady_write_latency.record_duration(duration_ns);
    }
    total_write_ns_ += duration_ns;
  }

  Status save_records(uint64_t record_count) {
    SEAMFS_RETURN_IF_ERROR(write_batch());
    if (options_.rewrites_header) SEAMFS_RETURN_IF_ERROR(write_file_header());
    const uint64_t start_time = get_wall_time_ns();
    SEAMFS_RETURN_IF_ERROR(check_result(file_->sync_data(), "fsync"));
    const uint64_t end_time = get_wall_time_ns();
    measurements_.fsync_latency.record_interval(start_time, end_time);
    measurements_.saved_bytes.add(unsaved_bytes_);
    measurements_.record_bytes(measurements_.saved_timeline, std::exchange(unsaved_bytes_, 0),
                               end_time);
    measurements_.last_writer_end_time.raise_to(end_time);
    context_.shared.file_ends[file_index_].raise_to(written_end_);
    if (options_.saved_log.empty()) return {};
    return update_saved_log(options_.saved_log, writer_, record_count);
  }

  void record_end() {
    measurements_.first_writer_end_time.lower_to(get_wall_time_ns());
    const auto statistics = storage_.get_statistics();
    if (!statistics || !learned_statistics_) return;
    measurements_.steady_records.add(written_count_ - kLearningRecordCount);
    measurements_.steady_lease_round_trips.add(statistics->lease_round_trips -
                                               learned_statistics_->lease_round_trips);
  }

  const SurveyContext& context_;
  const SurveyOptions& options_;
  const SurveyLayout& layout_;
  Measurements& measurements_;
  SurveyStorage& storage_;
  const uint32_t writer_;
  uint32_t file_index_;
  const uint64_t record_count_ = layout_.get_record_count(writer_);
  std::vector<std::byte> buffer_;
  std::vector<seamfs_write_request> batch_;  // The records in buffer_ that await their write.
  std::unique_ptr<SurveyFile> file_;
  std::vector<uint64_t> write_times_;  // By record index, for corrections.

  uint64_t begin_time_ = 0;
  uint64_t interval_begin_time_ = 0;
  uint64_t total_write_ns_ = 0;
  uint64_t written_count_ = 0;
  uint64_t written_end_ = 0;
  uint64_t unsaved_bytes_ = 0;
  std::optional<seamfs_statistics> learned_statistics_;
};

}  // namespace

std::unique_ptr<SurveyNode> create_writer(const SurveyContext& context, SurveyStorage& storage,
                                          uint32_t writer) {
  return std::make_unique<SurveyWriter>(context, storage, writer);
}

}  // namespace seamfs::bench
