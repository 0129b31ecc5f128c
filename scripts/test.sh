#!/usr/bin/env bash
# Usage: test.sh [PRESET [SUITE...]]
# Installs the dependencies, builds PRESET (`test`, `asan` or `tsan`), and runs the suites `ctest`,
# `functional` and `realtime`, one after the other. The defaults are `test` and all suites.
# SEAMFS_CORE_COUNT is the share of the cores for `functional`, if other suites run beside it.
set -euo pipefail
cd "$(dirname "$0")/.."
preset=${1:-test}
suites=("${@:2}")
((${#suites[@]} > 0)) || suites=(ctest functional realtime)
export SEAMFS_BUILD_DIRECTORY=$PWD/build/$preset
core_count=${SEAMFS_CORE_COUNT:-$(nproc)}

# A worker's clusters take up to 5 GB of memory, and 11 GB under a sanitizer.
worker_count=$((core_count > 3 ? core_count / 2 : 0))
if [[ $preset == test ]]; then
  test_directory=tests
  excluded_marker=none
else
  export PYTEST_TIMEOUT=600
  # The Python interpreter cannot load an instrumented libseamfs.so.
  test_directory=tests/cluster
  excluded_marker=loads_library
fi
unshare --net true 2>/dev/null || worker_count=0  # Each worker needs its own ports.
pytest=(/usr/bin/python3 -m pytest --durations 10 -p no:cacheprovider)

scripts/build.sh "$preset"
scripts/install-s3-server.sh
for suite in "${suites[@]}"; do
  case $suite in
    ctest) scripts/isolate.sh ctest --preset "$preset" --parallel "$(nproc)" ;;
    functional)  # loadgroup hands out single tests. The default gives one worker a long final batch.
      scripts/isolate.sh --tmpfs "${pytest[@]}" --numprocesses $worker_count --dist loadgroup \
        $test_directory -m "not realtime and not $excluded_marker" ;;
    realtime)
      scripts/isolate.sh "${pytest[@]}" $test_directory -m "realtime and not $excluded_marker" ;;
    *)
      echo "unknown suite $suite; expected ctest, functional or realtime" >&2
      exit 2 ;;
  esac
done
