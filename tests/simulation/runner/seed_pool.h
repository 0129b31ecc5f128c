#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/runner/seed_run.h"

namespace seamfs::simulation {

struct PoolOptions {
  RunOptions run;
  size_t job_count = 1;
  size_t max_failure_count = 20;  // No further batch starts once this many seeds have failed.
};

struct PoolResult {
  uint64_t seed_count = 0;
  std::vector<uint64_t> failed_seeds;
  uint64_t digest = 0;
  uint64_t call_count = 0;
  uint64_t message_count = 0;
  std::map<std::string, uint64_t> path_counts;  // Of SEAMFS_COVER.
};

// Runs the seeds in child processes, so that a failed check, a sanitizer report or an endless
// loop fails one seed only. Prints each failure.
PoolResult run_seeds(const std::vector<uint64_t>& seeds, const PoolOptions& options);

}  // namespace seamfs::simulation
