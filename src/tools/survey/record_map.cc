#include "tools/survey/record_map.h"

#include <algorithm>
#include <bit>

#include "shared/common/arithmetic.h"

namespace seamfs {
namespace {

constexpr uint64_t kMaxCellCount = 128;
// A sample has a record of each writer, within these limits.
constexpr uint64_t kMinSampleRecords = 256;
constexpr uint64_t kMaxSampleRecords = 4096;
// The records that an update samples again.
constexpr uint64_t kIncompleteRecordBudget = 4096;
constexpr uint64_t kCompleteRecordBudget = 1024;

}  // namespace

Status RecordMap::update_cells(uint64_t size, bool has_holes) {
  const bool is_planned = layout_.record_count > 0;
  record_count_ = is_planned ? layout_.record_count : layout_.count_records_below(size);
  uint64_t scale = std::max<uint64_t>(1, divide_rounding_up(record_count_, kMaxCellCount));
  if (!is_planned) scale = std::bit_ceil(scale);  // So that it rarely changes.
  if (std::exchange(records_per_cell_, scale) != scale) cells_.clear();
  cells_.resize(divide_rounding_up(record_count_, records_per_cell_));

  std::vector<size_t> sampled_cells;
  for (size_t index = 0; index < cells_.size(); ++index) {
    const ByteRange records = get_records(index);
    if (layout_.get_record_offset(records.end) > size) {
      cells_[index] = {.symbol = layout_.get_record_offset(records.begin) < size ? '+' : '.'};
    } else if (!has_holes) {
      cells_[index].symbol = '#';
      cells_[index].sample_number = 1;
    } else if (cells_[index].sample_number == 0 || records.size() < records_per_cell_) {
      cells_[index] = {};
      SEAMFS_RETURN_IF_ERROR(sample_cell(index));
    } else {
      sampled_cells.push_back(index);
    }
  }
  std::ranges::sort(sampled_cells, {},
                    [this](size_t index) { return cells_[index].sample_number; });
  uint64_t complete_count = 0;
  uint64_t incomplete_count = 0;
  for (const size_t index : sampled_cells) {
    const bool is_complete = cells_[index].symbol == '#';
    uint64_t& count = is_complete ? complete_count : incomplete_count;
    if (count >= (is_complete ? kCompleteRecordBudget : kIncompleteRecordBudget)) continue;
    count += get_sample_length();
    SEAMFS_RETURN_IF_ERROR(sample_cell(index));
  }
  return {};
}

std::string RecordMap::format_cells() const {
  std::string text;
  for (const Cell& cell : cells_) text += cell.symbol;
  return text;
}

ByteRange RecordMap::get_records(size_t index) const {
  return {index * records_per_cell_, std::min(record_count_, (index + 1) * records_per_cell_)};
}

uint64_t RecordMap::get_sample_length() const {
  return std::clamp(layout_.writer_count, kMinSampleRecords, kMaxSampleRecords);
}

Status RecordMap::sample_cell(size_t index) {
  Cell& cell = cells_[index];
  const ByteRange records = get_records(index);
  const uint64_t length = std::min(get_sample_length(), records.size());
  if (cell.sample_number == 0) {
    cell.sample_begin = records.end - length;  // A writer that has stopped lacks these.
  } else if (cell.symbol == '#') {
    cell.sample_begin = records.begin + random_() % (records.size() - length + 1);
  }
  const ByteRange range{layout_.get_record_offset(cell.sample_begin),
                        layout_.get_record_offset(cell.sample_begin + length)};
  const auto saved_bytes = count_saved_bytes_(range);
  SEAMFS_RETURN_IF_ERROR(saved_bytes);
  cell.symbol = *saved_bytes == range.size() ? '#' : (*saved_bytes == 0 ? '.' : '+');
  cell.sample_number = ++sample_count_;
  return {};
}

}  // namespace seamfs
