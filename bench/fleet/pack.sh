#!/usr/bin/env bash
# Usage: pack.sh OUTPUT_DIRECTORY PROGRAM...
# Collects the stripped programs, etcd, their libraries and a certificate authority for machine.py.
# One PROGRAM must be `seamfs`.
set -euo pipefail
output_directory=$1
mkdir -p "$output_directory"/{bin,lib}
for program in "${@:2}" "$(command -v etcd)"; do
  strip -o "$output_directory/bin/$(basename "$program")" "$program"
  ldd "$program" | awk '$3 ~ /^\// && $1 !~ /^lib(c|m|pthread|resolv)\.so/ { print $3 }' |
    xargs -r cp --dereference --target-directory "$output_directory/lib"
done

temporary_directory=$(mktemp -d)
trap 'rm -r "$temporary_directory"' EXIT
for index in 0 1 2; do
  printf '[[manager]]\nhost = "192.0.2.1%d"\n[[server]]\nid = %d\nhost = "192.0.2.1%d"\n' $index $index $index
done >"$temporary_directory/cluster.toml"
"$output_directory/bin/seamfs" init "$temporary_directory"/{cluster.toml,cluster} >/dev/null
cp -r "$temporary_directory/cluster/authority" "$output_directory"
