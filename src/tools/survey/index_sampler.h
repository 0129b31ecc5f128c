#pragma once

#include <map>
#include <set>

#include "tools/inspect/inspected_file.h"
#include "tools/survey/record_map.h"

namespace seamfs {

// The last saved record of a slot.
struct SlotTail {
  uint64_t record = 0;
  SessionId session = 0;
  uint64_t file_saved_bytes = 0;  // When it was found.
};

// What the storage servers have of a survey.
struct IndexSample {
  TimePoint time;
  uint64_t size = 0;
  uint64_t saved_bytes = 0;
  uint64_t saved_header_bytes = 0;
  bool is_sealed = false;
  bool is_deleted = false;
  bool has_accepted_loss = false;
  std::string map;
  uint64_t records_per_cell = 1;
  std::map<uint64_t, SlotTail> tails;  // By slot, for the requested slots that have a record.
};

// Its calls block while servers are unavailable. Not thread-safe.
class IndexSampler {
 public:
  IndexSampler(const InspectedFile& file, const SurveyLayout& layout);

  Result<IndexSample> take_sample(const std::set<uint64_t>& tail_slots);

 private:
  using Slots = std::vector<uint64_t>;  // Ascending.

  Status update_tails(const std::set<uint64_t>& tail_slots);
  // Finds the slots' last records by bisection of `rows`, beginning at `row`.
  Status search_tails(const Slots& slots, ByteRange rows, uint64_t row);
  // Records the tails of the slots that have a record in `row`, and returns those slots.
  Result<Slots> probe_row(const Slots& slots, uint64_t row);

  const InspectedFile& file_;
  SurveyLayout layout_;
  RecordMap map_;
  IndexSample sample_;
  std::map<uint64_t, uint64_t> empty_slots_;  // With the file's saved bytes at their search.
};

}  // namespace seamfs
