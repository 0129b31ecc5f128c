#!/usr/bin/env bash
# Usage: build.sh [PRESET]
# Installs the dependencies and builds build/PRESET. The default preset is `release`.
set -euo pipefail
cd "$(dirname "$0")/.."
preset=${1:-release}

case $preset in
  client) scripts/install-packages.sh client ;;
  release) scripts/install-packages.sh build ;;
  *) scripts/install-packages.sh build test ;;
esac
cmake --preset "$preset" --log-level WARNING
nice cmake --build "build/$preset" --parallel "$(nproc)" -- -k 0
