#include "tools/bench/survey_context.h"

#include <fmt/core.h>

namespace seamfs::bench {

void SurveyContext::print_problem(std::string_view message) const {
  constexpr uint64_t kMaxMessageCount = 20;
  shared.message_count.add(1);
  if (shared.message_count.get() <= kMaxMessageCount) fmt::print(stderr, "seamfs: {}\n", message);
}

}  // namespace seamfs::bench
