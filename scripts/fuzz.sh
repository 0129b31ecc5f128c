#!/usr/bin/env bash
# Builds the fuzz targets and runs each for 20 seconds.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test lint
cmake --preset fuzz --log-level WARNING
nice cmake --build build/fuzz --parallel "$(nproc)" --target fuzzers
scripts/isolate.sh ctest --preset fuzz --parallel "$(nproc)"
