#pragma once

#include <string>
#include <string_view>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// The extended attribute that holds format_survey_layout().
inline constexpr std::string_view kSurveyAttributeName = "user.seamfs.survey";
inline constexpr uint64_t kMaxSurveyWriterCount = 1'000'000;

// Record i begins at header_bytes + i * record_bytes and belongs to writer i % writer_count.
struct SurveyLayout {
  uint64_t header_bytes = 0;
  uint64_t record_bytes = 0;
  uint64_t writer_count = 1;
  uint64_t record_count = 0;  // 0 if it is not planned.

  [[nodiscard]] uint64_t get_record_offset(uint64_t index) const {
    return header_bytes + index * record_bytes;
  }
  [[nodiscard]] ByteRange get_record_range(uint64_t index) const {
    return {get_record_offset(index), get_record_offset(index + 1)};
  }
  // Counts the records that begin below `offset`.
  [[nodiscard]] uint64_t count_records_below(uint64_t offset) const {
    return offset > header_bytes ? (offset - header_bytes - 1) / record_bytes + 1 : 0;
  }
  bool operator==(const SurveyLayout&) const = default;
};

// Fails with EINVAL if a value is out of range, or the records exceed the file size limit.
Status check_survey_layout(const SurveyLayout& layout);

// Returns "record_size=47008 header_size=3600 writers=400 records=1000000", without `records` if
// record_count is 0.
std::string format_survey_layout(const SurveyLayout& layout);

// Accepts the pairs in any order and ignores unknown keys. Only record_size is required. Fails with
// EINVAL unless the result passes check_survey_layout().
Result<SurveyLayout> parse_survey_layout(std::string_view value);

}  // namespace seamfs
