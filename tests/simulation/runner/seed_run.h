#pragma once

#include <cstdint>
#include <string>

#include "shared/common/result.h"

namespace seamfs::simulation {

struct RunOptions {
  int fault_rate_factor = 1;  // Multiplies the number of faults and disk swaps in a run.
  int call_rate_factor = 1;   // Multiplies the number of calls.
  bool is_tracing = false;
  std::string fault_filter;  // Only faults whose names contain it are injected.
  // Any number of disks may be blank, old or late at once (P9).
  bool is_beyond_fault_model = false;
  bool has_racks = false;  // Each failure domain has two or three servers.
  size_t manager_count = 3;
};

struct RunResult {
  Status status;
  uint64_t digest = 0;  // Differs between runs that differ in any event.
  uint64_t call_count = 0;
  uint64_t message_count = 0;
};

// Runs the configuration, workload and faults that `seed` determines, and checks the results.
RunResult run_seed(uint64_t seed, const RunOptions& options);

}  // namespace seamfs::simulation
