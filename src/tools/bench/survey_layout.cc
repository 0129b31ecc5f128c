#include "tools/bench/survey_layout.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "shared/common/arithmetic.h"
#include "tools/bench/record_data.h"

namespace seamfs::bench {

SurveyLayout::SurveyLayout(const SurveyOptions& options) : options_(options) {
  for (uint32_t writer = 0; writer < options.writer_count; ++writer) {
    total_speed_ += get_relative_speed(writer);
  }
  channel_slots_.resize(size_t{options.writer_count} * options.channel_count);
  std::iota(channel_slots_.begin(), channel_slots_.end(), 0);
  if (options.channel_count == 1) return;
  std::ranges::sort(channel_slots_, {},
                    [&](uint32_t slot) { return mix_bits(options.seed + slot); });
  for (auto first = channel_slots_.begin(); first != channel_slots_.end();
       first += options.channel_count) {
    std::sort(first, first + options.channel_count);
  }
}

std::string SurveyLayout::get_file_name(uint32_t file_index) const {
  return options_.file_count == 1 ? options_.file_name
                                  : fmt::format("{}.{}", options_.file_name, file_index);
}

uint64_t SurveyLayout::get_file_key(uint32_t file_index) const {
  return mix_bits(mix_bits(options_.seed) + file_index);
}

uint32_t SurveyLayout::get_writer_count(uint32_t file_index) const {
  if (options_.is_file_per_shot) return options_.writer_count;
  return divide_rounding_up(options_.writer_count - file_index, options_.file_count);
}

uint64_t SurveyLayout::get_slot_offset(uint32_t file_index, uint64_t slot) const {
  if (options_.rows_per_stride != 0) {
    // The periods have 8, 6, 10, 7 and 9 eighths of the record size, in turn.
    constexpr std::array<uint64_t, 6> kEighthSums{0, 8, 14, 24, 31, 40};
    const uint64_t period_slot_count =
        options_.rows_per_stride * get_writer_count(file_index) * options_.channel_count;
    const uint64_t period = slot / period_slot_count;
    const uint64_t phase = period % 5;
    const uint64_t eighth_count =
        (period / 5 * kEighthSums[5] + kEighthSums.at(phase)) * period_slot_count +
        slot % period_slot_count * (kEighthSums.at(phase + 1) - kEighthSums.at(phase));
    return options_.file_header_bytes + eighth_count * options_.record_bytes / 8;
  }
  const uint64_t offset = options_.file_header_bytes + slot * options_.record_bytes;
  if (!options_.has_random_sizes || slot == 0) return offset;
  // Moving each boundary at random keeps the offset computable without a table.
  const uint64_t max_shift = options_.record_bytes * 7 / 16;
  return offset - max_shift + mix_bits(~get_file_key(file_index) + slot) % (2 * max_shift + 1);
}

ByteRange SurveyLayout::get_slot_range(uint32_t file_index, uint64_t slot) const {
  return {get_slot_offset(file_index, slot), get_slot_offset(file_index, slot + 1)};
}

// A writer misses the first quarter of each cycle. One write in four, at random, then fills it.
uint64_t SurveyLayout::reorder_backlog(uint32_t writer, uint64_t record_index) const {
  const uint64_t index_in_cycle = record_index % (4 * options_.backlog_rows);
  const uint64_t cycle_begin = record_index - index_in_cycle;
  const uint64_t late_count = index_in_cycle / 4;
  const uint64_t position = record_index % 4;
  const uint64_t late_position = mix_bits(mix_bits(options_.seed + writer) + record_index / 4) % 4;
  if (position == late_position) return cycle_begin + late_count;
  return cycle_begin + options_.backlog_rows + 3 * late_count + position -
         (position > late_position ? 1 : 0);
}

// In each of a cycle's periods another block of writers is absent, and the rows omit their slots.
uint64_t SurveyLayout::get_slot_in_changing_crew(uint32_t writer, uint64_t record_index) const {
  constexpr uint64_t kPeriodCount = 8;
  const uint64_t writer_count = options_.writer_count;
  const uint64_t row_count = options_.rows_per_crew;
  const uint64_t cycle = record_index / row_count / (kPeriodCount - 1);
  const auto get_block_begin = [&](uint64_t period) {
    const uint64_t shift =
        period % kPeriodCount == 0
            ? 0
            : mix_bits(options_.seed + cycle * kPeriodCount + period) % writer_count;
    return (period * writer_count + shift) / kPeriodCount;
  };
  uint64_t period = record_index / row_count % (kPeriodCount - 1);
  if (writer < get_block_begin(period + 1)) ++period;
  const uint64_t block_begin = get_block_begin(period);
  const uint64_t absent_count = get_block_begin(period + 1) - block_begin;
  const uint64_t first_slot =
      ((cycle * (kPeriodCount - 1) + period) * writer_count - block_begin) * row_count;
  return first_slot + record_index % row_count * (writer_count - absent_count) + writer -
         (writer >= block_begin ? absent_count : 0);
}

ByteRange SurveyLayout::get_record_range(uint32_t writer, uint64_t record_index) const {
  if (options_.backlog_rows != 0) record_index = reorder_backlog(writer, record_index);
  if (options_.rows_per_crew != 0) {
    return get_slot_range(0, get_slot_in_changing_crew(writer, record_index));
  }
  const uint32_t file_index = get_file_index(writer);
  const uint64_t row = record_index / options_.channel_count;
  const uint64_t row_slot_count = uint64_t{get_writer_count(file_index)} * options_.channel_count;
  const uint64_t first_channel =
      uint64_t{writer / get_concurrent_file_count()} * options_.channel_count;
  const uint64_t rotation =
      options_.has_random_slots ? mix_bits(options_.seed ^ row) % row_slot_count : 0;
  const uint64_t slot =
      channel_slots_[first_channel + record_index % options_.channel_count] + rotation;
  return get_slot_range(file_index, row * row_slot_count + slot % row_slot_count);
}

uint64_t SurveyLayout::get_max_record_bytes() const {
  return options_.record_bytes *
         (options_.has_random_sizes || options_.rows_per_stride != 0 ? 2 : 1);
}

double SurveyLayout::get_relative_speed(uint32_t writer) const {
  return std::pow(options_.speed_ratio, -1.0 * writer / std::max(options_.writer_count - 1, 1U));
}

uint64_t SurveyLayout::get_record_count(uint32_t writer) const {
  if (options_.duration_seconds > 0) return UINT64_MAX;
  const uint32_t shot_count = options_.is_file_per_shot ? options_.file_count : 1;
  return std::ceil(get_share(writer) * options_.total_bytes / shot_count / options_.record_bytes -
                   1e-9);
}

uint32_t SurveyLayout::get_batch_records() const {
  if (options_.batch_records != 0) return options_.batch_records;
  return std::clamp<uint64_t>(2 * kMiB / options_.record_bytes, 1, 32);
}

}  // namespace seamfs::bench
