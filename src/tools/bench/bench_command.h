#pragma once

#include <CLI/CLI.hpp>

namespace seamfs {

// Adds `bench survey` and `bench merge`.
void add_bench_command(CLI::App& app);

}  // namespace seamfs
