#include "tools/inspect/survey_audit.h"

#include "shared/common/arithmetic.h"

namespace seamfs {
namespace {

constexpr uint64_t kMaxCellCount = 256;

}  // namespace

SurveyAudit::SurveyAudit(const SurveyLayout& layout, size_t max_list_length)
    : layout_(layout), max_list_length_(max_list_length) {
  report_.records_per_cell =
      std::max<uint64_t>(1, divide_rounding_up(layout.record_count, kMaxCellCount));
  incomplete_count_by_cell_.resize(
      divide_rounding_up(layout.record_count, report_.records_per_cell));
}

void SurveyAudit::add_extent(ByteRange extent) {
  add_gap({position_, extent.begin});
  position_ = extent.end;
}

SurveyReport SurveyAudit::finish() {
  add_gap({position_, UINT64_MAX});
  for (size_t cell = 0; cell < incomplete_count_by_cell_.size(); ++cell) {
    const uint64_t cell_records =
        std::min(report_.records_per_cell, layout_.record_count - cell * report_.records_per_cell);
    const uint64_t incomplete_count = incomplete_count_by_cell_[cell];
    report_.map += incomplete_count == 0 ? '#' : (incomplete_count == cell_records ? '.' : '+');
  }
  report_.is_complete = layout_.record_count > 0 && report_.missing_header_bytes == 0 &&
                        report_.deficit_by_writer.empty();
  return std::move(report_);
}

void SurveyAudit::add_gap(ByteRange gap) {
  report_.missing_header_bytes += gap.intersect({0, layout_.header_bytes}).size();
  gap = gap.intersect({layout_.header_bytes, layout_.get_record_offset(layout_.record_count)});
  while (!gap.empty()) {
    const uint64_t index = (gap.begin - layout_.header_bytes) / layout_.record_bytes;
    const uint64_t whole_count =
        gap.begin == layout_.get_record_offset(index) ? gap.size() / layout_.record_bytes : 0;
    const uint64_t end = layout_.get_record_offset(index + std::max<uint64_t>(whole_count, 1));
    if (whole_count > 0) {
      add_missing_records({index, index + whole_count});
    } else {
      add_partial_record(index, std::min(gap.end, end) - gap.begin);
    }
    gap.begin = end;
  }
}

void SurveyAudit::add_missing_records(ByteRange indices) {
  report_.missing_record_count += indices.size();
  count_incomplete_records(indices);
  if (report_.missing_records.size() < max_list_length_) {
    report_.missing_records.push_back(indices);
  } else {
    report_.are_lists_truncated = true;
  }
}

void SurveyAudit::add_partial_record(uint64_t index, uint64_t missing_bytes) {
  if (index != last_partial_index_) {
    last_partial_index_ = index;
    ++report_.partial_record_count;
    count_incomplete_records({index, index + 1});
  }
  auto& records = report_.partial_records;
  if (!records.empty() && records.back().index == index) {
    records.back().missing_bytes += missing_bytes;
  } else if (records.size() < max_list_length_) {
    records.push_back({index, missing_bytes});
  } else {
    report_.are_lists_truncated = true;
  }
}

void SurveyAudit::count_incomplete_records(ByteRange indices) {
  const uint64_t first_round_end = std::min(indices.end, indices.begin + layout_.writer_count);
  for (uint64_t index = indices.begin; index < first_round_end; ++index) {
    WriterDeficit& deficit =
        report_.deficit_by_writer.try_emplace(index % layout_.writer_count, 0, index).first->second;
    deficit.incomplete_record_count +=
        divide_rounding_up(indices.end - index, layout_.writer_count);
  }
  const uint64_t cell_records = report_.records_per_cell;
  for (uint64_t cell = indices.begin / cell_records; cell * cell_records < indices.end; ++cell) {
    incomplete_count_by_cell_[cell] +=
        indices.intersect({cell * cell_records, (cell + 1) * cell_records}).size();
  }
}

}  // namespace seamfs
