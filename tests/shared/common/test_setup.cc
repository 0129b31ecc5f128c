// Runs before main() in every GoogleTest program.
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "shared/common/test_hooks.h"

namespace {

// Creates spdlog's default logger before any test starts a thread. Debian's libspdlog is not
// instrumented, so TSan does not see the synchronization of a lazy creation and reports a race.
[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

// For seamfs_add_rule_test() of cmake/targets.cmake.
[[maybe_unused]] const bool kHasDisabledRule = [] {
  const char* rule = std::getenv("SEAMFS_DISABLED_RULE");
  if (rule != nullptr) seamfs::test_hooks::disabled_rule = rule;
  return rule != nullptr;
}();

}  // namespace
