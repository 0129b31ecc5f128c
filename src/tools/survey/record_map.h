#pragma once

#include <functional>
#include <random>
#include <vector>

#include "shared/common/survey_layout.h"

namespace seamfs {

// A map of a survey's records, from a bounded sample of each cell. A sample that lacks records is
// repeated until it has them. A complete one moves on, so ever more of the cell is checked.
class RecordMap {
 public:
  using SavedByteCounter = std::function<Result<uint64_t>(ByteRange)>;

  RecordMap(const SurveyLayout& layout, SavedByteCounter count_saved_bytes)
      : layout_(layout), count_saved_bytes_(std::move(count_saved_bytes)) {}

  // Samples the cells that `size` has newly passed, and a few of the others.
  Status update_cells(uint64_t size, bool has_holes);

  // '#': complete. '.': empty. '+': neither.
  [[nodiscard]] std::string format_cells() const;
  [[nodiscard]] uint64_t get_records_per_cell() const { return records_per_cell_; }

 private:
  struct Cell {
    char symbol = '.';
    uint64_t sample_number = 0;  // 0 until it has been sampled.
    uint64_t sample_begin = 0;
  };

  [[nodiscard]] ByteRange get_records(size_t index) const;
  [[nodiscard]] uint64_t get_sample_length() const;
  Status sample_cell(size_t index);

  SurveyLayout layout_;
  SavedByteCounter count_saved_bytes_;
  uint64_t record_count_ = 0;
  uint64_t records_per_cell_ = 1;
  std::vector<Cell> cells_;
  uint64_t sample_count_ = 0;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace seamfs
