#pragma once

#include "tools/survey/slot_states.h"

namespace seamfs {

// One screen of `seamfs survey watch`.
struct WatchReport {
  std::string path;
  SurveyLayout layout;
  IndexSample sample;
  SlotStates slots;
  double bytes_per_second = 0;        // Of the last seconds.
  double mean_bytes_per_second = 0;   // Of a longer time, for the remaining time.
  std::vector<std::string> problems;  // Other than stalled writers.

  [[nodiscard]] uint64_t count_saved_records() const;
  // True if the file is sealed, or has exactly the header and the planned records.
  [[nodiscard]] bool is_finished() const;
  // True if no writer has the file open, and it does not grow.
  [[nodiscard]] bool is_idle() const { return slots.writing_count == 0 && bytes_per_second == 0; }
  [[nodiscard]] bool needs_attention() const {
    return !problems.empty() || !slots.stalled_slots.empty();
  }
};

// Adds the problems that the sample shows. A file with all its records has no stalled writers.
void assess_file(WatchReport& report);

// Lists as many stalled writers as fit in `max_line_count` lines.
std::string format_watch_text(const WatchReport& report, size_t max_line_count, bool has_colors);
// Returns one line.
std::string format_watch_json(const WatchReport& report);

}  // namespace seamfs
