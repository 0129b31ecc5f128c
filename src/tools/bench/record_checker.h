#pragma once

#include "shared/common/buffer.h"
#include "tools/bench/record_data.h"
#include "tools/bench/survey_context.h"
#include "tools/bench/survey_storage.h"

namespace seamfs::bench {

// Reads and verifies the records of one file, for one thread. Every buffer is poisoned before its
// read and every length is checked, so a read that does nothing cannot pass.
class RecordChecker {
 public:
  RecordChecker(const SurveyContext& context, SurveyFile& file, uint32_t file_index)
      : context_(context), file_(file), file_index_(file_index) {}

  // Reads each range with a request of its own. A range that timed out, and those after it, have
  // no entry in the result.
  Result<std::vector<Verification>> read_records(std::span<const ByteRange> ranges,
                                                 std::optional<uint32_t> wait_timeout_ms = {});
  // Reads adjacent ranges with one request.
  Result<std::vector<Verification>> read_adjacent_records(std::span<const ByteRange> ranges);
  Status verify_file_header();

  // Adds the final verdict on a record to the measurements.
  void count_record(ByteRange range, const Verification& verification) const;
  // Returns `size` poisoned bytes. The first call allocates enough for a whole batch.
  std::span<std::byte> reserve_buffer(size_t size);

 private:
  // Returns how many requests completed. The bytes that a short read left out become zeros.
  Result<size_t> read_requests(std::span<seamfs_read_request> requests,
                               std::optional<uint32_t> wait_timeout_ms);
  // Poisons each record for the next read while it is in the CPU cache.
  std::vector<Verification> verify_and_poison_buffer(std::span<const ByteRange> ranges);
  void count_bytes(ByteRange range, const Verification& verification) const;

  const SurveyContext& context_;
  SurveyFile& file_;
  uint32_t file_index_;
  Buffer buffer_;
  std::vector<ByteRange> unread_ranges_;  // File bytes that the last short reads left out.
};

}  // namespace seamfs::bench
