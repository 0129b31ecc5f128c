#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <optional>
#include <sstream>

#include "shared/common/test_hooks.h"
#include "simulation/runner/seed_pool.h"

namespace seamfs::simulation {
namespace {

struct Arguments {
  std::optional<uint64_t> seed;
  std::string seed_range;
  std::string seed_file;
  std::string disabled_rule;
  bool is_failure_expected = false;
  bool is_printing_coverage = false;
  PoolOptions pool;
};

Result<std::vector<uint64_t>> list_seeds(const Arguments& arguments) {
  std::vector<uint64_t> seeds;
  if (!arguments.seed_range.empty()) {
    std::istringstream text(arguments.seed_range);
    uint64_t first = 0;
    uint64_t last = 0;
    if (!(text >> first) || text.get() != '.' || text.get() != '.' || !(text >> last)) {
      return make_error(EINVAL, "--seeds {} is not of the form FIRST..LAST", arguments.seed_range);
    }
    for (uint64_t seed = first; seed <= last; ++seed) seeds.push_back(seed);
  }
  std::ifstream file(arguments.seed_file);
  for (std::string line; std::getline(file, line);) {
    std::istringstream text(line);
    for (uint64_t seed = 0; text >> seed;) seeds.push_back(seed);
  }
  if (seeds.empty()) return make_error(EINVAL, "no seeds: pass --seed, --seeds or --seed-file");
  return seeds;
}

// Runs in this process, for a debugger.
bool run_single_seed(uint64_t seed, const RunOptions& options) {
  const RunResult result = run_seed(seed, options);
  if (!result.status) fmt::print("FAILED seed {}: {}\n", seed, result.status.error().message);
  fmt::print("calls={} messages={} digest={:016x}\n", result.call_count, result.message_count,
             result.digest);
  return result.status.has_value();
}

bool run_seed_list(const std::vector<uint64_t>& seeds, Arguments arguments) {
  if (arguments.is_failure_expected) arguments.pool.max_failure_count = 1;
  const PoolResult result = run_seeds(seeds, arguments.pool);
  if (arguments.is_printing_coverage) {
    for (const auto& [name, count] : result.path_counts) fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("seeds={} failed={} calls={} messages={} digest={:016x}\n", result.seed_count,
             result.failed_seeds.size(), result.call_count, result.message_count, result.digest);
  if (result.failed_seeds.empty()) return !arguments.is_failure_expected;
  fmt::print("failed seeds: {}\n", fmt::join(result.failed_seeds, " "));
  if (!arguments.is_failure_expected) return false;
  // The failure counts only if the same seeds pass with the rule.
  test_hooks::disabled_rule.clear();
  return run_seeds(result.failed_seeds, arguments.pool).failed_seeds.empty();
}

bool run_simulator(const Arguments& arguments) {
  test_hooks::disabled_rule = arguments.disabled_rule;
  if (arguments.seed) return run_single_seed(*arguments.seed, arguments.pool.run);
  const auto seeds = list_seeds(arguments);
  if (!seeds) fmt::print(stderr, "{}\n", seeds.error().message);
  return seeds && run_seed_list(*seeds, arguments);
}

}  // namespace
}  // namespace seamfs::simulation

int main(int argc, char** argv) {
  seamfs::simulation::Arguments arguments;
  CLI::App app("Runs SeamFS under seeded faults and checks its promises");
  app.add_option("--seed", arguments.seed, "Run one seed in this process");
  app.add_option("--seeds", arguments.seed_range, "Run the seeds FIRST..LAST");
  app.add_option("--seed-file", arguments.seed_file, "Run the seeds in a file; # starts a comment")
      ->check(CLI::ExistingFile);
  app.add_option("--jobs", arguments.pool.job_count, "Processes to run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.pool.max_failure_count, "Stop after this many");
  app.add_option("--faults", arguments.pool.run.fault_filter,
                 "Inject only faults whose names contain this, such as disk or none");
  app.add_option("--fault-rate", arguments.pool.run.fault_rate_factor,
                 "Inject this many times as many faults")
      ->check(CLI::Range(1, 100));
  app.add_option("--call-rate", arguments.pool.run.call_rate_factor,
                 "Make this many times as many calls")
      ->check(CLI::Range(1, 100));
  app.add_option_function<std::string>(
         "--mode",
         [&](const std::string& mode) {
           arguments.pool.run.is_beyond_fault_model = mode == "beyond";
         },
         "Whether the disk faults stay within the fault model (default) or go beyond it")
      ->check(CLI::IsMember({"within", "beyond"}));
  app.add_flag("--racks", arguments.pool.run.has_racks,
               "Put several servers into each failure domain");
  app.add_option("--managers", arguments.pool.run.manager_count, "The number of managers")
      ->check(CLI::IsMember({3, 5}));
  app.add_option("--disable-rule", arguments.disabled_rule, "Turn off a safety rule, such as L4");
  app.add_flag("--expect-failure", arguments.is_failure_expected,
               "Succeed once a seed fails without the disabled rule and passes with it");
  app.add_flag("--trace", arguments.pool.run.is_tracing, "Print every message, call and fault");
  app.add_flag("--coverage", arguments.is_printing_coverage, "Print the counts of rare paths");
  CLI11_PARSE(app, argc, argv);
  // A failed check must not lose the end of the trace.
  setvbuf(stdout, nullptr, arguments.pool.run.is_tracing ? _IOLBF : _IOFBF, BUFSIZ);
  return seamfs::simulation::run_simulator(arguments) ? EXIT_SUCCESS : EXIT_FAILURE;
}
