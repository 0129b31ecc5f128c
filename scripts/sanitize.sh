#!/usr/bin/env bash
# Usage: sanitize.sh [PRESET...]
# Runs the C++ tests and the cluster tests under ASan with UBSan (`asan`), and under TSan (`tsan`).
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || set -- asan tsan

for preset in "$@"; do
  scripts/build.sh "$preset"
  scripts/isolate.sh ctest --preset "$preset" --parallel "$(nproc)"
  # The Python interpreter cannot load an instrumented libseamfs.so.
  SEAMFS_BUILD_DIRECTORY=$PWD/build/$preset scripts/pytest.sh tests/cluster -m 'not loads_library'
done
