#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the unit, simulation and cluster tests.
# SEAMFS_TEST_RUNNER=ctest or pytest selects the tests of that runner.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh test
if [[ ${SEAMFS_TEST_RUNNER:-} != pytest ]]; then
  scripts/isolate.sh ctest --preset test --parallel "$(nproc)"
fi
if [[ ${SEAMFS_TEST_RUNNER:-} != ctest ]]; then
  scripts/pytest.sh
fi
