#!/usr/bin/env bash
# Builds the Debian packages `seamfs` and `seamfs-client` and the Python wheel in build/packages.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh package
rm -rf build/packages
for preset in release client; do
  scripts/build.sh $preset
  cpack --config build/$preset/CPackConfig.cmake -B build/packages
done
/usr/bin/python3 -m pip wheel --no-index --no-build-isolation --wheel-dir build/packages .
