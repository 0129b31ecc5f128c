#include "shared/common/result.h"

#include <cstdio>
#include <cstdlib>

namespace seamfs {

void abort_on_failed_check(const char* file, int line, std::string_view condition,
                           std::string_view details) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace seamfs
