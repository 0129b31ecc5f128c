#!/usr/bin/env bash
# Runs the formatters and linters. Needs build/test, and ruff or micromamba on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh lint
if ! command -v ruff >/dev/null; then  # Debian 12 has no ruff.
  [[ -d build/ruff ]] || micromamba create -q -y -p "$PWD/build/ruff" -c conda-forge ruff
  PATH=$PATH:$PWD/build/ruff/bin
fi

git ls-files -z '*.c' '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
ruff check
ruff format --check
git ls-files -z '*.py' ':!tests' | xargs -0 /usr/bin/python3 -m mypy
git ls-files -z '*.c' '*.cc' |
  xargs -0 -n 1 -P "$(nproc)" clang-tidy-19 -p build/test --quiet --extra-arg=-fno-caret-diagnostics
