#!/usr/bin/env bash
# Usage: TMPDIR=/dev/shm scripts/isolate.sh bench/remote_client.sh [PROGRAM [ROUND_TRIP_MS]]
# Times clients that reach twelve local servers through delay_relay. Needs root and 8 GB in TMPDIR.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
program=$(realpath "${1:-$repository/build/release/bin/seamfs}")
cluster=$TMPDIR/cluster
if [[ $(ip -oneline address show scope global) ]]; then
  echo "run this under scripts/isolate.sh as root, because it changes the network's routes" >&2
  exit 2
fi

run_remotely() { nsenter --target "$namespace_pid" --net "$@"; }

# print_figure NAME KEY...: prints one value of the report on stdin.
print_figure() {
  python3 -c 'import functools, json, sys
print(sys.argv[1], "%.4g" % functools.reduce(dict.get, sys.argv[2:], json.load(sys.stdin)))' "$@"
}

# follow_writers NAME READER_ARGUMENT...: one remote reader follows ten local writers.
follow_writers() {
  local options=(--file "$1" --writers 10 --readers 1 --rate 150MB --bytes 750MB --json
    --start-time $((EPOCHSECONDS + 2)))
  "$program" bench survey "$cluster/client.toml" "${options[@]}" --writer-slice 0:10 &>/dev/null &
  run_remotely "$program" bench survey "${@:2}" "${options[@]}" --reader-slice 0:1 2>/dev/null |
    print_figure "$1-p99-ms" write_to_read_latency_ms p99
  wait $!
  truncate --size 0 "$TMPDIR/local/$1"
}

"$repository/build/release/bin/delay_relay" "${2:-2}" &
unshare --net sleep infinity &
namespace_pid=$!
"$program" local up "$cluster" --servers 12 >/dev/null
ip link set tun1 netns "$namespace_pid"
ip address add 10.9.0.1/24 dev tun0
ip link set tun0 mtu 60000 txqueuelen 4000 up
tee /proc/sys/net/ipv4/conf/tun0/route_localnet <<<1 >/dev/null
run_remotely ip address add 10.9.0.2/24 dev tun1
run_remotely ip link set tun1 mtu 60000 txqueuelen 4000 up
run_remotely tee /proc/sys/net/ipv4/conf/tun1/route_localnet <<<1 >/dev/null
run_remotely ip route add 127.0.0.0/8 dev tun1
mkdir "$TMPDIR/local" "$TMPDIR/remote"
"$program" mount "$cluster/client.toml" "$TMPDIR/local"
run_remotely "$program" mount "$cluster/client.toml" "$TMPDIR/remote"

"$repository/bench/read_patterns.py" write "$TMPDIR/local"
"$repository/bench/read_patterns.py" read "$TMPDIR/remote"
truncate --size 0 "$TMPDIR/local/patterns"

mkdir "$TMPDIR/shots"
head --bytes $((300 * 47008)) /dev/urandom | split --bytes 47008 - "$TMPDIR/shots/"
tar -cf "$TMPDIR/input.tar" -C "$TMPDIR" shots
TIMEFORMAT='tar-extract %R s'
time tar -xf "$TMPDIR/input.tar" -C "$TMPDIR/remote"
TIMEFORMAT='ls-l %R s'
time ls -l "$TMPDIR/remote/shots" >/dev/null
sleep 1.5 # Until the caches have expired.
TIMEFORMAT='tar-create %R s'
time tar -cf "$TMPDIR/output.tar" -C "$TMPDIR/remote" shots
tar --compare -f "$TMPDIR/output.tar" -C "$TMPDIR"

follow_writers waiting "$cluster/client.toml"
follow_writers polling "$cluster/client.toml" --poll
for option in --files=1 --shots=50; do
  run_remotely "$program" bench survey "$cluster/client.toml" --writers 8 --readers 2 \
    --bytes $((8 * 32 * 50 * 47008)) "$option" --json 2>/dev/null |
    print_figure "survey$option GB/s" saved_gb_per_second
done
umount "$TMPDIR/local" "$TMPDIR/remote"
"$program" local down "$cluster" >/dev/null
