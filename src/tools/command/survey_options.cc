#include "tools/command/survey_options.h"

namespace seamfs {

void SurveyOptions::add_to_command(CLI::App& command) {
  add_record_options(command);
  command.add_option("--writers", writer_count, "Writer i % N writes record i")
      ->check(CLI::Range(uint64_t{1}, kMaxSurveyWriterCount).description(""));
  add_record_count_option(command);
}

void SurveyOptions::add_record_options(CLI::App& command, CLI::Option* required_option) {
  for (CLI::Option* option :
       {command.add_option("--record-size", record_bytes, "Bytes in a record")
            ->check(CLI::Range(uint64_t{1}, kMaxFileBytes).description("")),
        command.add_option("--header-size", header_bytes, "Bytes before the first record")
            ->check(CLI::Range(uint64_t{0}, kMaxFileBytes).description(""))}) {
    if (required_option != nullptr) option->needs(required_option);
  }
}

CLI::Option* SurveyOptions::add_record_count_option(CLI::App& command) {
  return command.add_option("--records", record_count, "Planned records; 0: up to the file size");
}

Result<SurveyLayout> SurveyOptions::get_layout(const std::string* attribute) const {
  Result<SurveyLayout> layout = SurveyLayout{.record_bytes = 47'008};
  if (attribute != nullptr) {
    const auto stored = parse_survey_layout(*attribute);
    // An invalid attribute of a protected file must not make the commands unusable.
    if (stored || !record_bytes) layout = stored;
  }
  SEAMFS_RETURN_IF_ERROR(layout);
  layout->record_bytes = record_bytes.value_or(layout->record_bytes);
  layout->header_bytes = header_bytes.value_or(layout->header_bytes);
  layout->writer_count = writer_count.value_or(layout->writer_count);
  layout->record_count = record_count.value_or(layout->record_count);
  SEAMFS_RETURN_IF_ERROR(check_survey_layout(*layout));
  return layout;
}

}  // namespace seamfs
