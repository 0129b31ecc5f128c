#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "shared/common/survey_layout.h"

namespace seamfs {

// The options that override a file's stored survey layout.
struct SurveyOptions {
  std::optional<uint64_t> record_bytes;
  std::optional<uint64_t> header_bytes;
  std::optional<uint64_t> writer_count;
  std::optional<uint64_t> record_count;

  // Adds --record-size, --header-size, --writers and --records.
  void add_to_command(CLI::App& command);
  // Adds the first two.
  void add_record_options(CLI::App& command, CLI::Option* required_option = nullptr);
  CLI::Option* add_record_count_option(CLI::App& command);

  // `attribute` is the value of kSurveyAttributeName. If it is null, the defaults are records of
  // 47,008 bytes, no header and one writer.
  [[nodiscard]] Result<SurveyLayout> get_layout(const std::string* attribute) const;
};

}  // namespace seamfs
