#!/usr/bin/env bash
# Installs from conda-forge the glibc 2.28 that the client is linked against and tested on, and a
# Python with current analysis libraries that runs on it, for tests/packages.
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: create_environment DIRECTORY PACKAGE...
create_environment() {
  [[ ! -f $1/packages || $(<"$1/packages") != "${*:2}" ]] || return 0
  rm -rf "$1"
  micromamba create --yes --quiet --prefix "$PWD/$1" --override-channels --channel conda-forge "${@:2}"
  echo "${*:2}" >"$1/packages"
}

platform=linux-$(uname -m)
create_environment build/glibc-2.28 "sysroot_${platform/x86_64/64}=2.28"
CONDA_OVERRIDE_GLIBC=2.28 create_environment build/analysis-python \
  dask-core=2026.8.0 fsspec=2026.9.0 numcodecs=0.16.5 numpy=2.5.4 pandas=3.0.6 pip=26.2.1 python=3.12.15 xarray=2026.9.0 zarr=3.4.1
