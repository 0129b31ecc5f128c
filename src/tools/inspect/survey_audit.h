#pragma once

#include <map>
#include <string>
#include <vector>

#include "shared/common/survey_layout.h"

namespace seamfs {

struct PartialRecord {
  uint64_t index = 0;
  uint64_t missing_bytes = 0;

  bool operator==(const PartialRecord&) const = default;
};

struct WriterDeficit {
  uint64_t incomplete_record_count = 0;
  uint64_t first_incomplete_record = 0;

  bool operator==(const WriterDeficit&) const = default;
};

struct SurveyReport {
  uint64_t missing_header_bytes = 0;
  uint64_t missing_record_count = 0;
  uint64_t partial_record_count = 0;
  std::vector<ByteRange> missing_records;  // Ranges of record indices.
  std::vector<PartialRecord> partial_records;
  bool are_lists_truncated = false;
  std::map<uint64_t, WriterDeficit> deficit_by_writer;
  uint64_t records_per_cell = 1;
  // One cell for each records_per_cell records. '#': all are complete. '.': none is. '+': some are.
  std::string map;
  bool is_complete = false;  // A survey without records is not.
};

// Finds the incomplete records of a survey in one pass over its extents, in memory that does not
// depend on the size of the file.
class SurveyAudit {
 public:
  // Each of the report's two lists gets at most `max_list_length` entries.
  SurveyAudit(const SurveyLayout& layout, size_t max_list_length);

  // Extents must be ascending and disjoint.
  void add_extent(ByteRange extent);
  SurveyReport finish();

 private:
  void add_gap(ByteRange gap);
  void add_missing_records(ByteRange indices);
  void add_partial_record(uint64_t index, uint64_t missing_bytes);
  void count_incomplete_records(ByteRange indices);

  SurveyLayout layout_;
  size_t max_list_length_;
  uint64_t position_ = 0;
  uint64_t last_partial_index_ = UINT64_MAX;
  std::vector<uint64_t> incomplete_count_by_cell_;
  SurveyReport report_;
};

}  // namespace seamfs
