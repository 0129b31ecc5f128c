#include "tools/bench/record_sorter.h"

namespace seamfs::bench {
namespace {

constexpr uint32_t kSortedFileIndex = 1;
constexpr uint32_t kWaitTimeoutMs = 1000;

}  // namespace

Status RecordSorter::sort_rows() const {
  RecordChecker checker(context_, source_, 0);
  std::vector<std::byte> buffer(context_.options.record_bytes);
  for (uint64_t row = first_row_; has_row(row); row += row_step_) {
    uint32_t writer = 0;
    while (writer < context_.options.writer_count && has_row(row)) {
      const auto ranges = list_batch(&RecordSorter::get_source_range, writer, row);
      const auto verifications = wait_for_records(checker, ranges);
      SEAMFS_RETURN_IF_ERROR(verifications);
      for (size_t index = 0; index < verifications->size(); ++index) {
        const Verification& verification = (*verifications)[index];
        checker.count_record(ranges[index], verification);
        SEAMFS_RETURN_IF_ERROR(write_record(get_sorted_range(writer++, row),
                                            verification.stamp.value_or(RecordStamp()), buffer));
      }
    }
    SEAMFS_RETURN_IF_ERROR(check_result(destination_.sync_data(), "fsync of the sorted file"));
    context_.shared.measurements.sorted_bytes.add(writer * buffer.size());
    if (row == 0 && has_row(row)) SEAMFS_RETURN_IF_ERROR(checker.verify_file_header());
  }
  return {};
}

Status RecordSorter::verify_sorted_rows() const {
  RecordChecker checker(context_, destination_, kSortedFileIndex);
  for (uint64_t row = first_row_; has_row(row); row += row_step_) {
    for (uint32_t writer = 0; writer < context_.options.writer_count;) {
      const auto verifications =
          checker.read_records(list_batch(&RecordSorter::get_sorted_range, writer, row));
      SEAMFS_RETURN_IF_ERROR(verifications);
      for (const Verification& verification : *verifications) {
        const ByteRange range = get_sorted_range(writer++, row);
        if (verification.get_wrong_bytes() == 0) continue;
        context_.shared.measurements.wrong_bytes.add(verification.get_wrong_bytes());
        context_.print_problem(fmt::format("wrong data: file={} offset={} length={}",
                                           context_.layout.get_sorted_file_name(), range.begin,
                                           range.size()));
      }
    }
  }
  return {};
}

bool RecordSorter::has_row(uint64_t row) const {
  return row < context_.layout.get_record_count(0) && !context_.shared.is_aborted;
}

ByteRange RecordSorter::get_source_range(uint32_t writer, uint64_t row) const {
  return context_.layout.get_record_range(writer, row);
}

ByteRange RecordSorter::get_sorted_range(uint32_t writer, uint64_t row) const {
  const uint64_t slot = writer * context_.layout.get_record_count(0) + row;
  return {slot * context_.options.record_bytes, (slot + 1) * context_.options.record_bytes};
}

std::vector<ByteRange> RecordSorter::list_batch(GetRange get_range, uint32_t first_writer,
                                                uint64_t row) const {
  std::vector<ByteRange> ranges(
      std::min(context_.layout.get_batch_records(), context_.options.writer_count - first_writer));
  for (ByteRange& range : ranges) range = (this->*get_range)(first_writer++, row);
  return ranges;
}

Result<std::vector<Verification>> RecordSorter::wait_for_records(
    RecordChecker& checker, std::span<const ByteRange> ranges) const {
  const SurveyOptions& options = context_.options;
  const bool is_polling = options.is_polling || !options.mount_points.empty();
  const auto is_incomplete = [is_polling](const Verification& verification) {
    return is_polling && verification.missing_bytes > 0 && verification.corrupt_bytes == 0;
  };
  const auto deadline = get_wall_time_ns() + static_cast<uint64_t>(options.timeout_seconds * 1e9);
  while (true) {
    auto verifications =
        is_polling ? checker.read_records(ranges) : checker.read_records(ranges, kWaitTimeoutMs);
    SEAMFS_RETURN_IF_ERROR(verifications);
    verifications->erase(std::ranges::find_if(*verifications, is_incomplete), verifications->end());
    if (!verifications->empty() || context_.shared.is_aborted) return verifications;
    const uint64_t now = get_wall_time_ns();
    if (now > deadline) {
      return make_error(ETIMEDOUT, "the record at offset={} is incomplete after {} s",
                        ranges.front().begin, options.timeout_seconds);
    }
    if (is_polling) sleep_until(now + static_cast<uint64_t>(options.poll_interval_ms * 1e6));
  }
}

Status RecordSorter::write_record(ByteRange range, RecordStamp stamp,
                                  std::span<std::byte> buffer) const {
  generate_bytes(context_.layout.get_file_key(kSortedFileIndex), range.begin, buffer);
  apply_stamp(stamp, buffer);
  const ssize_t result = destination_.write_bytes(buffer, range.begin);
  if (result == std::ssize(buffer)) return {};
  const std::string call = fmt::format("write to the sorted file at offset={}", range.begin);
  SEAMFS_RETURN_IF_ERROR(check_result(result, call));
  return make_error(EIO, "{} returned {}", call, result);
}

}  // namespace seamfs::bench
