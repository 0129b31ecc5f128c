#pragma once

#include "tools/bench/survey_options.h"

namespace seamfs::bench {

// Says where each record belongs and how many each writer has. Writer w writes to file
// w % file_count, and the writers of a file take its slots in turn. With a file per shot, every
// writer begins with file 0, and all files have the same slots.
class SurveyLayout {
 public:
  explicit SurveyLayout(const SurveyOptions& options);

  [[nodiscard]] uint32_t get_file_index(uint32_t writer) const {
    return writer % get_concurrent_file_count();
  }
  [[nodiscard]] std::string get_file_name(uint32_t file_index) const;
  [[nodiscard]] std::string get_sorted_file_name() const { return options_.file_name + ".sorted"; }
  [[nodiscard]] uint64_t get_file_key(uint32_t file_index) const;
  [[nodiscard]] uint32_t get_writer_count(uint32_t file_index) const;
  [[nodiscard]] ByteRange get_slot_range(uint32_t file_index, uint64_t slot) const;
  // `record_index` counts in the order of writing.
  [[nodiscard]] ByteRange get_record_range(uint32_t writer, uint64_t record_index) const;
  [[nodiscard]] uint64_t get_max_record_bytes() const;

  // Returns the writer's speed relative to the fastest, in (0, 1].
  [[nodiscard]] double get_relative_speed(uint32_t writer) const;
  // Returns the writer's fraction of all records.
  [[nodiscard]] double get_share(uint32_t writer) const {
    return get_relative_speed(writer) / total_speed_;
  }
  // Counts per file. Returns UINT64_MAX in a timed run, where a writer marks its last record.
  [[nodiscard]] uint64_t get_record_count(uint32_t writer) const;
  // No batch of reads crosses a multiple of this record index, and a timed run ends at one.
  [[nodiscard]] uint32_t get_batch_records() const;

 private:
  [[nodiscard]] uint32_t get_concurrent_file_count() const {
    return options_.is_file_per_shot ? 1 : options_.file_count;
  }
  [[nodiscard]] uint64_t get_slot_offset(uint32_t file_index, uint64_t slot) const;
  [[nodiscard]] uint64_t reorder_backlog(uint32_t writer, uint64_t record_index) const;
  [[nodiscard]] uint64_t get_slot_in_changing_crew(uint32_t writer, uint64_t record_index) const;

  SurveyOptions options_;
  double total_speed_ = 0;
  std::vector<uint32_t> channel_slots_;  // A permutation of a row, by writer and channel.
};

}  // namespace seamfs::bench
