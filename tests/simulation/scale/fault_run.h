#pragma once

#include "simulation/scale/survey.h"

namespace seamfs::simulation {

struct FaultOptions {
  // The servers that are lost for good, with a manager. "host" and "two_hosts" take them
  // from the group of the current records, beginning with its primary. "rack" is that primary's.
  // With "none", the run only reports the rate.
  std::string kind;
  bool is_silent = false;              // Otherwise peers get resets.
  bool loses_leader = false;           // Otherwise the manager is a follower.
  uint64_t link_bytes_per_second = 0;  // Of each server, in each direction. 0: unlimited.
  // The survey runs on unlimited links and ends before the fault, so that repair has the links.
  bool is_idle = false;
  double lead_seconds = 10;  // From the start of the survey to the fault.
};

// Injects the fault under a verified survey, and prints its effect on the survey and the repair.
void run_fault(ClusterOptions cluster_options, const SurveyOptions& survey_options,
               const FaultOptions& options);

}  // namespace seamfs::simulation
