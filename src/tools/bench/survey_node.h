#pragma once

#include "tools/bench/survey_context.h"
#include "tools/bench/survey_storage.h"

namespace seamfs::bench {

// A writer or a reader, which runs in a process of its own.
class SurveyNode {
 public:
  virtual ~SurveyNode() = default;

  virtual Status open_files() = 0;
  // Returns early, without an error, if the run is aborted.
  virtual Status run_workload() = 0;
};

std::unique_ptr<SurveyNode> create_writer(const SurveyContext& context, SurveyStorage& storage,
                                          uint32_t writer);
// Reader r verifies the records of each writer w with w % reader_count == r.
std::unique_ptr<SurveyNode> create_reader(const SurveyContext& context, SurveyStorage& storage,
                                          uint32_t reader);

}  // namespace seamfs::bench
