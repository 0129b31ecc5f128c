#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the unit, simulation and cluster tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh test
scripts/isolate.sh ctest --preset test --parallel "$(nproc)"
scripts/pytest.sh
