#!/usr/bin/env bash
# Usage: install-packages.sh SET...
# Installs the missing Debian packages of the sets `client`, `build`, `test`, `lint` and `package`.
set -euo pipefail

declare -A package_sets=(
  [client]="ccache cmake fuse3 g++ libabsl-dev libasio-dev libcli11-dev libcurl4-openssl-dev
    libfuse3-dev libisal-dev libjemalloc-dev libprotobuf-dev libpugixml-dev libspdlog-dev libssl-dev
    libtomlplusplus-dev libxxhash-dev mold ninja-build nlohmann-json3-dev pkg-config
    prometheus-cpp-dev protobuf-compiler zlib1g-dev"
  [test]="etcd-client fio iproute2 libaio1 libgmock-dev libgtest-dev nftables openssl prometheus
    python3-dask python3-fsspec python3-h5py python3-numpy python3-pytest python3-pytest-timeout
    python3-pytest-xdist python3-segyio python3-xarray python3-zarr rsync"
  [lint]="clang-19 clang-format-19 git libclang-rt-19-dev mypy"
  [package]="dpkg-dev file git libcivetweb-dev libnghttp2-dev make nasm openssl python3-pip
    python3-setuptools python3-venv python3-wheel rpm"
)
[[ $(uname -m) != x86_64 ]] || package_sets[client]+=" libipsec-mb-dev"
package_sets[build]="${package_sets[client]} etcd-server librocksdb-dev libutf8proc-dev"

missing_packages=()
for set_name in "$@"; do
  for package in ${package_sets[$set_name]}; do
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing_packages+=("$package")
  done
done
((${#missing_packages[@]} > 0)) || exit 0

run_as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || run_as_root=(sudo "${run_as_root[@]}")
"${run_as_root[@]}" apt-get update -qq
"${run_as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"
