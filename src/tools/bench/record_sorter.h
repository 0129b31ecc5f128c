#pragma once

#include "tools/bench/record_checker.h"

namespace seamfs::bench {

// Verifies rows of a running survey, and writes each record to a second file that is ordered by
// writer. A sorted record keeps its stamp, and its other bytes depend on its new offset.
class RecordSorter {
 public:
  // Takes every `row_step`th row, from `first_row` on.
  RecordSorter(const SurveyContext& context, SurveyFile& source, SurveyFile& destination,
               uint64_t first_row, uint64_t row_step)
      : context_(context),
        source_(source),
        destination_(destination),
        first_row_(first_row),
        row_step_(row_step) {}

  // Saves the sorted records after each row.
  [[nodiscard]] Status sort_rows() const;
  [[nodiscard]] Status verify_sorted_rows() const;

 private:
  using GetRange = ByteRange (RecordSorter::*)(uint32_t writer, uint64_t row) const;

  [[nodiscard]] bool has_row(uint64_t row) const;
  [[nodiscard]] ByteRange get_source_range(uint32_t writer, uint64_t row) const;
  [[nodiscard]] ByteRange get_sorted_range(uint32_t writer, uint64_t row) const;
  [[nodiscard]] std::vector<ByteRange> list_batch(GetRange get_range, uint32_t first_writer,
                                                  uint64_t row) const;
  // Returns at least the first record, unless the run is aborted.
  [[nodiscard]] Result<std::vector<Verification>> wait_for_records(
      RecordChecker& checker, std::span<const ByteRange> ranges) const;
  [[nodiscard]] Status write_record(ByteRange range, RecordStamp stamp,
                                    std::span<std::byte> buffer) const;

  const SurveyContext& context_;
  SurveyFile& source_;
  SurveyFile& destination_;
  uint64_t first_row_;
  uint64_t row_step_;
};

}  // namespace seamfs::bench
