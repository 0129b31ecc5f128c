#include "simulation/runner/seed_pool.h"

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <span>

#include "shared/common/test_hooks.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kMaxBatchSize = 50;
// CPU time, so that a loaded machine fails no seed.
constexpr itimerval kSeedTimeout{.it_value = {.tv_sec = 300}};

using Batch = std::span<const uint64_t>;

struct Child {
  Batch batch;
  int report_descriptor = -1;
};

// A report has one line "seed IS_PASSED DIGEST CALLS MESSAGES" for each finished seed, and then
// one line "PATH_NAME COUNT" for each counted path.
[[noreturn]] void run_child(const Child& child, const RunOptions& options) {
  FILE* report = fdopen(child.report_descriptor, "w");
  for (const uint64_t seed : child.batch) {
    setitimer(ITIMER_PROF, &kSeedTimeout, nullptr);
    const RunResult result = run_seed(seed, options);
    if (!result.status) fmt::print("FAILED seed {}: {}\n", seed, result.status.error().message);
    fmt::print(report, "seed {:d} {} {} {}\n", result.status.has_value(), result.digest,
               result.call_count, result.message_count);
    fflush(nullptr);
  }
  for (const auto& [name, count] : test_hooks::path_counts) {
    fmt::print(report, "{} {}\n", name, count);
  }
  std::exit(EXIT_SUCCESS);
}

// Adds the child's report to `result`. Returns the seeds that it did not finish.
Batch read_report(const Child& child, PoolResult& result) {
  Batch remaining_seeds = child.batch;
  std::ifstream report(fmt::format("/proc/self/fd/{}", child.report_descriptor));
  std::string name;
  uint64_t value = 0;
  while (report >> name >> value) {
    if (name != "seed") {
      result.path_counts[name] += value;
      continue;
    }
    RunResult run;
    report >> run.digest >> run.call_count >> run.message_count;
    ++result.seed_count;
    result.digest ^= run.digest;
    result.call_count += run.call_count;
    result.message_count += run.message_count;
    if (value == 0) result.failed_seeds.push_back(remaining_seeds.front());
    remaining_seeds = remaining_seeds.subspan(1);
  }
  close(child.report_descriptor);
  return remaining_seeds;
}

// Returns the seeds that still have to run.
Batch collect_child(const Child& child, int wait_status, PoolResult& result) {
  const Batch remaining_seeds = read_report(child, result);
  if (wait_status == 0) return {};
  // A leak is reported at the exit, and is attributed to the last seed.
  const uint64_t seed = remaining_seeds.empty() ? child.batch.back() : remaining_seeds.front();
  fmt::print("FAILED seed {}: the process ended with wait_status={}\n", seed, wait_status);
  result.failed_seeds.push_back(seed);
  if (remaining_seeds.empty()) return {};
  ++result.seed_count;
  return remaining_seeds.subspan(1);
}

}  // namespace

PoolResult run_seeds(const std::vector<uint64_t>& seeds, const PoolOptions& options) {
  const size_t batch_size = std::clamp<size_t>(
      std::min(seeds.size() / (4 * options.job_count), 5 * options.max_failure_count), 1,
      kMaxBatchSize);
  std::deque<Batch> batches;
  for (size_t index = 0; index < seeds.size(); index += batch_size) {
    batches.push_back(Batch(seeds).subspan(index, std::min(batch_size, seeds.size() - index)));
  }

  PoolResult result;
  std::map<pid_t, Child> children;
  while (!batches.empty() || !children.empty()) {
    if (!batches.empty() && children.size() < options.job_count) {
      const Child child{batches.front(), memfd_create("report", 0)};
      batches.pop_front();
      fflush(stdout);
      const pid_t process_id = fork();
      SEAMFS_CHECK(process_id >= 0 && child.report_descriptor >= 0, "errno={}", errno);
      if (process_id == 0) run_child(child, options.run);
      children.emplace(process_id, child);
      continue;
    }
    int wait_status = 0;
    const auto entry = children.extract(wait(&wait_status));
    SEAMFS_CHECK(!entry.empty(), "wait failed: errno={}", errno);
    const Batch remaining_seeds = collect_child(entry.mapped(), wait_status, result);
    if (!remaining_seeds.empty()) batches.push_front(remaining_seeds);
    if (result.failed_seeds.size() >= options.max_failure_count) batches.clear();
  }
  std::ranges::sort(result.failed_seeds);
  return result;
}

}  // namespace seamfs::simulation
