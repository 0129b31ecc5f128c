#!/usr/bin/env bash
# Usage: sanitize.sh [PRESET...]
# Runs the C++ tests and the cluster tests under ASan with UBSan (`asan`), and under TSan (`tsan`).
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || set -- asan tsan

if (($# > 1)); then
  scripts/install-packages.sh build test
  # The cluster tests use few cores, so a large machine runs the presets concurrently.
  job_count=$(($(nproc) >= 16 ? $# : 1))
  printf '%s\n' "$@" | xargs -n 1 -P $job_count scripts/sanitize.sh
  exit
fi

preset=$1
{
  scripts/build.sh "$preset"
  scripts/isolate.sh ctest --preset "$preset" --parallel "$(nproc)"
  # The Python interpreter cannot load an instrumented libseamfs.so.
  SEAMFS_BUILD_DIRECTORY=$PWD/build/$preset \
    scripts/isolate.sh /usr/bin/python3 -m pytest tests/cluster -m 'not loads_library'
} 2>&1 | sed --unbuffered "s/^/$preset: /"
