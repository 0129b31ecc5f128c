#include "tools/bench/record_checker.h"

#include <cstring>

namespace seamfs::bench {
namespace {

void poison_bytes(std::span<std::byte> bytes) { std::memset(bytes.data(), 0xa5, bytes.size()); }

size_t get_total_size(std::span<const ByteRange> ranges) {
  size_t size = 0;
  for (const ByteRange range : ranges) size += range.size();
  return size;
}

// Counts unread bytes as missing also where zero is the expected value.
void add_unread_bytes(ByteRange range, std::span<const ByteRange> unread_ranges,
                      Verification& verification) {
  for (const ByteRange unread : unread_ranges) {
    verification.missing_bytes =
        std::max(verification.missing_bytes, range.intersect(unread).size());
  }
}

}  // namespace

Result<std::vector<Verification>> RecordChecker::read_records(
    std::span<const ByteRange> ranges, std::optional<uint32_t> wait_timeout_ms) {
  const std::span<std::byte> buffer = reserve_buffer(get_total_size(ranges));
  std::byte* position = buffer.data();
  std::vector<seamfs_read_request> requests;
  requests.reserve(ranges.size());
  for (const ByteRange range : ranges) {
    requests.push_back({position, range.size(), range.begin, -EIO});
    position += range.size();
  }
  const auto count = read_requests(requests, wait_timeout_ms);
  SEAMFS_RETURN_IF_ERROR(count);
  const size_t completed_size = get_total_size(ranges.first(*count));
  poison_bytes(buffer.subspan(completed_size));
  return verify_and_poison_buffer(ranges.first(*count));
}

Result<std::vector<Verification>> RecordChecker::read_adjacent_records(
    std::span<const ByteRange> ranges) {
  const std::span<std::byte> bytes = reserve_buffer(get_total_size(ranges));
  seamfs_read_request request{bytes.data(), bytes.size(), ranges.front().begin, -EIO};
  SEAMFS_RETURN_IF_ERROR(read_requests({&request, 1}, std::nullopt));
  return verify_and_poison_buffer(ranges);
}

Status RecordChecker::verify_file_header() {
  const ByteRange range{0, context_.options.file_header_bytes};
  if (range.empty()) return {};
  const std::span<std::byte> bytes = reserve_buffer(range.size());
  seamfs_read_request request{bytes.data(), bytes.size(), 0, -EIO};
  SEAMFS_RETURN_IF_ERROR(read_requests({&request, 1}, std::nullopt));
  Verification verification = verify_bytes(context_.layout.get_file_key(file_index_), 0, bytes);
  poison_bytes(bytes);
  add_unread_bytes(range, unread_ranges_, verification);
  count_bytes(range, verification);
  return {};
}

void RecordChecker::count_record(ByteRange range, const Verification& verification) const {
  Measurements& measurements = context_.shared.measurements;
  measurements.verified_records.add(1);
  if (verification.stamp)
    measurements.stamp_digest.add(mix_bits(verification.stamp->write_time_ns));
  count_bytes(range, verification);
}

std::span<std::byte> RecordChecker::reserve_buffer(size_t size) {
  if (buffer_.size() < size) {
    const SurveyLayout& layout = context_.layout;
    const uint64_t record_count = context_.options.serial_order ? 1 : layout.get_batch_records();
    buffer_ = Buffer::allocate(std::max(size, record_count * layout.get_max_record_bytes()));
    poison_bytes(buffer_.get_mutable_bytes());
  }
  return buffer_.get_mutable_bytes().first(size);
}

Result<size_t> RecordChecker::read_requests(std::span<seamfs_read_request> requests,
                                            std::optional<uint32_t> wait_timeout_ms) {
  file_.read_batch(requests, wait_timeout_ms);
  unread_ranges_.clear();
  size_t count = 0;
  for (const auto& [buffer, length, offset, result] : requests) {
    if (wait_timeout_ms && result == -ETIMEDOUT) break;
    if (result < 0 || static_cast<size_t>(result) > length) {
      return make_error(EIO, "read at offset={} length={} returned {}", offset, length,
                        result < 0 ? std::strerror(-result) : std::to_string(result));
    }
    if (static_cast<size_t>(result) < length) {
      std::memset(static_cast<std::byte*>(buffer) + result, 0, length - result);
      unread_ranges_.push_back({offset + result, offset + length});
    }
    ++count;
  }
  return count;
}

std::vector<Verification> RecordChecker::verify_and_poison_buffer(
    std::span<const ByteRange> ranges) {
  const uint64_t key = context_.layout.get_file_key(file_index_);
  std::vector<Verification> verifications;
  verifications.reserve(ranges.size());
  std::byte* position = buffer_.get_mutable_bytes().data();
  for (const ByteRange range : ranges) {
    verifications.push_back(verify_record(key, range.begin, {position, range.size()}));
    add_unread_bytes(range, unread_ranges_, verifications.back());
    poison_bytes({position, range.size()});
    position += range.size();
  }
  return verifications;
}

void RecordChecker::count_bytes(ByteRange range, const Verification& verification) const {
  Measurements& measurements = context_.shared.measurements;
  measurements.verified_bytes.add(range.size());
  measurements.record_bytes(measurements.verified_timeline, range.size(), get_wall_time_ns());
  context_.shared.file_ends[file_index_].raise_to(range.end);
  if (verification.get_wrong_bytes() == 0) return;
  measurements.wrong_bytes.add(verification.get_wrong_bytes());
  context_.print_problem(
      fmt::format("wrong data: file={} offset={} length={} missing={} corrupt={}",
                  context_.layout.get_file_name(file_index_), range.begin, range.size(),
                  verification.missing_bytes, verification.corrupt_bytes));
}

}  // namespace seamfs::bench
