#!/usr/bin/env bash
# Usage: isolate.sh [--tmpfs] COMMAND...
# Runs a test command with a timeout and a new TMPDIR, which is kept only if the command fails.
# With the privilege to do so, it uses private network, mount and PID namespaces, so that no port
# conflicts with another run and no process or mount outlives the command. With --tmpfs, TMPDIR is
# then in memory, only its logs are kept, and SEAMFS_DISK_DIRECTORY is on the disk.
# Fails if any process of the run reported a sanitizer error.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")

TMPDIR=$(mktemp -d -t seamfs-test.XXXXXX)
export TMPDIR SEAMFS_DISK_DIRECTORY=$TMPDIR
# A suite has a hundred processes, whose default quarantines of 256 MB would exhaust the memory.
export ASAN_OPTIONS="log_path=$TMPDIR/sanitizer:quarantine_size_mb=96:${ASAN_OPTIONS:-}"
export TSAN_OPTIONS="log_path=$TMPDIR/sanitizer:suppressions=$repository/tests/tsan-suppressions.txt"
export UBSAN_OPTIONS="log_path=$TMPDIR/sanitizer:print_stacktrace=1"

# The shell that runs these is the PID namespace's init process and reaps orphans.
run_on_disk() {
  ip link set lo up && "$@"
}
run_on_tmpfs() {
  TMPDIR+=/tmpfs
  mount --mkdir -t tmpfs -o mode=700,size=75% tmpfs "$TMPDIR" || return
  run_on_disk "$@"
  local exit_status=$?
  cd "$TMPDIR" && find . -xdev -type f -name log -exec cp --parents -t "$SEAMFS_DISK_DIRECTORY" {} +
  return $exit_status
}
export -f run_on_disk run_on_tmpfs

run_command=run_on_disk
if [[ $1 == --tmpfs ]]; then
  run_command=run_on_tmpfs
  shift
fi
namespace_prefix=(unshare --net --pid --mount-proc --kill-child
  bash -c "$run_command \"\$@\"; exit \$?" init)
"${namespace_prefix[@]}" true 2>/dev/null || namespace_prefix=()

exit_status=0
timeout --foreground --signal KILL 1h "${namespace_prefix[@]}" "$@" || exit_status=$?

# GCC's UBSan ignores log_path when it is combined with ASan, and writes to a node's log.
if grep -r -a -A 60 -D skip --include 'sanitizer.*' --include log \
  -E '(ERROR|WARNING|FATAL): [A-Za-z]+Sanitizer|: runtime error: ' "$TMPDIR"; then
  exit_status=1
fi

if ((exit_status == 0)); then
  rm -rf "$TMPDIR"
else
  echo "exit status $exit_status: $*; temporary files are in $TMPDIR" >&2
fi
exit $exit_status
