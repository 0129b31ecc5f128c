#pragma once

#include "tools/bench/survey_context.h"

namespace seamfs::bench {

// Forks this machine's writers and readers, starts them together, prints the progress on stderr
// and waits for them. A node's failure is counted in the measurements, and aborts the run unless
// it is a slice. The caller must have no other threads.
void run_node_processes(const SurveyContext& context);

}  // namespace seamfs::bench
