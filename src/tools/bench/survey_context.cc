#include "tools/bench/survey_context.h"

#include <fmt/core.h>

#include "shared/common/escape.h"

namespace seamfs::bench {

void SurveyContext::print_problem(std::string_view message) const {
  constexpr uint64_t kMaxMessageCount = 20;
  shared.message_count.add(1);
  if (shared.message_count.get() <= kMaxMessageCount)
    fmt::print(stderr, "seamfs: {}\n", escape_message(message));
}

bool SurveyContext::should_remove_files() const {
  return !options.keeps_files && !options.is_slice() && !options.is_verify_only &&
         shared.measurements.wrong_bytes.get() == 0;
}

Status SurveyContext::finish_shot(SurveyStorage& storage, uint32_t file_index) const {
  ShotState& shot = shared.shots[file_index];
  const uint32_t user_count = options.writer_count * (options.reader_count > 0 ? 2 : 1);
  if (++shot.finished_count != user_count || !should_remove_files()) return {};
  shot.is_removed = true;
  const std::string name = layout.get_file_name(file_index);
  return check_result(storage.remove_file(name), "unlink " + name);
}

}  // namespace seamfs::bench
