#!/usr/bin/env bash
# Usage: pytest.sh [PYTEST_ARGUMENT...]
# Runs pytest through isolate.sh, with one worker for every SEAMFS_CORES_PER_WORKER cores.
set -euo pipefail
cd "$(dirname "$0")/.."

worker_count=$(($(nproc) / ${SEAMFS_CORES_PER_WORKER:-5}))
unshare --net true 2>/dev/null || worker_count=0  # Each worker needs its own ports.
exec scripts/isolate.sh /usr/bin/python3 -m pytest --numprocesses $worker_count "$@"
