#pragma once

#include <CLI/CLI.hpp>

#include "shared/common/result.h"

namespace seamfs {

// Makes all numeric options of `command` and its subcommands accept decimal numbers only. By
// itself, CLI11 reads "" as 0, "010" as 8, "-1" as 2^64 - 1 and "nan" as within any range.
void require_decimal_numbers(CLI::App& command);

// Parses a decimal number with an optional unit: "4096", "3.5GB", "512MiB". Rounds a fraction of a
// unit down to whole bytes.
Result<uint64_t> parse_byte_count(const std::string& text);

// Adds an option in the syntax of parse_byte_count().
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value,
                             const std::string& description);

}  // namespace seamfs
