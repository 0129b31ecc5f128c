#pragma once

#include "tools/inspect/file_writers.h"
#include "tools/survey/index_sampler.h"

namespace seamfs {

struct StalledSlot {
  uint64_t slot = 0;
  wire::WriterStatus writer;  // Its session is 0 if the node is unknown.
  std::optional<uint64_t> last_record;
};

struct SlotStates {
  uint64_t writing_count = 0;
  uint64_t finished_count = 0;  // Their last planned record is saved.
  uint64_t closed_count = 0;
  std::set<uint64_t> unstarted_slots;
  std::vector<StalledSlot> stalled_slots;  // The dead ones first.
};

// Returns the slots whose state the manager's reports do not settle.
std::set<uint64_t> list_tail_slots(const SurveyLayout& layout, const FileWriters& writers);

// Combines the manager's reports with the index, which also has the writers that the manager has
// forgotten or never heard of. `is_growing`: bytes were saved in the last seconds.
SlotStates assess_slots(const SurveyLayout& layout, const FileWriters& writers,
                        const IndexSample& sample, bool is_growing);

}  // namespace seamfs
