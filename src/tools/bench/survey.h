#pragma once

#include "tools/bench/report.h"
#include "tools/bench/survey_options.h"

namespace seamfs::bench {

// Runs this machine's part of a survey and returns its report. Wrong bytes and failures of nodes
// are in the report; the result is an error only if the run cannot start.
Result<Json> run_survey(SurveyOptions options);

}  // namespace seamfs::bench
