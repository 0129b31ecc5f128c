#!/usr/bin/env bash
# Builds in build/packages the client's tarball, Debian package, RPM and Python wheel, and the
# server's Debian package. All link their libraries statically. With micromamba, the client is
# linked against glibc 2.28. Otherwise it needs this machine's version, as the server does.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build package
rm -rf build/packages
packaging/build-archives.sh build/archives

host_glibc_version=$(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2)
if command -v micromamba >/dev/null; then
  scripts/install-portability-tools.sh
  sysroot=$(echo "$PWD"/build/glibc-2.28/*/sysroot) client_glibc_version=2.28
else
  echo "micromamba is not installed, so the client will need glibc $host_glibc_version" >&2
  sysroot= client_glibc_version=$host_glibc_version
fi

# Usage: build_package PRESET GENERATOR LIBRARY_DIRECTORY GLIBC_VERSION [SYSROOT]
build_package() {
  cmake --preset "$1" --log-level WARNING -DCPACK_GENERATOR="$2" -DCMAKE_INSTALL_LIBDIR:PATH="$3" \
    -DSEAMFS_ARCHIVE_DIRECTORY="$PWD/build/archives" -DSEAMFS_GLIBC_VERSION="$4" \
    -DSEAMFS_SYSROOT="${5:-}" >/dev/null
  nice cmake --build "build/$1" --parallel "$(nproc)" --target seamfs seamfs_cli
  cpack --config "build/$1/CPackConfig.cmake" -B build/packages
}

debian_library_directory=lib/$(gcc -print-multiarch)
build_package release DEB "$debian_library_directory" "$host_glibc_version"
build_package client TGZ lib "$client_glibc_version" "$sysroot"
build_package client RPM lib64 "$client_glibc_version" "$sysroot"
build_package client DEB "$debian_library_directory" "$client_glibc_version" "$sysroot"
rm -r build/packages/_CPack_Packages
SEAMFS_WHEEL_PLATFORM=manylinux_${client_glibc_version/./_}_$(uname -m) \
  /usr/bin/python3 -m pip wheel --no-index --no-deps --no-build-isolation --wheel-dir build/packages .
