#!/usr/bin/env bash
# Checks each output of scripts/package.sh, and a pip installation from the repository's git URL,
# outside the checkout. The clients run in a root file system that has only glibc 2.28 and libgcc_s.
# Needs root, and what scripts/package.sh installs with micromamba. Run it with scripts/isolate.sh.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
packages=$repository/build/packages
analysis_python=$repository/build/analysis-python
trap 'echo "check_packages.sh:$LINENO: error: $BASH_COMMAND" >&2' ERR
set -o errtrace
cd "$(mktemp -d)"
unset SEAMFS_LIBRARY PYTHONPATH

# Usage: check_dependencies GLIBC_VERSION BINARY...
check_dependencies() {
  local binary unexpected_libraries newest_version
  for binary in "${@:2}"; do
    unexpected_libraries=$(objdump -p "$binary" |
      awk '/NEEDED|RPATH|RUNPATH/ && $2 !~ /^(lib(c|dl|gcc_s|m|pthread|rt)\.so|ld-linux)/')
    newest_version=$(objdump -p "$binary" | grep -o 'GLIBC_.*' | sort -V | tail -n 1)
    echo "$binary needs $newest_version $unexpected_libraries"
    [[ -z $unexpected_libraries ]]
    printf '%s\n' "$newest_version" "GLIBC_$1" | sort -V --check
    # RHEL 8 has the libgcc_s of GCC 8.
    { objdump -p "$binary" | grep -o 'GCC_.*' | sort -V && echo GCC_7.0.0; } | sort -V --check
    [[ $binary != *.so* || -z $(nm -D --defined-only "$binary" | awk '$3 !~ /^seamfs_/') ]]
  done
}

# Usage: run_in_root COMMAND...
run_in_root() {
  env -i PYTHONPATH=/wheel SEAMFS_CLUSTER_FILE=/cluster/client.toml unshare --mount bash -ec '
    mount --rbind /dev root/dev && mount --rbind /proc root/proc
    [[ $1 != /python/* ]] || mount --bind -o ro "$0" root/python
    exec /usr/sbin/chroot root "$@"' "$analysis_python" "$@"
}

mkdir -p root/{dev,etc,proc,python,tmp,mnt,tarball,rpm}
cp -a "$repository"/build/glibc-2.28/*/sysroot/lib64/ root/lib64
ln -s lib64 root/lib
cp "$analysis_python"/lib/libgcc_s.so.1 root/lib64
echo "127.0.0.1 storage.test" >root/etc/hosts
echo "hosts: files" >root/etc/nsswitch.conf
cp "$repository"/tests/packages/*.py "$packages"/*.whl root/tmp

dpkg --extract "$packages"/seamfs_*.deb server
dpkg --extract "$packages"/seamfs-client_*.deb root/deb
tar -xf "$packages"/seamfs-client-*.tar.gz -C root/tarball --strip-components 1
rpm2archive - <"$(echo "$packages"/seamfs-client-*.rpm)" | tar -xz -C root/rpm
run_in_root /python/bin/python -m pip install --quiet --root-user-action ignore --no-index \
  --target /wheel "/tmp/$(basename "$packages"/*-manylinux_2_28_*.whl)"

check_dependencies 2.36 server/usr/{bin/seamfs,lib/*/libseamfs.so}
check_dependencies 2.28 root/{tarball,deb/usr,rpm/usr}/bin/seamfs \
  root/{tarball/lib,deb/usr/lib/*,rpm/usr/lib64}/libseamfs.so root/wheel/seamfs/libseamfs.so.0
[[ $(dpkg --field "$packages"/seamfs-client_*.deb Depends) == "fuse3, libc6 (>= 2.28)" ]]
[[ $(dpkg --field "$packages"/seamfs_*.deb Depends) == "fuse3, libc6 (>= 2.36), systemd "* ]]
rpm --query --package --requires "$packages"/*.rpm >rpm-requirements
[[ $(grep -vE '^(lib(c|dl|gcc_s|m|pthread|rt)\.so|ld-linux|rpmlib|rtld|/bin/sh)' rpm-requirements) == fuse3 ]]
for directory in server/usr root/{tarball,deb/usr,rpm/usr}; do
  [[ -f $directory/lib/systemd/system/seamfs-copy@.service ]]
  grep -q libfuse3 "$directory"/share/doc/seamfs/THIRD-PARTY-NOTICES
done
grep -q libssl root/wheel/seamfs/THIRD-PARTY-NOTICES

server/usr/bin/seamfs local up cluster --servers 4
trap 'server/usr/bin/seamfs local down cluster' EXIT
mkdir root/cluster
cp -r cluster/{client,client.toml} root/cluster
sed -i "s/127\.0\.0\.1/storage.test/g" root/cluster/client.toml
grep -q storage.test root/cluster/client.toml

for prefix in /tarball /deb/usr /rpm/usr; do
  run_in_root $prefix/bin/seamfs bench survey /cluster/client.toml --bytes 20MB
done
run_in_root /tarball/bin/seamfs copy /tarball/share/doc /cluster/client.toml:/doc
run_in_root /tarball/bin/seamfs verify /cluster/client.toml:/doc | tail -n 1
unshare --mount bash -ec '
  mount --rbind /dev root/dev && mount --rbind /proc root/proc
  chroot root /tarball/bin/seamfs mount /cluster/client.toml /mnt
  trap "umount root/mnt" EXIT
  cp root/tarball/bin/seamfs root/mnt/program
  cmp root/tarball/bin/seamfs root/mnt/program
  diff -r -x .seamfs-copy root/tarball/share/doc root/mnt/doc'
/usr/bin/python3 "$repository"/tests/packages/check_tls_trust.py root /tarball/bin/seamfs

# The tarball works in any directory.
flags=$(PKG_CONFIG_PATH=root/tarball/lib/pkgconfig pkg-config --cflags --libs seamfs)
gcc root/tarball/share/doc/seamfs/examples/read_survey.c $flags -o read_survey

run_in_root /python/bin/python /tmp/write_survey.py
run_in_root /python/bin/python /tmp/analyze_dataset.py seamfs://wheel

export SEAMFS_CLUSTER_FILE=$PWD/cluster/client.toml
PYTHONPATH=root/deb/usr/lib/python3/dist-packages LD_LIBRARY_PATH=$(dirname root/deb/usr/lib/*/libseamfs.so) \
  "$analysis_python"/bin/python -c 'import fsspec; assert fsspec.open("seamfs://survey").open().read(1)'

/usr/bin/python3 -m venv --system-site-packages environment
environment/bin/pip install --quiet --no-index --no-build-isolation "git+file://$repository"
environment/bin/python root/tmp/write_survey.py
