#pragma once

#include "tools/command/survey_options.h"
#include "tools/inspect/inspected_file.h"

namespace seamfs {

struct WatchArguments {
  InspectionArguments file;
  SurveyOptions survey;
  bool is_once = false;
};

// Prints a report every second, until the survey is finished or a signal arrives. Returns 2 if the
// last one needs attention, and otherwise 0.
Result<int> watch_survey(const WatchArguments& arguments);

}  // namespace seamfs
