#!/usr/bin/env bash
# Runs the formatters and linters. Needs micromamba on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test lint
# Debian 12 has no ruff, and its clang-tidy takes four times as long, in the system's headers.
tool_directory=${XDG_CACHE_HOME:-$HOME/.cache}/seamfs-lint-tools-22.1.0-0.16.9
[[ -x $tool_directory/bin/ruff && -x $tool_directory/bin/clang-tidy ]] ||
  micromamba create -q -y -p "$tool_directory" -c conda-forge \
    clang-22=22.1.0 clang-tools=22.1.0 ruff=0.16.9
PATH=$tool_directory/bin:$PATH

git ls-files -z '*.c' '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
ruff check
ruff format --check
git ls-files -z '*.py' ':!tests' | xargs -0 /usr/bin/python3 -m mypy
/usr/bin/python3 scripts/check_rule_tests.py

cmake --preset lint --log-level WARNING
cmake --build build/lint --target seamfs_generated_headers
git ls-files -z '*.c' '*.cc' | xargs -0 /usr/bin/python3 scripts/run_clang_tidy.py build/lint
