#!/usr/bin/env bash
# Builds the fuzz targets and runs each for 20 seconds.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test lint
cmake --preset fuzz --log-level WARNING
cmake --build build/fuzz --parallel "$(nproc)" --target fuzzers
ctest --test-dir build/fuzz --parallel "$(nproc)" --output-on-failure --no-tests=error -R '_fuzzer$'
