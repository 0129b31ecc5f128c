#!/usr/bin/env bash
# Runs the tests under ASan with UBSan, and under TSan.
set -euo pipefail
cd "$(dirname "$0")/.."

for preset in asan tsan; do
  scripts/build.sh "$preset"
  ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure --no-tests=error
done
