#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the unit, simulation and cluster tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh test
ctest --test-dir build/test --parallel "$(nproc)" --output-on-failure --no-tests=error
/usr/bin/python3 -m pytest
