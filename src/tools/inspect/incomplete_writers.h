#pragma once

#include <set>

#include "tools/inspect/inspected_file.h"
#include "tools/inspect/survey_audit.h"

namespace seamfs {

// The slots that lack records.
struct IncompleteWriters {
  struct Writer {
    uint64_t slot = 0;
    WriterDeficit deficit;
    std::optional<std::string> node_name;  // Of the last write before the first incomplete record.
    wire::WriterStatus::State state = wire::WriterStatus::CLOSED;
  };

  std::vector<Writer> behind;
  std::set<uint64_t> running_slots;  // They lack only records that their writers have yet to reach.
  std::set<uint64_t> unstarted_slots;  // They have no record, and others are running.
};

// `may_be_damaged`: `report` may count records as incomplete that the index has.
Result<IncompleteWriters> classify_incomplete_writers(const std::filesystem::path& cluster_file,
                                                      const InspectedFile& file,
                                                      const SurveyLayout& layout,
                                                      const SurveyReport& report,
                                                      bool may_be_damaged);

}  // namespace seamfs
