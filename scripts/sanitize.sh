#!/usr/bin/env bash
# Usage: sanitize.sh [PRESET...]
# Runs the C++ tests and the cluster tests under ASan with UBSan (`asan`), and under TSan (`tsan`).
# SEAMFS_TEST_RUNNER=ctest or pytest selects the tests of that runner.
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || set -- asan tsan

for preset in "$@"; do
  scripts/build.sh "$preset"
  if [[ ${SEAMFS_TEST_RUNNER:-} != pytest ]]; then
    scripts/isolate.sh ctest --preset "$preset" --parallel "$(nproc)"
  fi
  if [[ ${SEAMFS_TEST_RUNNER:-} != ctest ]]; then
    # The Python interpreter cannot load an instrumented libseamfs.so.
    SEAMFS_CORES_PER_WORKER=8 SEAMFS_BUILD_DIRECTORY=$PWD/build/$preset \
      scripts/pytest.sh tests/cluster -m 'not loads_library'
  fi
done
