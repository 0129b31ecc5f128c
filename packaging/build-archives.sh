#!/usr/bin/env bash
# Usage: build-archives.sh OUTPUT_DIRECTORY
# Builds OUTPUT_DIRECTORY/lib/*.a from Debian's source packages, for the libraries whose archive in
# Debian is missing, is not position-independent, needs Kerberos and LDAP (curl), or lacks the
# dispatch by CPU (xxhash). Their versions are those of the installed headers. Does nothing if the
# sources and this script are unchanged.
set -euo pipefail
script=$(realpath "$0")
mkdir -p "$1"/apt/lists/partial
cd "$1"
source_packages=(abseil civetweb curl fmtlib libisal prometheus-cpp protobuf spdlog xxhash)

# A private list of sources leaves the machine's configuration of APT unchanged.
apt-get indextargets --no-release-info --format 'deb-src $(REPO_URI) $(RELEASE) $(COMPONENT)' |
  grep -E " $(. /etc/os-release && echo "$VERSION_CODENAME")(-security|-updates)? main$" |
  sort -u >apt/sources.list
apt=(apt-get -qq -o Acquire::Retries=3 -o APT::Sandbox::User="$(id -un)" -o Dir::Cache="$PWD/apt"
  -o Dir::Etc::SourceList="$PWD/apt/sources.list" -o Dir::Etc::SourceParts=-
  -o Dir::State::Lists="$PWD/apt/lists")
"${apt[@]}" update
crypto_archive=$(pkg-config --variable=libdir libcrypto)/libcrypto.a
digest=$(cd apt && "${apt[@]}" source --print-uris "${source_packages[@]}" |
  cat - "$script" "$crypto_archive" | sha256sum)
[[ ! -f digest || $(<digest) != "$digest" ]] || exit 0

rm -rf digest lib objects sources
mkdir lib objects sources
(cd sources && "${apt[@]}" source "${source_packages[@]}" >/dev/null)

export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1
export CFLAGS="-O2 -DNDEBUG -fPIC -fno-semantic-interposition -fstack-protector-strong -w"
export CXXFLAGS=$CFLAGS

# Usage: build_with_cmake SOURCE_PACKAGE TARGET CMAKE_OPTION...
build_with_cmake() {
  cmake -S sources/"$1"-*/ -B "objects/$1" -G Ninja -DCMAKE_BUILD_TYPE=None -DBUILD_TESTING=OFF \
    -DBUILD_SHARED_LIBS=OFF -DCMAKE_{C,CXX}_COMPILER_LAUNCHER=ccache "${@:3}"
  cmake --build "objects/$1" --target "$2" --parallel "$(nproc)"
}

build_abseil() { build_with_cmake abseil all -DCMAKE_CXX_STANDARD=17; }
build_civetweb() {
  build_with_cmake civetweb all -DCIVETWEB_ENABLE_{CXX,IPV6}=ON -DCIVETWEB_DISABLE_CGI=ON \
    -DCIVETWEB_{BUILD_TESTING,ENABLE_{ASAN,DEBUG_TOOLS,SERVER_EXECUTABLE,SSL}}=OFF
}
build_curl() {
  build_with_cmake curl libcurl -DHTTP_ONLY=ON -DCURL_USE_OPENSSL=ON -DCURL_ZLIB=OFF \
    -DCURL_USE_LIB{PSL,SSH2}=OFF -DUSE_LIBIDN2=OFF -DBUILD_CURL_EXE=OFF -DCURL_DISABLE_NTLM=ON \
    -DCURL_CA_BUNDLE=none -DCURL_CA_PATH=/etc/ssl/certs -DUSE_NGHTTP2=ON  # etcd needs HTTP/2.
}
build_fmtlib() { build_with_cmake fmtlib fmt -DFMT_{DOC,TEST}=OFF; }
build_libisal() {
  cp -r sources/libisal-*/ objects/libisal
  CFLAGS= make -C objects/libisal -f Makefile.unx -j "$(nproc)" CC="ccache gcc $CFLAGS" lib
  mv objects/libisal/bin/{isa-l.a,libisal.a}
}
build_prometheus-cpp() {
  build_with_cmake prometheus-cpp all -DENABLE_{PUSH,TESTING}=OFF -DUSE_THIRDPARTY_LIBRARIES=OFF
}
build_protobuf() { build_with_cmake protobuf libprotobuf -Dprotobuf_{BUILD_TESTS,WITH_ZLIB}=OFF; }
build_spdlog() { build_with_cmake spdlog spdlog -DSPDLOG_FMT_EXTERNAL=ON -DSPDLOG_BUILD_EXAMPLE=OFF; }
build_xxhash() {
  local files=(xxhash.c)
  [[ $(uname -m) != x86_64 ]] || files+=(xxh_x86dispatch.c)
  cp -r sources/xxhash-*/ objects/xxhash
  cd objects/xxhash
  gcc $CFLAGS -O3 -c "${files[@]}"
  ar rcs libxxhash.a ./*.o
}

declare -A process_ids
for package in "${source_packages[@]}"; do
  "build_$package" >"objects/$package.log" 2>&1 &
  process_ids[$package]=$!
done
exit_status=0
for package in "${source_packages[@]}"; do
  wait "${process_ids[$package]}" || { exit_status=$? && tail -n 30 "objects/$package.log" >&2; }
done
((exit_status == 0)) || exit $exit_status
find objects -name 'lib*.a' -exec cp -t lib {} +
# OpenSSL and ISA-L both have a gf_mul.
objcopy --redefine-sym gf_mul=ossl_gf_mul "$crypto_archive" lib/libcrypto.a
rm -r objects sources
echo "$digest" >digest
