#!/usr/bin/env bash
# Runs the formatters and linters. Needs ruff or micromamba on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test lint
if ! command -v ruff >/dev/null; then  # Debian 12 has no ruff.
  [[ -d build/ruff ]] || micromamba create -q -y -p "$PWD/build/ruff" -c conda-forge ruff=0.16.9
  PATH=$PATH:$PWD/build/ruff/bin
fi

git ls-files -z '*.c' '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
ruff check
ruff format --check
git ls-files -z '*.py' ':!tests' | xargs -0 /usr/bin/python3 -m mypy
/usr/bin/python3 scripts/check_rule_tests.py

cmake --preset lint --log-level WARNING
cmake --build build/lint --target seamfs_generated_headers
git ls-files -z '*.c' '*.cc' | xargs -0 /usr/bin/python3 scripts/run_clang_tidy.py build/lint
