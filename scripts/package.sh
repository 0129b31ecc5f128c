#!/usr/bin/env bash
# Builds build/release/seamfs_VERSION_ARCHITECTURE.deb.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh package
scripts/build.sh
cmake --build build/release --target package
