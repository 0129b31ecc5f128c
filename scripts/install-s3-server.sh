#!/usr/bin/env bash
# Installs SeaweedFS from conda-forge into build/s3-server, for the S3 tests of `seamfs copy`.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -x build/s3-server/bin/weed ]]; then
  exit 0
elif command -v micromamba >/dev/null; then
  micromamba create --yes --quiet --prefix "$PWD/build/s3-server" \
    --override-channels --channel conda-forge seaweedfs
else
  echo "micromamba is not installed, so the S3 tests will be skipped" >&2
fi
